package pins

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	maxCheckDelay    = time.Hour
	checkConcurrency = 32
	// proofConcurrency bounds the memory of the snapshots that are read at once.
	proofConcurrency = 4
	// A fork may take its source's retention, within these bounds, from its pin to its manifest.
	minForkTimeout, maxForkTimeout = time.Minute, 6 * time.Hour
)

// forkState is what the store says about the fork of a pin.
type forkState int

const (
	// forkUnknown has no manifest yet, or was not read.
	forkUnknown forkState = iota
	// forkDependent has a manifest, and no snapshot that is known to be intact.
	forkDependent
	// forkShared is forkDependent, and takes no snapshot.
	forkShared
	// forkLost had a manifest, of which no copy is intact.
	forkLost
	// forkIndependent has expired, can no longer be created, or has a snapshot that was just read.
	forkIndependent
)

// findNextCheck returns the first check of pin after lastCheck: one second
// after its creation, then at intervals of half its age. A short retention, unless it is zero, also bounds them.
func findNextCheck(pin manifest.Pin, lastCheck chain.Time, retention time.Duration) chain.Time {
	maxDelay := min(max(cmp.Or(retention, maxCheckDelay), scheduler.MinPeriod), maxCheckDelay)
	age, lastAge := scheduler.MinPeriod, time.Duration(lastCheck-pin.CreatedAt)
	if lastAge >= 2*maxDelay {
		age = lastAge.Truncate(maxDelay) + maxDelay
	}
	for age <= lastAge {
		age += max(age/2, scheduler.MinPeriod)
	}
	return pin.CreatedAt.Add(age)
}

// findDueTime is findNextCheck, unless a check is requested or the clock has jumped back since one of its times.
func (r *Registry) findDueTime(pin manifest.Pin, period time.Duration) chain.Time {
	lastCheck := chain.Time(r.lastCheck.Load())
	if r.isCheckRequested.Load() || r.Tenant.IsFutureTime(max(pin.CreatedAt, lastCheck)) {
		return scheduler.Immediately
	}
	return findNextCheck(pin, lastCheck, period)
}

// FindCheckTime is the due time of ReleasePins.
func (r *Registry) FindCheckTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.Never
	for _, pin := range m.Pins {
		if pin.IsMark() {
			continue
		}
		dueTime = min(dueTime, r.findDueTime(pin, r.GetRetention(m)))
	}
	return max(dueTime, lastRun.Add(scheduler.MinPeriod))
}

// RequestCheck makes every pin due.
func (r *Registry) RequestCheck() { r.isCheckRequested.Store(true) }

// ReleasePins removes the due pins of the forks that no longer need this tenant.
func (r *Registry) ReleasePins(ctx context.Context) error {
	retention := cmp.Or(r.GetRetention(r.Committer.Manifest()), maxForkTimeout)
	return r.releasePins(ctx, r.Tenant.Clock.Now(), r.Tenant.FindCutoff(min(max(retention, minForkTimeout), maxForkTimeout)))
}

// ReleasePinsForPurge is ReleasePins for every pin. It does not wait for a fork that has no manifest yet, whose creation then fails.
func (r *Registry) ReleasePinsForPurge(ctx context.Context) error {
	return r.releasePins(ctx, scheduler.Never, scheduler.Never)
}

// releasePins checks the pins that are due by dueCutoff. It fences each fork without a manifest whose pin was created by fenceCutoff.
func (r *Registry) releasePins(ctx context.Context, dueCutoff, fenceCutoff chain.Time) error {
	if r.isCheckRequested.Swap(false) {
		r.lastCheck.Store(0)
	}
	previous := r.Committer.Manifest()
	now, period := r.Tenant.Clock.Now(), r.GetRetention(previous)
	states := r.readForkStates(ctx, fenceCutoff, slices.DeleteFunc(previous.ListForkPins(),
		func(pin manifest.Pin) bool { return r.findDueTime(pin, period) > dueCutoff }))
	err := r.removePins(ctx, func(m *manifest.Manifest) {
		var remaining []manifest.Pin
		for _, pin := range m.Pins {
			if pin.IsMark() || r.applyState(m, &pin, states[pin.Fork]) {
				remaining = append(remaining, pin)
			}
		}
		m.Pins = remaining
	})
	if err == nil {
		r.lastCheck.Store(int64(now))
	}
	return err
}

// removePins is retention.RemovePins, and also tells the tenant's source once that may release its own pin.
func (r *Registry) removePins(ctx context.Context, editPins func(*manifest.Manifest)) error {
	previous := r.Committer.Manifest()
	err := retention.RemovePins(ctx, r.Tenant, r.Committer, editPins)
	// Otherwise each fork of a chain would add its own interval to the release of the first pin.
	if previous.HoldsForkBase() && !r.Committer.Manifest().NeedsSourcePin() {
		r.Notifier.RequestPinCheck(ctx, previous.Held[0].Parent.Tenant)
	}
	return err
}

