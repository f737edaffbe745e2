package compatibility_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const insertSQL = "INSERT INTO items(payload) VALUES (hex(randomblob(8)))"

// startAgent follows the files in directory until stop is called or the test ends.
func (g *generator) startAgent(directory, spoolDirectory, token string) (stop func()) {
	command := exec.Command(clustertest.BuildBinary(g.t), "agent", "--directory", directory, "--spool-directory", spoolDirectory)
	command.Env, command.Stderr = []string{"BILBERRY_URL=" + g.Nodes[0].URL, "BILBERRY_TOKEN=" + token}, os.Stderr
	require.NoError(g.t, command.Start())
	stop = sync.OnceFunc(func() {
		require.NoError(g.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(g.t, command.Wait())
	})
	g.t.Cleanup(stop)
	return stop
}

// recordCapturedState waits until the tenant has one more txid than its recorded states.
func (g *generator) recordCapturedState(name string) {
	require.Eventually(g.t, func() bool {
		status, err := g.admin.GetStatus(g.t.Context(), name)
		return err == nil && status.Protected && int(status.BackupTxid) == len(g.tenants[name].States)
	}, 2*time.Minute, 20*time.Millisecond, name)
	g.recordState(name)
}

// writeFollowedTenants leaves one tenant that an agent feeds, with an uncaptured period, and one that was cut over.
func (g *generator) writeFollowedTenants() {
	t, ctx, directory, spoolDirectory := g.t, g.t.Context(), g.t.TempDir(), g.t.TempDir()
	files := map[string]*workload.Database{}
	for _, name := range []string{"followed", "cut-over"} {
		file, err := workload.OpenDatabase(filepath.Join(directory, name+".db"),
			"PRAGMA busy_timeout = 60000; PRAGMA journal_mode = WAL; CREATE TABLE items(id INTEGER PRIMARY KEY, payload)")
		require.NoError(t, err)
		defer file.Close()
		files[name], g.tenants[name] = file, &expectedTenant{Following: name == "followed"}
	}
	commitRow := func(name string) {
		require.NoError(t, files[name].Exec(insertSQL))
		g.recordCapturedState(name)
	}
	token, err := g.admin.CreateAgentToken(ctx, adminapi.AgentTokenRequest{})
	require.NoError(t, err)
	stopAgent := g.startAgent(directory, spoolDirectory, token.Token)
	for name := range files {
		g.recordCapturedState(name)
		commitRow(name)
		g.requireSuccess(g.admin.CompactTenant(ctx, name))
		commitRow(name)
	}
	g.requireSuccess(g.admin.CutOverTenant(ctx, "cut-over", adminapi.CutoverRequest{}))
	g.insertRows("cut-over", 1)

	stopAgent()
	require.NoError(t, files["followed"].Exec(insertSQL+"; PRAGMA wal_checkpoint(TRUNCATE)"))
	g.tenants["followed"].UncapturedTime = chain.Now()
	require.NoError(t, files["followed"].Exec(insertSQL))
	defer g.startAgent(directory, spoolDirectory, token.Token)()
	g.recordCapturedState("followed")
	commitRow("followed")
	idleTime := chain.Now()
	g.tenants["followed"].WatermarkTime = idleTime
	require.Eventually(t, func() bool {
		status, err := g.admin.GetStatus(ctx, "followed")
		return err == nil && chain.TimeOf(status.BackupTime) >= idleTime
	}, 2*time.Minute, 20*time.Millisecond)
}

func requireSourceTimes(t *testing.T, store objectstore.Store, name string, expected *expectedTenant) {
	if !expected.Following {
		return
	}
	reader := openReader(t, store, name)
	_, err := reader.Resolve(t.Context(), chain.AtTime(expected.UncapturedTime))
	require.Equal(t, failure.NotCaptured, failure.CodeOf(err), "%s: %v", name, err)
	position, err := reader.Resolve(t.Context(), chain.AtTime(expected.WatermarkTime))
	require.NoError(t, err, name)
	require.Equal(t, expected.PublishedTxid, position.Txid, name)
}

// requireSourceStatus checks that a tenant refuses SQL writes while it follows a file, and lists its period.
func (c testCluster) requireSourceStatus(name string, expected *expectedTenant) {
	status, err := c.admin.GetStatus(c.t.Context(), name)
	require.NoError(c.t, err)
	require.Equal(c.t, expected.Following, status.Source != nil, name)
	if expected.Following {
		require.NotEmpty(c.t, status.Uncaptured, name)
		_, err = c.admin.ExecuteSQL(c.t.Context(), name, insertSQL)
		require.ErrorContains(c.t, err, "follow", name)
	}
}
