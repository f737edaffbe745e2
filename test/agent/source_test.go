package agent_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

var cutoverMegabytes = flag.Int("cutover-mb", 0, "the size of the database in TestCutoverPause, which 0 skips")

func (d *database) waitForStatus(check func(adminapi.TenantStatus) bool) (status adminapi.TenantStatus) {
	d.t.Helper()
	d.waitUntil(func() (err error) {
		if status, err = d.getStatus(); err == nil && !check(status) {
			return fmt.Errorf("the status is %+v with the source %+v", status, status.Source)
		}
		return err
	})
	return status
}

func (d *database) waitForBackupTime(instant time.Time) adminapi.TenantStatus {
	d.t.Helper()
	return d.waitForStatus(func(status adminapi.TenantStatus) bool { return !status.BackupTime.Before(instant) })
}

// resolveTime returns the errors of the owner and of a reader of the store alone, and the txid on which they agree.
func (d *database) resolveTime(id chain.TenantID, instant time.Time) (chain.Txid, [2]error) {
	d.t.Helper()
	point := chain.AtTime(chain.TimeOf(instant))
	var receipt adminapi.Receipt
	var ownerErr error
	d.waitUntil(func() error {
		if receipt, ownerErr = d.admin.ResolvePoint(d.t.Context(), d.name, point); failure.CodeOf(ownerErr) == failure.Unavailable {
			return ownerErr
		}
		return nil
	})
	reader, err := restore.Open(d.t.Context(), clustertest.OpenStore(d.t, d.Info.Store), id)
	require.NoError(d.t, err)
	reader.UseClocks(restore.Clocks{Local: chain.Now, Store: chain.Now})
	position, storeErr := reader.Resolve(d.t.Context(), point)
	if ownerErr == nil && storeErr == nil {
		require.Equal(d.t, receipt.Txid, position.Txid)
	}
	return receipt.Txid, [2]error{ownerErr, storeErr}
}

func (d *database) requireRefusedTime(id chain.TenantID, instant time.Time, expected failure.Code) {
	d.t.Helper()
	_, errs := d.resolveTime(id, instant)
	for _, err := range errs {
		require.Equal(d.t, expected, failure.CodeOf(err), "error: %v", err)
	}
}

// requireRecordAt requires that instant selects the writer's record with index.
func (d *database) requireRecordAt(id chain.TenantID, instant time.Time, index int) {
	d.t.Helper()
	txid, errs := d.resolveTime(id, instant)
	require.Equal(d.t, [2]error{}, errs)
	hash, err := d.restoreHash(txid)
	require.NoError(d.t, err)
	require.Equal(d.t, index, d.findRecord(hash, 0))
}

func TestUncapturedTimestampFails(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		d := f.createDatabase("shop", program, 4096)
		running := f.startAgent()
		d.waitForBackup()
		d.commit(increment)
		d.waitForBackup()
		captured := time.Now()
		id := d.waitForBackupTime(captured).ID
		running.kill()
		d.commit(increment)
		missed := time.Now()
		d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)")
		d.commit(increment)
		d.requireRefusedTime(id, missed, failure.NotBackedUp)

		running.start()
		d.waitForBackup()
		resumed := time.Now()
		status := d.waitForBackupTime(resumed)
		require.Len(t, status.Uncaptured, 1)
		period := status.Uncaptured[0]
		require.Equal(t, period.FromTxid+1, period.ToTxid)
		for _, instant := range []time.Time{period.FromTime, missed, period.ToTime} {
			d.requireRefusedTime(id, instant, failure.NotCaptured)
		}
		d.requireRecordAt(id, captured, 1)
		d.requireRecordAt(id, resumed, 3)

		command := clustertest.NewCommand(t, f.Cluster, "restore", "shop", "--store", f.Info.Store.URL,
			"--timestamp", missed.Format(time.RFC3339Nano), "--output", filepath.Join(t.TempDir(), "restored.db"))
		output, _ := command.CombinedOutput()
		require.Equal(t, 4, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), "did not capture")
	})
}

// switchedNode passes an agent's calls to a node that the test chooses, or refuses them.
type switchedNode struct {
	current atomic.Pointer[client.Client]
	// onReport, if not nil, gets each cutover report before and after it is sent. Its error loses the request or the reply.
	onReport func(step sourceapi.CutoverStep, isSent bool) error
}

