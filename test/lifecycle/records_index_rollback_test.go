package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// saveOwnerIndex returns a function that puts both copies of the owner's stream index back to their current content.
func (f *fixture) saveOwnerIndex() (rollBack func()) {
	return f.saveRegister(pack.IndexKey(f.readManifest().Owner.Stream))
}

// saveRegister returns a function that puts both copies of the register at key back to their current content.
func (f *fixture) saveRegister(key string) (putBack func()) {
	saved := f.CloneStore()
	return func() {
		// No time passes between the copies, in which a node could heal the first from the second.
		for _, copyKey := range register.CopyKeys(key) {
			object, err := saved.Get(f.ctx, copyKey)
			require.NoError(f.t, err)
			require.NoError(f.t, f.ReplaceObject(copyKey, object.Data))
		}
	}
}

// commitAcrossRestarts adds 2 rows in each of two new epochs, and returns a rollback to the earlier index in state.
func (f *fixture) commitAcrossRestarts(state pack.State) (rollBack func()) {
	rollBack = f.saveOwnerIndex()
	for restartIndex := range 2 {
		release := f.owner.KeepDown()
		require.True(f.t, f.owner.Stop(time.Minute))
		if state == pack.StateSealed && restartIndex == 0 {
			rollBack = f.saveOwnerIndex()
		}
		release()
		f.waitUntilReady(f.owner)
		f.insertRows(2)
	}
	require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)
	return rollBack
}

func TestIndexRolledBackAcrossRestartsLosesNothing(t *testing.T) {
	for _, state := range []pack.State{pack.StateOpen, pack.StateSealed} {
		for _, ownerState := range []string{"down", "erased"} {
			t.Run(state.String()+"-"+ownerState, func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(2)
					rollBack := f.commitAcrossRestarts(state)
					unblock := f.commitUnpublishedRow()
					restartNode := f.killNode(f.owner)
					unblock()
					rollBack()
					require.NoError(f.t, f.checkEveryTxid(), "a restore from the store alone")
					if ownerState == "erased" {
						f.owner.Disk.Erase()
						restartNode()
					}
					f.requireRowCount(f.admin, 7)
					f.insertRows(1)
					status := f.waitForStatus()
					require.EqualValues(f.t, 9, status.CommitTxid)
					require.Empty(f.t, status.Lost)
					require.NoError(f.t, f.checkEveryTxid())
				})
			})
		}
	}
}

func TestIndexRolledBackBeyondItsPacksNeedsAnAcceptedLoss(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		id := f.readManifest().Owner.Stream
		rollBack := f.commitAcrossRestarts(pack.StateSealed)
		f.killNode(f.owner)
		rollBack()
		for _, key := range f.CloneStore().Keys() {
			if slot, isPack := pack.ParseKey(id, key); isPack && slot.Epoch == 2 {
				f.damageObjects(emulator.DamageDelete, key)
			}
		}
		time.Sleep(time.Minute)
		require.Equal(f.t, id, f.readManifest().Owner.Stream)
		f.acceptLoss(f.owner)
		status := f.waitForStatus()
		require.NotEmpty(f.t, status.Lost)
		require.Greater(f.t, status.CommitTxid, manifest.GapTxidCount)
	})
}

func TestTenantIsClaimedAfterTheIndexOfItsAbandonedStreamIsRolledBack(t *testing.T) {
	for _, state := range []pack.State{pack.StateOpen, pack.StateSealed} {
		t.Run(state.String(), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				id, rollBack := f.readManifest().Owner.Stream, f.saveOwnerIndex()
				f.refuseUploads("/manifest")
				release := f.owner.KeepDown()
				require.True(f.t, f.owner.Stop(time.Minute))
				if state == pack.StateSealed {
					rollBack = f.saveOwnerIndex()
				}
				time.Sleep(time.Minute)
				// The owner begins its next stream, and so never reads this index again.
				release()
				f.waitUntilReady(f.owner)
				require.Equal(f.t, id, f.readManifest().Owner.Stream)
				rollBack()
				time.Sleep(10 * time.Minute) // No node has the abandoned index in its cache.
				f.refuseUploads()
				f.waitForStatus()
				f.requireRowCount(f.admin, 2)
				f.insertRows(1)
				require.Empty(f.t, f.waitForStatus().Lost)
			})
		})
	}
}

func TestFailedOverNodeStartsAfterARollbackOnlyIfItsLastEpochHadNoPack(t *testing.T) {
	for _, hasPack := range []bool{false, true} {
		t.Run(fmt.Sprint("hasPack=", hasPack), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				id, release := f.readManifest().Owner.Stream, f.owner.KeepDown()
				require.True(f.t, f.owner.Stop(time.Minute))
				rollBack := f.saveOwnerIndex()
				if !hasPack {
					f.refuseUploads(pack.KeyPrefix(id))
				}
				release()
				f.waitUntil(func() error {
					index, err := stream.ReadIndex(f.ctx, f.CloneStore(), id)
					if err == nil && index.Epoch != 2 {
						return fmt.Errorf("the epoch is %d, expected 2", index.Epoch)
					}
					return err
				})
				if hasPack {
					f.waitUntilReady(f.owner)
				} else {
					time.Sleep(2 * time.Second)
				}
				release = f.owner.KeepDown()
				f.owner.Kill()
				time.Sleep(time.Second) // Its last uploads end.
				rollBack()
				for _, key := range f.CloneStore().Keys() {
					if slot, isPack := pack.ParseKey(id, key); isPack && slot.Epoch == 2 {
						f.damageObjects(emulator.DamageDelete, key)
					}
				}
				f.refuseUploads()
				f.waitForFailover(f.owner)
				release()
				if hasPack {
					time.Sleep(time.Minute)
					health, _ := f.connect(f.owner).GetHealth(f.ctx)
					require.False(f.t, health.Ready, "the node accepts a store that lacks an epoch in which it has served")
					return
				}
				f.waitUntilReady(f.owner)
				f.requireRowCount(f.admin, 2)
				f.insertRows(1)
				require.Empty(f.t, f.waitForStatus().Lost)
				require.NoError(f.t, f.checkEveryTxid())
			})
		})
	}
}
