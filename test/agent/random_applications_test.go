package agent_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// runRandomSession opens one connection with random settings, commits, and ends it with or without a close.
// It calls disturbAgent between its steps.
func (d *database) runRandomSession(random *rand.Rand, disturbAgent func()) {
	d.t.Helper()
	program := stocksqlite.Python
	// A checkpoint that waited for a paused agent would never end.
	settings := []string{"PRAGMA busy_timeout=0"}
	const readCounter, exclusiveMode = "SELECT * FROM counter", "PRAGMA locking_mode=EXCLUSIVE"
	switch random.IntN(8) {
	case 0:
		settings = append(settings, exclusiveMode) // The wal-index is in the heap.
	case 1:
		settings = append(settings, readCounter, exclusiveMode, "BEGIN IMMEDIATE", "COMMIT")
	case 2:
		program, settings = stocksqlite.Shell, append(settings, ".filectrl persist_wal 1\n"+readCounter)
	case 3:
		if err := os.Remove(d.path + "-shm"); !os.IsNotExist(err) {
			require.NoError(d.t, err)
		}
	case 4:
		program = stocksqlite.Shell
	}
	d.writer = stocksqlite.Open(d.t, program, d.path)
	d.writer.Run(append(settings, readCounter)...)
	d.writer.Run("PRAGMA synchronous=OFF", "PRAGMA cache_size=5", fmt.Sprint("PRAGMA journal_size_limit=", -random.IntN(2)),
		fmt.Sprint("PRAGMA wal_autocheckpoint=", []int{10, 1000}[random.IntN(2)]))
	for range random.IntN(5) {
		if disturbAgent(); random.IntN(3) == 0 {
			d.writer.Run("PRAGMA wal_checkpoint(" + []string{"PASSIVE", "RESTART", "TRUNCATE"}[random.IntN(3)] + ")")
		} else {
			d.commit(stocksqlite.ListCommit(random, false)...)
		}
	}
	if disturbAgent(); random.IntN(2) == 0 {
		d.writer.Close()
	}
	d.writer.Kill()
	disturbAgent()
}

func TestRandomApplicationsGiveOnlyStatesOfTheFile(t *testing.T) {
	t.Parallel()
	f, random := startFixture(t, 1), newRandom(t)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	agent, isPaused := f.startAgent(), false
	d.waitForBackup()
	d.writer.Close()
	resumeAgent := func() {
		agent.signal(syscall.SIGCONT)
		isPaused = false
	}
	disturbAgent := func() {
		switch choice := random.IntN(40); {
		case choice == 0:
			agent.kill()
			agent.start()
			isPaused = false
		case choice < 10 && isPaused:
			resumeAgent()
		case choice < 4:
			agent.pause()
			isPaused = true
		}
	}
	for sessionIndex := range testenv.ReadUint(t, "BILBERRY_AGENT_SESSIONS", 40) {
		// A later resync would repair a missed commit before any txid lacked it.
		if d.runRandomSession(random, disturbAgent); sessionIndex%4 == 3 {
			resumeAgent()
			d.waitForBackup()
		}
	}
	resumeAgent()
	status, skippedCount := d.checkHistory()
	t.Logf("%d commits, of which %d are in %d uncaptured ranges", len(d.records), skippedCount, len(status.Uncaptured))
}
