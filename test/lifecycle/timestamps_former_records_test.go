package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestDestroyedTimeRecordOfFormat4RefusesOnlyItsOwnTimestamps(t *testing.T) {
	for label, getRecordID := range map[string]func(*timeline) chain.TenantID{
		"tenant": func(l *timeline) chain.TenantID { return l.id },
		"node":   func(l *timeline) chain.TenantID { return timerecord.GetNodeRecordID(l.owner.ID) },
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 1, func(l *timeline) {
				l.commitRows(2)
				store, err := l.OpenStore(l.ctx)
				require.NoError(l.t, err)
				early := []clock.UncertainRange{{First: l.samples[0].trueTime, Last: l.samples[1].trueTime, Offset: time.Minute}}
				for _, id := range []chain.TenantID{l.id, timerecord.GetNodeRecordID(l.owner.ID)} {
					require.NoError(l.t, timerecord.AddRanges(l.ctx, store, id, early))
				}
				l.restartAllNodes(func() {})
				time.Sleep(2 * time.Minute)
				l.commitRows(1)
				inexactCount := l.countInexactSamples()
				require.NotZero(l.t, inexactCount)

				l.damageObjects(emulator.DamageTruncate, register.CopyKeys(timerecord.GetKey(getRecordID(l)))...)
				time.Sleep(2 * time.Minute)
				l.requireSuccess(l.admin.VerifyTenant(l.ctx, name))
				require.Equal(l.t, inexactCount, l.countInexactSamples())
				l.requireSuccess(l.restorePoint(chain.AtTime(chain.Now().Add(-30 * time.Second))))
				if getRecordID(l) == l.id {
					l.damageObjects(emulator.DamageTruncate, timerecord.GetWitnessKey(l.id)) // The register is rewritten.
				}
				l.restartAllNodes(func() {})
				require.Equal(l.t, inexactCount, l.countInexactSamples())
			})
		})
	}
}
