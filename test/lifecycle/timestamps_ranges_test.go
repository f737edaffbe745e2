package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// requireNoTimeRecord checks that the ranges have no copy whose loss could be silent.
func (l *timeline) requireNoTimeRecord() {
	l.t.Helper()
	for _, key := range l.CloneStore().Keys() {
		require.False(l.t, strings.HasPrefix(key, "time-"), key)
	}
}

func TestRangesReachTheManifestWithoutATimeRecord(t *testing.T) {
	for label, commitAfterPause := range map[string]func(*timeline){
		"written by the owner": func(l *timeline) {
			l.commitRows(3)
			l.pauseMachines(20 * time.Second)
			l.commitRows(1)
		},
		"written by a recovery": func(l *timeline) {
			l.commitRows(3)
			unblock := l.owner.BlockStore()
			l.suspendMachines(20 * time.Second)
			l.commitWithoutSync()
			l.restartAllNodes(unblock)
		},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				commitAfterPause(l)
				l.setClockErrors(0, 0)
				time.Sleep(time.Minute)
				l.requireNoTimeRecord()
				require.NotEmpty(l.t, l.readManifest().UncertainTimes)
				index, err := stream.ReadIndex(l.ctx, l.CloneStore(), l.readManifest().Owner.Stream)
				require.NoError(l.t, err)
				require.Empty(l.t, index.Times.Tenants)
				require.False(l.t, l.checkSample(l.samples[3]), "a timestamp in the pause")
				require.Equal(l.t, 1, l.countInexactSamples())
			})
		})
	}
}

func TestRangeOnlyInATimeRecordOfFormat4ReachesTheManifest(t *testing.T) {
	for label, trigger := range map[string]func(*timeline){
		"at a load":   func(l *timeline) { l.restartAllNodes(func() {}) },
		"in an audit": func(l *timeline) { l.requireSuccess(l.admin.VerifyTenant(l.ctx, name)) },
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				l.commitRows(2)
				store, err := l.OpenStore(l.ctx)
				require.NoError(l.t, err)
				early := clock.UncertainRange{First: l.samples[0].trueTime, Last: l.samples[1].trueTime, Offset: time.Minute}
				require.NoError(l.t, timerecord.AddRanges(l.ctx, store, l.id, []clock.UncertainRange{early}))
				require.Equal(l.t, 1, l.countInexactSamples())
				trigger(l)
				l.waitUntil(func() error {
					if !early.IsCoveredBy(l.readManifest().UncertainTimes) {
						return errors.New("the manifest lacks the range")
					}
					return nil
				})
				l.revokeAllTokens() // This write of the manifest waits until the owner has finished the previous one.
				l.deleteRegister(timerecord.GetKey(l.id))
				require.Equal(l.t, 1, l.countInexactSamples())
			})
		})
	}
}

func TestClaimCopiesTheRangesInItsOwnSwap(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitWithUnwritableKeys(catalog.ManifestKey(l.id))
		former := l.owner
		l.killNode(former)
		require.Empty(l.t, l.readManifest().UncertainTimes)
		swaps := make(chan *manifest.Manifest, 1)
		l.runAfterPut(register.CopyKeys(catalog.ManifestKey(l.id))[1], func(*cluster.Machine) { swaps <- l.readManifest() })
		l.refuseUploads()
		firstSwap := <-swaps
		require.NotEqual(l.t, former.ID, firstSwap.Owner.Stream.Node)
		require.NotEmpty(l.t, firstSwap.UncertainTimes)
		l.waitForFailover(former)
	})
}

func TestFormerOwnerSendsALaterRangeToTheManifest(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.createNeighbor(neighbor, l.owner)
		l.commitRows(1)
		l.pauseMachines(20 * time.Second)
		l.commitRows(1)
		provisional := l.readManifest().UncertainTimes[0]
		require.True(l.t, provisional.IsProvisional())
		target := l.Machines[(slices.Index(l.Machines, l.owner)+1)%len(l.Machines)]
		l.killNode(target)() // The ranges of its next process start after the commit, so they cover none of the former owner's.
		l.moveTenant(target)
		l.setClockErrors(0, 0)
		time.Sleep(2 * time.Minute)
		first := l.readManifest().UncertainTimes[0]
		require.Equal(l.t, provisional.First, first.First)
		require.False(l.t, first.IsProvisional())
		require.False(l.t, l.checkSample(l.samples[1]), "a timestamp in the pause")
	})
}

func TestUnwritableManifestDuringARecoverySelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(catalog.ManifestKey(l.id))
		inPause := timeSample{chain.Now(), l.samples[1].txid}
		l.restartAllNodes(func() {})
		time.Sleep(time.Minute)
		l.requireNoTimeRecord()
		require.Empty(l.t, l.readManifest().UncertainTimes)
		require.False(l.t, l.checkSample(inPause))
		l.refuseUploads()
	})
}

func TestUnpublishedCommitIsACandidateWhileTheClocksAreAhead(t *testing.T) {
	for label, idleDuration := range map[string]time.Duration{"busy tenant": 0, "idle tenant": 5 * time.Minute} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.restartAllNodes(func() { l.setClockErrors(20*time.Second, 0) })
				l.commitRows(2)
				time.Sleep(idleDuration)
				publishedTxid := l.waitForStatus().CommitTxid
				l.refuseUploads("/packs/")
				l.commitWithoutSync()
				time.Sleep(sampleDistance)
				require.False(l.t, l.checkSample(timeSample{chain.Now(), publishedTxid + 1}))
				l.refuseUploads()
			})
		})
	}
}

// resolveBeforeARestartWithAWrongStoreClock returns a sample that was exact before the store's clock stepped back.
func (l *timeline) resolveBeforeARestartWithAWrongStoreClock() timeSample {
	l.commitRows(2)
	resolved := l.samples[1]
	require.True(l.t, l.checkSample(resolved))
	time.Sleep(10 * time.Second) // The data directory records the agreement of the clocks with the next pack.
	l.restartAllNodes(func() { l.setClockErrors(0, -time.Minute) })
	l.commitRows(2)
	return resolved
}

func TestResolvedTimestampIsExactOnceTheStoreClockIsCorrected(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		resolved := l.resolveBeforeARestartWithAWrongStoreClock()
		l.setClockErrors(0, 0)
		l.commitRows(2)
		l.countInexactSamples()
		require.True(l.t, l.checkSample(resolved))
	})
}

func TestResolvedTimestampIsExactWhileTheStoreClockIsWrong(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		resolved := l.resolveBeforeARestartWithAWrongStoreClock()
		require.True(l.t, l.checkSample(resolved))
	})
}

// findWrongAnswer returns an error if the store resolves sample to another txid.
func (l *timeline) findWrongAnswer(sample timeSample) error {
	result, err := l.restorePoint(chain.AtTime(sample.trueTime))
	if err != nil {
		l.requireCode(failure.TimestampUncertain, err)
	} else if result.Position.Txid != sample.txid {
		return fmt.Errorf("%s selects txid %d, expected %d", sample.trueTime, result.Position.Txid, sample.txid)
	}
	return nil
}

func TestPauseAndCrashBeforeTheStoreAnswersSelectNoOtherCommit(t *testing.T) {
	for label, testCase := range map[string]struct {
		nodeCount int
		crash     func(l *timeline, endFaults func())
	}{
		"single node":   {1, (*timeline).restartAllNodes},
		"whole cluster": {3, (*timeline).restartAllNodes},
		"the paused replicas survive": {3, func(l *timeline, endFaults func()) {
			former := l.owner
			l.killNode(former)
			endFaults()
			l.waitForFailover(former)
		}},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, testCase.nodeCount, func(l *timeline) {
				l.commitRows(1)
				require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultTimeout, DelayMilliseconds: 20_000}))
				time.Sleep(time.Second)
				l.pauseMachines(20 * time.Second)
				l.commitWithoutSync()
				testCase.crash(l, func() {
					l.endStoreFaults()
					l.setClockErrors(0, 0)
				})
				time.Sleep(time.Minute)
				l.commitRows(1)
				require.False(l.t, l.checkSample(l.samples[1]), "a timestamp in the pause")
				require.Equal(l.t, 1, l.countInexactSamples())
			})
		})
	}
}

