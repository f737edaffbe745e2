// Package campaign runs the short fault campaign of `bilberry check` on real processes.
package campaign

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/checker"
	"bilberry.dev/bilberry/internal/devcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestShortCampaignFindsNoViolation(t *testing.T) {
	if testing.Short() {
		t.Skip("the campaign takes about 90 s")
	}
	outputDirectory, err := os.MkdirTemp("", "bilberry-check-")
	require.NoError(t, err)
	t.Logf("after a failure, the history and the logs remain in %s", outputDirectory)
	options := checker.NewDefaultOptions()
	options.Binary, options.OutputDirectory = clustertest.BuildBinary(t), outputDirectory
	reports, err := checker.RunCampaign(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, reports, 1)
	t.Logf("checked %d restores under the faults %v", reports[0].RestoreCount, reports[0].Faults)
	require.Empty(t, reports[0].Violations)
	require.NoError(t, os.RemoveAll(outputDirectory))
}
