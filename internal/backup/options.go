package backup

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/pins"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/release"
	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Stream is the part of stream.Writer that a Service uses.
type Stream interface {
	published.Stream
	repair.IndexWriter
	Epoch() uint64
	ListUncertainTimes(tenant chain.TenantID) []clock.UncertainRange
	AnnounceManifest(tenant chain.TenantID, announcement pack.Announcement)
	HoldPacks(tenant chain.TenantID, isHeld bool)
	SetCompacted(tenant chain.TenantID, txid chain.Txid, skipped ...chain.Range)
}

// Source is a tenant's live database and local log. It must be safe for concurrent use.
type Source interface {
	generation.Database
	release.Log
	repair.NameChecker
	repair.ReportSender
	pins.ForkNotifier
	pins.SourceNotifier
	// CompactAncestors has the tenants whose objects a fork reads call CompactTail. It ignores their failures.
	CompactAncestors(context.Context)
	// Directory returns the directory for progress and scratch files.
	Directory() string
	// OnManifestChanged follows each change of Tenant.Manifest, before its Update returns. It does not block.
	OnManifestChanged()
	// OnOwnershipLost and OnExpired run on their own goroutine and may call Tenant.Close.
	OnOwnershipLost()
	OnExpired()
}

// The types of the subpackages that appear in this package's API.
type (
	// View is an immutable state of the live database.
	View = generation.View
	// Log tells which of a tenant's transactions a log outside the store holds.
	Log = release.LogIndex
	// Status is the state of a tenant's backup.
	Status = published.Status
	// Report is the result of Tenant.Verify.
	Report = repair.Report
)

// Options configures a Service. A zero value selects the default.
type Options struct {
	// PieceStore, if set, replaces Store where compaction reads the pieces of packs.
	PieceStore objectstore.Store
	// FS holds the tenants' directories. The default is vfs.OS.
	FS     vfs.FS
	Store  objectstore.Store
	Stream Stream
	Clock  clock.Clock
	// FindCutoff decides what has expired, and FindLifetimeCutoff which forks are deleted. The defaults trust Clock.
	FindCutoff, FindLifetimeCutoff clock.CutoffFinder
	// FormatGate tells which format every node that may read the backup reads.
	FormatGate *formatgate.Gate
	// TempDirectory receives the spill files of ProveRedundant. The default is the system's.
	TempDirectory string
	// Retention is stored with each new tenant, and lengthens that of the others. The default is 720 h.
	Retention time.Duration
	// GCGrace is how long an object outlives its last reference. The default is 1 h.
	GCGrace time.Duration
	// VerifyInterval is the period of restore verification. The default is 24 h.
	VerifyInterval time.Duration
	// IndexAuditInterval makes the stream index be checked more often than a tenant's objects.
	IndexAuditInterval time.Duration
	// NeedsLossAudit, if set, selects the adopted tenants that are unprotected until they are audited.
	NeedsLossAudit func(chain.TenantID) bool
	// CompactionInterval is the mean age at which a tail is compacted. The default is 5 min.
	CompactionInterval time.Duration
	// CompactionBytes is the size at which a tail is compacted. The default is 16 MiB.
	CompactionBytes int64
	// MaxLogBytes is the limit of the node's log. If it is zero, no small tail waits longer than CompactionInterval.
	MaxLogBytes int64
	// MeasureLogBytes, if set, returns the size of a tenant's records in that log. Small tails are then compacted more at a time.
	MeasureLogBytes func(chain.TenantID) int64
	// Workers is the number of cores for background jobs. The default is a quarter of all, from 1 to 8.
	Workers int
	// BytesPerSecond limits the store traffic of background jobs. The default is no limit.
	BytesPerSecond int64
	// OnVerification, if set, receives the result of each check, and OnDormantCheck each dormant tenant that is restored. Neither blocks.
	OnVerification func(adminapi.Verification)
	OnDormantCheck func(*manifest.Manifest)
	// CPUShare schedules the work that a client has asked for. The default competes with nothing.
	CPUShare *timeslice.Group
}

const (
	auditsPerInterval     = 24
	intervalsPerScrub     = 7
	idlePeriodDivisor     = 30
	intervalsPerSmallTail = 8
	deferredLogDivisor    = 32
)

func (o Options) applyDefaults() Options {
	o.FS = vfs.OrOS(o.FS)
	if o.FindCutoff == nil {
		o.FindCutoff = func(period time.Duration) chain.Time { return o.Clock.Now().Add(-period) }
	}
	if o.FindLifetimeCutoff == nil {
		o.FindLifetimeCutoff = o.FindCutoff
	}
	o.Retention = cmp.Or(o.Retention, retention.DefaultPeriod)
	o.GCGrace = cmp.Or(o.GCGrace, time.Hour)
	o.VerifyInterval = cmp.Or(o.VerifyInterval, 24*time.Hour)
	o.CompactionInterval = min(cmp.Or(o.CompactionInterval, 5*time.Minute), o.Retention/4)
	o.CompactionBytes = cmp.Or(o.CompactionBytes, 16<<20)
	o.Workers = cmp.Or(o.Workers, min(max(runtime.GOMAXPROCS(0)/4, 1), 8))
	return o
}

func (o Options) buildSchedule() repair.Schedule {
	return repair.Schedule{
		Audit:  max(o.VerifyInterval/auditsPerInterval, scheduler.MinPeriod),
		Sample: o.VerifyInterval,
		Scrub:  o.VerifyInterval * intervalsPerScrub,
	}
}

func (o Options) buildCompactionSettings() compaction.Settings {
	return compaction.Settings{
		Interval: o.CompactionInterval, Bytes: o.CompactionBytes,
		// No audit checks a pack, so none may be needed for longer than an audit's period.
		SmallTailPeriod: min(
			intervalsPerSmallTail*o.CompactionInterval, o.buildSchedule().Audit*2/3, o.Retention/idlePeriodDivisor,
		),
		MaxDeferredLogBytes: uint64(o.MaxLogBytes / deferredLogDivisor),
		IdlePeriod:          max(o.Retention/idlePeriodDivisor, 2*o.CompactionInterval),
		MeasureLogBytes:     o.MeasureLogBytes,
	}
}

func (o Options) getSweepPeriod() time.Duration {
	return max(min(o.buildSchedule().Scrub, o.Retention/2), o.GCGrace, scheduler.MinPeriod)
}
