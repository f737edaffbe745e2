package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestRollbackOfAnUndeletionFreesNoName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		txid := f.waitForStatus().CommitTxid
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(10 * time.Second)
		rollBack := f.saveManifestAndWitness()
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(txid)))
		f.killNode(f.owner)
		putBack := f.saveManifest()
		rollBack()
		time.Sleep(time.Minute)

		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.ErrorContains(f.t, err, rollbackCause)
		var waitingTenants []string
		for _, machine := range f.Machines {
			if machine != f.owner {
				health, err := f.connect(machine).GetHealth(f.ctx)
				require.NoError(f.t, err)
				waitingTenants = append(waitingTenants, health.WaitingTenants...)
			}
		}
		require.Contains(f.t, waitingTenants, name)
		clone := f.CloneStore()
		_, _, err = catalog.ListTenants(f.ctx, clone, "", 10, false)
		require.NoError(f.t, err)
		for _, key := range clone.Keys() {
			require.NotContains(f.t, key, name+"/deleted-")
		}

		putBack()
		f.requireRowCount(f.admin, 2)
	})
}

func TestRollbackOfManifestAndWitnessDropsNoPin(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveManifestAndWitness()
		fork := f.createFork(name, "preview", "7d")
		f.waitForCompletion(fork.ID)
		f.killNode(f.owner)
		putBack := f.saveManifest()
		rollBack()
		f.requireTenantIsRefused()

		putBack()
		f.requireRowCount(f.admin, 2)
		require.True(f.t, f.readManifest().HasPin(fork.ID, fork.Receipt.Txid))
	})
}

func TestRangesAreNotWrittenToARolledBackManifest(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		l.requireSuccess(l.admin.CompactTenant(l.ctx, name))
		time.Sleep(time.Minute) // No job then writes a revision before the revocation.
		rollBack := l.saveManifestAndWitness()
		l.revokeAllTokens()
		l.refuseUploads(catalog.ManifestKey(l.id)) // The stream keeps the range of the next commit.
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(5 * time.Second)
		l.killNode(l.owner)
		l.refuseUploads()
		putBack := l.saveManifest()
		rollBack()
		l.requireTenantIsRefused()
		require.Empty(l.t, l.readManifest().UncertainTimes)

		putBack()
		l.requireRowCount(l.admin, 3)
	})
}

func TestUnwritableBoundBlocksNeitherAFailoverNorARestart(t *testing.T) {
	for label, change := range map[string]func(*fixture){
		"fork":       func(f *fixture) { _, _ = f.admin.ForkTenantWithExpiry(f.ctx, name, "preview", chain.Point{}, "7d") },
		"revocation": func(f *fixture) { _, _ = f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}) },
	} {
		for recovery, ownerReturns := range map[string]bool{"restart": true, "failover": false} {
			t.Run(label+" and "+recovery, func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(2)
					f.refuseUploads(catalog.GetBoundPrefix(f.id))
					change(f)
					if restartNode := f.killNode(f.owner); ownerReturns {
						restartNode()
					}
					time.Sleep(time.Minute)
					f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "SELECT 1"))
					f.refuseUploads()
					f.requireRowCount(f.admin, 2)
				})
			})
		}
	}
}

func TestFallbackBoundShowsARollback(t *testing.T) {
	for label, change := range map[string]func(*fixture){
		"fork":       func(f *fixture) { f.waitForCompletion(f.createFork(name, "preview", "7d").ID) },
		"revocation": (*fixture).revokeAllTokens,
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				rollBack := f.saveManifestAndWitness()
				f.refuseUploads(catalog.GetBoundPrefix(f.id))
				change(f)
				f.killNode(f.owner)
				putBack := f.saveManifest()
				rollBack()
				f.requireTenantIsRefused()

				putBack()
				f.requireRowCount(f.admin, 2)
				f.refuseUploads()
			})
		})
	}
}

