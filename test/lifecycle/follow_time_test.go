package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// Each event closes the time of an ordinary tenant, while the agent still holds commits from before it.
func TestOnlyTheAgentClosesTheTimeOfAFollowedTenant(t *testing.T) {
	for eventName, runEvent := range map[string]func(*scriptedAgent){
		"heartbeat packs": func(*scriptedAgent) {},
		"move":            func(a *scriptedAgent) { a.moveTenant(a.Machines[1]) },
		"restart":         func(a *scriptedAgent) { a.killNode(a.owner)() },
		"failover": func(a *scriptedAgent) {
			a.killNode(a.owner)
			a.waitForFailover(a.owner)
		},
		"compaction and snapshot": func(a *scriptedAgent) {
			a.requireSuccess(a.admin.CompactTenant(a.ctx, name))
			a.requireSuccess(a.admin.SnapshotTenant(a.ctx, name))
		},
	} {
		t.Run(eventName, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				delivered := a.captureRow()
				a.deliverSpool()
				watermark := a.closeTime()
				time.Sleep(time.Second)
				held := []chain.Time{a.captureRow(), a.captureRow()}
				runEvent(a)
				time.Sleep(time.Minute)

				status := a.waitForStatus()
				require.Equal(t, watermark.AsTime(), status.BackupTime)
				require.Equal(t, watermark.AsTime(), status.Restorable[0].ToTime)
				require.Equal(t, adminapi.SourceSilent, status.Source.State)
				require.Greater(t, status.LagSeconds, 60.0)
				a.requireTime(delivered, 1)
				a.requireTime(watermark, 1)
				a.requireRefusedTime(watermark+1, failure.NotBackedUp)
				a.requireRefusedTime(held[0], failure.NotBackedUp)

				a.deliverSpool()
				a.closeTime()
				a.requireTime(watermark+1, 1)
				a.requireTime(held[0], 2)
				a.requireTime(held[1], 3)
				status = a.waitForStatus()
				require.Equal(t, adminapi.SourceFollowing, status.Source.State)
				require.Empty(t, status.Uncaptured)
				require.Zero(t, status.LagSeconds)
				require.NoError(t, a.checkEveryTxid())
				result, err := a.admin.VerifyTenant(a.ctx, name)
				require.NoError(t, err)
				require.True(t, result.OK)
			})
		})
	}
}

func TestSealsAndDormancyCloseNoTimeOfAFollowedTenant(t *testing.T) {
	for eventName, runEvent := range map[string]func(*scriptedAgent){
		"stop of the cluster": func(a *scriptedAgent) {
			for _, machine := range a.Machines {
				machine.KeepDown()
				require.True(a.t, machine.Stop(time.Minute))
			}
			time.Sleep(time.Minute)
		},
		"dormancy": func(a *scriptedAgent) {
			a.requireSuccess(a.admin.DeleteTenant(a.ctx, name))
			time.Sleep(70 * time.Minute)
			require.True(a.t, a.readManifest().IsDormant())
			a.damageObjects(emulator.DamageDelete, layout.Watermarks.FormatKey(a.registration.Agent))
		},
	} {
		t.Run(eventName, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				a.captureRow()
				a.deliverSpool()
				watermark := a.closeTime()
				held := a.captureRow()
				runEvent(a)
				position, err := a.resolveTimeInStore(watermark)
				require.NoError(t, err)
				require.Equal(t, chain.Txid(1), position.Txid)
				_, err = a.resolveTimeInStore(held)
				a.requireCode(failure.NotBackedUp, err)
			})
		})
	}
}

func TestResyncListsItsPeriodWhetherOrNotAPageDiffers(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		before := a.captureRow()
		a.deliverSpool()
		watermark := a.closeTime()
		a.changeFile("INSERT INTO items VALUES (1)")
		missed := sleepAround()
		a.killNode(a.owner)() // The next process learns the watermark from the store.
		a.waitForStatus()
		a.register()
		a.resync(0)
		between := sleepAround()
		secondWatermark := a.closeTime()
		unchanged := sleepAround()
		a.resync(0)
		after := sleepAround()
		a.closeTime()

		uncaptured := a.waitForStatus().Uncaptured
		require.Len(t, uncaptured, 2)
		require.Equal(t, (watermark + 1).AsTime(), uncaptured[0].FromTime)
		require.Equal(t, (secondWatermark + 1).AsTime(), uncaptured[1].FromTime)
		a.requireTime(before, 1)
		a.requireTime(watermark, 1)
		a.requireRefusedTime(missed, failure.NotCaptured, 1, 2)
		a.requireTime(between, 2)
		a.requireRefusedTime(unchanged, failure.NotCaptured, 2, 2)
		a.requireTime(after, 2)
		require.NoError(t, a.checkEveryTxid())
	})
}

func TestImpreciseOrImpossibleCommitTimeIsUncertain(t *testing.T) {
	for caseName, distort := range map[string]func(transaction *sourceapi.Transaction, watermark chain.Time){
		"paused agent": func(transaction *sourceapi.Transaction, _ chain.Time) { transaction.NotAfter = chain.Now() },
		"clock ahead": func(transaction *sourceapi.Transaction, _ chain.Time) {
			transaction.NotBefore, transaction.NotAfter = chain.Now().Add(2*time.Second), chain.Now().Add(2*time.Second)
		},
	} {
		t.Run(caseName, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				watermark := a.closeTime()
				during := a.captureRow()
				distort(&a.spool[0], watermark)
				a.deliverSpool()
				time.Sleep(5 * time.Second)
				after := a.closeTime()
				a.requireTime(watermark, 0)
				a.requireRefusedTime(during, failure.TimestampUncertain, 0, 1)
				a.requireTime(after, 1)
				require.Empty(t, a.waitForStatus().Uncaptured)
			})
		})
	}
}

func TestWatermarkInTheFutureClosesNothing(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		watermark := a.closeTime()
		later := sleepAround()
		a.sendReport(sourceapi.FileReport{Watermark: chain.Now().Add(time.Hour)})
		time.Sleep(5 * time.Second)
		require.Equal(t, watermark.AsTime(), a.waitForStatus().BackupTime)
		a.requireRefusedTime(later, failure.NotBackedUp)
	})
}

// The gap of an ordinary tenant starts at its stream's closed time, which a lost commit of an agent may precede.
func TestTimeOfALostCapturedCommitIsRefused(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.captureRow()
		a.deliverSpool()
		watermark := a.closeTime()
		lost := a.captureRow()
		time.Sleep(time.Minute)
		unblock := a.owner.BlockStore()
		a.deliverSpool()
		restartNode := a.killNode(a.owner)
		a.owner.Disk.Erase()
		unblock()
		a.loseDisks(a.Machines[1:])
		a.acceptLoss(a.owner)
		restartNode()
		a.waitForStatus()
		require.Equal(t, failure.SourceDiverged, a.sendReport(sourceapi.FileReport{Watermark: chain.Now()}).Error.Code)
		a.requireTime(watermark, 1)
		a.requireRefusedTime(lost, failure.ObjectMissing)
		afterGap := sleepAround()
		a.requireRefusedTime(afterGap, failure.NotBackedUp)
		a.register()
		a.resync(0)
		sleepAround()
		a.requireTime(a.closeTime(), a.state.Position.Txid)
		a.requireRefusedTime(afterGap, failure.NotCaptured)
		a.requireTime(watermark, 1)
		a.requireRefusedTime(lost, failure.ObjectMissing)
	})
}
