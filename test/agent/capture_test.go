package agent_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// newRandom takes the seed from BILBERRY_AGENT_SEED, which `make test-agent-long` varies.
func newRandom(t *testing.T) *rand.Rand {
	return rand.New(rand.NewPCG(testenv.ReadUint(t, "BILBERRY_AGENT_SEED", 1), chain.HashBytes([]byte(t.Name())).Lo))
}

// commitRandomly leaves out blocking checkpoints, which would wait for a paused agent.
func (d *database) commitRandomly(random *rand.Rand, count int, hasSavepoints bool) {
	d.t.Helper()
	for range count {
		d.commit(slices.DeleteFunc(stocksqlite.ListCommit(random, hasSavepoints), func(statement string) bool {
			return strings.Contains(statement, "wal_checkpoint")
		})...)
	}
}

// killWriter ends the writer at a random step of a commit, and starts the next one.
func (d *database) killWriter(random *rand.Rand) {
	d.t.Helper()
	writer := d.writer
	timer := time.AfterFunc(time.Duration(random.IntN(3000))*time.Microsecond, func() { writer.Signal(syscall.SIGKILL) })
	_, _ = writer.Try(stocksqlite.ListCommit(random, false)...)
	timer.Stop()
	writer.Kill()
	d.open(stocksqlite.ListSettings(random)...)
}

// listFaults returns faults during which every commit can be captured.
func (d *database) listFaults(agent *process, random *rand.Rand) []func() {
	commit := func() { d.commitRandomly(random, 10, false) }
	owner := func() int {
		index := 0
		d.waitUntil(func() error {
			status, err := d.getStatus()
			index = slices.Index(d.Nodes, d.FindNode(status.Owner))
			return err
		})
		return index
	}
	return []func(){
		func() { agent.pause(); commit(); agent.signal(syscall.SIGCONT) },
		func() { d.killWriter(random); commit(); d.killWriter(random); d.killWriter(random) },
		func() {
			// Readers take every slot of the wal-index, and a second program writes.
			var readers []*stocksqlite.Connection
			for range 5 {
				readers = append(readers, stocksqlite.Open(d.t, stocksqlite.Shell, d.path, "PRAGMA busy_timeout=60000", "BEGIN", "SELECT * FROM counter"))
				d.commitRandomly(random, 2, false)
			}
			first := d.writer
			d.writer = stocksqlite.Open(d.t, stocksqlite.Python, d.path, stocksqlite.ListSettings(random)...)
			for _, reader := range readers {
				reader.Close()
				d.commitRandomly(random, 2, false)
			}
			d.writer.Close()
			d.writer = first
			d.commit("PRAGMA wal_checkpoint(TRUNCATE)", increment)
		},
		func() { d.setStoreDown(true); commit(); d.setStoreDown(false) },
		func() {
			node := d.Nodes[owner()]
			require.NoError(d.t, node.Kill())
			commit()
			require.NoError(d.t, node.Restart(d.t.Context()))
		},
		func() {
			node := d.Nodes[owner()]
			require.NoError(d.t, node.Pause())
			commit()
			require.NoError(d.t, node.Resume())
		},
		func() {
			writer := d.writer
			writer.Signal(syscall.SIGSTOP)
			time.AfterFunc(50*time.Millisecond, func() { writer.Signal(syscall.SIGCONT) })
			commit()
		},
	}
}

func TestCaptureMatchesEveryCommit(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, random := startFixture(t, 3), newRandom(t)
		d := f.createDatabase("shop", program, 512<<random.IntN(8))
		d.writer.Run(stocksqlite.ListSettings(random)...)
		agent := f.startAgent()
		d.waitForBackup()
		faults := d.listFaults(agent, random)
		for _, index := range random.Perm(len(faults)) {
			for range 15 {
				d.commit(stocksqlite.ListCommit(random, false)...)
			}
			faults[index]()
		}
		for range 40 {
			d.commit(stocksqlite.ListCommit(random, true)...)
		}
		status := d.requireEveryCommit()
		require.EqualValues(t, len(d.records)-1, status.BackupTxid)

		// The tenant answers queries, and a time after the last commit resolves while the file is idle.
		now := chain.Now()
		f.waitUntil(func() error { _, err := f.admin.ResolvePoint(t.Context(), "shop", chain.AtTime(now)); return err })
		result, err := f.admin.ExecuteSQL(t.Context(), "shop", "SELECT value FROM counter")
		require.NoError(t, err)
		require.Equal(t, d.writer.Run("SELECT value FROM counter")[0], fmt.Sprint(result.Rows[0][0]))
		agent.waitForMetric("unpublished_files", 0)
	})
}

