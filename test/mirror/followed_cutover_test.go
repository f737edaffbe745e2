package mirror_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// startFollowing follows the file at path as the tenant shop, with a new spool.
func (f *fixture) startFollowing(path string) (waitForExit func() error) {
	command := exec.CommandContext(f.t.Context(), clustertest.BuildBinary(f.t), "tenant", "import", "shop", path, "--follow")
	command.Env = []string{"BILBERRY_URL=" + f.Nodes[0].URL, "BILBERRY_TOKEN=" + f.Info.AdminToken, "XDG_CACHE_HOME=" + f.t.TempDir()}
	return f.startProcess(command)
}

func (f *fixture) waitForFollowedRows(expected int) {
	f.waitUntil(func() error {
		result, err := f.admin.ExecuteSQL(f.t.Context(), "shop", "SELECT count(*) FROM note")
		if err == nil && fmt.Sprint(result.Rows[0][0]) != fmt.Sprint(expected) {
			return fmt.Errorf("the tenant has %v rows, expected %d", result.Rows[0][0], expected)
		}
		return err
	})
}

func TestAbortUnfencesAFileThatIsAheadOfItsRecoveredTenant(t *testing.T) {
	for _, isAbortedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("isAbortedFirst=", isAbortedFirst), func(t *testing.T) {
			f, path := startFixture(t, devcluster.Options{NodeCount: 1}), filepath.Join(t.TempDir(), "shop.db")
			tryInsert := func() error {
				writer := stocksqlite.Open(t, stocksqlite.Python, path, "PRAGMA busy_timeout=60000")
				defer writer.Close()
				_, err := writer.Try("PRAGMA journal_mode=WAL", "CREATE TABLE IF NOT EXISTS note (value)", "INSERT INTO note VALUES (1)")
				return err
			}
			abort := func() error {
				_, err := f.admin.CutOverTenant(t.Context(), "shop", adminapi.CutoverRequest{Abort: true})
				return err
			}
			require.NoError(t, tryInsert())
			waitForExit := f.startFollowing(path)
			f.waitForFollowedRows(1)
			f.compactTenants("shop")
			f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
			f.mirrorOnce()
			require.NoError(t, tryInsert())
			f.requireSuccess(f.admin.CutOverTenant(t.Context(), "shop", adminapi.CutoverRequest{}))
			require.NoError(t, waitForExit())

			f.destroyCluster()
			f.recoverTarget()
			f.startRecoveredCluster(1, nil)
			if f.waitForFollowedRows(1); isAbortedFirst {
				f.waitUntil(abort)
			}
			waitForExit = f.startFollowing(path)
			if !isAbortedFirst {
				f.waitForFollowedRows(2)
				require.ErrorContains(t, tryInsert(), "readonly")
				require.NoError(t, abort())
			}
			f.waitUntil(tryInsert)
			f.waitForFollowedRows(3)

			f.requireSuccess(f.admin.CutOverTenant(t.Context(), "shop", adminapi.CutoverRequest{}))
			require.NoError(t, waitForExit())
			require.ErrorContains(t, tryInsert(), "readonly")
		})
	}
}
