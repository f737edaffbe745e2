package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// maxAttemptCount bounds how often one sync starts again after a concurrent change in either store.
const maxAttemptCount = 8

// stateError ends a sync that leaves the tenant in state.
type stateError struct {
	state   State
	message string
}

func (e *stateError) Error() string { return e.message }

func newStateError(state State, format string, arguments ...any) error {
	return &stateError{state, fmt.Sprintf(format, arguments...)}
}

// storedManifest is a manifest of the target. Manifest is nil if the target has no valid one.
type storedManifest struct {
	*manifest.Manifest
	value register.Value
}

// hasState is false until the first copy of the tenant is complete.
func (s storedManifest) hasState() bool { return s.Manifest != nil && s.GetState() != manifest.Fence }

// getSourceVersion returns the version of the source's manifest from which s was made.
func (s storedManifest) getSourceVersion() manifest.Version {
	if s.Mirror == nil {
		return manifest.Version{} // An aborted promotion has written it.
	}
	return s.Mirror.Source
}

// getScrub returns nil unless s is the state of a tenant that a mirror has written.
func (s storedManifest) getScrub() *manifest.MirrorScrub {
	if !s.hasState() || s.Mirror == nil {
		return nil
	}
	return new(s.Mirror.Scrub)
}

func (s storedManifest) listBranches() []manifest.Branch {
	if s.Manifest == nil {
		return nil
	}
	return s.ListBranches()
}

// readStoredManifest heals the register alone. The target has a witness only from an aborted promotion, which is older.
func readStoredManifest(ctx context.Context, target objectstore.Store, id chain.TenantID) (storedManifest, error) {
	value, err := register.IgnoreLoss(register.Heal(ctx, target, catalog.ManifestKey(id)))
	if err == nil && value.Revision == 0 {
		return storedManifest{}, nil
	}
	stored := storedManifest{value: value}
	if err == nil {
		stored.Manifest, err = manifest.Decode(value.Data)
	}
	if err != nil {
		return storedManifest{}, fmt.Errorf("read the target's manifest of tenant %s: %w", id, err)
	}
	return stored, stored.CheckNoUnknownFields()
}

// tenantSync is one attempt to bring the mirror of a tenant up to date.
type tenantSync struct {
	*Mirror
	id        chain.TenantID
	original  *catalog.Stored
	stored    storedManifest
	swapCount int64
	// isRepeated is set if the previous attempt has read the same manifest, so that a missing object was not collected.
	isRepeated bool
	// awaitedFork, if not zero, is the source without a mirrored state for which the tenant waits, and is itself a shared fork.
	awaitedFork chain.TenantID
	// damagedKeys has the objects that a move has copied, or tried to, although the source has no intact copy.
	damagedKeys keySet
}

