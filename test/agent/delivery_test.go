package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// movingNode moves the tenant before a staged commit, remainingCount times.
type movingNode struct {
	agent.Node
	fixture        *fixture
	remainingCount atomic.Int64
}

func (n *movingNode) SendBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error) {
	if batch.Transactions[0].IsStaged && n.remainingCount.Load() > 0 {
		status, err := n.fixture.admin.GetStatus(ctx, batch.Session.Name)
		if err != nil {
			return sourceapi.State{}, err
		}
		target := n.fixture.Nodes[0].ID
		if status.Owner == target {
			target = n.fixture.Nodes[1].ID
		}
		if _, err = n.fixture.admin.MoveTenant(ctx, batch.Session.Name, target); err != nil {
			return sourceapi.State{}, err
		}
		n.remainingCount.Add(-1)
	}
	return n.Node.SendBatch(ctx, batch)
}

func TestTransactionIsSentAgainToEachNewOwner(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	node := &movingNode{Node: f.admin, fixture: f}
	f.runAgent(agent.Options{Nodes: []agent.Node{node}})
	d.waitForBackup()
	node.remainingCount.Store(3)
	d.commit("REPLACE INTO items VALUES (1, randomblob(2500000))")
	d.commit(increment)
	d.requireEveryCommit()
	require.Zero(t, node.remainingCount.Load())
}

func TestCommitUnderAnUnconfirmedClockIsNotTimedEarly(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	running := f.startAgent()
	d.waitForBackup()
	running.stop()
	var identity map[string]any
	path := filepath.Join(f.spoolDirectory, "_agent.json")
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &identity)))
	identity["clock_offset_nanoseconds"] = -time.Hour
	content, err = json.Marshal(identity)
	require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600), f.Nodes[0].Kill()))
	running.start()
	d.waitForLock()
	d.commit(increment)
	running.waitForMetric("commits_total", 1)
	require.NoError(t, f.Nodes[0].Start())
	d.requireEveryCommit()
}

func TestAgentWithACopiedSpoolIsFenced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	original := f.startAgent()
	d.waitForBackup()
	original.stop()
	clone := *f
	clone.directory, clone.spoolDirectory = t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(clone.directory, os.DirFS(f.directory)), os.CopyFS(clone.spoolDirectory, os.DirFS(f.spoolDirectory))))
	original.start()
	d.waitForBackupTime(time.Now())
	clone.startAgent().waitForLog("another agent with a copy of this spool")
	d.commit(increment)
	require.Equal(t, d.path, d.requireEveryCommit().Source.Path)
}

func TestAgentFollowsAReplacedDirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.directory = filepath.Join(f.directory, "data")
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	running := f.startAgent()
	running.waitForLog("found no file to back up", "no name matches")
	require.NoError(t, os.Remove(f.directory))
	running.waitForLog("found no file to back up", "no such file")
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	f.createDatabase("shop", stocksqlite.Python, 4096).waitForBackup()
}

func TestFilesBeyondTheDescriptorLimitAreRefused(t *testing.T) {
	t.Parallel()
	const descriptorCount, fileCount = 96, 16
	f := startFixture(t, 1)
	d := f.createDatabase("a", stocksqlite.Python, 4096)
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, fmt.Sprint("b", index, ".db")), nil, 0o600))
	}
	limited := &process{fixture: f, logPath: filepath.Join(t.TempDir(), "log")}
	limited.command = exec.Command("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@" 2>"$0"`, descriptorCount), limited.logPath,
		clustertest.BuildBinary(t), "agent", "--directory", f.directory, "--spool-directory", f.spoolDirectory)
	limited.command.Env = []string{"BILBERRY_DEV_DIR=" + f.Directory}
	require.NoError(t, limited.command.Start())
	t.Cleanup(limited.kill)
	d.waitForBackup()
	limited.waitForLog("the limit of open files allows 16 databases")
}

// recoveredNode counts registrations, and answers heartbeats like a cluster that has lost a cutover once isRecovered is set.
type recoveredNode struct {
	agent.Node
	isRecovered                       atomic.Bool
	registrationCount, heartbeatCount atomic.Int64
}

func (n *recoveredNode) RegisterSource(ctx context.Context, name string, registration sourceapi.Registration) (sourceapi.State, error) {
	n.registrationCount.Add(1)
	return n.Node.RegisterSource(ctx, name, registration)
}

func (n *recoveredNode) SendHeartbeat(ctx context.Context, heartbeat sourceapi.Heartbeat) (sourceapi.HeartbeatReply, error) {
	defer n.heartbeatCount.Add(1)
	if n.isRecovered.Load() {
		refusal := &failure.Error{Code: failure.SourceDiverged}
		return sourceapi.HeartbeatReply{Files: []sourceapi.FileReply{{Name: heartbeat.Files[0].Session.Name, Error: refusal}}}, nil
	}
	return n.Node.SendHeartbeat(ctx, heartbeat)
}

func TestAgentResumesAFileWhoseCutoverTheClusterHasLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	node := &recoveredNode{Node: f.admin}
	f.runAgent(agent.Options{Nodes: []agent.Node{node}})
	d.waitForBackup()
	_, err := f.admin.CutOverTenant(t.Context(), d.name, adminapi.CutoverRequest{})
	require.NoError(t, err)
	f.waitForCount(&node.heartbeatCount, node.heartbeatCount.Load()+2)
	registrationCount := node.registrationCount.Load()
	node.isRecovered.Store(true)
	f.waitForCount(&node.registrationCount, registrationCount+1)
}

func TestCommandsExplainWhatAFollowedTenantCannotDo(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	f.startAgent()
	d.waitForBackup()
	d.writer.Close()
	f.startProcess("restore", d.name, "--output", d.path, "--force").waitForLog("bilberry agent", "rename it")
	require.NoError(t, os.Remove(d.path))
	d.waitForStatus(func(status adminapi.TenantStatus) bool { return status.Source.FileRemoved })
	f.startProcess("tenant", "delete", d.name, "--force").waitForLog("cannot be undeleted")
}