func TestKilledAgentSkipsNoCommitSilently(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, random := startFixture(t, 3), newRandom(t)
		d := f.createDatabase("shop", program, 512<<random.IntN(8))
		agent := f.startAgent()
		d.waitForBackup()
		faults := d.listFaults(agent, random)
		for round := range 12 {
			d.commitRandomly(random, random.IntN(8), false)
			if round%3 == 0 {
				faults[random.IntN(len(faults))]()
			}
			agent.kill()
			if d.commitRandomly(random, random.IntN(4), false); random.IntN(3) == 0 {
				d.writer.Close()
				d.open(stocksqlite.ListSettings(random)...)
			}
			if agent.start(); random.IntN(2) == 0 {
				d.waitForLock()
			}
		}
		status, skippedCount := d.checkHistory()
		t.Logf("%d commits, of which %d are in %d uncaptured ranges", len(d.records), skippedCount, len(status.Uncaptured))
	})
}

func TestCaptureExcludesUncommittedFrames(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		d := f.createDatabase("shop", program, 4096)
		agent := f.startAgent()
		d.waitForBackup()
		spill := func() {
			d.writer.Run("PRAGMA cache_size=5", "PRAGMA wal_autocheckpoint=0", "BEGIN", "INSERT INTO items (value) VALUES (randomblob(400000))")
			require.Greater(t, d.getWALBytes(), int64(300_000))
		}
		for _, end := range []func(){
			func() { d.writer.Run("ROLLBACK") },
			func() { d.writer.Kill(); d.open() },
			func() {
				agent.stop()
				d.writer.Kill()
				agent.start()
				agent.waitForMetric(`files{state="following"}`, 1)
				d.open()
			},
			func() {
				d.commit("SAVEPOINT s", "UPDATE items SET value = randomblob(300000)", "ROLLBACK TO s", "COMMIT")
			},
		} {
			d.waitForBackup()
			spill()
			// Closed time passes the spill only once the agent has read the WAL and found no commit.
			now := chain.Now()
			f.waitUntil(func() error {
				receipt, err := f.admin.ResolvePoint(t.Context(), "shop", chain.AtTime(now))
				require.True(t, err != nil || int(receipt.Txid) == len(d.records)-1)
				return err
			})
			end()
			d.commit(increment)
		}
		d.requireEveryCommit()
	})
}

func TestLastCloseMatchesStockSQLite(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, random := startFixture(t, 1), newRandom(t)
		d := f.createDatabase("shop", program, 4096)
		agent := f.startAgent()
		d.waitForBackup()
		f.setStoreDown(true)
		for round := range 6 {
			isPaused := round%2 == 0
			if d.waitForLock(); isPaused {
				agent.pause()
			}
			d.commitRandomly(random, 5, true)
			d.writer.Close()
			names, err := filepath.Glob(d.path + "*")
			require.NoError(t, err)
			require.Equal(t, []string{d.path}, names, "the last close removes the WAL and the wal-index")
			image, err := os.ReadFile(d.path)
			require.NoError(t, err)
			require.Equal(t, d.records[len(d.records)-1].hash, stocksqlite.HashImage(image), "the file alone is complete")
			if isPaused {
				agent.signal(syscall.SIGCONT)
			}
			d.open()
		}
		agent.waitForMetric("commits_total", 30)
		d.writer.Close()
		agent.stop()
		agent.start()
		f.setStoreDown(false)
		d.requireEveryCommit()
	})
}

func (d *database) requireUncaptured(previousCount int, instant time.Time) {
	d.t.Helper()
	var status adminapi.TenantStatus
	d.waitUntil(func() error {
		if status = d.waitForBackup(); len(status.Uncaptured) == previousCount {
			return errors.New("no new range is listed as uncaptured")
		}
		return nil
	})
	_, err := d.admin.ResolvePoint(d.t.Context(), d.name, chain.AtTime(chain.TimeOf(instant)))
	require.Equal(d.t, failure.NotCaptured, failure.CodeOf(err), "%v in %v", instant, status.Uncaptured)
}