func TestCrashThatAReplicaSurvivesLeavesTheDowntimeExact(t *testing.T) {
	for label, crash := range map[string]func(l *timeline, others []*cluster.Machine) (restartNode func()){
		"owner": func(l *timeline, _ []*cluster.Machine) func() { return l.killNode(l.owner) },
		"owner and one replica": func(l *timeline, others []*cluster.Machine) func() {
			bringOwnerBack, releaseReplica := l.killNode(l.owner), others[0].KeepDown()
			others[0].Kill()
			return func() {
				releaseReplica()
				bringOwnerBack()
			}
		},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(1)
				l.refuseUploads("/packs/")
				l.commitWithoutSync()
				txid := l.waitForStatus().CommitTxid
				time.Sleep(time.Second)
				restartNode := crash(l, slices.DeleteFunc(slices.Clone(l.Machines), func(other *cluster.Machine) bool { return other == l.owner }))
				time.Sleep(sampleDistance)
				inDowntime := timeSample{chain.Now(), txid}
				time.Sleep(sampleDistance)
				l.refuseUploads()
				restartNode()
				time.Sleep(time.Minute)
				require.True(l.t, l.checkSample(inDowntime))
				require.Empty(l.t, l.readManifest().UncertainTimes)
			})
		})
	}
}

func TestStepOfEveryClockBetweenTwoProcessesOfOneBootSelectsNoOtherCommit(t *testing.T) {
	for label, testCase := range map[string]struct {
		nodeCount, restartCount int
		step                    time.Duration
	}{
		"back":                     {1, 0, -20 * time.Second},
		"back, on every machine":   {3, 0, -40 * time.Second},
		"back, then a restart":     {1, 1, -40 * time.Second},
		"forward":                  {1, 0, 20 * time.Second},
		"forward, on all machines": {3, 0, 20 * time.Second},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, testCase.nodeCount, func(l *timeline) {
				l.commitRows(1)
				l.restartAllNodes(func() { // The machines stay on.
					time.Sleep(3 * testCase.step.Abs())
					l.setClockErrors(testCase.step, testCase.step)
				})
				for range testCase.restartCount {
					time.Sleep(10 * time.Second)
					l.restartAllNodes(func() {})
				}
				l.commitRows(2)
				time.Sleep(time.Minute)
				require.True(l.t, l.checkSample(l.samples[0]), "a timestamp before the step")
				require.NoError(l.t, l.findWrongAnswer(l.samples[1]))
				require.False(l.t, l.checkSample(l.samples[1]), "a timestamp that was repeated or skipped")
			})
		})
	}
}

func TestStepThatARunningNodeHasRecordedIsNotRecordedAgainAtItsRestart(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.skipped += 20 * time.Second // The machine is suspended.
		l.setClockErrors(0, 0)
		time.Sleep(time.Minute)
		l.restartAllNodes(func() {})
		l.commitRows(2)
		require.Zero(l.t, l.countInexactSamples())
		require.Empty(l.t, l.readManifest().UncertainTimes)
	})
}

// Assumption A2: with every clock wrong by the same amount, a timestamp selects by the store's clock.
func TestTimestampsFollowTheStoreClockIfEveryClockIsEquallyWrong(t *testing.T) {
	const clockError = -20 * time.Second
	runTimeline(t, 1, func(l *timeline) {
		restorePower := l.owner.CutPower(1)
		time.Sleep(time.Minute)
		l.setClockErrors(clockError, clockError)
		restorePower()
		l.waitUntilReady(l.owner)
		l.waitForStatus()
		l.commitRows(2)
		for _, sample := range l.samples {
			require.True(l.t, l.checkSample(timeSample{sample.trueTime.Add(clockError), sample.txid}))
		}
	})
}
