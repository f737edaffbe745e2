package backup

import (
	"slices"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/pins"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/release"
	"bilberry.dev/bilberry/internal/backup/repair"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	jobResolveSwap scheduler.Kind = iota
	jobCompactTail
	jobReleaseLog
	jobMerge
	jobRollover
	jobUpgradeFormat
	jobSnapshot
	jobArchive
	jobRecordRetention
	jobCopyTimeRecord
	jobExpireHistory
	jobExpireTenant
	jobCollectGarbage
	jobSweepOrphans
	jobReleasePins
	jobExpireMarks
	jobAuditHeld
	jobScrubHeld
	jobNotifyForks
	jobAudit
	jobAuditAfterLoss
	jobConfirmDamage
	jobReportDamage
	jobSample
	jobScrub
	jobScrubHistory
)

// locks are a tenant's job locks. A holder of several takes them in this order.
type locks struct {
	// history is held by the background check of the history, which others cancel instead of waiting.
	history scheduler.Lock
	// verification is held while the latest path is checked, and while damage is repaired.
	verification scheduler.Lock
	// snapshot is held while a pending snapshot is uploaded.
	snapshot scheduler.Lock
	// rewrite is held from the upload to the commit of whatever replaces a segment, a snapshot
	// or an archive, and by the orphan sweep, which could not tell those uploads from orphans.
	rewrite scheduler.Lock
	// tail keeps level-1 compaction from passing the base of an uncommitted generation.
	tail scheduler.Lock
}

// workers are the parts of one tenant's backup, each with one responsibility.
type workers struct {
	locks       locks
	committer   *commit.Committer
	chain       *published.Chain
	position    *published.Position
	compactor   *compaction.Compactor
	releaser    *release.Releaser
	snapshotter *generation.Snapshotter
	upgrader    *generation.FormatUpgrader
	expirer     *retention.Expirer
	collector   *retention.Collector
	sweeper     *retention.Sweeper
	pins        *pins.Registry
	marks       *pins.Marks
	pinMonitor  *pins.Monitor
	repairer    *repair.Repairer
	reporter    *repair.Reporter
	tracker     *repair.Tracker
	verifier    *repair.Verifier
	history     *repair.HistoryChecker
}

// connectStorageWorkers creates the workers that add to the backup and remove from it.
func (t *Tenant) connectStorageWorkers() {
	tenant, committer, options := t.resources, t.committer, &t.service.options
	t.locks = locks{scheduler.NewLock(), scheduler.NewLock(), scheduler.NewLock(), scheduler.NewLock(), scheduler.NewLock()}
	t.chain = &published.Chain{Tenant: tenant, Committer: committer, Stream: options.Stream}
	t.position = &published.Position{Chain: t.chain}
	t.compactor = &compaction.Compactor{
		Tenant: tenant, Committer: committer, Chain: t.chain, Settings: &t.service.compaction, Log: t.source, TailLock: t.locks.tail,
	}
	t.releaser = &release.Releaser{Tenant: tenant, Committer: committer, Log: t.source}
	t.expirer = &retention.Expirer{
		Tenant: tenant, Committer: committer, Chain: t.chain, Setting: options.Retention, RewriteLock: t.locks.rewrite,
	}
	t.collector = &retention.Collector{Tenant: tenant, Committer: committer, Grace: options.GCGrace, OnExpired: func() {
		t.tasks.Cancel()
		go t.source.OnExpired()
	}}
	t.sweeper = &retention.Sweeper{Tenant: tenant, Committer: committer, Chain: t.chain, Period: options.getSweepPeriod()}
	t.pins = &pins.Registry{
		Tenant: tenant, Committer: committer, GetRetention: t.expirer.GetPeriod,
		NodeRetention: options.Retention, Notifier: t.source,
	}
	t.marks = &pins.Marks{Registry: t.pins}
	t.pinMonitor = &pins.Monitor{
		Tenant: tenant, Committer: committer, Notifier: t.source,
		AuditPeriod: t.service.schedule.Audit, ScrubPeriod: t.service.schedule.Scrub,
	}
	t.snapshotter = &generation.Snapshotter{
		Tenant: tenant, Committer: committer, Chain: t.chain, Position: t.position, Database: t.source,
		TailLock: t.locks.tail, ScratchLock: scheduler.NewLock(), FindRetentionRollover: t.expirer.FindRolloverTime,
		CountFailures: func() int { return t.planner.CountFailures(jobSnapshot) }, RequestVerification: t.RequestVerification,
	}
	t.upgrader = &generation.FormatUpgrader{
		Snapshotter: t.snapshotter, Period: t.service.schedule.Audit,
	}
}

