package cluster

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// watchFixture is a node that runs WatchMoveMarkers, and a stopped one that may write a marker.
type watchFixture struct {
	t                *testing.T
	fleet            *memoryFleet
	running, stopped *Membership
	lacksStore       atomic.Bool
	isPauseDue       atomic.Bool
	result           chan error
	store            *slowReadStore
}

// slowReadStore delays each Get by latency, and then records a step as objectstore.Client does.
type slowReadStore struct {
	objectstore.Store
	latency         atomic.Int64
	isListingDenied atomic.Bool
}

func (s *slowReadStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	if s.isListingDenied.Load() {
		return func(yield func(objectstore.ObjectInfo, error) bool) {
			yield(objectstore.ObjectInfo{}, errors.New("access denied"))
		}
	}
	return s.Store.List(ctx, prefix, startAfter)
}

func (s *slowReadStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if !contextutil.Sleep(ctx, time.Duration(s.latency.Load())) && ctx.Err() != nil {
		return objectstore.Object{}, ctx.Err()
	}
	progress.RecordStep(ctx)
	return s.Store.Get(ctx, key)
}

const testPauseDuration = 2 * minPauseDuration

func runWatchTest(t *testing.T, test func(*watchFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &watchFixture{t: t, fleet: newMemoryFleet(), result: make(chan error, 1)}
		nodes, _ := f.fleet.addSealedNodes(t)
		f.stopped, f.running = nodes[0], nodes[1]
		f.store = &slowReadStore{Store: f.running.store}
		f.running.store = f.store
		f.fleet.isPoweredOff.Store(true)
		go func() {
			f.result <- f.running.WatchMoveMarkers(t.Context(), func() bool {
				if f.isPauseDue.Swap(false) {
					time.Sleep(testPauseDuration)
				}
				return !f.lacksStore.Load()
			})
		}()
		time.Sleep(moveSampleInterval * 5 / 2)
		test(f)
	})
}

func (f *watchFixture) writeMarker() {
	for _, key := range []string{MoveMarker{Stream: f.stopped.Self().Stream(), Epoch: 1}.getKey(), latestMoveMarkerKey} {
		_, err := f.fleet.store.Put(f.t.Context(), key, []byte("{}"), objectstore.PutOptions{})
		require.NoError(f.t, err)
	}
}

func (f *watchFixture) runDuringOutage(action func()) {
	f.lacksStore.Store(true)
	time.Sleep(time.Second)
	action()
	f.lacksStore.Store(false)
	time.Sleep(2 * time.Second)
}

func (f *watchFixture) requireWatchEnded() {
	synctest.Wait()
	require.Len(f.t, f.result, 1)
	require.ErrorIs(f.t, <-f.result, errMayHaveMoved)
}

// attemptFailover reports whether HandleSeal abandons the stream of the stopped node.
func (f *watchFixture) attemptFailover(silentSince time.Time) bool {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	failover := &Failover{Membership: f.running, SuspectTimeout: 2 * time.Second, FailoverTimeout: 3 * time.Second}
	failover.adopted.Store(f.stopped.Self().Stream(), struct{}{})
	failover.HandleSeal(ctx, f.stopped.Self().Stream(), 1, silentSince)
	index, err := stream.ReadIndex(f.t.Context(), f.fleet.store, f.stopped.Self().Stream())
	require.NoError(f.t, err)
	return index.State == pack.StateAbandoned
}

func TestRequestAfterAPauseWaitsUntilTheMoveMarkerIsFound(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.isPauseDue.Store(true)
		time.Sleep(testPauseDuration)
		f.writeMarker()
		f.running.WaitForMoveCheck(f.t.Context())
		f.requireWatchEnded()
	})
}

func TestRequestAfterAPauseWaitsUntilASlowStoreHasConfirmedTheMoveMarker(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.isPauseDue.Store(true)
		time.Sleep(testPauseDuration)
		f.store.latency.Store(int64(moveCheckTimeout * 3 / 10)) // The check makes at least four reads in sequence.
		f.writeMarker()
		time.Sleep(moveSampleInterval * 3 / 2)
		f.running.WaitForMoveCheck(f.t.Context())
		f.requireWatchEnded()
	})
}

func TestWaitAfterAPauseEndsIfTheMoveMarkerCannotBeConfirmed(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.isPauseDue.Store(true)
		time.Sleep(testPauseDuration)
		f.store.isListingDenied.Store(true)
		f.writeMarker()
		startTime := time.Now()
		f.running.WaitForMoveCheck(f.t.Context())
		require.LessOrEqual(f.t, time.Since(startTime), moveSampleInterval+markerResumeTimeout)
		require.Empty(f.t, f.result)
	})
}

func TestPauseWithoutAMoveMarkerEndsNothing(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		startTime := time.Now()
		f.running.WaitForMoveCheck(f.t.Context())
		require.Zero(f.t, time.Since(startTime))

		f.isPauseDue.Store(true)
		f.lacksStore.Store(true)
		time.Sleep(testPauseDuration)
		startTime = time.Now()
		f.running.WaitForMoveCheck(f.t.Context())
		require.LessOrEqual(f.t, time.Since(startTime), moveSampleInterval+resumeTimeout)
		time.Sleep(time.Minute)
		require.Empty(f.t, f.result)
	})
}

func TestMoveMarkerFromAStoreOutageEndsTheWatch(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.runDuringOutage(f.writeMarker)
		f.requireWatchEnded()
		require.False(f.t, f.attemptFailover(time.Time{}))
	})
}

func TestMoveMarkerEndsTheWatchOfARemovedNode(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		markRemoved(f.t, f.fleet, f.running)
		f.writeMarker()
		time.Sleep(moveCheckInterval)
		f.requireWatchEnded()
	})
}

func TestMarkerOfARehearsalDoesNotEndTheWatchAfterALaterOutage(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.writeMarker()
		time.Sleep(moveCheckInterval)
		f.runDuringOutage(func() {})
		time.Sleep(time.Minute)
		require.Empty(f.t, f.result)
	})
}

func TestUninterruptedNodeThatSawAStopFailsOverDespiteAMoveMarker(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.writeMarker()
		require.False(f.t, f.attemptFailover(time.Now()), "the node was cut off from the stopped one")
		require.True(f.t, f.attemptFailover(time.Time{}))
		require.NoError(f.t, f.running.CheckMoveMarkers(f.t.Context(), false))
	})
}

func TestLateMoveMarkerBlocksAFailoverAfterAnInterruption(t *testing.T) {
	runWatchTest(t, func(f *watchFixture) {
		f.runDuringOutage(func() {})
		f.writeMarker()
		require.False(f.t, f.attemptFailover(time.Time{}))
	})
}