// applyState records state in pin. An operator can put a lost manifest
// back, so a lost fork keeps its pin for as long as a deleted one would.
func (r *Registry) applyState(m *manifest.Manifest, pin *manifest.Pin, state forkState) (isNeeded bool) {
	if r.Tenant.IsFutureTime(pin.CreatedAt) {
		pin.CreatedAt = r.Tenant.Clock.Now()
	}
	switch state {
	case forkDependent, forkShared:
		pin.IsForkCreated, pin.ForkLostAt, pin.IsShared = true, 0, pin.IsShared || state == forkShared
	case forkLost:
		pin.ForkLostAt = cmp.Or(pin.ForkLostAt, r.Tenant.Clock.Now())
		retention := r.GetRetention(m)
		return retention == 0 || r.Tenant.FindCutoff(max(retention, r.NodeRetention)) < pin.ForkLostAt
	}
	return state != forkIndependent
}

func (r *Registry) readForkStates(ctx context.Context, fenceCutoff chain.Time, pins []manifest.Pin) map[chain.TenantID]forkState {
	type outcome struct {
		fork  chain.TenantID
		state forkState
	}
	proofs := semaphore.NewWeighted(proofConcurrency)
	outcomes := parallel.Map(ctx, parallel.FromSlice(pins), parallel.Window[manifest.Pin]{Capacity: checkConcurrency},
		func(ctx context.Context, pin manifest.Pin) (outcome, error) {
			state, err := r.readForkState(ctx, pin, fenceCutoff, proofs)
			if state == forkDependent && failure.IsDamage(err) {
				err = errors.Join(err, r.Notifier.SendDamageReport(ctx, pin.Fork, []string{failure.From(err).Key}))
			}
			if err != nil && ctx.Err() == nil {
				r.Tenant.NewLogger().Warn("the fork of a pin could not be read", "fork", pin.Fork, "error", err)
			}
			return outcome{pin.Fork, state}, nil
		})
	states := map[chain.TenantID]forkState{}
	for checked := range outcomes {
		states[checked.fork] = checked.state
	}
	return states
}

// readForkState never returns forkIndependent with an error. A fork that it fences cannot appear later.
func (r *Registry) readForkState(ctx context.Context, pin manifest.Pin, fenceCutoff chain.Time, proofs *semaphore.Weighted) (forkState, error) {
	store, now := r.Tenant.Store, r.Tenant.Clock.Now()
	// Most checks find a fork that keeps its pin, which needs no proof.
	if fork, err := catalog.ReadManifest(ctx, store, pin.Fork); err == nil && pin.IsForkCreated && fork.Manifest.IsShared() {
		return forkShared, nil
	}
	fork, err := catalog.ReadVerified(ctx, store, pin.Fork)
	if errors.Is(err, objectstore.ErrNotFound) && !pin.IsForkCreated {
		if fenceCutoff < pin.CreatedAt {
			return forkUnknown, nil
		}
		fork, err = catalog.FenceManifest(ctx, store, pin.Fork, now)
	}
	switch {
	case failure.IsDamage(err):
		return forkLost, err
	case err != nil:
		return forkUnknown, err
	case fork.Manifest.GetState() == manifest.Fence && pin.IsForkCreated:
		return forkLost, errors.New("its manifest was lost and replaced by a fence")
	case fork.Manifest.IsShared():
		return forkShared, nil
	}
	if err := fork.Manifest.CheckNoUnknownFields(); err != nil || fork.Manifest.NeedsSourcePin() {
		return forkDependent, err
	}
	if err := proofs.Acquire(ctx, 1); err != nil {
		return forkDependent, err
	}
	defer proofs.Release(1)
	if isIndependent, err := r.proveIndependent(ctx, fork.Manifest); err != nil || !isIndependent {
		return forkDependent, err
	}
	return forkIndependent, nil
}

// proveIndependent reads the snapshot that has replaced the pinned point as the start of the history of fork.
func (r *Registry) proveIndependent(ctx context.Context, fork *manifest.Manifest) (bool, error) {
	if len(fork.Held) > 0 && fork.Held[0].IsForkBase(fork.Tenant) {
		// The base has expired, but the fork's own forks start from it.
		err := verify.CheckSnapshot(ctx, r.Tenant.DataStore, fork.Held[0])
		return err == nil, err
	}
	oldest, err := verify.ReadOldestGeneration(ctx, r.Tenant.DataStore, fork)
	switch {
	case err != nil:
		return false, err
	case oldest == nil:
		// An archive that is marked as lost may return, with a snapshot that needs the pinned point.
		return fork.IsTombstone(), nil
	case !oldest.IsForkBase(fork.Tenant):
		return true, nil
	case !fork.HasUsableSnapshot(*oldest):
		// The fork's owner rebuilds the snapshot from the pinned point.
		return false, nil
	}
	err = verify.CheckSnapshot(ctx, r.Tenant.DataStore, *oldest)
	return err == nil, err
}
