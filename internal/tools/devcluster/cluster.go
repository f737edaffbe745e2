// Package devcluster runs the emulator and nodes as child processes on loopback.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	baseStartTimeout    = time.Minute
	startTimeoutPerNode = time.Second
)

// Options configures a cluster. If Directory already holds one, it is reopened,
// and zero values keep its earlier configuration.
type Options struct {
	// Binary is the path of the bilberry executable.
	Binary string
	// Directory is DefaultDirectory if empty.
	Directory string
	// NodeCount is DefaultNodeCount if zero. With fewer than 3 nodes log_replicas is 0.
	NodeCount int
	// ZoneCount, if not zero, gives each node the failure domain of its index modulo ZoneCount. It is not saved.
	ZoneCount int
	// Port is the first node's; the other nodes and the emulators follow. Zero picks free ports.
	Port int
	// StoreProfile is emulator.ProfileS3 if empty.
	StoreProfile string
	// Settings overrides node settings. An empty value removes an earlier override.
	Settings map[string]string
	// StoreShardCount is the number of emulator processes, 1 if zero.
	StoreShardCount int
	// StoreURL replaces the emulator by an external store. If StoreCredentials
	// is zero, the nodes use the standard AWS credential chain.
	StoreURL         string
	StoreCredentials emulator.Credentials
	// StoreChanges, if not nil, lets an existing cluster get another StoreURL, or its emulator another Port.
	StoreChanges StoreChanges
	// HasMirror, if not nil, adds or removes a second emulator and a `store mirror` process that fills it.
	HasMirror *bool
	// Environment holds additional KEY=VALUE entries for every child, such as GOMAXPROCS=2.
	Environment []string
	// OnExit is called when a child exits other than by Kill or Stop. It must not control that child.
	OnExit func(*Process, error)
}

func (o Options) validate() error {
	switch {
	case o.Binary == "":
		return errors.New("the path of the bilberry executable is required")
	case o.NodeCount < 0 || o.NodeCount > maxNodeCount:
		return fmt.Errorf("node count is %d, expected 1 to %d", o.NodeCount, maxNodeCount)
	case o.StoreShardCount < 0 || o.StoreShardCount > maxShardCount:
		return fmt.Errorf("store shard count is %d, expected 1 to %d", o.StoreShardCount, maxShardCount)
	case o.StoreShardCount != 0 && o.StoreURL != "":
		return errors.New("a store shard count does not apply to an external store")
	case o.Port < 0 || o.Port > math.MaxUint16:
		return fmt.Errorf("port is %d, expected 0 to %d", o.Port, math.MaxUint16)
	}
	return nil
}

// Cluster is a running cluster. It does not restart a child that exits.
type Cluster struct {
	Directory string
	Info      Info
	Nodes     []*Process
	// Stores and Emulator are nil with an external store.
	Stores   []*Process
	Emulator *emulator.Client
	// MirrorStore and Mirror are nil without a mirror.
	MirrorStore, Mirror *Process

	lock     *os.File
	ports    portReservations
	stopOnce func() error
}

// Start returns once every node is ready and cluster.json is written. ctx limits only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	var binaryErr, directoryErr error
	options.Binary, binaryErr = filepath.Abs(options.Binary)
	options.Directory, directoryErr = filepath.Abs(cmp.Or(options.Directory, DefaultDirectory))
	if err := cmp.Or(binaryErr, directoryErr); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(options.Directory, infoFileName)); err == nil && !Exists(options.Directory) {
		return nil, failure.Errorf(failure.Conflict, "%s holds an unrelated %s; choose another directory", options.Directory, infoFileName)
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: options.Directory, lock: lock}
	cluster.stopOnce = sync.OnceValue(cluster.stopProcesses)
	if err := cluster.startProcesses(ctx, options); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, failure.Errorf(failure.Conflict, "a cluster is already running in %s", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return lock, nil
}

func (c *Cluster) getInfoPath() string { return filepath.Join(c.Directory, infoFileName) }

func (c *Cluster) startProcesses(ctx context.Context, options Options) error {
	if err := os.RemoveAll(c.getInfoPath()); err != nil {
		return err
	}
	saved, err := loadDefinition(options, &c.ports)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, baseStartTimeout+time.Duration(len(saved.NodePorts))*startTimeoutPerNode)
	defer cancel()
	if err := c.prepareMirror(options, saved); err != nil {
		return err
	}
	// The changed store may be the mirror's.
	if err := startIfPresent(ctx, c.MirrorStore); err != nil {
		return err
	}
	if err := saved.checkChangedStore(ctx, options); err != nil {
		return err
	}
	if err := c.prepareProcesses(options, saved); err != nil {
		return err
	}
	if err := StartAll(ctx, c.Stores); err != nil {
		return err
	}
	if err := saved.addEmulatorURL(ctx, options.StoreChanges); err != nil {
		return err
	}
	if err := c.startNodes(ctx); err != nil {
		return err
	}
	// The nodes have written the cluster record, which the mirror needs.
	if err := startIfPresent(ctx, c.Mirror); err != nil {
		return fmt.Errorf("%w; --mirror=false starts the cluster without its mirror", err)
	}
	if len(c.Stores) > 0 {
		c.Emulator = &emulator.Client{Endpoints: saved.listEndpoints()}
	}
	c.Info = c.buildInfo(saved)
	return writeJSONFile(c.getInfoPath(), c.Info)
}

// startNodes omits founding_delay, because none of the cluster's nodes is running. A later start of a node keeps it.
func (c *Cluster) startNodes(ctx context.Context) error {
	for _, node := range c.Nodes {
		environment := node.environment
		node.environment = append(slices.Clip(environment), "BILBERRY_FOUNDING_DELAY=0s")
		defer func() { node.environment = environment }()
	}
	return StartAll(ctx, c.Nodes)
}

// StartAll starts those of processes that are not running, and then waits until all are ready.
func StartAll(ctx context.Context, processes []*Process) error {
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error { return process.WaitReady(ctx) })
	}
	return group.Wait()
}

// FindNode returns the node with id, or nil.
func (c *Cluster) FindNode(id string) *Process {
	if index := slices.IndexFunc(c.Nodes, func(node *Process) bool { return node.ID == id }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// Stop shuts down the nodes, so that they can ship their logs, and then the emulators.
// It keeps the data. Later calls return the same result.
func (c *Cluster) Stop() error { return c.stopOnce() }

func (c *Cluster) stopProcesses() error {
	err := os.RemoveAll(c.getInfoPath())
	for _, processes := range [][]*Process{c.Nodes, listIfPresent(c.Mirror), c.Stores, listIfPresent(c.MirrorStore)} {
		var group errgroup.Group
		for _, process := range processes {
			group.Go(process.Stop)
		}
		err = errors.Join(err, group.Wait())
	}
	// Closing alone would leave the lock held by any child that is between fork and exec.
	return errors.Join(err, c.ports.releasePorts(), syscall.Flock(int(c.lock.Fd()), syscall.LOCK_UN), c.lock.Close())
}
