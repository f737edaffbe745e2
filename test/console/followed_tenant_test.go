package console_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// startAgent follows the files in directory until the returned function is called, or the test ends.
func (f *fixture) startAgent(directory, spoolDirectory string) (kill func()) {
	agent := clustertest.NewCommand(f.t, f.Cluster, "agent", "--directory", directory, "--pattern", "*.db", "--spool-directory", spoolDirectory)
	agent.Env = append(agent.Env, "BILBERRY_URL="+f.consoleURL, "BILBERRY_TOKEN="+f.Info.AdminToken)
	agent.Stderr = f.t.Output()
	require.NoError(f.t, agent.Start())
	kill = func() {
		_ = agent.Process.Kill() // The agent may have ended.
		_ = agent.Wait()
	}
	f.t.Cleanup(kill)
	return kill
}

func TestFollowedTenantShowsItsSourceAndOffersNoWrite(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("sqlite3 is not on PATH")
	}
	f := startFixture(t)
	directory, spoolDirectory := t.TempDir(), t.TempDir()
	writeFile := func(sql string) {
		output, err := exec.Command("sqlite3", "-cmd", ".timeout 60000", filepath.Join(directory, "notes.db"), sql).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	writeFile("PRAGMA journal_mode = WAL; CREATE TABLE notes(text)")
	// This copy never ends, and the agent takes it over.
	_, err := f.admin.RegisterSource(t.Context(), "notes", sourceapi.Registration{Agent: "earlier", Host: "server-17", Path: "/notes.db", PageSize: 4096})
	require.NoError(t, err)
	b := f.openPage("#tenant=notes")
	b.waitForText("main", "Nothing is backed up until the copy ends")
	b.requireElementCount(".timeline, .actions", 0)
	killAgent := f.startAgent(directory, spoolDirectory)
	b.waitForText("main", "Following a source file")
	b.waitForText("main", filepath.Join(directory, "notes.db"))

	killAgent()
	b.waitForText("[role=alert]", "The agent is silent")
	b.waitForText(".statistics", "Behind the source")
	require.NotContains(t, b.readText("main"), "Protected")
	b.saveWidths("silent")
	b.clickElement("#verify")
	b.waitForText("main", "does not receive new commits")
	writeFile("INSERT INTO notes VALUES ('missed'); PRAGMA wal_checkpoint(TRUNCATE)")
	missedTime := time.Now()
	writeFile("CREATE TABLE tags(name); PRAGMA wal_checkpoint(TRUNCATE)")
	f.startAgent(directory, spoolDirectory)
	b.waitForText("main", "The agent did not capture some periods")
	b.waitUntil(`!!document.querySelector(".timeline .uncaptured:not([hidden])")`)
	b.waitForText(".timeline", "1 commit shown")
	b.typeText("#point", missedTime.Format(time.RFC3339Nano))
	b.waitForText(".preview", "The agent did not capture this time")
	b.saveWidths("uncaptured")

	b.clickElement("#later")
	b.clickElement("#show-changes")
	b.waitForText("#diff", "'missed'")
	b.waitUntil(`!!document.querySelector(".highlights .schema-change")`)
	const listActions = `[...document.querySelectorAll(".actions button, #revert, .restore-table")]
		.filter((button) => button.checkVisibility()).map((button) => button.id)`
	require.Equal(t, "fork,download,mark", b.evaluateScript(listActions))
	b.clickElement("#show-tables")
	b.waitForText("#tables", "tags")
	require.Equal(t, "fork,download,mark", b.evaluateScript(listActions))
	b.clickElement("#mark")
	b.typeText("#answer", "resynced"+kb.Enter)
	b.waitForText("#marks", "resynced")
}
