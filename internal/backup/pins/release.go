package pins

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	maxCheckDelay = time.Hour
	// checkConcurrency bounds the memory of the snapshots that are read at once.
	checkConcurrency = 4
	// A fork may take its source's retention, within these bounds, from its pin to its manifest.
	minForkTimeout, maxForkTimeout = time.Minute, 6 * time.Hour
)

// forkState is what the store says about the fork of a pin.
type forkState int

const (
	// forkAbsent has no manifest yet.
	forkAbsent forkState = iota
	// forkDependent has a manifest, and no snapshot that is known to be intact.
	forkDependent
	// forkIndependent has expired, can no longer be created, or has a snapshot that was just read.
	forkIndependent
)

// FindCheckTime is the due time of ReleasePins: one second after a pin's creation, then at intervals of half its age.
func (k *Keeper) FindCheckTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	dueTime := scheduler.Never
	for _, pin := range m.Pins {
		delay := min(max(time.Duration(lastRun-pin.CreatedAt)/2, scheduler.MinPeriod), maxCheckDelay)
		dueTime = min(dueTime, max(lastRun, pin.CreatedAt).Add(delay))
	}
	return dueTime
}

// ReleasePins removes the pins of the forks that no longer need this tenant.
func (k *Keeper) ReleasePins(ctx context.Context) error {
	type outcome struct {
		fork  chain.TenantID
		state forkState
	}
	window := parallel.Window[manifest.Pin]{Capacity: checkConcurrency}
	outcomes := parallel.Map(ctx, parallel.FromSlice(k.Committer.Manifest().Pins), window,
		func(ctx context.Context, pin manifest.Pin) (outcome, error) {
			state, err := k.readForkState(ctx, pin)
			if err != nil && ctx.Err() == nil {
				k.Tenant.NewLogger().Warn("a pin is kept because its fork could not be read", "fork", pin.Fork, "error", err)
			}
			return outcome{pin.Fork, state}, nil
		})
	states := map[chain.TenantID]forkState{}
	for checked := range outcomes {
		states[checked.fork] = checked.state
	}
	return k.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Pins = slices.DeleteFunc(m.Pins, func(pin manifest.Pin) bool { return states[pin.Fork] == forkIndependent })
		for index, pin := range m.Pins {
			m.Pins[index].IsForkCreated = pin.IsForkCreated || states[pin.Fork] == forkDependent
		}
		return nil
	})
}

// readForkState never returns forkIndependent with an error. It fences a fork that
// has had no manifest for the whole fork timeout, so that it cannot appear later.
func (k *Keeper) readForkState(ctx context.Context, pin manifest.Pin) (forkState, error) {
	store, now := k.Tenant.Store, k.Tenant.Clock.Now()
	fork, err := catalog.HealManifest(ctx, store, pin.Fork)
	if errors.Is(err, objectstore.ErrNotFound) && !pin.IsForkCreated {
		timeout := min(max(cmp.Or(k.GetRetention(k.Committer.Manifest()), maxForkTimeout), minForkTimeout), maxForkTimeout)
		if now < pin.CreatedAt.Add(timeout) {
			return forkAbsent, nil
		}
		fork, err = catalog.FenceManifest(ctx, store, pin.Fork, now)
	}
	if err != nil {
		return forkAbsent, err
	}
	if fork.Manifest.IsFence() && pin.IsForkCreated {
		return forkDependent, fmt.Errorf("the manifest of fork %s was lost and replaced by a fence", pin.Fork)
	}
	if isIndependent, err := k.proveIndependent(ctx, fork.Manifest); err != nil || !isIndependent {
		return forkDependent, err
	}
	return forkIndependent, nil
}

// proveIndependent reads the snapshot that has replaced the pinned point as the start of the history of fork.
func (k *Keeper) proveIndependent(ctx context.Context, fork *manifest.Manifest) (bool, error) {
	if err := fork.CheckUnderstood(); err != nil || fork.DependsOnSource() {
		return false, err
	}
	oldest, err := verify.ReadOldestGeneration(ctx, k.Tenant.DataStore, fork)
	switch {
	case err != nil:
		return false, err
	case oldest == nil:
		// An archive that is marked as lost may return, with a snapshot that needs the pinned point.
		return fork.IsExpired(), nil
	case !oldest.IsForkBase(fork.Tenant):
		return true, nil
	case !fork.HasUsableSnapshot(*oldest):
		// The fork's owner rebuilds the snapshot from the pinned point.
		return false, nil
	}
	err = verify.CheckSnapshot(ctx, k.Tenant.DataStore, *oldest)
	return err == nil, err
}
