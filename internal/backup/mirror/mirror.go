// Package mirror keeps the published state of a cluster in a second store. It runs outside the nodes, and has no
// state of its own: a process can be killed, paused or duplicated at any time. docs/operate/mirror.md gives its guarantees.
package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	tenantConcurrency = 128
	maxRetryInterval  = 30 * time.Second
	// DefaultGrace is the default of Options.Grace.
	DefaultGrace = time.Hour
)

// Shard selects the tenants of one of Count processes. Index starts at 0. The zero value selects every tenant.
type Shard struct{ Index, Count uint32 }

func (s Shard) hasTenant(id chain.TenantID) bool {
	return s.Count == 0 || binary.BigEndian.Uint32(id[:])%s.Count == s.Index
}

// Options configures a Mirror.
type Options struct {
	Shard Shard
	// Grace is the time from the removal of an object's last reference in the target to its deletion.
	Grace time.Duration
	// ScrubInterval is the time between two reads of each object in the target by Follow.
	ScrubInterval time.Duration
}

// Mirror copies from one store to another. It is safe for concurrent use.
type Mirror struct {
	source   objectstore.Store
	target   *objectstore.GuardedStore
	record   clusterrecord.Record
	options  Options
	copier   *copier
	attempts attemptCopier
	// isSourceMirror is set in a drill.
	isSourceMirror bool
	repairedCount  atomic.Int64
	// isPurgeWaiting is set by a stream that needs the tombstone of a purged tenant in the target.
	isPurgeWaiting atomic.Bool

	mutex    sync.Mutex
	statuses map[chain.TenantID]*tenantStatus
	// outdated has the statuses with a change that is not mirrored yet.
	outdated    map[chain.TenantID]*tenantStatus
	updateCount int64
	// listingDueAt is the time of the next listing, and discoveredAt the start of the last successful search for streams.
	listingDueAt, discoveredAt time.Time
	// tails has the reads of the target's indexes since the last start of attempts, which their tenants share.
	tails   *restore.MirrorTails
	streams map[chain.StreamID]*streamStatus
	// purges has the recently purged tenants. It is complete once arePurgesListed is set.
	purges          map[chain.TenantID]bool
	arePurgesListed bool
}

// New makes target a mirror of source if it is empty, and refuses any other bucket than that mirror.
func New(ctx context.Context, source, target objectstore.Store, options Options) (*Mirror, error) {
	record, err := prepareTarget(ctx, source, target)
	if err != nil {
		return nil, err
	}
	guarded := objectstore.GuardWrites(target, func(ctx context.Context) error { return checkBothStores(ctx, source, target, record) })
	if err := guarded.CheckWritable(ctx); err != nil {
		return nil, err
	}
	if err := checkRequirements(ctx, target); err != nil {
		return nil, err
	}
	original, err := clusterrecord.Read(ctx, source)
	if err != nil && !clusterrecord.IsLost(err) {
		return nil, fmt.Errorf("source: %w", err)
	}
	options.Grace = cmp.Or(options.Grace, DefaultGrace)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, DefaultScrubInterval)
	return &Mirror{
		source: source, target: guarded, record: record, options: options, copier: newCopier(source, guarded),
		statuses: map[chain.TenantID]*tenantStatus{}, outdated: map[chain.TenantID]*tenantStatus{},
		streams: map[chain.StreamID]*streamStatus{}, listingDueAt: time.Now(), discoveredAt: time.Now(),
		isSourceMirror: original.State == clusterrecord.StateMirror, purges: map[chain.TenantID]bool{},
		attempts: attemptCopier{lock: semaphore.NewWeighted(1)},
	}, nil
}

// RunPass compares every tenant of either store, and mirrors what differs. The failure of a tenant is only in the Report.
func (m *Mirror) RunPass(ctx context.Context) (Report, error) {
	// Streams are first, because they drop only the pieces that the manifests have by then.
	m.isPurgeWaiting.Store(false)
	err := m.listPurges(ctx)
	if err == nil {
		err = m.syncStreams(ctx)
	}
	if err == nil {
		err = m.target.CheckWritable(ctx)
	}
	if err == nil {
		err = m.listChanges(ctx, true)
	}
	isSelected := func(status *tenantStatus) bool { return !status.changedAt.IsZero() || status.State == StateWaiting }
	for hasProgress := true; err == nil && hasProgress; {
		reports := m.startAttempts(isSelected)
		err = parallel.ForEach(ctx, reports, tenantConcurrency, m.syncTenant)
		hasProgress = m.GetReport().CountTenants(StateWaiting) < len(reports)
	}
	if err == nil && m.isPurgeWaiting.Load() {
		err = m.syncStreams(ctx)
	}
	if err == nil {
		err = errors.Join(m.copyAgentRecords(ctx, map[string]string{}), m.copyAuditLog(ctx, m.newLogCopiers()),
			m.copyAttempts(ctx, time.Now()), m.deleteCopiedPacks(ctx))
	}
	return m.GetReport(), err
}

// startAttempts returns the last reports of the outdated tenants for which isSelected, which holds the mutex, is true.
// The caller passes each to syncTenant.
func (m *Mirror) startAttempts(isSelected func(*tenantStatus) bool) (reports []TenantReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.tails = restore.NewMirrorTails(m.target)
	for _, status := range m.outdated {
		if isSelected(status) {
			status.isRunning, status.changedAt = true, time.Time{}
			reports = append(reports, status.TenantReport)
		}
	}
	return reports
}

// syncTenant returns an error only if no tenant can be mirrored.
func (m *Mirror) syncTenant(ctx context.Context, previous TenantReport) error {
	attempt := &tenantSync{Mirror: m, id: previous.ID}
	err := attempt.run(ctx)
	report := attempt.buildReport(err)
	report.Name = cmp.Or(report.Name, previous.Name)
	progress.Report(ctx, "copying", m.copier.byteCount.Load(), 0)
	m.finishAttempt(attempt, report, errors.Is(err, errManifestAbsent))
	if errors.Is(err, ErrEnded) || errors.Is(err, ErrFrozen) {
		return err
	}
	return ctx.Err()
}

func (m *Mirror) finishAttempt(attempt *tenantSync, report TenantReport, isManifestAbsent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateCount += attempt.swapCount
	m.noteDependentChanges(attempt, report.State)
	status := m.statuses[report.ID]
	status.TenantReport, status.garbageDueAt = report, attempt.findGarbageDueTime()
	status.attemptedAt, status.isRunning, status.revision, status.witnessETag = time.Now(), false, 0, ""
	if status.isManifestAbsent && !isManifestAbsent {
		status.outdatedSince = status.attemptedAt
	}
	if status.isManifestAbsent = isManifestAbsent; attempt.original != nil {
		status.revision, status.witnessETag = attempt.original.Revision, attempt.original.GetWitnessETag()
	}
	if scrub := attempt.stored.getScrub(); scrub != nil && (status.scrub == nil || status.scrub.StartedAt < scrub.StartedAt) {
		status.scrub = scrub
	}
	if report.State == StateCurrent {
		status.outdatedSince = status.changedAt
	}
	if status.outdatedSince.IsZero() {
		delete(m.outdated, report.ID)
	}
	// The process of a tenant's own shard finds every change in its listing too, and reports and scrubs the tenant.
	if !m.options.Shard.hasTenant(report.ID) && report.State != StateWaiting && status.changedAt.IsZero() {
		delete(m.outdated, report.ID)
		delete(m.statuses, report.ID)
	}
}

func (m *Mirror) getTails() *restore.MirrorTails {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.tails
}
