package lifecycle_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestDestroyedTimeRecordStillRefusesItsTimestamps(t *testing.T) {
	for label, actions := range map[string][2]string{
		"truncated and lost": {emulator.DamageTruncate, emulator.DamageDelete},
		"both lost":          {emulator.DamageDelete, emulator.DamageDelete},
		"both truncated":     {emulator.DamageTruncate, emulator.DamageTruncate},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				l.commitRows(1)
				l.pauseMachines(20 * time.Second)
				l.commitRows(1)
				l.setClockErrors(0, 0)
				time.Sleep(time.Minute)
				inexactCount := l.countInexactSamples()
				require.NotZero(l.t, inexactCount)
				for index, key := range register.CopyKeys(timerecord.GetKey(l.id)) {
					l.damageObjects(actions[index], key)
				}
				require.Equal(l.t, inexactCount, l.countInexactSamples())

				report, err := l.admin.VerifyTenant(l.ctx, name)
				require.NoError(l.t, err)
				require.Contains(l.t, fmt.Sprint(report.Damaged), timerecord.GetKey(l.id))
				l.damageObjects(emulator.DamageDelete, timerecord.GetWitnessKey(l.id))
				require.Equal(l.t, inexactCount, l.countInexactSamples(), "the register is rewritten")
			})
		})
	}
}

func (l *timeline) deleteTimeRecord() {
	keys := register.CopyKeys(timerecord.GetKey(l.id))
	l.damageObjects(emulator.DamageDelete, keys[0], keys[1], timerecord.GetWitnessKey(l.id))
}

func TestLossOfATimeRecordAndItsWitnessSelectsNoOtherCommit(t *testing.T) {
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
				inexactCount := l.countInexactSamples()
				l.deleteTimeRecord()
				require.False(l.t, l.checkSample(l.samples[3]), "a timestamp in the pause")
				require.Equal(l.t, inexactCount, l.countInexactSamples())

				report, err := l.admin.VerifyTenant(l.ctx, name)
				require.NoError(l.t, err)
				require.Contains(l.t, fmt.Sprint(report.Damaged), timerecord.GetKey(l.id))
				ranges, err := timerecord.ReadRanges(l.ctx, l.CloneStore(), l.id)
				require.NoError(l.t, err)
				require.NotEmpty(l.t, ranges, "the record is rewritten")
			})
		})
	}
}

func TestLossOfATimeRecordBeforeItsCopyInTheManifestSelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(1)
		l.refuseUploads("manifest")
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(time.Minute)
		l.deleteObjectsIn(timerecord.GetKey(l.id))
		l.deleteObjectsIn(timerecord.GetWitnessKey(l.id))
		inPause := chain.AtTime(l.samples[1].trueTime)
		_, err := l.restorePoint(inPause)
		l.requireCode(failure.NotBackedUp, err)

		l.refuseUploads()
		l.requireSuccess(l.admin.SyncTenant(l.ctx, name))
		_, err = l.restorePoint(inPause)
		l.requireCode(failure.TimestampUncertain, err)
	})
}

func TestSealFollowsTheCopyOfItsRangesInTheManifest(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id))
		var hasCopyAtSeal atomic.Bool
		l.restartAllNodes(func() {
			l.refuseUploads()
			checkManifest := sync.OnceFunc(func() { hasCopyAtSeal.Store(len(l.readManifest().UncertainTimes) > 0) })
			l.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
				if method == "PUT" && strings.Contains(key, "/packs/") {
					checkManifest()
				}
			})))
		})
		require.True(l.t, hasCopyAtSeal.Load())
	})
}

func TestLossOfATimeRecordThatASealerCouldNotCopySelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(catalog.ManifestKey(l.id))
		inPause := timeSample{chain.Now(), l.samples[1].txid}
		l.restartAllNodes(func() {})
		time.Sleep(time.Minute)
		require.NoError(l.t, l.findWrongAnswer(inPause))
		l.deleteObjectsIn(timerecord.GetKey(l.id))
		l.deleteObjectsIn(timerecord.GetWitnessKey(l.id))
		knownbug.ExpectFailure(l.t, "e609", `selects txid \d+, expected`, l.findWrongAnswer(inPause))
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

func TestClockErrorThatNoRemainingClockShowsSelectsNoOtherCommit(t *testing.T) {
	for label, scenario := range map[string]func(*timeline) timeSample{
		"pause and crash before the store answers": func(l *timeline) timeSample {
			l.commitRows(1)
			require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultTimeout, DelayMilliseconds: 20_000}))
			time.Sleep(time.Second)
			l.pauseMachines(20 * time.Second)
			l.commitWithoutSync()
			l.restartAllNodes(func() {
				l.endStoreFaults()
				l.setClockErrors(0, 0)
			})
			return l.samples[1]
		},
		"every clock steps back while the node is down": func(l *timeline) timeSample {
			l.restartAllNodes(func() {
				time.Sleep(time.Minute)
				l.setClockErrors(-20*time.Second, -20*time.Second)
			})
			l.commitRows(2)
			return l.samples[0]
		},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				sample := scenario(l)
				time.Sleep(time.Minute)
				knownbug.ExpectFailure(l.t, "j9", `selects txid \d+, expected`, l.findWrongAnswer(sample))
			})
		})
	}
}