func callSwitched[Result any](n *switchedNode, call func(*client.Client) (Result, error)) (result Result, _ error) {
	if current := n.current.Load(); current != nil {
		return call(current)
	}
	return result, errInterrupted
}

func (n *switchedNode) RegisterSource(ctx context.Context, name string, registration sourceapi.Registration) (sourceapi.State, error) {
	return callSwitched(n, func(c *client.Client) (sourceapi.State, error) { return c.RegisterSource(ctx, name, registration) })
}

func (n *switchedNode) ReadPageHashes(ctx context.Context, request sourceapi.HashRequest) ([]chain.Checksum, error) {
	return callSwitched(n, func(c *client.Client) ([]chain.Checksum, error) { return c.ReadPageHashes(ctx, request) })
}

func (n *switchedNode) StagePages(ctx context.Context, pages sourceapi.StagedPages) error {
	_, err := callSwitched(n, func(c *client.Client) (any, error) { return nil, c.StagePages(ctx, pages) })
	return err
}

func (n *switchedNode) SendBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error) {
	return callSwitched(n, func(c *client.Client) (sourceapi.State, error) { return c.SendBatch(ctx, batch) })
}

func (n *switchedNode) SendHeartbeat(ctx context.Context, heartbeat sourceapi.Heartbeat) (sourceapi.HeartbeatReply, error) {
	return callSwitched(n, func(c *client.Client) (sourceapi.HeartbeatReply, error) { return c.SendHeartbeat(ctx, heartbeat) })
}

func (n *switchedNode) ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error) {
	return callSwitched(n, func(c *client.Client) (state sourceapi.State, err error) {
		if err = n.onReport(report.Cutover.Step, false); err == nil {
			state, err = c.ReportCutover(ctx, report)
		}
		if err == nil && state.Cutover != report.Cutover {
			err = n.onReport(report.Cutover.Step, true)
		}
		return state, err
	})
}

// moveAwayFromEntry gives the tenant to a node that the fixture's client does not call, and returns that.
func (d *database) moveAwayFromEntry() *devcluster.Process {
	d.waitUntil(func() error {
		_, err := d.admin.MoveTenant(d.t.Context(), d.name, d.Nodes[1].ID)
		return err
	})
	return d.Nodes[1]
}

func TestFailoverKeepsSourceClosedTime(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, node := startFixture(t, 3), &switchedNode{}
		d := f.createDatabase("shop", program, 4096)
		node.current.Store(f.admin)
		f.runAgent(agent.Options{Nodes: []agent.Node{node}})
		d.waitForBackup()
		owner := d.moveAwayFromEntry()
		d.commit(increment)
		d.waitForBackup()
		delivered := time.Now()
		id := d.waitForBackupTime(delivered).ID

		node.current.Store(nil)
		var held []time.Time
		for range 2 {
			d.commit(increment)
			// A time is promised to have the commits that precede it by this much.
			time.Sleep(sourceapi.MaxTimeInterval)
			held = append(held, time.Now())
		}
		require.NoError(t, owner.Kill())
		status := d.waitForStatus(func(status adminapi.TenantStatus) bool {
			return status.Owner != owner.ID && status.Source.State == adminapi.SourceSilent && status.LagSeconds > 0
		})
		require.WithinRange(t, status.BackupTime, delivered, d.records[2].end)
		d.requireRecordAt(id, delivered, 1)
		d.requireRefusedTime(id, held[0], failure.NotBackedUp)

		node.current.Store(f.admin)
		status = d.waitForBackupTime(held[1])
		require.Empty(t, status.Uncaptured)
		for index, instant := range held {
			// An agent that the machine has stalled for over a second refuses the time instead.
			if _, errs := d.resolveTime(id, instant); failure.CodeOf(errs[0]) != failure.TimestampUncertain {
				d.requireRecordAt(id, instant, 2+index)
			}
		}
		d.requireEveryCommit()
	})
}

