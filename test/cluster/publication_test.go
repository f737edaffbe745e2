package cluster_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) refuseUploads(keySubstring string) {
	require.NoError(f.t, f.Emulator.SetFaults(f.t.Context(), 1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: keySubstring}))
}

func TestPublishedPositionRestoresBeforeAnyPackNamesTheTenant(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.refuseUploads("/packs/")
	status, err := f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)

	for _, point := range []chain.Point{{}, chain.AtTxid(status.BackupTxid), chain.AtTime(chain.TimeOf(status.BackupTime))} {
		receipt, err := f.admin.DownloadPoint(t.Context(), "shop", point, io.Discard)
		require.NoError(t, err, point)
		require.Equal(t, f.export("shop").Receipt, receipt)
	}
}