// replaceDatabase closes the writer, and calls write with the image of another database.
func (d *database) replaceDatabase(write func(image []byte) error) {
	other := filepath.Join(d.t.TempDir(), "other.db")
	stocksqlite.Open(d.t, d.program, other, append(stocksqlite.ListSetup(4096), "INSERT INTO items (value) VALUES (randomblob(3000000))")...).Close()
	image, err := os.ReadFile(other)
	require.NoError(d.t, err)
	d.writer.Close()
	require.NoError(d.t, write(image))
	d.open()
}

func TestResyncDetectsEveryDiscontinuity(t *testing.T) {
	t.Parallel()
	whileDown := func(change func(*database)) func(*database, *process) time.Time {
		return func(d *database, agent *process) time.Time {
			agent.kill()
			defer agent.start()
			change(d)
			return time.Now()
		}
	}
	whilePaused := func(change func(*database)) func(*database, *process) time.Time {
		return func(d *database, agent *process) time.Time {
			agent.pause()
			defer agent.signal(syscall.SIGCONT)
			change(d)
			return time.Now()
		}
	}
	runSession := func(d *database) {
		d.writer.Close()
		d.open()
		d.commit(increment)
		d.writer.Close()
		d.open()
	}
	discontinuities := map[string]func(*database, *process) time.Time{
		"two restarts of the WAL": whileDown(func(d *database) {
			d.commit(increment, "PRAGMA wal_checkpoint(RESTART)")
			d.commit(increment, "PRAGMA wal_checkpoint(RESTART)")
			d.commit(increment)
		}),
		"a session while down":   whileDown(runSession),
		"a session while paused": whilePaused(runSession),
		"a lost spool": whileDown(func(d *database) {
			d.commit(increment)
			require.NoError(d.t, os.RemoveAll(filepath.Join(d.spoolDirectory, d.name)))
		}),
		"a power failure": whileDown(func(d *database) {
			// The last commit is lost, and another one takes its frames.
			d.writer.Kill()
			require.NoError(d.t, os.Truncate(d.path+"-wal", d.getWALBytes()-1))
			d.open()
			d.commit("UPDATE counter SET value = value + 1000")
		}),
		"a renamed file": whilePaused(func(d *database) {
			d.replaceDatabase(func(image []byte) error {
				return errors.Join(os.WriteFile(d.path+".new", image, 0o600), os.Rename(d.path+".new", d.path))
			})
		}),
		"an overwritten file": whilePaused(func(d *database) {
			d.replaceDatabase(func(image []byte) error { return os.WriteFile(d.path, image, 0o600) })
		}),
		"a rollback journal": whilePaused(func(d *database) {
			d.writer.Close()
			stocksqlite.Open(d.t, d.program, d.path, "PRAGMA journal_mode=DELETE", increment, "PRAGMA journal_mode=WAL").Close()
			d.open()
		}),
	}
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		d := f.createDatabase("shop", program, 4096)
		agent := f.startAgent("--audit-interval", "1s")
		d.waitForBackup()
		for name, cause := range discontinuities {
			t.Log(name)
			d.waitForLock()
			require.Equal(t, []string{"0|0|0"}, d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
			d.commit(increment)
			previousCount := len(d.waitForBackup().Uncaptured)
			d.requireUncaptured(previousCount, cause(d, agent))
		}

		// No event announces a store to a mapping of the file.
		d.commit("INSERT INTO items VALUES (1000, 'the original text')", "PRAGMA wal_checkpoint(TRUNCATE)")
		status := d.waitForBackup()
		image, err := os.ReadFile(d.path)
		require.NoError(t, err)
		file, err := os.OpenFile(d.path, os.O_RDWR, 0)
		require.NoError(t, err)
		mapping, err := syscall.Mmap(int(file.Fd()), 0, len(image), syscall.PROT_WRITE, syscall.MAP_SHARED)
		require.NoError(t, err)
		offset := strings.Index(string(image), "original")
		copy(mapping[offset:], "modified")
		require.NoError(t, errors.Join(syscall.Munmap(mapping), file.Close()))
		copy(image[offset:], "modified")
		d.records = append(d.records, record{stocksqlite.HashImage(image), d.records[len(d.records)-1].end, time.Now().Add(time.Hour)})
		agent.waitForLog("an audit found 1 pages")
		require.Greater(t, len(d.waitForBackup().Uncaptured), len(status.Uncaptured))
		d.checkHistory()
	})
}

func TestRestartedAgentContinuesWithoutAResync(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	agent := f.startAgent()
	d.waitForBackup()
	for _, whileDown := range []func(){
		func() {},
		func() { require.NoError(t, os.Truncate(filepath.Join(f.spoolDirectory, "shop", "page-hashes"), 0)) },
	} {
		d.commit(increment)
		d.waitForBackup()
		agent.kill()
		whileDown()
		d.commit(increment)
		agent.start()
	}
	d.requireEveryCommit()
}