// rollBackOverCompaction takes the owner down, and rolls the manifest and its witness back to before a compaction.
func (f *fixture) rollBackOverCompaction() (putBack func()) {
	f.createCompactedTenant()
	rollBack := f.saveManifestAndWitness()
	f.insertRows(2)
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.insertRows(1)
	time.Sleep(30 * time.Second) // The stream's index drops the compacted pieces.
	f.killNode(f.owner)
	putBack = f.saveManifest()
	rollBack()
	time.Sleep(time.Minute)
	return putBack
}

func TestRollbackOverACompactionNamesTheManifest(t *testing.T) {
	runScenario(t, func(f *fixture) {
		putBack := f.rollBackOverCompaction()

		_, err := f.restorePoint(chain.Point{})
		require.ErrorContains(f.t, err, "rolled back "+catalog.ManifestKey(f.id))
		preview, err := f.admin.AcceptLoss(f.ctx, f.owner.ID, adminapi.AcceptLossRequest{DryRun: true})
		require.NoError(f.t, err)
		require.Len(f.t, preview.DamagedTenants, 1)
		require.Contains(f.t, preview.DamagedTenants[0].Message, "put the newest version of both copies back")

		putBack()
		f.requireRowCount(f.admin, 4)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestNewestManifestEndsTheAcceptedLossOfARollback(t *testing.T) {
	runScenario(t, func(f *fixture) {
		putBack := f.rollBackOverCompaction()
		rollBack := f.saveManifest()
		putBack()
		newest, err := f.CloneStore().Get(f.ctx, register.CopyKeys(catalog.ManifestKey(f.id))[0])
		require.NoError(f.t, err)
		rollBack()
		f.requireSuccess(f.admin.AcceptLoss(f.ctx, f.owner.ID, adminapi.AcceptLossRequest{Confirm: f.owner.ID}))
		time.Sleep(time.Minute)
		putBack()
		// The manifest names the stopped node until the present owner has noticed the rollback and rewritten it.
		f.waitUntil(func() error {
			_, err := f.admin.VerifyTenant(f.ctx, name)
			if err != nil {
				f.requireCode(failure.Unavailable, err)
			}
			return err
		})
		require.ErrorContains(f.t, f.checkEveryTxid(), "are lost")

		for expectedCode, encoded := range map[failure.Code][]byte{
			failure.InvalidRequest: newest.Data[:len(newest.Data)-1], failure.Conflict: f.encodeOtherHistory(newest.Data),
		} {
			_, err = f.admin.VerifySelection(f.ctx, name, adminapi.VerifyRequest{Manifest: encoded})
			f.requireCode(expectedCode, err)
		}
		for range 2 {
			result, err := f.admin.VerifySelection(f.ctx, name, adminapi.VerifyRequest{Manifest: newest.Data})
			require.NoError(f.t, err)
			require.True(f.t, result.OK)
			require.NoError(f.t, f.checkEveryTxid())
		}
	})
}

func TestNewestManifestRecoversTheGapOfARollbackAndALostLog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		rollBack := f.saveManifestAndWitness()
		f.insertRows(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(30 * time.Second) // The stream's index drops the compacted pieces.
		f.killNode(f.owner)
		newest, err := f.CloneStore().Get(f.ctx, register.CopyKeys(catalog.ManifestKey(f.id))[0])
		require.NoError(f.t, err)
		rollBack()
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.waitForStatus()
		require.Len(f.t, f.readManifest().Gaps, 1)
		require.ErrorContains(f.t, f.checkEveryTxid(), "are lost")

		f.requireSuccess(f.admin.VerifySelection(f.ctx, name, adminapi.VerifyRequest{Manifest: newest.Data}))
		require.NoError(f.t, f.checkEveryTxid())
	})
}

// encodeOtherHistory returns a valid copy of a manifest that ends where encoded does, without any earlier state.
func (f *fixture) encodeOtherHistory(encoded []byte) []byte {
	stored, err := catalog.DecodeManifestCopy(f.id, encoded)
	require.NoError(f.t, err)
	current := stored.Manifest.CurrentGeneration()
	current.Base, current.Segments = current.End(), nil
	changed, err := catalog.CreateManifest(f.ctx, memstore.New(), stored.Manifest)
	require.NoError(f.t, err)
	return changed.EncodeCopy()
}
