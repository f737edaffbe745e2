package stream_test

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestFirstCommitAfterIdleShipsAtOnceAndIsConfirmedWithinTwoIntervals(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		key := f.getPackKey(f.waitUntilIdle() + 1)
		before := f.writer.Stats()
		f.commit(tenant)
		synctest.Wait()
		f.checkComplete(tenant)

		advanceTime(2 * packInterval)
		require.NoError(f, f.store.Damage(key, memstore.DamageDelete))
		requireDamage(f, f.readTail(tenant).Damage, key)

		advanceTime(2*time.Second - 2*packInterval)
		require.Equal(f, before.PackCount+2, f.writer.Stats().PackCount)
		require.Equal(f, before.IndexWriteCount+1, f.writer.Stats().IndexWriteCount)
		require.Equal(f, f.writer.log.End(), f.writer.log.ReleasedOffset())
	})
}

func TestSteadyLoadStaysWithinRequestBudget(t *testing.T) {
	for _, commitInterval := range []int{10, 300, 510, 600, 1010, 1100} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			for start := time.Now(); time.Since(start) < time.Minute; advanceTime(time.Duration(commitInterval) * time.Millisecond) {
				require.LessOrEqual(f, f.measureLag(tenant), packInterval)
				f.commit(tenant)
			}
			putsPerSecond := float64(f.store.Stats().Requests["PUT"]) / 60
			f.Logf("a commit every %d ms: %.2f PUT/s", commitInterval, putsPerSecond)
			require.Less(f, putsPerSecond, 4.6)
		})
	}
}

func TestOnlyDurableEntriesArePublished(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		synctest.Wait()
		f.commit(tenant)
		f.writer.log.SetSyncPaused(true)
		f.commit(tenant)
		f.waitUntilIdle()
		require.EqualValues(f, 1, f.checkTail(tenant).Head.Txid)
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		require.ErrorIs(f, f.writer.Flush(ctx, tenant.id), context.DeadlineExceeded)

		f.writer.log.SetSyncPaused(false)
		require.NoError(f, f.writer.WaitPublished(f.Context(), tenant.id, 2))
		f.checkComplete(tenant)
	})
}

func TestOnlyContiguousPrefixIsPublished(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		mark := f.waitUntilIdle()
		f.failPuts(f.getPackKey(mark + 2))
		f.commitPacks(tenant, 40)
		require.EqualValues(f, 1, f.checkTail(tenant).Head.Txid)
		require.Len(f, f.listKeys("/packs/"), int(mark)+8, "one published pack and seven after the failing one")

		f.store.SetHook(nil)
		advanceTime(time.Second)
		f.checkComplete(tenant)
	})
}

func TestFlushesAreCoalescedAndRateLimited(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		mark, deadline := f.waitUntilIdle(), time.Now().Add(time.Second)
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() {
				for time.Now().Before(deadline) {
					requestTime := chain.Now()
					assert.NoError(f, f.writer.Flush(f.Context(), tenant.id))
					assert.GreaterOrEqual(f, f.writer.Tail(tenant.id).ClosedTime, requestTime)
				}
			})
		}
		group.Wait()
		require.LessOrEqual(f, f.writer.Index().Mark, mark+18)
	})
}

func TestOnPublishedFollowsPublication(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		published := make(chan chain.TenantID, 1)
		tenant := f.attachTenant()
		f.options.OnPublished = func(id chain.TenantID) { published <- id }
		f.restartWriter()
		f.commit(tenant)
		require.Equal(f, tenant.id, <-published)
		stored := f.checkComplete(tenant)
		stored.NextKey = ""
		require.Equal(f, stored, f.writer.Tail(tenant.id))
	})
}

func TestWriterReplacesTornPack(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.putObject(f.getPackKey(f.waitUntilIdle()+1), "BBPK")
		f.commitPacks(tenant, 1)
		require.NoError(f, f.checkComplete(tenant).Unconfirmed)
	})
}

func TestInvalidLogIsRejectedAndNotPublished(t *testing.T) {
	const future = math.MaxInt64 / 2
	newRecord := func(txid chain.Txid, commitTime chain.Time, part uint32) nodelog.Entry {
		return nodelog.Entry{Kind: nodelog.KindRecord, Record: chain.Record{Position: chain.Position{Txid: txid, Time: commitTime}, Part: part, Final: true}}
	}
	for message, entries := range map[string][]nodelog.Entry{
		"txid is 3, expected 2":           {newRecord(3, future, 0)},
		"txid is 1, expected 2":           {newRecord(1, future, 0)},
		"part 1 of txid 2":                {newRecord(2, future, 1)},
		"does not exceed the closed time": {newRecord(2, 1, 0)},
		"head txid is 5":                  {{Kind: nodelog.KindAttach, OwnershipEpoch: 1, Head: chain.Position{Txid: 5}}},
		"head txid is 2":                  {{Kind: nodelog.KindDetach, OwnershipEpoch: 1, Head: chain.Position{Txid: 2}}},
		"not attached":                    {{Kind: nodelog.KindDetach, OwnershipEpoch: 1, Head: chain.Position{Txid: 1}}, newRecord(2, future, 0)},
	} {
		runWithWriter(t, func(f *fixture) {
			tenant := f.attachTenant()
			f.commitPacks(tenant, 1)
			for _, entry := range entries {
				entry.Tenant = tenant.id
				f.writer.log.AppendEntry(entry)
			}
			require.ErrorIs(f, f.writer.waitForExit(), stream.ErrInvalidLog)
			require.ErrorContains(f, f.writer.err, message)
			require.ErrorIs(f, f.writer.Flush(f.Context(), tenant.id), stream.ErrStopped)
			require.Equal(f, tenant.head, f.readTail(tenant).Head)
		})
	}
}

func TestClosedTimeStopsWhileDetached(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant, other := f.attachTenant(), f.attachTenant()
		f.commit(tenant)
		detachTime := f.writer.log.Detach(tenant.id, 1, tenant.head)
		f.commitPacks(other, 30)
		f.restartWriter()
		require.Equal(f, detachTime, f.checkComplete(tenant).ClosedTime)

		f.writer.log.Attach(tenant.id, 1, tenant.head)
		f.commitPacks(tenant, 1)
		require.Len(f, f.checkComplete(tenant).Pieces, 2)
	})
}

func TestReturningTenantKeepsOlderPieces(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commit(tenant)
		detachTime, former := f.writer.log.Detach(tenant.id, 1, tenant.head), *tenant
		// The first attachment belongs to a move that failed.
		f.writer.log.Attach(tenant.id, 3, chain.Position{Txid: 20})
		tenant.ownershipEpoch, tenant.head.Txid = 3, 50
		f.writer.log.Attach(tenant.id, 3, tenant.head)
		f.commitPacks(tenant, 2)
		for range 2 {
			require.EqualValues(f, 51, f.checkComplete(tenant).Pieces[0].FirstTxid)
			tail := f.readTail(&former)
			require.Equal(f, former.head, tail.Head)
			require.Equal(f, detachTime, tail.ClosedTime)
			require.Len(f, tail.Pieces, 1)
			f.checkPieces(&former, tail)
			f.restartWriter()
		}
	})
}

func TestClosedTimeSurvivesClockStepAndRestart(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.writer.log.SetClockOffset(time.Hour)
		require.NoError(f, f.writer.Flush(f.Context(), tenant.id))
		closedTime := f.checkTail(tenant).ClosedTime
		require.Greater(f, closedTime, chain.Now())
		f.restartWriter()
		f.commitPacks(tenant, 1)
		require.Greater(f, f.checkComplete(tenant).Head.Time, closedTime)
	})
}
