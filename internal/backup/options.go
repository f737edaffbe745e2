package backup

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Stream is the part of stream.Writer that a Service uses.
type Stream interface {
	Epoch() uint64
	Published(chain.TenantID) (head chain.Position, closed chain.Time, ok bool)
	Uncompacted(chain.TenantID) (byteCount int64, oldest chain.Time)
	Tail(chain.TenantID) stream.Tail
	WaitPublished(context.Context, chain.TenantID, chain.Txid) error
	SetCompacted(chain.TenantID, chain.Txid)
	HealIndex(context.Context) error
}

// View is an immutable state of the live database.
type View interface {
	chain.PageSource
	Close() error
}

// Source is a tenant's live database and local log. It must be safe for concurrent use.
type Source interface {
	// CreateSnapshotView preserves the latest durable state, across restarts, until RemoveSnapshotView.
	CreateSnapshotView(ctx context.Context, generationID string) (View, error)
	// OpenSnapshotView returns fs.ErrNotExist after a change of owner or disk.
	OpenSnapshotView(ctx context.Context, generationID string) (View, error)
	RemoveSnapshotView(generationID string) error
	// ReadRecords returns false if the local log lacks any transaction above after, up to through.
	ReadRecords(after, through chain.Txid) (chain.Records, bool)
	// ReleaseLog states that the backup needs no local record at or below through.
	ReleaseLog(through chain.Txid)
	// Directory returns the directory for progress and scratch files.
	Directory() string
	// VerifyLocal hashes the live database and rebuilds it if it is damaged.
	VerifyLocal(ctx context.Context) error
	// OnOwnershipLost and OnExpired run on their own goroutine and may call Tenant.Close.
	OnOwnershipLost()
	OnExpired()
}

// Options configures a Service. A zero value selects the default.
type Options struct {
	// FS holds the tenants' directories. The default is vfs.OS.
	FS     vfs.FS
	Store  objectstore.Store
	Stream Stream
	Clock  clock.Clock
	// Retention is how long a point stays restorable. The default is 720 h.
	Retention time.Duration
	// GCGrace is how long an object outlives its last reference. The default is 1 h.
	GCGrace time.Duration
	// VerifyInterval is the period of restore verification. The default is 24 h.
	VerifyInterval time.Duration
	// CompactionInterval is the mean age at which a tail is compacted. The default is 5 min.
	CompactionInterval time.Duration
	// CompactionBytes is the size at which a tail is compacted. The default is 16 MiB.
	CompactionBytes int64
	// Workers is the number of cores for background jobs. The default is a quarter of all, from 1 to 8.
	Workers int
	// BytesPerSecond limits the store traffic of background jobs. The default is no limit.
	BytesPerSecond int64
}

const (
	minPeriod         = time.Second
	auditsPerInterval = 24
	intervalsPerScrub = 7
	horizonStepCount  = 120
	idlePeriodDivisor = 30
)

func (o Options) applyDefaults() Options {
	o.FS = vfs.OrOS(o.FS)
	o.Retention = cmp.Or(o.Retention, 720*time.Hour)
	o.GCGrace = cmp.Or(o.GCGrace, time.Hour)
	o.VerifyInterval = cmp.Or(o.VerifyInterval, 24*time.Hour)
	o.CompactionInterval = min(cmp.Or(o.CompactionInterval, 5*time.Minute), o.Retention/4)
	o.CompactionBytes = cmp.Or(o.CompactionBytes, 16<<20)
	o.Workers = cmp.Or(o.Workers, min(max(runtime.GOMAXPROCS(0)/4, 1), 8))
	return o
}

func (o Options) getAuditPeriod() time.Duration {
	return max(o.VerifyInterval/auditsPerInterval, minPeriod)
}

func (o Options) getScrubPeriod() time.Duration { return o.VerifyInterval * intervalsPerScrub }

// getHorizonStep returns the longest that a point outlives Retention.
func (o Options) getHorizonStep() time.Duration { return max(o.Retention/horizonStepCount, minPeriod) }

// getIdlePeriod returns the time without commits after which all segments go to the top level.
func (o Options) getIdlePeriod() time.Duration {
	return max(o.Retention/idlePeriodDivisor, 2*o.CompactionInterval)
}

func (o Options) getSweepPeriod() time.Duration {
	return max(min(o.getScrubPeriod(), o.Retention/2), o.GCGrace, minPeriod)
}

// getForkTimeout returns how long a fork may take from its pin to its manifest.
func (o Options) getForkTimeout() time.Duration {
	return min(max(o.Retention, time.Minute), 6*time.Hour)
}
