package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// createRepairWithoutSource leaves a pending repair at txid 4 with an owner that has no view and no usable database.
func (f *fixture) createRepairWithoutSource(damageFiles func()) {
	f.createTenant(3)
	time.Sleep(5 * time.Minute) // The idle database is checkpointed.
	f.damageOnlySnapshot()
	f.refuseUploads("/snapshots/")
	waitForVerify := startCall(func() (adminapi.VerifyResult, error) { return f.admin.VerifyTenant(f.ctx, name) })
	time.Sleep(2 * time.Second) // The scrub, and the manifest writes of the pending damage and of the repair.
	require.Equal(f.t, manifest.Repairing, f.readManifest().Protection())
	bringBack := f.takeDown(f.owner)
	require.Error(f.t, waitForVerify())
	f.refuseUploads()
	damageFiles()
	bringBack()
}

func TestVerifyListsTheBaseOfARepairWithoutSourceAsLost(t *testing.T) {
	for state, damageFiles := range map[string]func(*fixture){
		"erased": func(f *fixture) { f.owner.Disk.Erase() },
		"flipped": func(f *fixture) {
			path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
			require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))
		},
	} {
		t.Run(state, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createRepairWithoutSource(func() { damageFiles(f) })
				f.waitForStatus()
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(t, err)
				require.False(t, report.OK)
				require.False(t, report.Protected)
				require.Len(t, report.Lost, 1)
				require.Equal(t, chain.Txid(4), report.Lost[0].ToTxid)
				require.Error(t, f.checkTxids(4))
			})
		})
	}
}
