package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// refuseRegisterReads fails every GET of the first copy of each register in keys.
func (l *timeline) refuseRegisterReads(keys ...string) {
	var rules []emulator.Rule
	for _, key := range keys {
		rules = append(rules, emulator.Rule{Fault: emulator.FaultUnavailable, Method: objectstore.MethodGet, KeyContains: register.CopyKeys(key)[0]})
	}
	require.NoError(l.t, l.Store.SetFaults(1, rules...))
}

func TestTemporarilyUnreadableTimeRecordOmitsNoRange(t *testing.T) {
	for label, keyGetters := range map[string][]func(chain.TenantID) string{
		"record":   {timerecord.GetKey},
		"fallback": {timerecord.GetWitnessKey},
		"both":     {timerecord.GetKey, timerecord.GetWitnessKey},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				l.commitRows(1)
				var keys []string
				for _, getKey := range keyGetters {
					keys = append(keys, getKey(l.id))
				}
				l.refuseRegisterReads(keys...)
				l.pauseMachines(20 * time.Second)
				l.commitWithoutSync()
				time.Sleep(30 * time.Second)
				status := l.waitForStatus()
				l.endStoreFaults()
				time.Sleep(20 * time.Second)
				require.NoError(l.t, l.findWrongAnswer(l.samples[1]))
				require.Equal(l.t, len(keys) == 1, status.CommitTxid == status.BackupTxid, "the commit was published during the fault")
			})
		})
	}
}

func TestRecoveryWaitsForAnUnreadableTimeRecordOfTheNode(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitWithUnwritableKeys(timerecord.GetKey(l.id))
		inPause := chain.AtTime(chain.Now())
		l.restartAllNodes(func() {
			id := timerecord.GetNodeRecordID(l.owner.ID)
			keys := append(register.CopyKeys(timerecord.GetKey(id)), timerecord.GetWitnessKey(id))
			l.refuseUploads()
			l.damageObjects(emulator.DamageUnavailable, keys...)
			time.AfterFunc(30*time.Second, func() { l.damageObjects(emulator.DamageMakeReadable, keys...) })
			l.setClockErrors(0, 0)
		})
		l.requireNeighborBackup()
		l.commitRows(1)
		_, err := l.restorePoint(inPause)
		l.requireCode(failure.TimestampUncertain, err)
	})
}

func TestNodeRewritesItsDestroyedTimeRecord(t *testing.T) {
	for label, listKeys := range map[string]func(chain.TenantID) []string{
		"record": func(id chain.TenantID) []string {
			return append(register.CopyKeys(timerecord.GetKey(id)), timerecord.GetWitnessKey(id))
		},
		"witness without a register": func(id chain.TenantID) []string { return []string{timerecord.GetWitnessKey(id)} },
		"fallback":                   func(id chain.TenantID) []string { return register.CopyKeys(timerecord.GetWitnessKey(id)) },
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				l.commitRows(1)
				time.Sleep(90 * time.Second) // The first audit finds no record.
				l.pauseMachines(20 * time.Second)
				l.commitRows(1)
				l.setClockErrors(0, 0)
				time.Sleep(time.Minute)
				id := timerecord.GetNodeRecordID(l.owner.ID)
				expected, err := timerecord.ReadRanges(l.ctx, l.CloneStore(), id)
				require.NoError(l.t, err)
				require.NotEmpty(l.t, expected)
				l.deleteRegister(timerecord.GetKey(id))
				for _, key := range listKeys(id) {
					require.NoError(l.t, l.ReplaceObject(key, []byte("torn")))
				}
				time.Sleep(2 * time.Minute)
				l.requireSuccess(l.restorePoint(chain.AtTime(chain.Now().Add(-30 * time.Second))))
				ranges, err := timerecord.ReadRanges(l.ctx, l.CloneStore(), id)
				require.NoError(l.t, err)
				require.Equal(l.t, expected, ranges)
			})
		})
	}
}
