package cluster

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
)

const (
	restartDelay = 200 * time.Millisecond
	dialTimeout  = 3 * time.Second
)

// Machine is a disk, a clock and a host that runs at most one node process. Its methods are
// safe for concurrent use, and only Stop waits.
type Machine struct {
	ID   string
	Disk *memfs.Disk

	cluster                      *Cluster
	clockOffset, maxSyncDuration atomic.Int64
	// down keeps the supervisor from starting a process.
	down gate
	// paused delays store requests, which are then sent even if their caller has given up.
	paused gate
	// storePartition delays store requests until their caller gives up.
	storePartition gate
	// fileStalls maps a file name to the *gate of its calls.
	fileStalls sync.Map

	mutex sync.Mutex
	// settings apply to the next process.
	settings   config.Config
	process    *process
	startCount int
	// bootCount and bootTime, a true time, describe the last boot.
	bootCount int
	bootTime  time.Time
}

func (c *Cluster) newMachine(id string) *Machine {
	m := &Machine{ID: id, Disk: memfs.NewDisk(0), cluster: c, bootTime: c.options.Clock.Now()}
	m.SetSettings(c.options.Settings)
	return m
}

func (m *Machine) getURL() string { return "http://" + m.ID + ":8080" }

// SetSettings replaces Options.Settings for the later processes of m.
func (m *Machine) SetSettings(settings config.Config) {
	settings.NodeID, settings.Listen, settings.AdvertiseURL = m.ID, m.ID+":8080", m.getURL()
	settings.DataDir, settings.AllowPlaintext, settings.StoreURL = DataDirectory, true, m.cluster.getStoreURL()
	settings.StoreAccessKeyID, settings.StoreSecretAccessKey = storeCredential, storeCredential
	settings.AdminToken, settings.ClusterSecret = AdminToken, "simulation-cluster-secret"
	settings.TokenKeys = []string{"simulation-token-key-of-32-or-more-bytes"}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.settings = settings
}

// GetSettings returns the settings of the last process that started.
func (m *Machine) GetSettings() config.Config { return m.getProcess().settings }

// GetProcessNumber returns the number of the running process, from 1, or 0 if none runs.
func (m *Machine) GetProcessNumber() int {
	if p := m.getProcess(); p != nil && p.lifetime.Err() == nil {
		return p.number
	}
	return 0
}

func (m *Machine) getProcess() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

func (m *Machine) superviseNode(ctx context.Context) {
	for contextutil.Sleep(ctx, restartDelay) {
		if p := m.startUnlessDown(ctx); p != nil {
			<-p.lifetime.Done()
		}
	}
}

func (m *Machine) startUnlessDown(ctx context.Context) *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.down.isClosed() {
		return nil
	}
	m.startCount++
	m.process = m.startProcess(ctx, m.startCount, m.settings)
	return m.process
}

// KeepDown prevents the start of a process until release is called. It does not end the running one.
func (m *Machine) KeepDown() (release func()) { return m.down.close() }

// Kill ends the process at once, as SIGKILL does.
func (m *Machine) Kill() {
	if p := m.getProcess(); p != nil {
		p.kill()
	}
}

// Stop ends the process as SIGTERM does. It reports whether that took less than timeout, and kills it otherwise.
func (m *Machine) Stop(timeout time.Duration) bool {
	p := m.getProcess()
	if p == nil {
		return true
	}
	defer p.kill()
	p.terminate()
	return !contextutil.Sleep(p.lifetime, timeout)
}

// CutPower kills the process and loses the unsynced writes that seed selects. Until
// restore is called no process starts, and other hosts get no sign that their connections are gone.
func (m *Machine) CutPower(seed uint64) (restore func()) {
	release, unblock := m.KeepDown(), m.cluster.Network.Block(m.cluster.ListLinks(m)...)
	m.Kill()
	m.Disk.CutPower(seed)
	return func() {
		m.recordBoot()
		unblock()
		release()
	}
}

// Pause delays all communication of m until resume is called, and with replay.IsEnabled its file calls.
// Goroutines cannot be suspended, so unlike with SIGSTOP the node's timers continue.
func (m *Machine) Pause() (resume func()) {
	release, unblock := m.paused.close(), m.cluster.Network.Block(m.cluster.ListLinks(m)...)
	return func() {
		unblock()
		release()
	}
}

// BlockStore partitions m from the store until unblock is called.
func (m *Machine) BlockStore() (unblock func()) { return m.storePartition.close() }

// HasDelayedStoreRequests reports whether store requests of m may be waiting to be sent.
func (m *Machine) HasDelayedStoreRequests() bool {
	return m.paused.isClosed() || m.storePartition.isClosed()
}

// ListFiles returns the paths of the files whose path in the data directory starts with prefix.
func (m *Machine) ListFiles(prefix string) []string {
	return slices.DeleteFunc(m.Disk.ListFiles(), func(path string) bool {
		return !strings.HasPrefix(path, DataDirectory+"/"+prefix)
	})
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func withDialTimeout(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return dial(ctx, network, address)
	}
}