// connectRepairWorkers creates the workers that find and repair damage.
func (t *Tenant) connectRepairWorkers() {
	tenant, committer := t.resources, t.committer
	scrubber := &scrub.Scrubber{
		Tenant: tenant, Committer: committer, Chain: t.chain, Position: t.position, TailLock: t.locks.tail,
	}
	t.repairer = &repair.Repairer{
		Tenant: tenant, Committer: committer, Chain: t.chain, Position: t.position,
		Compactor: t.compactor, Snapshotter: t.snapshotter, Scrubber: scrubber, RewriteLock: t.locks.rewrite,
		PreemptRewrites: func() { t.planner.Preempt(t.locks.rewrite) },
		GCGrace:         t.service.options.GCGrace,
	}
	t.pinMonitor.Repair, t.pinMonitor.RequestScrub = t.repairHeldObjects, t.requestHeldScrub
	t.releaser.FillSkippedRanges = t.repairer.FillSkippedRanges
	t.reporter = &repair.Reporter{Committer: committer, Position: t.position}
	t.tracker = &repair.Tracker{
		Repairer: t.repairer, Forwarder: &repair.Forwarder{Repairer: t.repairer, Sender: t.source},
		HoldPacks: t.service.options.Stream.HoldPacks, WakePlanner: func() { t.planner.Wake(0) },
		PreemptHistoryCheck: func() { t.planner.Preempt(t.locks.history) }, FormatGate: t.service.options.FormatGate,
	}
	t.snapshotter.ReportAncestorDamage = t.tracker.ReportAncestorDamage
	t.verifier = &repair.Verifier{
		Tenant: tenant, Committer: committer, Schedule: &t.service.schedule,
		Healer: &repair.RecordHealer{
			Tenant: tenant, Committer: committer, Names: t.source, Index: t.service.options.Stream, FormatGate: t.service.options.FormatGate,
		},
		Scrubber: scrubber, Repairer: t.repairer, Reporter: t.reporter, Lifetime: t.tasks.Context(),
		VerifyLocal: t.source.VerifyLocal, AdvanceIdleHorizon: t.expirer.AdvanceIdleHorizon, RequestScrub: t.RequestVerification,
		CompactAncestors: t.source.CompactAncestors, Tracker: t.tracker, RequestAudit: func() { t.planner.Request(jobAudit) },
		Progress: repair.NewScrubProgress(committer.Manifest(), t.service.options.FormatGate),
	}
	t.history = &repair.HistoryChecker{Verifier: t.verifier, VerificationLock: t.locks.verification, Tasks: t.tasks}
}

