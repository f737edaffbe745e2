package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// delayStoreRequests makes each request take latency to reach the store, so its Date is that much after its sending.
func (l *timeline) delayStoreRequests(latency time.Duration) (endDelay func()) {
	l.delayStoreResponses(latency)
	l.SetStoreClockOffset(l.skipped + latency)
	return func() {
		l.SetStoreClockOffset(l.skipped)
		l.hook.Store(nil)
	}
}

func TestPauseThatSlowAnswersHideSelectsNoOtherCommit(t *testing.T) {
	const pause = 3 * time.Second
	for label, nodeCount := range map[string]int{"single node": 1, "whole cluster": 3} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, nodeCount, func(l *timeline) {
				l.commitRows(1)
				l.delayStoreResponses(pause)
				time.Sleep(time.Minute)
				l.pauseMachines(pause)
				l.commitWithoutSync()
				time.Sleep(time.Minute)
				inPause := l.samples[1]
				require.NoError(l.t, l.findWrongAnswer(inPause))
				require.False(l.t, l.checkSample(inPause), "while the store is slow")
				require.True(l.t, l.checkSample(l.samples[0]), "a timestamp before the pause")
				afterPause := timeSample{inPause.trueTime.Add(4 * pause), inPause.txid + 1}
				require.True(l.t, l.checkSample(afterPause), "a timestamp after the pause")
				l.hook.Store(nil)
				time.Sleep(time.Minute)
				require.False(l.t, l.checkSample(inPause), "after a fast answer")
			})
		})
	}
}

func TestSlowStoreRefusesTimestampsOnlyUntilAFastAnswer(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		endDelay := l.delayStoreRequests(3 * time.Second)
		time.Sleep(time.Minute)
		l.commitWithoutSync()
		afterCommit := timeSample{chain.Now().Add(time.Millisecond), l.waitForStatus().CommitTxid}
		time.Sleep(time.Minute)
		_, err := l.restorePoint(chain.AtTime(afterCommit.trueTime))
		l.requireCode(failure.TimestampUncertain, err)
		endDelay()
		time.Sleep(time.Minute)
		require.True(l.t, l.checkSample(afterCommit))
		require.Empty(l.t, l.readManifest().UncertainTimes)
	})
}

func TestShortPauseThatSlowAnswersHideSelectsNoOtherCommit(t *testing.T) {
	const pause = 1500 * time.Millisecond
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(1)
		l.delayStoreResponses(3 * time.Second)
		time.Sleep(time.Minute)
		l.pauseMachines(pause)
		inPause := timeSample{chain.Now().Add(time.Millisecond), l.samples[1].txid}
		l.commitWithoutSync()
		time.Sleep(time.Minute)
		for range 100 {
			require.NoError(l.t, l.findWrongAnswer(inPause))
			time.Sleep(time.Second)
		}
	})
}

// Most answers of such a store leave a pause of just over a second possible, and so its packs unchecked.
func TestStoreWhoseClockIsAheadResolvesTheTimeOfEachNewCommit(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.SetStoreClockOffset(700 * time.Millisecond)
		time.Sleep(time.Minute)
		store, err := l.OpenStore(l.ctx)
		require.NoError(l.t, err)
		for index := range 60 {
			l.commitWithoutSync()
			afterCommit, expectedTxid := chain.AtTime(chain.Now().Add(time.Millisecond)), l.waitForStatus().CommitTxid
			if index%2 == 0 {
				l.waitUntil(func() error {
					reader, err := restore.Open(l.ctx, store, l.id)
					require.NoError(l.t, err)
					position, err := reader.Resolve(l.ctx, afterCommit)
					if failure.CodeOf(err) == failure.NotBackedUp {
						return err
					}
					require.NoError(l.t, err)
					require.Equal(l.t, expectedTxid, position.Txid)
					return nil
				})
			}
			receipt, err := l.admin.ResolvePoint(l.ctx, name, afterCommit)
			require.NoError(l.t, err)
			require.Equal(l.t, expectedTxid, receipt.Txid)
			time.Sleep(137 * time.Millisecond)
		}
	})
}

func TestMoveOnASlowStoreLeavesTimestampsExactAfterARestartOfTheNewOwner(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		endDelay := l.delayStoreRequests(1500 * time.Millisecond)
		time.Sleep(time.Minute)
		l.commitWithoutSync()
		afterCommit := chain.AtTime(chain.Now().Add(time.Millisecond))
		l.moveToNextMachine()
		release := l.owner.KeepDown()
		l.owner.Kill()
		endDelay()
		release()
		l.waitUntilReady(l.owner)
		time.Sleep(3 * time.Minute)
		_, err := l.restorePoint(afterCommit)
		knownbug.ExpectFailure(l.t, "t101", `is one of txids \d+ to \d+`, err)
	})
}

// The resolution begins before its commit is published, and so before the stream has an unchecked pack.
func TestTimestampThatWaitsThroughAShortOutageResolves(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.SetStoreClockOffset(700 * time.Millisecond)
		for range 10 {
			time.Sleep(time.Minute + 137*time.Millisecond)
			require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultTimeout, DelayMilliseconds: 500, KeyContains: "streams/"}))
			l.commitWithoutSync()
			afterCommit, expectedTxid := chain.AtTime(chain.Now().Add(time.Millisecond)), l.waitForStatus().CommitTxid
			time.AfterFunc(restore.ClockCheckTimeout+100*time.Millisecond, l.endStoreFaults)
			receipt, err := l.admin.ResolvePoint(l.ctx, name, afterCommit)
			require.NoError(l.t, err)
			require.Equal(l.t, expectedTxid, receipt.Txid)
		}
	})
}

func TestIdleStreamThatNoAnswerChecksReturnsToOrdinaryHeartbeats(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.delayStoreRequests(1500 * time.Millisecond)
		time.Sleep(time.Minute)
		l.commitWithoutSync()
		time.Sleep(time.Minute)
		readMark := func() uint64 {
			index, err := stream.ReadPublishedIndex(l.ctx, l.CloneStore(), l.readManifest().Owner.Stream)
			require.NoError(l.t, err)
			require.True(l.t, index.Times.StatesUncheckedLag())
			return index.Mark
		}
		firstMark := readMark()
		time.Sleep(time.Minute)
		require.LessOrEqual(l.t, readMark()-firstMark, uint64(13))
	})
}
