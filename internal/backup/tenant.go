package backup

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Tenant is the backup of one owned tenant. While idle it has one timer and no goroutine.
type Tenant struct {
	service   *Service
	resources *resources.Tenant
	source    Source
	// tasks ends at Close or when the ownership ends, and cancels every job and request.
	announcedRevision atomic.Uint64

	tasks   *task.Group
	planner *scheduler.Planner
	workers
}

// Adopt takes over a tenant whose healed manifest names this node's stream. It does no I/O.
func (s *Service) Adopt(current *catalog.Verified, source Source) *Tenant {
	t := s.startTenant(current, source)
	t.planner.Request(jobCopyTimeRecord) // A recovery or a former owner may have added ranges.
	return t
}

func (s *Service) startTenant(current *catalog.Verified, source Source) *Tenant {
	m := current.Manifest
	t := &Tenant{
		service: s, source: source, tasks: task.NewGroup(context.Background()),
		resources: &resources.Tenant{Node: s.resources, ID: m.Tenant, Name: m.Name, Directory: source.Directory(), AdoptedAt: s.options.Clock.Now()},
	}
	t.committer = commit.New(t.resources, current, s.options.Stream.Epoch(), manifestObserver{t})
	t.connectStorageWorkers()
	t.connectRepairWorkers()
	t.planner = scheduler.NewPlanner(scheduler.PlannerOptions{
		DefineJobs: t.defineJobs, Pool: s.pool, Clock: s.options.Clock, Tasks: t.tasks,
		GetManifest: t.committer.Manifest, IsAllowed: isJobAllowed, OnFailure: t.reportJobFailure,
	})
	t.tracker.Load(m)
	s.addTenant(t)
	manifestObserver{t}.OnManifest(m, m, commit.Loaded)
	if s.options.NeedsLossAudit != nil && s.options.NeedsLossAudit(m.Tenant) {
		t.withdrawProtection()
	}
	t.RetryRepair()
	return t
}

// Close cancels the tenant's jobs and explicit requests and waits for them. Update still works afterwards.
func (t *Tenant) Close() {
	t.tasks.Close()
	t.planner.StopTimer()
	t.tracker.Close()
	t.service.removeTenant(t)
}

// Manifest returns the last committed manifest. Callers must not modify it.
func (t *Tenant) Manifest() *manifest.Manifest { return t.committer.Manifest() }

// GetManifestVersion returns the version of Manifest.
func (t *Tenant) GetManifestVersion() manifest.Version { return t.committer.Current().GetVersion() }

// MeasureLifetimeRemainder returns the time until MayDeletionBeDue, if the tenant is a live fork that expires.
func (t *Tenant) MeasureLifetimeRemainder() (_ time.Duration, isExpiring bool) {
	return t.expirer.MeasureLifetimeRemainder()
}

// Update applies change to a copy of the manifest and commits it. See commit.Committer.Update.
func (t *Tenant) Update(ctx context.Context, change func(*manifest.Manifest) error) error {
	return t.committer.Update(ctx, change)
}

// GetStatus returns the state of the backup. It does no I/O.
func (t *Tenant) GetStatus() Status { return t.position.GetStatus() }

// BackupTxid returns the published position, which never decreases. It does no I/O.
func (t *Tenant) BackupTxid() chain.Txid {
	txid, _ := t.position.Get()
	return txid
}

// IsRestorable reports whether the published position has reached txid, and has no known
// damage on its path. It does no I/O. An error means that waiting cannot help.
func (t *Tenant) IsRestorable(txid chain.Txid) (bool, error) { return t.position.IsRestorable(txid) }

// StoredHead returns the last position that is in the store, whether or not the chain to it is
// intact, and the time through which that is every commit. The published position never exceeds it.
func (t *Tenant) StoredHead() (position chain.Position, closed chain.Time) {
	head := t.chain.FindHead(t.Manifest())
	return head.Position, head.ClosedTime
}

// NewReader returns a reader of everything published so far, without a store request.
func (t *Tenant) NewReader() *restore.Reader { return t.chain.NewReader() }

// NewReaderOf is NewReader with another store.
func (t *Tenant) NewReaderOf(store objectstore.Store) *restore.Reader {
	return t.chain.NewReaderOf(store)
}