func (w *workers) defineJobs() []scheduler.Job {
	const metadata, segment, database = scheduler.CostMetadata, scheduler.CostSegment, scheduler.CostDatabase
	define, locks := scheduler.NewJob, w.locks
	compactTail := define("compact tail", segment, nil, w.compactor.FindBatchTime, w.compactor.CompactNextBatch)
	return []scheduler.Job{
		jobResolveSwap:     define("resolve manifest swap", metadata, nil, w.committer.FindResolveTime, w.committer.ResolveSwap),
		jobCompactTail:     compactTail.WithInputSize(w.compactor.MeasureBatchBytes),
		jobReleaseLog:      define("release log", segment, nil, w.releaser.FindReleaseTime, w.releaser.ReleaseLog),
		jobMerge:           define("merge segments", segment, locks.rewrite, w.compactor.FindMergeTime, w.compactor.MergeNextSegments),
		jobRollover:        define("start generation", metadata, nil, w.snapshotter.FindRolloverTime, w.snapshotter.RollOver),
		jobUpgradeFormat:   define("upgrade format", metadata, nil, w.upgrader.FindUpgradeTime, w.upgrader.UpgradeFormat),
		jobSnapshot:        define("upload snapshot", database, locks.snapshot, w.snapshotter.FindSnapshotTime, w.snapshotter.CompleteNextSnapshot),
		jobArchive:         define("archive generations", metadata, locks.rewrite, w.expirer.FindArchiveTime, w.expirer.ArchiveGenerations),
		jobRecordRetention: define("record retention", metadata, nil, w.expirer.FindRecordTime, w.expirer.RecordRetention),
		jobCopyTimeRecord:  define("copy time record", metadata, nil, w.verifier.Healer.FindCopyTime, w.verifier.Healer.CopyTimeRecord),
		jobExpireHistory:   define("expire history", database, nil, w.expirer.FindHistoryExpiryTime, w.expirer.ExpireHistory),
		jobExpireTenant:    define("expire tenant", database, nil, w.expirer.FindTenantExpiryTime, w.expirer.ExpireTenant),
		jobCollectGarbage:  define("collect garbage", database, nil, w.collector.FindCollectionTime, w.collector.CollectGarbage),
		jobSweepOrphans:    define("sweep orphans", segment, locks.rewrite, w.sweeper.FindSweepTime, w.sweeper.SweepOrphans),
		jobReleasePins:     define("release pins", database, nil, w.pins.FindCheckTime, w.pins.ReleasePins),
		jobExpireMarks:     define("expire marks", database, nil, w.marks.FindExpiryTime, w.marks.ExpireMarks),
		jobAuditHeld:       define("audit held objects", metadata, nil, w.pinMonitor.FindAuditTime, w.pinMonitor.AuditHeldObjects),
		jobScrubHeld:       define("scrub held objects", database, nil, w.pinMonitor.FindScrubTime, w.pinMonitor.ScrubHeldObjects),
		jobNotifyForks:     define("notify forks", metadata, nil, w.pinMonitor.FindNotificationTime, w.pinMonitor.NotifyForks),
		jobAudit:           define("audit objects", metadata, nil, w.verifier.FindAuditTime, w.verifier.RunAudit),
		jobAuditAfterLoss:  define("audit after loss", metadata, nil, w.verifier.FindLossAuditTime, w.verifier.RunLossAudit),
		jobConfirmDamage:   define("confirm damage", metadata, nil, w.tracker.FindConfirmationTime, w.tracker.ConfirmReports),
		jobReportDamage:    define("report damage", metadata, nil, w.tracker.Forwarder.FindReportTime, w.tracker.Forwarder.SendReports),
		jobSample:          define("verify restores", database, locks.verification, w.verifier.FindSampleTime, w.verifier.RunSamples),
		jobScrub:           define("scrub objects", database, locks.verification, w.verifier.FindScrubTime, w.verifier.RunScrub),
		jobScrubHistory:    define("scrub history", database, locks.history, w.history.FindStepTime, w.history.RunStep),
	}
}

var tombstoneJobs = []scheduler.Kind{
	jobResolveSwap, jobCollectGarbage, jobReleasePins, jobAuditHeld, jobScrubHeld, jobNotifyForks,
}

// isJobAllowed lets a tombstone only serve its forks and delete its garbage, and a manifest of a later release do nothing.
func isJobAllowed(kind scheduler.Kind, m *manifest.Manifest) bool {
	return m.CheckNoUnknownFields() == nil && (!m.IsTombstone() || slices.Contains(tombstoneJobs, kind))
}