func (s *tenantSync) run(ctx context.Context) (err error) {
	for range maxAttemptCount {
		previous := s.original
		err = s.tryUpdate(ctx)
		// The source deletes an object only after a later manifest has replaced it.
		mayBeCollected := failure.IsDamage(err) && s.original != nil && (previous == nil || previous.Revision != s.original.Revision)
		if !mayBeCollected && !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	if _, isState := errors.AsType[*stateError](err); (err == nil || isState) && s.stored.hasState() {
		err = errors.Join(s.bindName(ctx), s.erasePurgedObjects(ctx), err)
	}
	return err
}

func (s *tenantSync) buildReport(err error) TenantReport {
	report := TenantReport{ID: s.id, State: StateCurrent}
	if s.stored.Manifest != nil {
		report.Name = s.stored.Name
	} else if s.original != nil {
		report.Name = s.original.Manifest.Name
	}
	for _, branch := range s.stored.listBranches() {
		report.Branches = append(report.Branches, branch.Revision)
	}
	if err != nil {
		report.State, report.Message = StateFailed, err.Error()
		if known, isState := errors.AsType[*stateError](err); isState {
			report.State = known.state
		}
	}
	return report
}

func (s *tenantSync) readStored(ctx context.Context) (err error) {
	if s.stored, err = readStoredManifest(ctx, s.target, s.id); err != nil {
		return err
	}
	if s.stored.Manifest != nil && s.stored.Mirror != nil && s.stored.Mirror.StoreEpoch > s.record.StoreEpoch {
		return newEndedError("the manifest of tenant %s has store epoch %d, expected at most %d", s.id, s.stored.Mirror.StoreEpoch, s.record.StoreEpoch)
	}
	return nil
}

func (s *tenantSync) tryUpdate(ctx context.Context) error {
	// The target is read first, so that the source cannot seem to be behind what another process has mirrored.
	if err := s.readStored(ctx); err != nil {
		return err
	}
	previous := s.original
	if hasSource, err := s.readOriginal(ctx); errors.Is(err, errManifestAbsent) {
		return s.expireLostTenant(ctx)
	} else if err != nil || !hasSource {
		return err
	}
	s.isRepeated = previous != nil && previous.Revision == s.original.Revision
	if s.stored.hasState() && s.stored.getSourceVersion() == s.original.GetVersion() && s.stored.Compacted == s.original.Manifest.Compacted &&
		!s.stored.MayLackPeriods() {
		return s.collectGarbage(ctx)
	}
	hadManifest := s.stored.Manifest != nil
	if err := s.prepareStoredManifest(ctx); err != nil {
		return err
	}
	if !hadManifest && s.original.Manifest.IsFollowing() {
		// A period that was announced before the fence existed has left no trace in the target.
		if hasSource, err := s.readOriginal(ctx); err != nil || !hasSource {
			return err
		}
	}
	next, err := s.buildNextManifest(ctx)
	if err != nil {
		return err
	}
	if next.IsPurged() {
		return s.swapManifest(ctx, next) // It retains no object, branch or garbage.
	}
	if err := s.substituteLostSegments(ctx, next); err != nil {
		return err
	}
	if err := s.copyObjects(ctx, next); err != nil {
		return err
	}
	if err := s.copyInheritedBranches(ctx, next); err != nil {
		return err
	}
	// The mirrored streams keep the pieces that follow next.
	if next.Mirror.Branches, err = s.keepFormerHistory(ctx, next, func(stream.Tail) bool { return true }); err != nil {
		return err
	}
	if err := s.copyAttempts(ctx, max(next.CreatedAt, next.Compacted.Time).AsTime().Add(maxClockSkew)); err != nil {
		return err
	}
	if err := s.updateGarbage(ctx, next); err != nil {
		return err
	}
	return s.swapManifest(ctx, next)
}

// readOriginal returns false without an error for a creation that has no manifest yet, or never got one.
func (s *tenantSync) readOriginal(ctx context.Context) (hasSource bool, err error) {
	s.original, err = catalog.ReadManifest(ctx, s.source, s.id)
	isAbsent := errors.Is(err, objectstore.ErrNotFound) || err == nil && s.original.Manifest.GetState() == manifest.Fence
	switch {
	case isAbsent && s.stored.hasState():
		return false, errManifestAbsent
	case isAbsent && err == nil && s.original.Manifest.Mirror != nil && s.stored.Manifest == nil:
		return false, s.prepareStoredManifest(ctx) // A drill reports the tenants that its mirror still lacks.
	case isAbsent:
		return false, nil
	case err != nil:
		return false, fmt.Errorf("source: %w", err)
	case !s.stored.hasState(), s.original.Manifest.IsPurged() && !s.stored.IsPurged():
	case s.stored.IsPurged() && !s.original.Manifest.IsPurged():
		return false, newStateError(StateSourceBehind, "the source has lost the record of the tenant's purge")
	case s.original.Manifest.Compacted.Txid == s.stored.Compacted.Txid && s.original.GetVersion().Compare(s.stored.getSourceVersion()) < 0:
		return false, newStateError(StateSourceBehind, "the source has %s, and the mirror %s", s.original.GetVersion(), s.stored.getSourceVersion())
	case s.original.Manifest.Compacted.Txid < s.stored.Compacted.Txid:
		return false, newStateError(StateSourceBehind, "the source is compacted through txid %d, and the mirror has txid %d",
			s.original.Manifest.Compacted.Txid, s.stored.Compacted.Txid)
	}
	return true, s.original.Manifest.CheckNoUnknownFields()
}

// prepareStoredManifest writes what does not wait for data. A new tenant gets a fence, so that the write of its state is
// a swap: a creation that arrives after a recovery adds only that fence. Another one gets its revocations and its deletion.
func (s *tenantSync) prepareStoredManifest(ctx context.Context) error {
	original := s.original.Manifest
	if s.stored.Manifest == nil {
		return s.swapManifest(ctx, &manifest.Manifest{
			Tenant: s.id, Name: original.Name, CreatedAt: original.CreatedAt, DeletedAt: original.CreatedAt, ExpiredAt: max(original.CreatedAt, 1),
			Mirror: &manifest.MirrorState{StoreEpoch: s.record.StoreEpoch},
		})
	}
	if !s.stored.hasState() || s.stored.Mirror == nil || !original.RestrictsAccessOf(s.stored.Manifest) {
		return nil
	}
	next := s.stored.Clone()
	next.CopyRestrictions(original)
	return s.swapManifest(ctx, next)
}

// buildNextManifest returns the compacted state of the source's manifest.
func (s *tenantSync) buildNextManifest(ctx context.Context) (next *manifest.Manifest, err error) {
	next = s.original.Manifest.Clone()
	// The next commit may have the same time as the last compacted one.
	closedTime, streams := next.Compacted.Time-1, []chain.StreamID(nil)
	for _, owner := range append(next.FormerOwners, next.Owner) {
		streams = append(streams, owner.Stream)
	}
	if next.Mirror != nil {
		closedTime, streams = next.Owner.ClosedTime, next.Mirror.Streams
	} else if next.IsDormant() {
		closedTime, streams = next.Owner.ClosedTime, nil
	}
	next.EndHistoryAt(next.Compacted, closedTime)
	next.IsWitnessed, next.Garbage = false, nil
	next.Branches = slices.DeleteFunc(next.ListBranches(), func(branch manifest.Branch) bool { return branch.HasExpired(next) })
	next.Mirror = &manifest.MirrorState{StoreEpoch: s.record.StoreEpoch, Source: s.original.GetVersion(), Streams: slices.Compact(streams)}
	next.Mirror.Scrub.StartedAt = chain.TimeOf(time.Now())
	if scrub := s.stored.getScrub(); scrub != nil {
		next.Mirror.Scrub = *scrub
	}
	if next.UncertainTimes, err = timerecord.ReadRanges(ctx, s.source, s.id, next.UncertainTimes...); err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	if err := s.checkBaseIsMirrored(ctx, next); err != nil {
		return nil, err
	}
	return next, s.keepNeededPins(ctx, next)
}

func (s *tenantSync) swapManifest(ctx context.Context, next *manifest.Manifest) error {
	data, err := manifest.Encode(next)
	if err != nil {
		return err
	}
	// At a revision above the source's, no witness that an aborted promotion has copied is later.
	var minRevision uint64
	if s.original != nil {
		minRevision = s.original.Revision
	}
	value, err := register.Overwrite(ctx, s.target, catalog.ManifestKey(s.id), s.stored.value, minRevision, data)
	if err != nil {
		return fmt.Errorf("write the target's manifest of tenant %s: %w", s.id, err)
	}
	if s.stored = (storedManifest{next, value}); s.stored.hasState() {
		s.swapCount++
	}
	return nil
}

// checkBaseIsMirrored holds next back until the target has a state from which its segments lead on.
func (s *tenantSync) checkBaseIsMirrored(ctx context.Context, next *manifest.Manifest) error {
	parent, isDependent := next.FindNeededParent()
	if !isDependent {
		hasSnapshot := slices.ContainsFunc(next.Generations, func(g manifest.Generation) bool { return g.Snapshot != nil })
		if !hasSnapshot && len(next.Archives) == 0 && !next.IsTombstone() {
			return newStateError(StateWaiting, "no snapshot precedes the compacted txid %d", next.Compacted.Txid)
		}
		return nil
	}
	source, err := readStoredManifest(ctx, s.target, parent.Tenant)
	isMirrored := err == nil && source.hasState() && source.HasPin(s.id, parent.Txid)
	if isMirrored && source.Compacted.Txid < parent.Txid {
		var tail stream.Tail
		tail, err = s.getTails().ReadTail(ctx, source.Manifest)
		isMirrored = tail.Head.Txid >= parent.Txid
	}
	if err == nil && !isMirrored {
		if !source.hasState() && len(next.Generations) > 0 && len(next.Generations[0].Ancestors) > 0 {
			s.awaitedFork = parent.Tenant
		}
		return newStateError(StateWaiting, "it is a fork of txid %d of tenant %q, which is not mirrored yet", parent.Txid, parent.TenantName)
	}
	return err
}

// keepNeededPins adds to next the pins that the source has released, while the mirror of the fork still needs them.
func (s *tenantSync) keepNeededPins(ctx context.Context, next *manifest.Manifest) error {
	if !s.stored.hasState() {
		return nil
	}
	for _, pin := range s.stored.ListForkPins() {
		if next.HasPin(pin.Fork, pin.Txid) {
			continue
		}
		fork, err := readStoredManifest(ctx, s.target, pin.Fork)
		switch {
		case err != nil:
			return err
		case !fork.hasState() || !fork.NeedsSourcePin():
		case next.IsBeforeHistory(pin.Txid):
			return newStateError(StateWaiting, "the mirror of its fork %q still reads txid %d", fork.Name, pin.Txid)
		default:
			next.Pins = append(next.Pins, pin)
		}
	}
	return nil
}

// bindName follows the manifest, so that a name never selects a tenant without state.
func (s *tenantSync) bindName(ctx context.Context) error {
	current := s.stored.Manifest
	if current.PendingName != nil {
		return nil
	}
	if !current.IsDeleted() {
		return s.takeName(ctx)
	}
	// The source's binding states which tenant is the newest. The target's manifests may be of different times.
	bound, err := catalog.ResolveName(ctx, s.source, current.Name)
	switch {
	case err != nil && !failure.IsDamage(err) && failure.CodeOf(err) != failure.TenantNotFound:
		return fmt.Errorf("source: %w", err)
	case err == nil && bound == s.id:
		if err := s.takeName(ctx); err != nil {
			return err
		}
	}
	if current.IsTombstone() {
		return nil
	}
	isReplaced := err == nil && bound != s.id
	_, err = catalog.RepairDeletedName(ctx, s.target, current, bound == s.id, func() (bool, error) { return isReplaced, nil })
	return err
}

// takeName binds the name of the stored manifest, unless the target has a live tenant of that name.
func (s *tenantSync) takeName(ctx context.Context) error {
	err := catalog.BindName(ctx, s.target, s.stored.Name, s.id)
	if failure.CodeOf(err) == failure.TenantExists {
		return newStateError(StateWaiting, "the deletion of the former tenant of its name is not mirrored yet")
	}
	return err
}