func TestSpoolReplaysWhatTheClusterHasLost(t *testing.T) {
	t.Parallel()
	f, random := startFixture(t, 1), newRandom(t)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	f.startAgent()
	d.commitRandomly(random, 5, true)
	published := d.waitForBackup()
	f.setStoreDown(true)
	firstIndex := len(d.records)
	d.commitRandomly(random, 30, true)
	f.waitUntil(func() error {
		status, err := d.getStatus()
		if err == nil && status.CommitTxid != published.BackupTxid+30 {
			return fmt.Errorf("the owner is at txid %d", status.CommitTxid)
		}
		return err
	})
	node := f.Nodes[0]
	require.NoError(t, errors.Join(node.Kill(), node.EraseDisk()))
	f.setStoreDown(false)
	require.NoError(t, node.Start())
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(t.Context(), node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
		return err
	})
	status := d.waitForBackup()
	for index, expected := range d.records[firstIndex:] {
		hash, err := d.restoreHash(status.BackupTxid - chain.Txid(29-index))
		require.NoError(t, err)
		require.Equal(t, expected.hash, hash)
	}
}

func TestFullSpoolBoundsWALSize(t *testing.T) {
	t.Parallel()
	const limit = 2 << 20
	const rewrite = "REPLACE INTO items VALUES (1, randomblob(100000))"
	flags := []string{"--max-spool-bytes", strconv.Itoa(limit), "--max-wal-bytes", strconv.Itoa(limit)}
	// The pause lets the agent react. It would only fail to on a machine that stalls it for hundreds of them.
	const maxWALBytes, commitPause = 16 * limit, 20 * time.Millisecond
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f := startFixture(t, 1)
		d := f.createDatabase("shop", program, 4096)
		agent := f.startAgent(flags...)
		d.waitForBackup()
		f.setStoreDown(true)
		for d.writer.Run("PRAGMA busy_timeout=0", "PRAGMA wal_autocheckpoint=100"); ; time.Sleep(commitPause) {
			start := time.Now()
			if _, err := d.writer.Try(rewrite); err != nil {
				require.ErrorContains(t, err, "locked")
				break
			}
			d.records = append(d.records, record{d.writer.HashDatabase(), start, time.Now()})
			require.Less(t, d.getWALBytes(), int64(maxWALBytes))
		}
		agent.waitForMetric("blocked_files", 1)
		agent.waitForLog("writes are refused")
		spoolBytes, err := agent.readMetric("spool_bytes")
		require.NoError(t, err)
		require.InDelta(t, limit, spoolBytes, 200_000)
		require.Equal(t, []string{"ok"}, d.writer.Run("PRAGMA integrity_check"), "reads go on")
		f.setStoreDown(false)
		d.commit("PRAGMA busy_timeout=120000", rewrite)
		d.requireEveryCommit()

		agent.waitForMetric("unpublished_files", 0)
		agent.stop()
		f.startAgent(append(flags, "--on-spool-full", "resync")...)
		d.waitForLock()
		f.setStoreDown(true)
		d.writer.Run("PRAGMA busy_timeout=0")
		for range maxWALBytes / 100_000 {
			d.commit(rewrite)
			time.Sleep(commitPause / 4)
		}
		require.Less(t, d.getWALBytes(), int64(maxWALBytes*3/4))
		f.setStoreDown(false)
		_, skippedCount := d.checkHistory()
		require.Positive(t, skippedCount)
	})
}

func TestWALStaysBoundedUnderAWriterThatNeverPauses(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Shell, 4096)
	f.startAgent("--write-lock-wal-bytes", "8MiB")
	d.waitForBackup()
	const commitCount = 30_000 // They write 124 MB.
	increments := slices.Repeat([]string{increment}, commitCount)
	d.commit(append([]string{"PRAGMA synchronous=OFF"}, increments...)...)
	// Frequent restarts race with each step of the agent's exchange of locks.
	d.commit(append([]string{"PRAGMA synchronous=NORMAL", "PRAGMA wal_autocheckpoint=20"}, increments[:commitCount/5]...)...)
	require.Less(t, d.getWALBytes(), int64(100<<20))
	status := d.waitForBackup()
	require.Empty(t, status.Uncaptured)
	require.EqualValues(t, commitCount+commitCount/5, status.BackupTxid)
}