// RequestVerification checks every retained object in the background, and repairs what is damaged.
func (t *Tenant) RequestVerification() {
	t.planner.Request(jobScrub)
	t.requestHeldScrub()
}

// ReportRestoreDamage states that a restore has failed with err, or has avoided the objects bypassed. That holds the published
// position if the latest point needs one, and requests a verification, whose findings the next Verify reports. It does no I/O.
func (t *Tenant) ReportRestoreDamage(err error, bypassed ...manifest.Damage) {
	t.reporter.ExpectDamage()
	t.tracker.Report(err, bypassed...)
	t.RequestVerification()
}

// HandleDamageReport is ReportRestoreDamage for the keys that another tenant has met. It returns once a crash cannot lose them.
func (t *Tenant) HandleDamageReport(ctx context.Context, keys []string) error {
	for _, key := range keys {
		t.ReportRestoreDamage(failure.NewMissing(key))
	}
	if isJobAllowed(jobConfirmDamage, t.Manifest()) {
		if err := t.runExplicit(ctx, nil, t.tracker.ConfirmReports); err != nil {
			return err
		}
	}
	return t.forwardAncestorDamage(ctx, keys)
}

// ReportRebuildFailure states that damage kept the local database from being restored. Every request to such a
// tenant fails in this way, so it starts a verification only until one has recorded that no repair is possible.
func (t *Tenant) ReportRebuildFailure(err error, bypassed ...manifest.Damage) {
	if t.Manifest().Protection() != manifest.Unrepairable {
		t.ReportRestoreDamage(err, bypassed...)
	}
}

// RetryRepair verifies an unrepairable tenant, whose database may have returned or whose loss may not be listed yet.
func (t *Tenant) RetryRepair() {
	if t.Manifest().Protection() == manifest.Unrepairable {
		t.RequestVerification()
	}
}

func (t *Tenant) reportJobFailure(ctx context.Context, jobName string, err error) {
	if err = t.confirmDamage(ctx, err); t.committer.IsOwnerOf(t.Manifest()) {
		t.resources.NewLogger().Warn("backup job failed and will be retried", "job", jobName, "error", err)
		t.resources.Counters.FailedJobs.Add(1)
	}
}

// confirmDamage returns err, and requests a verification if that is damage. It first reloads the manifest: a former
// owner's copy references objects that the new owner has collected, and the result is then failure.NotOwner.
func (t *Tenant) confirmDamage(ctx context.Context, err error) error {
	if !failure.IsDamage(err) {
		return err
	}
	defer t.RequestVerification()
	defer t.tracker.Report(err)
	return cmp.Or(t.committer.ConfirmOwnership(ctx), err)
}

// withdrawProtection follows the loss of both copies of a record, which rarely happens to that record alone.
func (t *Tenant) withdrawProtection() {
	if isJobAllowed(jobAuditAfterLoss, t.Manifest()) {
		t.position.Suspend()
		t.planner.Wake(0)
	}
}

// manifestObserver passes the events of a tenant's commit.Committer on to its other parts.
type manifestObserver struct{ tenant *Tenant }

func (o manifestObserver) OnManifest(previous, current *manifest.Manifest, origin commit.Origin) {
	t := o.tenant
	t.source.OnManifestChanged()
	t.announceManifest(previous, current)
	if !t.committer.IsOwnerOf(current) {
		t.tasks.Cancel()
		return
	}
	if err := current.CheckNoUnknownFields(); err != nil {
		t.resources.NewLogger().Error(
			"the tenant is not compacted, verified or expired until this node is upgraded", "error", err,
		)
		return
	}
	if current.IsShared() && !previous.IsShared() {
		t.planner.Preempt(t.locks.snapshot)
	}
	t.snapshotter.RemoveFinishedViews(previous, current)
	// A segment is read back before its commit, and from then on no restore or repair reads the packs that it covers.
	t.service.options.Stream.SetCompacted(current.Tenant, current.Compacted.Txid, current.ListRangesKeptInPacks()...)
	if origin == commit.Swapped {
		t.releaser.ReleaseNewSegment(previous, current)
	}
	t.planner.Wake(0)
}

func (o manifestObserver) OnUnresolvedSwap() { o.tenant.planner.Wake(0) }

func (o manifestObserver) OnManifestLost() { o.tenant.withdrawProtection() }

func (o manifestObserver) OnOwnershipLost() { go o.tenant.source.OnOwnershipLost() }
