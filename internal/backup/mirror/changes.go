package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// tenantStatus is what a process remembers of a tenant, only to save requests and to report.
type tenantStatus struct {
	TenantReport
	// revision and witnessETag are those of the source's manifest in the last attempt.
	revision    uint64
	witnessETag string
	// changedAt is the first sign of a change that no attempt has started on, or zero.
	changedAt time.Time
	// outdatedSince is the first sign of a change that is not mirrored, or zero.
	outdatedSince time.Time
	// garbageDueAt is zero if the mirrored manifest has no garbage.
	garbageDueAt time.Time
	attemptedAt  time.Time
	isRunning    bool
	// isManifestAbsent is set while the source has no manifest, and so no change that the target could lack.
	isManifestAbsent bool
	// scrub is nil until the target has a state of the tenant.
	scrub *manifest.MirrorScrub
}

// noteChange makes an attempt on id due, and returns its status. It needs the mutex.
func (m *Mirror) noteChange(id chain.TenantID, noticedAt time.Time) *tenantStatus {
	status := m.statuses[id]
	if status == nil {
		status = &tenantStatus{TenantReport: TenantReport{ID: id}}
		m.statuses[id] = status
	}
	if status.changedAt.IsZero() {
		status.changedAt = noticedAt
	}
	if status.outdatedSince.IsZero() {
		status.outdatedSince = noticedAt
	}
	m.outdated[id] = status
	return status
}

// noteDependentChanges keeps the retry intervals from adding up along a chain of forks. It needs the mutex.
func (m *Mirror) noteDependentChanges(attempt *tenantSync, state State) {
	// This process may not be the one that has written the state.
	if state == StateCurrent && attempt.stored.hasState() {
		for _, pin := range attempt.stored.ListForkPins() {
			if fork := m.outdated[pin.Fork]; fork != nil && (fork.State == StateWaiting || fork.isRunning) {
				m.noteChange(pin.Fork, time.Now())
			}
		}
	}
	// Another shard tells this one of no progress. A source that is itself a shared fork is small enough to mirror twice.
	if state == StateWaiting && attempt.awaitedFork != (chain.TenantID{}) && m.statuses[attempt.awaitedFork] == nil {
		m.noteChange(attempt.awaitedFork, time.Now())
	}
}

// isDue spaces the attempts on a tenant that stays outdated, since a fork may wait minutes for the copy of its source.
func (s *tenantStatus) isDue(now time.Time) bool {
	delay := min(max(now.Sub(s.outdatedSince)/4, retryInterval), maxRetryInterval)
	return !s.isRunning && (!s.changedAt.IsZero() || now.Sub(s.attemptedAt) >= delay)
}

// listChanges notes the tenants of the shard whose witness has changed, or whose garbage is due. A manifest
// without a witness, or whose change a stale listing has missed, is found only if isFull is set.
func (m *Mirror) listChanges(ctx context.Context, isFull bool) error {
	startTime := time.Now()
	etags, err := listWitnessETags(ctx, m.source)
	if err == nil {
		err = m.listPurges(ctx)
	}
	if err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(etags))
	if isFull {
		for _, store := range []objectstore.Store{m.source, m.target} {
			listed, err := catalog.ListTenantIDs(ctx, store)
			if ids = append(ids, listed...); err != nil {
				return err
			}
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range ids {
		if m.statuses[id] == nil && m.options.Shard.hasTenant(id) {
			m.noteChange(id, startTime)
		}
	}
	for id, status := range m.statuses {
		// An attempt that has ended since the listing began may have read a later witness.
		isChanged := status.witnessETag != etags[id] && status.attemptedAt.Before(startTime) && !status.isRunning
		if isFull || isChanged || !status.garbageDueAt.IsZero() && status.garbageDueAt.Before(startTime) {
			m.noteChange(id, startTime)
		}
	}
	m.listingDueAt = time.Now().Add(max(minListingInterval, listingIntervalFactor*time.Since(startTime)))
	return nil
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

// noteAnnouncements takes those of a pack, or stands in for those of packs that were not read.
// A process acts on them for the tenants of every shard, because no other one reads its streams.
func (s *streamSync) noteAnnouncements(announcements pack.Announcements) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, announcement := range announcements {
		if status := s.statuses[id]; status == nil || status.revision != announcement.Revision ||
			s.outdated[id] != nil {
			s.noteChange(id, time.Now())
			s.urgent[id] = s.urgent[id] || announcement.IsUrgent
		}
	}
}

// copyRestrictions precedes the swap of the index, so that the target has no commit without the revocations and
// deletions that were announced with it or before it. A tenant whose own records fail holds up its stream
// only while it may be followed and the target's manifest cannot be marked.
func (s *streamSync) copyRestrictions(ctx context.Context) error {
	maps.DeleteFunc(s.urgent, func(_ chain.TenantID, isUrgent bool) bool { return !isUrgent })
	ids := slices.Collect(maps.Keys(s.urgent))
	err := parallel.ForEach(ctx, ids, tenantConcurrency, func(ctx context.Context, id chain.TenantID) error {
		tenant := &tenantSync{Mirror: s.Mirror, id: id}
		err := tenant.restrictStored(ctx)
		if err != nil && !isTransientError(err) {
			err = tenant.markMissingPeriods(ctx)
		}
		if err != nil {
			return fmt.Errorf("copy the revocations of tenant %s: %w", id, err)
		}
		return ctx.Err()
	})
	if err == nil {
		clear(s.urgent)
	}
	return err
}

// restrictStored gives the mirrored manifest the revocations and the deletion of the source's, and copies no data.
func (s *tenantSync) restrictStored(ctx context.Context) (err error) {
	for range maxAttemptCount {
		if err = s.readStored(ctx); err != nil {
			return err
		}
		var hasSource bool
		switch hasSource, err = s.readOriginal(ctx); {
		case err != nil:
			return err
		case s.stored.hasState():
			err = s.prepareStoredManifest(ctx)
		case s.stored.Manifest == nil, hasSource && !s.original.Manifest.HasLaterSourceThan(&manifest.Manifest{}):
			return nil // The first copy of a followed tenant reads the source again after it has written its fence.
		default:
			// A running first copy may have read a manifest without an uncaptured period. This fails its swap.
			err = s.swapManifest(ctx, s.stored.Manifest)
		}
		if !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	return err
}
