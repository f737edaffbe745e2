package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestStoreClockIsReadBeforeAPackOnlyIfTheStoreEnforcesNoDeadline(t *testing.T) {
	const commitCount = 10
	for label, isPresigningRefused := range map[string]bool{"enforced": false, "refused": true} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				if time.Sleep(10 * time.Second); isPresigningRefused {
					l.Store.RefusePresignedRequests()
					l.insertRows(1)
				}
				var readingCount atomic.Int64
				l.hook.Store(new(storeHook(func(_ *cluster.Machine, _, key string) {
					if strings.HasSuffix(key, "/clock") {
						readingCount.Add(1)
					}
				})))
				l.insertRows(commitCount)
				if isPresigningRefused {
					require.InDelta(l.t, commitCount, readingCount.Load(), 2)
				} else {
					require.Zero(l.t, readingCount.Load())
				}
			})
		})
	}
}

func TestNoStateOfTheStoreHasACommitAfterAPauseWithoutItsRange(t *testing.T) {
	for label, prepare := range map[string]func(*timeline){
		"with deadlines":    func(*timeline) {},
		"without deadlines": func(l *timeline) { l.Store.RefusePresignedRequests() },
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				prepare(l)
				l.commitRows(1)
				time.Sleep(time.Minute)
				l.pauseMachines(3 * time.Second)
				inPause := l.samples[1]
				l.hook.Store(new(storeHook(func(_ *cluster.Machine, method, _ string) {
					if result, err := l.restorePoint(chain.AtTime(inPause.trueTime)); method == "PUT" && err == nil {
						assert.Equal(l.t, inPause.txid, result.Position.Txid)
					}
				})))
				for range 12 {
					l.commitWithoutSync()
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(5 * time.Second)
				l.hook.Store(nil)
				require.False(l.t, l.checkSample(inPause))
			})
		})
	}
}

func TestPackThatLandedBeforeItsRepetitionMissedTheDeadlineEndsNoEpoch(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		time.Sleep(time.Minute)
		epoch := l.readStreamEpoch()
		// The first request is applied without a response, and the machines are paused before the second.
		require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultLostResponse, KeyContains: "/packs/"}))
		l.commitWithoutSync()
		time.Sleep(100 * time.Millisecond)
		l.pauseMachines(20 * time.Second)
		require.NoError(l.t, l.Store.SetFaults(1))
		time.Sleep(time.Minute)
		l.commitRows(1)
		require.Equal(l.t, epoch, l.readStreamEpoch())
		l.countInexactSamples()
	})
}

func (l *timeline) readStreamEpoch() uint64 {
	index, err := stream.ReadIndex(l.ctx, l.CloneStore(), l.readManifest().Owner.Stream)
	require.NoError(l.t, err)
	return index.Epoch
}
