package mirror_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestVerifyByIDChecksADormantTenantWhoseNameWasReused(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"dormant_after": "1s"}})
	id := f.createTenant("shop")
	expected := f.insertRows("shop", 2)
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.waitUntil(func() error {
		paths, err := filepath.Glob(filepath.Join(f.Nodes[0].DataDir, "*", id.String()+"*"))
		if !f.readSourceManifest(id).IsDormant() || len(paths) > 0 {
			return fmt.Errorf("the tenant is not dormant, or still has the directories %v", paths)
		}
		return err
	})
	successor := f.createTenant("shop")
	f.mirrorOnce()
	verifyByID := func() (result adminapi.VerifyResult, err error) {
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "verify", formatID(id), "--json")
		command.Env = append(os.Environ(), "BILBERRY_URL="+f.Nodes[0].URL, "BILBERRY_TOKEN="+f.Info.AdminToken)
		err = runCommand(command, &result)
		return result, err
	}

	damageObjects(t, f.openSource(), slices.DeleteFunc(readImage(t, f.openSource()).listDataKeys(), func(key string) bool {
		return !strings.HasPrefix(key, id.KeyPrefix())
	}))
	result, err := verifyByID()
	requireCode(t, failure.ObjectCorrupt, err)
	require.NotEmpty(t, result.Damaged)
	f.requireSuccess(f.tryRepair())

	f.requireSuccess(verifyByID())
	require.Empty(t, f.readSourceManifest(id).Damaged)
	require.Empty(t, f.readSourceManifest(id).Lost)
	restored, err := f.restoreFrom(f.Info.Store, formatID(id))
	require.NoError(t, err)
	require.Equal(t, expected, restored)
	status, err := f.admin.GetStatus(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, successor, status.ID)
}
