package fault

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// LocalCluster is a development cluster whose nodes reach each other through
// proxies and, where the checker may mount file systems, have small disks.
type LocalCluster struct {
	*devcluster.Cluster
	network *network
	disks   []*disk
	// startLocks keep a node from starting while its disk is copied or replaced.
	startLocks []sync.Mutex
}

// StartLocalCluster starts a cluster. The caller must Close it.
func StartLocalCluster(ctx context.Context, options devcluster.Options) (*LocalCluster, error) {
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	local := &LocalCluster{Cluster: cluster, network: newNetwork(cluster.Nodes), startLocks: make([]sync.Mutex, len(cluster.Nodes))}
	if err := local.reconfigureNodes(ctx); err != nil {
		return nil, errors.Join(err, local.Close())
	}
	return local, nil
}

// reconfigureNodes restarts the nodes with their proxies and disks.
func (c *LocalCluster) reconfigureNodes(ctx context.Context) error {
	if err := c.visitNodes(c.killNode); err != nil {
		return err
	}
	for index, node := range c.Nodes {
		proxyURL, err := c.network.startProxy(index)
		if err != nil {
			return err
		}
		nodeDisk, err := createDisk(filepath.Join(c.Directory, node.ID, "disk"))
		if err != nil {
			return err
		}
		c.disks = append(c.disks, nodeDisk)
		dataDirectory := filepath.Join(nodeDisk.directory, "data")
		if err := errors.Join(node.CopyDisk(dataDirectory), os.RemoveAll(node.DataDir)); err != nil {
			return err
		}
		node.DataDir = dataDirectory
		node.Command = append(node.Command, "--set", "advertise_url="+proxyURL, "--set", "data_dir="+dataDirectory)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return devcluster.StartAll(ctx, c.Nodes)
}

// Close kills the processes and unmounts the disks.
func (c *LocalCluster) Close() error {
	err := errors.Join(c.visitNodes(c.killNode), c.Stop())
	c.network.stopProxies()
	for _, nodeDisk := range c.disks {
		err = errors.Join(err, nodeDisk.removeMount())
	}
	return err
}

func (c *LocalCluster) visitNodes(visit func(index int) error) error {
	errs := make([]error, len(c.Nodes))
	var group sync.WaitGroup
	for index := range c.Nodes {
		group.Go(func() { errs[index] = visit(index) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (c *LocalCluster) killNode(index int) error { return c.Nodes[index].Kill() }

func (c *LocalCluster) startNode(index int) error {
	c.startLocks[index].Lock()
	defer c.startLocks[index].Unlock()
	return c.Nodes[index].Start()
}

// probeNodes starts any node that exited, like a supervisor, and fails unless all are ready.
func (c *LocalCluster) probeNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return devcluster.StartAll(ctx, c.Nodes)
}

func (c *LocalCluster) injectFault(name string, nodes []int) (healFunc, error) {
	index, node := nodes[0], c.Nodes[nodes[0]]
	imageDirectory := filepath.Join(c.Directory, node.ID, "image")
	start := func() error { return c.startNode(index) }
	if !node.IsRunning() && (name == nameKill || name == nameRestart || name == namePause) {
		return nil, errNotApplicable
	}
	switch name {
	case nameKill:
		return start, node.Kill()
	case nameKillAll:
		return func() error { return c.visitNodes(c.startNode) }, c.visitNodes(c.killNode)
	case nameRestart:
		return start, node.Stop()
	case namePause:
		// Process.Pause waits for the stop, which an overlapping fault may undo first.
		return func() error { return ignoreProcessDone(node.Resume()) }, ignoreProcessDone(node.Signal(syscall.SIGSTOP))
	case nameEmptyDisk:
		return start, c.runWhileKilled(index, node.EraseDisk)
	case nameCopyDisk:
		return start, c.runWhileKilled(index, func() error { return node.CopyDisk(imageDirectory) })
	case nameOldDisk:
		return start, c.runWhileKilled(index, func() error { return errors.Join(node.RestoreDisk(imageDirectory), os.RemoveAll(imageDirectory)) })
	case nameFullDisk:
		release, err := c.disks[index].exhaustSpace()
		return func() error { return errors.Join(release(), start()) }, err
	case nameReset:
		c.network.resetConnections(index)
		return func() error { return nil }, nil
	}
	return c.network.blockLinks(listBlockedLinks(name, nodes)), nil
}

func (c *LocalCluster) runWhileKilled(index int, operation func() error) error {
	c.startLocks[index].Lock()
	defer c.startLocks[index].Unlock()
	if err := c.killNode(index); err != nil {
		return err
	}
	return operation()
}

// ignoreProcessDone allows an overlapping fault to have killed the process.
func ignoreProcessDone(err error) error {
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return err
}