func TestSecondAgentIsFenced(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		first := f.createDatabase("shop", program, 4096)
		firstAgent := f.startAgent()
		first.waitForBackup()
		first.commit(increment)
		lastTxid := first.waitForBackup().BackupTxid
		firstAgent.pause()
		first.commit("UPDATE counter SET value = -1")

		other := *f
		other.directory, other.spoolDirectory = t.TempDir(), t.TempDir()
		second := other.createDatabase("shop", program, 4096)
		second.commit("UPDATE counter SET value = 100")
		other.startAgent()
		second.waitForBackup()
		firstAgent.kill()
		firstAgent.start()
		firstAgent.waitForLog("another agent has registered")
		for range 3 {
			first.commit(increment)
			second.commit(increment)
		}

		status := second.waitForBackup()
		require.Equal(t, second.path, status.Source.Path)
		require.Equal(t, lastTxid+4, status.CommitTxid)
		require.Len(t, status.Uncaptured, 1)
		for txid := lastTxid; txid <= status.CommitTxid; txid++ {
			hash, err := second.restoreHash(txid)
			require.NoError(t, err)
			if txid == lastTxid {
				require.Equal(t, 1, first.findRecord(hash, 0))
			} else {
				require.Equal(t, int(txid-lastTxid), second.findRecord(hash, 0))
			}
		}
	})
	t.Run("running", func(t *testing.T) {
		t.Parallel()
		f := startFixture(t, 1)
		d := f.createDatabase("shop", stocksqlite.Python, 4096)
		firstAgent := f.startAgent()
		d.waitForBackup()
		other := *f
		other.spoolDirectory = t.TempDir()
		other.startAgent().waitForLog("another agent feeds")
		for range 3 {
			d.commit(increment)
		}
		d.requireEveryCommit()
		firstAgent.stop()
		d.commit(increment)
		d.checkHistory()

		require.NotContains(t, firstAgent.readLog(), "another agent has registered")
		firstAgent.start()
		firstAgent.waitForLog("another agent has registered")
		for range 3 {
			d.commit(increment)
		}
		d.checkHistory()
	})
}

// crashingAgent is an agent in this process that can end without another call, like one that is killed.
type crashingAgent struct {
	node   *switchedNode
	cancel context.CancelFunc
	ended  chan struct{}
}

func (f *fixture) startCrashingAgent(onReport func(*crashingAgent, sourceapi.CutoverStep, bool) error) *crashingAgent {
	a := &crashingAgent{node: &switchedNode{}, ended: make(chan struct{})}
	a.node.current.Store(f.admin)
	a.node.onReport = func(step sourceapi.CutoverStep, isSent bool) error { return onReport(a, step, isSent) }
	running, err := agent.New(agent.Options{
		Nodes: []agent.Node{a.node}, SpoolDirectory: f.spoolDirectory, Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	})
	require.NoError(f.t, err)
	var ctx context.Context
	ctx, a.cancel = context.WithCancel(context.Background())
	go func() {
		defer close(a.ended)
		assert.NoError(f.t, running.FollowDirectory(ctx, agent.Directory{Path: f.directory, Pattern: "*.db"}))
		assert.NoError(f.t, running.Close())
	}()
	f.t.Cleanup(func() {
		a.crash()
		<-a.ended
	})
	return a
}

func (a *crashingAgent) crash() {
	a.node.current.Store(nil)
	a.cancel()
}

// The steps are the four moments around the agent's two reports. The command is killed at each, with the agent or the owner.
func TestCutoverSurvivesCrashAtEachStep(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		for _, victim := range []string{"agent", "owner"} {
			for index, stepName := range []string{"verified", "recorded", "fenced", "committed"} {
				t.Run(victim+" "+stepName, func(t *testing.T) {
					t.Parallel()
					crashStep := []sourceapi.CutoverStep{sourceapi.StepVerify, sourceapi.StepFence}[index/2]
					runInterruptedCutover(t, program, victim == "owner", func(step sourceapi.CutoverStep, isSent bool) bool {
						return step == crashStep && isSent == (index%2 == 1)
					})
				})
			}
		}
	})
}

