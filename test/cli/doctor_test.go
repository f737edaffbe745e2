package cli_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestDoctorReportsADeadNodeWhoseDrainFailed(t *testing.T) {
	s, cluster := startShopWithOptions(t, devcluster.Options{NodeCount: 2, Settings: map[string]string{"log_replicas": "0"}})
	other, owner := cluster.Nodes[0], cluster.Nodes[1]
	s.run("tenant", "move", "shop", owner.ID)
	s.run("tenant", "sync", "shop")
	require.NoError(t, other.Stop())
	s.requireFailure(6, "stays on node", "node", "drain", owner.ID)
	require.NoError(t, errors.Join(owner.Kill(), other.Start(), other.WaitReady(t.Context())))

	stdout, _ := s.runWithExitCode(1, "doctor")
	assert.Contains(t, stdout, owner.ID+": unreachable")
	assert.Contains(t, stdout, "incomplete")
}

func TestDoctorRefusesAStoreThatTheDataDirectoryDoesNotBelongTo(t *testing.T) {
	s, cluster := startShopWithOptions(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"log_replicas": "0"}})
	path := filepath.Join(cluster.Directory, cluster.Nodes[0].ID, "config.yaml")
	assert.Regexp(t, `ok +data_dir`, s.run("doctor", "--config", path))
	require.NoError(t, cluster.Nodes[0].Stop())
	assert.Regexp(t, `ok +data_dir`, s.run("doctor", "--config", path))

	stdout, _ := s.withEnvironment("BILBERRY_STORE_URL="+strings.Replace(cluster.Info.Store.URL, "?", "/mistyped?", 1)).runWithExitCode(1, "doctor", "--config", path)
	assert.Contains(t, stdout, "data_dir does not belong to this store")
	stdout, _ = s.withEnvironment("BILBERRY_NODE_ID=other").runWithExitCode(1, "doctor", "--config", path)
	assert.Contains(t, stdout, `belongs to node "node-1"`)
}
