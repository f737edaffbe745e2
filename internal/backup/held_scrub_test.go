package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const heldScrubPeriod = intervalsPerScrub * time.Hour

// runWithHeldSegment calls test a minute after a scrub of root, which holds the segment at key only for a fork.
func runWithHeldSegment(t *testing.T, isExpired bool, test func(n *node, root *database, key string)) {
	options := Options{Retention: 10 * time.Minute, GCGrace: time.Minute, VerifyInterval: time.Hour}
	runNode(t, options, func(t *testing.T, n *node) {
		n.forkLifetime = 10 * day
		root := n.createDatabase()
		n.commitTransactions(root, 4)
		require.NoError(t, root.tenant.Snapshot(n.ctx))
		// The fork runs no job, since its own verification would read the segment too.
		n.requireFork(root, 2).tenant.Close()
		n.databases = []*database{root}
		if isExpired {
			require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		}
		advanceClock(time.Hour)
		now := chain.Now()
		advanceClock(time.Duration(scheduler.FindNextRun(root.id, heldScrubPeriod, now)-now) + time.Minute)
		require.Equal(t, isExpired, root.tenant.Manifest().IsTombstone())
		test(n, root, root.tenant.Manifest().Held[0].Segments[0].Objects[0].Key)
	})
}

func TestScrubOfHeldObjectsThatWasDueDuringDowntimeFollowsTheStart(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		runWithHeldSegment(t, isExpired, func(n *node, root *database, key string) {
			n.flipByte(key, 100)
			n.stopIncarnation()
			advanceClock(heldScrubPeriod)
			n.restartWithTombstones()
			advanceClock(time.Minute)
			require.Positive(n.t, root.tenant.resources.Counters.DamagedObjects.Load(), "isExpired %t", isExpired)
		})
	}
}

func TestRestartDoesNotRepeatACompletedScrubOfHeldObjects(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		runWithHeldSegment(t, isExpired, func(n *node, _ *database, key string) {
			var readCount atomic.Int64
			n.keepsHook = true
			n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
				if request.Key == key && request.Method == objectstore.MethodGet {
					readCount.Add(1)
				}
				return apply()
			})
			n.restartWithTombstones()
			advanceClock(time.Minute)
			require.Zero(n.t, readCount.Load())
			advanceClock(heldScrubPeriod)
			require.Positive(n.t, readCount.Load())
		})
	}
}

// restartWithTombstones is restartProcess, except that it also adopts expired tenants.
func (n *node) restartWithTombstones() {
	n.stopAndSeal()
	n.startIncarnation()
	for _, d := range n.databases {
		current, err := catalog.ReadVerified(n.ctx, n.store, d.id)
		require.NoError(n.t, err)
		d.tenant = n.service.Adopt(current, d)
	}
}
