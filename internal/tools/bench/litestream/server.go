// Package litestream runs a benchmark's SQL on local SQLite files that a Litestream process backs up.
package litestream

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/bench/application"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const ownerName = "litestream"

// Options configures a Server.
type Options struct {
	// Binary is the path of the Litestream executable, and EmulatorBinary that of bilberry.
	Binary, EmulatorBinary string
	Directory              string
	StoreProfile           string
	// SyncInterval is Litestream's default if zero.
	SyncInterval time.Duration
	// CoreCount restricts the Litestream process, unless it is zero.
	CoreCount int
}

// Server is a set of databases, a Litestream process and an emulator.
type Server struct {
	Files *application.Files

	options Options
	cluster *devcluster.Cluster
	bucket  string
	proxy   *uploadProxy
	// daemon is nil while Litestream is stopped. daemonExited is closed when it exits.
	daemon       *exec.Cmd
	daemonExited chan struct{}

	mutex     sync.RWMutex
	databases map[string]*database
}

// Start starts the emulator. Litestream starts with StartBackup.
func Start(ctx context.Context, options Options) (*Server, error) {
	// A cluster without its node is the emulator exactly as Bilberry's trials run it.
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary: options.EmulatorBinary, Directory: options.Directory, NodeCount: 1, StoreProfile: options.StoreProfile,
	})
	if err != nil {
		return nil, err
	}
	location, err := objectstore.ParseURL(cluster.Info.Store.URL)
	s := &Server{options: options, cluster: cluster, bucket: location.Bucket, databases: map[string]*database{}}
	s.Files = application.NewFiles(cluster.Directory)
	if err = errors.Join(err, cluster.Nodes[0].Kill()); err == nil {
		s.proxy, err = startUploadProxy(cluster.Info.Store.Endpoint, s.recordUpload)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return s, nil
}

// Close stops all processes.
func (s *Server) Close() error {
	err := errors.Join(s.Kill(), s.proxy.server.Close(), s.Files.Close())
	for _, current := range s.databases {
		err = errors.Join(err, current.walIndex.Close())
	}
	return errors.Join(err, s.cluster.Stop())
}

// SetStoreFaults replaces the emulator's fault rules.
func (s *Server) SetStoreFaults(ctx context.Context, rules ...emulator.Rule) error {
	return s.cluster.Emulator.SetFaults(ctx, 0, rules...)
}

// ReadStoreStats returns the emulator's statistics without the bytes of full copies. Each level makes
// one at its first compaction, at a wall-clock boundary, which would dominate a run that spans it.
func (s *Server) ReadStoreStats(ctx context.Context) (emulator.Stats, error) {
	stats, err := s.cluster.Emulator.ReadStats(ctx)
	stats.BytesReceived -= s.proxy.fullCopyBytes.Load()
	return stats, err
}

// GetOwner implements load.Target.
func (s *Server) GetOwner(string) string { return ownerName }

func (s *Server) getDatabase(tenant string) *database {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.databases[tenant]
}

// AddTenant moves the database at path into the server and opens it.
func (s *Server) AddTenant(_ context.Context, tenant, path string) error {
	added, err := s.Files.AddFile(tenant, path)
	if err != nil {
		return err
	}
	opened := &database{path: added.Path}
	if opened.walIndex, err = os.Open(added.Path + "-shm"); err != nil {
		return err
	}
	added.OnCommit = opened.recordCommit
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.databases[tenant] = opened
	return nil
}

// Commit implements load.Target. The txid is the number of the commit, and unrelated to Litestream's txids.
func (s *Server) Commit(ctx context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	return s.Files.Commit(ctx, tenant, statements)
}

func (s *Server) recordUpload(completed upload) {
	if target := s.getDatabase(completed.tenant); target != nil {
		target.positions.recordUpload(completed)
	}
}

// WatchPositions implements load.Target.
func (s *Server) WatchPositions(ctx context.Context, run *load.Run) {
	for contextutil.Sleep(ctx, load.PollInterval) {
		for _, tenant := range run.ListTenants() {
			tenant.ObservePosition(s.getDatabase(tenant.Name).positions.getState().publishedTxid, ownerName)
		}
	}
}

// MeasureRetainedBytes returns the bytes uploaded at the compacted levels. Level 0 expires within minutes.
func (s *Server) MeasureRetainedBytes(_ context.Context, tenant string) (int64, error) {
	return s.getDatabase(tenant).positions.getState().compactedBytes, nil
}
