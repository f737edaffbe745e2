package timerecord

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// maxBoundExcess is how far the store's resolution and rounding can take an error bound beyond the real error.
const maxBoundExcess = 2 * clock.Resolution

// RecoveredCommits holds the uncertain commits of a log whose writer may have stopped before it stored their ranges.
type RecoveredCommits map[chain.TenantID]recoveredRange

type recoveredRange struct {
	first, last chain.Time
	bound       clock.ErrorBound
	// earliestClaim is the lowest time that another clock showed for a commit whose time may be behind, or zero.
	earliestClaim chain.Time
}

// AddCommit takes a tenant's commits in order. It ignores those with a zero bound.
func (c RecoveredCommits) AddCommit(tenant chain.TenantID, commitTime chain.Time, bound clock.ErrorBound) {
	if bound == (clock.ErrorBound{}) {
		return
	}
	commits := c[tenant]
	commits.first, commits.last = cmp.Or(commits.first, commitTime), commitTime
	commits.bound.Ahead = max(commits.bound.Ahead, bound.Ahead)
	commits.bound.Behind = max(commits.bound.Behind, bound.Behind)
	if claim := commitTime.Add(bound.Behind); bound.Behind != 0 {
		commits.earliestClaim = min(cmp.Or(commits.earliestClaim, claim), claim)
	}
	c[tenant] = commits
}

// StoreRecovered is FlushRanges that also stores the ranges of recovered.
func (r *Recorder) StoreRecovered(ctx context.Context, recovered RecoveredCommits) {
	now, nodeRanges := r.Now(), r.ListUncertainRanges()
	r.mutex.Lock()
	for tenant, commits := range recovered {
		times := r.markChanged(tenant, commits.last)
		times.first = min(times.first, commits.first)
		if commits.bound.Ahead != 0 {
			times.addHeld(commits.first, commits.last, -commits.bound.Ahead)
		}
		// A clock was wrong if the time that it showed has still not come, by a clock that has been certain since.
		overlaps := func(uncertain clock.UncertainRange) bool { return uncertain.Last >= commits.first }
		isRefuted := commits.earliestClaim > now.Add(maxBoundExcess) && !slices.ContainsFunc(nodeRanges, overlaps)
		if commits.bound.Behind != 0 && !isRefuted {
			times.addHeld(commits.first, commits.last, commits.bound.Behind)
		}
	}
	r.mutex.Unlock()
	r.FlushRanges(ctx)
}
