// Package mirror keeps the published state of a cluster in a second store. It runs outside the nodes, and has no
// state of its own: a process can be killed, paused or duplicated at any time. docs/operate/mirror.md gives its guarantees.
package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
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

// tenantStatus is what a process remembers of a tenant, only to save requests and to report.
type tenantStatus struct {
	TenantReport
	// witnessETag is the one that was listed before the last attempt.
	witnessETag string
	// garbageDueAt is zero if the mirrored manifest has no garbage.
	garbageDueAt time.Time
	// outdatedSince is the start of the first pass that has noticed a change and not mirrored it, or zero.
	outdatedSince time.Time
	attemptedAt   time.Time
	isRunning     bool
	// scrub is nil until the target has a state of the tenant.
	scrub *manifest.MirrorScrub
}

// Mirror copies from one store to another. It is safe for concurrent use.
type Mirror struct {
	source  objectstore.Store
	target  *objectstore.GuardedStore
	record  clusterrecord.Record
	options Options
	copier  *copier
	// isSourceMirror is set in a drill.
	isSourceMirror bool
	repairedCount  atomic.Int64

	mutex       sync.Mutex
	statuses    map[chain.TenantID]*tenantStatus
	updateCount int64
	// listedAt is the start of the last listing that succeeded, or of the process.
	listedAt time.Time
	// tails has the reads of the target's indexes since then, which their tenants share.
	tails   *restore.MirrorTails
	streams map[chain.StreamID]*streamStatus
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
		statuses: map[chain.TenantID]*tenantStatus{}, streams: map[chain.StreamID]*streamStatus{}, listedAt: time.Now(),
		isSourceMirror: original.State == clusterrecord.StateMirror,
	}, nil
}

// RunPass compares every tenant of either store, and mirrors what differs. The failure of a tenant is only in the Report.
func (m *Mirror) RunPass(ctx context.Context) (Report, error) {
	// Streams are first, because they drop only the pieces that the manifests have by then.
	if err := m.syncStreams(ctx); err != nil {
		return m.GetReport(), err
	}
	ids, err := m.listDueTenants(ctx, true)
	for err == nil && len(ids) > 0 {
		if err = parallel.ForEach(ctx, ids, tenantConcurrency, m.syncTenant); err != nil {
			break
		}
		waiting := m.selectTenants(func(status *tenantStatus) bool { return status.State == StateWaiting })
		if len(waiting) == len(ids) {
			break
		}
		ids = waiting
	}
	return m.GetReport(), err
}

// syncTenant returns an error only if no tenant can be mirrored.
func (m *Mirror) syncTenant(ctx context.Context, id chain.TenantID) error {
	attempt := &tenantSync{Mirror: m, id: id}
	err := attempt.run(ctx)
	report := attempt.buildReport(err)
	progress.Report(ctx, "copying", m.copier.byteCount.Load(), 0)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := m.statuses[id]
	report.Name = cmp.Or(report.Name, status.Name)
	status.TenantReport, status.garbageDueAt, status.isRunning = report, attempt.findGarbageDueTime(), false
	status.attemptedAt = time.Now()
	if scrub := attempt.stored.getScrub(); scrub != nil && (status.scrub == nil || status.scrub.StartedAt < scrub.StartedAt) {
		status.scrub = scrub
	}
	if m.updateCount += attempt.swapCount; report.State == StateCurrent {
		status.outdatedSince = time.Time{}
	}
	if errors.Is(err, ErrEnded) || errors.Is(err, ErrFrozen) {
		return err
	}
	return ctx.Err()
}

// listDueTenants returns the tenants whose witness has changed, or that have work left. A manifest without
// a witness, or whose change a stale listing has missed, is found only if isFull is set.
func (m *Mirror) listDueTenants(ctx context.Context, isFull bool) ([]chain.TenantID, error) {
	startTime := time.Now()
	if err := m.target.CheckWritable(ctx); err != nil {
		return nil, err
	}
	etags, err := listWitnessETags(ctx, m.source)
	if err != nil {
		return nil, err
	}
	ids := slices.Collect(maps.Keys(etags))
	if isFull {
		for _, store := range []objectstore.Store{m.source, m.target} {
			listed, err := catalog.ListTenantIDs(ctx, store)
			if ids = append(ids, listed...); err != nil {
				return nil, err
			}
		}
	}
	m.mutex.Lock()
	for _, id := range ids {
		if m.statuses[id] == nil && m.options.Shard.hasTenant(id) {
			m.statuses[id] = &tenantStatus{TenantReport: TenantReport{ID: id}}
		}
	}
	m.listedAt, m.tails = startTime, restore.NewMirrorTails(m.target)
	m.mutex.Unlock()
	return m.selectTenants(func(status *tenantStatus) bool {
		return status.noteWitness(etags[status.ID], startTime) || isFull
	}), nil
}

// noteWitness records the etag that was listed at listedAt, and reports whether an attempt is due.
func (s *tenantStatus) noteWitness(etag string, listedAt time.Time) (isDue bool) {
	isChanged := s.witnessETag != etag
	if s.witnessETag = etag; !isChanged && s.State == StateCurrent {
		return !s.garbageDueAt.IsZero() && s.garbageDueAt.Before(listedAt)
	}
	if s.outdatedSince.IsZero() {
		s.outdatedSince = listedAt
	}
	// A fork may wait minutes for the copy of its source, so its attempts become rarer.
	return isChanged || listedAt.Sub(s.attemptedAt) >= min(listedAt.Sub(s.outdatedSince)/4, maxRetryInterval)
}

// selectTenants returns the tenants without a running attempt for which isSelected, which holds the mutex, is true.
func (m *Mirror) selectTenants(isSelected func(*tenantStatus) bool) (ids []chain.TenantID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, status := range m.statuses {
		if !status.isRunning && isSelected(status) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (m *Mirror) getTails() *restore.MirrorTails {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.tails
}

func listWitnessETags(ctx context.Context, store objectstore.Store) (map[chain.TenantID]string, error) {
	etags, prefix := map[chain.TenantID]string{}, layout.ManifestWitness.FormatKey()
	for object, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return nil, fmt.Errorf("list the source's manifest witnesses: %w", err)
		}
		var id chain.TenantID
		if id.UnmarshalText([]byte(strings.TrimPrefix(object.Key, prefix))) == nil {
			etags[id] = object.ETag
		}
	}
	return etags, nil
}
