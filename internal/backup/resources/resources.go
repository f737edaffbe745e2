// Package resources holds what the backup jobs of a node share: the store, the clock, the
// disk, the CPU and bandwidth budget, and the counters. It holds no state of a tenant's backup.
package resources

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// backgroundChunkConcurrency bounds a background snapshot or restore to 8 chunks of 8 MiB.
const backgroundChunkConcurrency = 8

// Node is shared by all tenants of one node incarnation.
type Node struct {
	// Store is for records and for reads that a client waits for. DataStore is Store under the bandwidth budget.
	Store, DataStore objectstore.Store
	// PieceStore is Store, but may answer from memory for a pack that the store has lost.
	PieceStore objectstore.Store
	Budget     *scheduler.Budget
	Clock      clock.Clock
	// ListStreamRanges returns the uncertain ranges that the node's stream has published, and a tenant's manifest may lack.
	ListStreamRanges func(chain.TenantID) []clock.UncertainRange
	// FindCutoff decides what has expired, and FindLifetimeCutoff which forks are deleted.
	FindCutoff, FindLifetimeCutoff clock.CutoffFinder
	FS                             vfs.FS
	FormatGate                     *formatgate.Gate
	// OnVerification may be nil.
	OnVerification func(adminapi.Verification)
	Counters       Counters
}

// IsFutureTime reports whether a clock has jumped back since it gave recordedTime.
// A job that counted from such a time would stop for as long as the jump was.
func (n *Node) IsFutureTime(recordedTime chain.Time) bool {
	return recordedTime > n.Clock.Now().Add(clock.Resolution)
}

// Counters are the cumulative statistics of a Node.
type Counters struct {
	Snapshots, Compactions, CompactionBytes, ManifestWrites atomic.Int64
	Verifications, Repairs, DamagedObjects, FailedJobs      atomic.Int64
}

// Tenant is a Node as the jobs of one tenant see it.
type Tenant struct {
	*Node
	ID   chain.TenantID
	Name string
	// Directory is the tenant's local directory.
	Directory string
	// AdoptedAt is when this node took over the tenant's backup.
	AdoptedAt chain.Time
}

// NewLogger returns a logger that names the tenant. It is not kept, because most tenants are idle.
func (t *Tenant) NewLogger() *slog.Logger { return slog.With("tenant", t.Name, "tenant_id", t.ID) }

// CreateScratchDirectory returns the directory for snapshot progress and spill files.
func (t *Tenant) CreateScratchDirectory() (string, error) {
	directory := filepath.Join(t.Directory, "backup")
	return directory, vfs.MkdirAll(t.FS, directory)
}

// BuildRestoreOptions returns the options of a restore that a job makes, which may precede the horizon.
func (t *Tenant) BuildRestoreOptions(ctx context.Context) (restore.Options, error) {
	directory, err := t.CreateScratchDirectory()
	return restore.Options{
		Concurrency: GetChunkConcurrency(ctx), Throttle: t.Budget.AcquireCPU,
		IgnoreRetention: true, FS: t.FS, TempDirectory: directory,
	}, err
}

// GetChunkConcurrency returns zero, which selects the higher default, for explicit requests.
func GetChunkConcurrency(ctx context.Context) int {
	if scheduler.IsExplicit(ctx) {
		return 0
	}
	return backgroundChunkConcurrency
}
