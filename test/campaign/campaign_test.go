// Package campaign runs the short fault campaign of `bilberry check` on real processes.
package campaign

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/checker"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/judge"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestShortCampaignFindsNoViolation(t *testing.T) {
	if testing.Short() {
		t.Skip("the campaign takes about 2 min")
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
	require.Positive(t, reports[0].OverlappingDamageCount)
	require.NoError(t, os.RemoveAll(outputDirectory))
}

func TestRunningClusterIsCheckedWithAnExternalFault(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, Settings: map[string]string{"failover_timeout": "2s"}})
	options := checker.NewDefaultOptions()
	options.Binary, options.OutputDirectory = clustertest.BuildBinary(t), t.TempDir()
	options.ClusterPath, options.FaultLogPath = filepath.Join(cluster.Directory, "cluster.json"), filepath.Join(options.OutputDirectory, "faults.txt")
	options.TenantCount, options.Duration, options.InjectsStoreFaults = 4, 3*time.Second, true
	options.Minimums = history.Minimums{TenantCount: 4, WriteCount: 4, RestoreCount: 4, FaultCount: 2}
	require.NoError(t, os.WriteFile(options.FaultLogPath, []byte("kill node-1\n"), 0o600))
	defer time.AfterFunc(2*time.Second, func() { assert.NoError(t, cluster.Nodes[0].Kill()) }).Stop()
	reports, err := checker.RunCampaign(t.Context(), options)
	require.NoError(t, err)
	assert.Equal(t, []judge.Violation{{
		Check: judge.CheckCoverage, Message: "the number of process, network and external faults is 1, expected at least 2",
	}}, reports[0].Violations)
}
