package lifecycle_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// The fork has no running owner that could repeat its pin, so only the source can notice the rollback.
func TestExpiryKeepsTheBaseOfAForkWhosePinWasRolledBack(t *testing.T) {
	for _, expiresIn := range []string{"7d", "30d"} {
		for label, prepareExpiry := range map[string]func(*fixture){
			"history": func(f *fixture) {
				f.insertRows(1)
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
			},
			"tenant": func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		} {
			t.Run(fmt.Sprint(label, " ", expiresIn), func(t *testing.T) {
				runWithNodes(t, 7, func(f *fixture) {
					f.createTenant(3)
					var rollBack func()
					fork := f.createElsewhere(func(newName string) adminapi.TenantStatus {
						rollBack = f.saveManifest()
						fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, newName, chain.AtTxid(3), expiresIn)
						require.NoError(f.t, err)
						return fork.TenantStatus
					})
					// No node can claim the fork.
					refuseClaims := emulator.Rule{
						Fault: emulator.FaultUnavailable, Method: http.MethodPut, KeyContains: fork.ID.KeyPrefix(),
					}
					f.refuseUploads(refuseClaims.KeyContains, catalog.GetBoundPrefix(f.id), catalog.WitnessKey(f.id))
					f.loseMachine(fork.Owner)
					time.Sleep(20 * time.Second) // It may have been a log replica of the source's owner.
					restartNode := f.killNode(f.owner)
					rollBack()
					require.NoError(f.t, f.Store.SetFaults(1, refuseClaims))
					restartNode()
					f.waitForStatus()
					require.False(f.t, f.readManifest().HasPin(fork.ID, 3))

					prepareExpiry(f)
					f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
					time.Sleep(5 * time.Minute)
					require.True(f.t, f.readManifest().HasPin(fork.ID, 3))
					base := adminapi.ForkResult{TenantStatus: fork, Receipt: adminapi.Receipt{Txid: 3}}
					require.NoError(f.t, f.checkForkBases(base))
					isShared := expiresIn == "7d"
					require.Equal(f.t, isShared, f.readManifest().IsBeforeHistory(3), "any other pin delays the expiry")

					f.endStoreFaults()
					f.waitForCompletion(fork.ID)
					require.False(f.t, f.readManifestOf(fork.ID).IsDeleted())
					f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
					require.NoError(f.t, f.checkForkBases(base))
				})
			})
		}
	}
}
