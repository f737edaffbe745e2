package simulation

import (
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

const (
	forkNameCount = 4
	// maxShortLifetime is the longest lifetime that ends during a seed.
	maxShortLifetime = 20 * time.Second
	// releaseTimeout covers the retention and the pin checks of each level of the deepest chain of forks.
	releaseTimeout = 30 * time.Minute
)

func formatForkName(index int) string { return fmt.Sprintf("fork-%d", index) }

// pickForkName returns a name of the plan, which may be taken, or one of a few others.
func (a actor) pickForkName() string {
	return pickOne(a.random, a.pickName(), formatForkName(a.random.IntN(forkNameCount)))
}

// drawLifetime returns an expires_in with which a fork stays shared. Half of them end during the seed.
func (a actor) drawLifetime() time.Duration {
	return pickOne(a.random, 3*time.Second, maxShortLifetime, 48*time.Hour, 48*time.Hour)
}

func (a actor) forkTenant(source string) {
	a.auditStatus(a.pickCaller().forkTenant(source, a.pickForkName(), a.pickPoint(source), 0))
}

// createSharedForks makes a chain of forks. Each gets a write, which its own forks then depend on.
func (a actor) createSharedForks(source string) {
	for _, index := range a.random.Perm(forkNameCount)[:pickOne(a.random, 1, 1, 2, forkNameCount)] {
		name := formatForkName(index)
		if name != source && a.random.IntN(3) == 0 {
			a.pickCaller().deleteTenant(name)
		}
		point := pickOne(a.random, chain.Point{}, a.pickPoint(source))
		fork := a.pickCaller().forkTenant(source, name, point, a.drawLifetime())
		if fork.Err == nil {
			a.pickCaller().writeEntry(name, fork.Status.ID, false)
			a.auditStatus(fork)
		}
		source = name
	}
}

func (a actor) resetFork(string) {
	forks := slices.DeleteFunc(a.recorder.listStatuses(), func(last *history.Call) bool {
		return last.Status.ForkedFrom == nil
	})
	if len(forks) == 0 {
		a.createSharedForks(a.pickName())
		return
	}
	fork := pickOne(a.random, forks...).Status
	a.auditStatus(a.pickCaller().resetFork(fork.Name, a.pickPoint(fork.ForkedFrom.Tenant)))
}

// checkForksDeleted checks that no fork is live whose lifetime had ended at limit.
func (a actor) checkForksDeleted(limit time.Time) {
	hasClockFault := len(a.recorder.cloneHistory().ClockFaults) > 0
	isOverdue := func(current *manifest.Manifest) bool {
		hasEnded := current.ExpiresAt < chain.TimeOf(limit)
		if hasClockFault {
			hasEnded = current.ExpiresAt <= current.CreatedAt.Add(maxShortLifetime)
		}
		return current.ExpiresAt != 0 && hasEnded && !current.IsDeleted()
	}
	if hasClockFault && slices.ContainsFunc(a.listManifests(), isOverdue) {
		time.Sleep(maxShortLifetime) // A wrong clock may restart a lifetime, at the latest with the fork's last owner.
	}
	for _, current := range a.listManifests() {
		if isOverdue(current) {
			a.recorder.reportViolation("fork_not_deleted", "%s (%s) is live, but expired at %s",
				current.Name, current.Tenant, current.ExpiresAt)
		}
	}
}

// mayExpireEveryTenant reports whether something is shared, and its release would be due within the seed.
// Damage to a fork's records or snapshots rightly keeps its pin.
func (a actor) mayExpireEveryTenant() bool {
	return max(a.plan.settings.Retention, a.plan.settings.GCGrace) < time.Hour &&
		len(a.recorder.cloneHistory().Damages) == 0 && len(a.listSharedReferences()) > 0
}

// expireEveryTenant deletes the tenants, and checks that no shared object outlives its last fork.
func (a actor) expireEveryTenant() {
	a.trace.Printf("operator", "delete every tenant")
	for _, name := range a.listNames() {
		a.newOperator().deleteTenant(name)
		time.Sleep(drawDuration(a.random, 10*time.Second))
	}
	for deadline := time.Now().Add(releaseTimeout); len(a.listSharedReferences()) > 0; time.Sleep(5 * time.Second) {
		if time.Now().After(deadline) {
			a.recorder.reportViolation("shared_object_leaked", "%s after the last deletion: %v", releaseTimeout,
				a.listSharedReferences())
			return
		}
	}
	a.recorder.addCount("shared.released")
}

// listSharedReferences describes the pins, and the objects that a manifest has ever held for a fork.
func (r *run) listSharedReferences() (references []string) {
	for _, current := range r.listManifests() {
		for _, pin := range current.Pins {
			references = append(references, fmt.Sprintf("the pin of fork %s in tenant %s", pin.Fork, current.Tenant))
		}
	}
	for _, key := range r.cluster.CloneStore().Keys() {
		if _, wasHeld := r.heldKeys.Load(key); wasHeld {
			references = append(references, key)
		}
	}
	return references
}