func runInterruptedCutover(t *testing.T, program stocksqlite.Program, killsOwner bool, isCrashStep func(sourceapi.CutoverStep, bool) bool) {
	f := startFixture(t, 3)
	d := f.createDatabase("shop", program, 4096)
	reached, released := make(chan struct{}), make(chan struct{})
	var crash sync.Once
	running := f.startCrashingAgent(func(a *crashingAgent, step sourceapi.CutoverStep, isSent bool) (err error) {
		if isCrashStep(step, isSent) {
			crash.Do(func() {
				close(reached)
				if <-released; !killsOwner {
					a.crash()
				}
				err = errInterrupted
			})
		}
		return err
	})
	release := sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	d.waitForBackup()
	owner, acknowledgedCount := d.moveAwayFromEntry(), 0
	// The tenant is probed first, since it never becomes read-only again.
	checkSides := func() (isTenantWritable bool) {
		isTenantWritable = d.isTenantWritable()
		if _, err := d.writer.Try(increment); err == nil {
			require.False(t, isTenantWritable, "both sides are writable")
			acknowledgedCount++
		}
		return isTenantWritable
	}
	cutover := f.startProcess("tenant", "cutover", "shop", "--force")
	f.waitUntil(func() error {
		select {
		case <-reached:
			return nil
		default:
			checkSides()
			return fmt.Errorf("the step is not reached: %s", cutover.readLog())
		}
	})
	cutover.kill()
	if killsOwner {
		require.NoError(t, owner.Kill())
		require.NoError(t, owner.Start())
		d.waitForStatus(func(adminapi.TenantStatus) bool { return true })
	}
	checkSides()
	if release(); !killsOwner {
		<-running.ended
		checkSides()
		f.startAgent()
	}
	f.waitUntil(func() error {
		checkSides()
		if repeated := f.startProcess("tenant", "cutover", "shop", "--force"); repeated.waitForExit() != 0 {
			return fmt.Errorf("the repetition has failed: %s", repeated.readLog())
		}
		return nil
	})
	require.True(t, checkSides())
	result, err := f.admin.ExecuteSQL(t.Context(), "shop", "SELECT value FROM counter")
	require.NoError(t, err)
	require.EqualValues(t, acknowledgedCount, result.Rows[0][0])
	require.Equal(t, []string{strconv.Itoa(acknowledgedCount), "ok"}, d.writer.Run("SELECT value FROM counter", "PRAGMA integrity_check"))
	d.writer.Kill()
	require.False(t, d.isFileWritable())
}

// TestCutoverPause reports the time from the start of the application's last commit to the end of the tenant's first.
func TestCutoverPause(t *testing.T) {
	if *cutoverMegabytes == 0 {
		t.Skip("-cutover-mb is not set")
	}
	// A standby is not on the path of a commit, and would take the database's disk space once more.
	settings := map[string]string{"standby_size_bytes": "0", "standby_commit_rate": "0"}
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 3, StoreProfile: emulator.ProfileS3, Settings: settings})
	f := &fixture{
		Cluster: cluster, t: t, admin: client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{}),
		directory: t.TempDir(), spoolDirectory: t.TempDir(),
	}
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.writer.Run("CREATE TABLE bulk (id INTEGER PRIMARY KEY, value)", "PRAGMA synchronous=NORMAL")
	for range *cutoverMegabytes / 10 {
		d.writer.Run("INSERT INTO bulk (value) WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 9750) " +
			"SELECT hex(randomblob(40)) || printf('%.900c', 'x') FROM n")
	}
	info, err := os.Stat(d.path)
	require.NoError(t, err)
	startTime := time.Now()
	f.startProcess("tenant", "import", "shop", d.path, "--follow")
	for status, _ := d.getStatus(); !status.Protected; status, _ = d.getStatus() {
		require.Less(t, time.Since(startTime), time.Hour)
		time.Sleep(100 * time.Millisecond)
	}
	copyDuration, startTime := time.Since(startTime), time.Now()
	cutover := f.startProcess("tenant", "cutover", "shop", "--force")
	var lastCommitTime time.Time
	for ; ; time.Sleep(2 * time.Millisecond) {
		commitTime := time.Now()
		if _, err = d.writer.Try(increment); err != nil {
			break
		}
		lastCommitTime = commitTime
		require.Less(t, time.Since(startTime), time.Hour, cutover.readLog())
	}
	require.ErrorContains(t, err, "readonly")
	for !d.isTenantWritable() {
		require.Less(t, time.Since(lastCommitTime), waitTimeout)
	}
	pause := time.Since(lastCommitTime)
	require.Zero(t, cutover.waitForExit())
	t.Logf("size %d MB, copy %s, checks %s, pause %s\n%s", info.Size()/1e6, copyDuration, lastCommitTime.Sub(startTime), pause, cutover.readLog())
}
