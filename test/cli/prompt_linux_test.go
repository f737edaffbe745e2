package cli_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// prompt is `bilberry sql` with a pseudoterminal as its standard input.
type prompt struct {
	runningCommand
	controller *os.File
}

func (s shell) startPrompt(tenant string) prompt {
	openDevice := func(path string) *os.File {
		device, err := os.OpenFile(path, os.O_RDWR|unix.O_NOCTTY, 0)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = device.Close() })
		return device
	}
	controller := openDevice("/dev/ptmx")
	require.NoError(s.t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(s.t, err)
	return prompt{s.startCommand(openDevice(fmt.Sprintf("/dev/pts/%d", number)), "sql", tenant), controller}
}

// enterLine returns the output between line and the next prompt.
func (p prompt) enterLine(line string) string {
	_, err := fmt.Fprintln(p.controller, line)
	require.NoError(p.t, err)
	return p.readUntil("> ")
}

func TestRollbackEndsATimedOutTransactionAtThePrompt(t *testing.T) {
	s, _ := startShopWithSettings(t, map[string]string{"transaction_timeout": "1s"})
	p := s.startPrompt("shop")
	assert.Contains(t, p.readUntil("shop> "), ".quit")
	p.enterLine("BEGIN; DELETE FROM orders;")
	s.run("sql", "shop", "CREATE TABLE other (x)") // It gets the write lock when the transaction times out.
	for _, statement := range []string{"DELETE FROM orders;", "ROLLBACK TO first;", "DELETE FROM orders;"} {
		assert.Regexp(t, `rolled back.*\nEnter ROLLBACK;`, p.enterLine(statement))
	}
	assert.NotContains(t, p.enterLine("rollback;"), "Error")
	assert.Contains(t, p.enterLine(selectOrders+";"), "tea")

	// A COMMIT fails, and ends the transaction like an aborted one.
	p.enterLine("BEGIN; DELETE FROM orders;")
	s.run("sql", "shop", "DROP TABLE other")
	assert.Regexp(t, `Error: .*rolled back`, p.enterLine("COMMIT;"))
	assert.Contains(t, p.enterLine(selectOrders+";"), "tea")
	_, err := fmt.Fprintln(p.controller, ".quit")
	require.NoError(t, err)
	p.requireExitCode(0)
}

func TestInterruptAtThePromptReleasesTheWriteLock(t *testing.T) {
	s, _ := startShopWithSettings(t, map[string]string{"transaction_timeout": "1h", "query_timeout": "10s"})
	p := s.startPrompt("shop")
	p.readUntil("shop> ")
	p.enterLine("BEGIN; DELETE FROM orders;")
	require.NoError(t, p.command.Process.Signal(os.Interrupt))
	p.readUntil("bilberry: interrupt")
	p.requireExitCode(130)
	assert.Contains(t, s.run("sql", "shop", "DELETE FROM orders"), "1 row changed")
}

func TestPromptDoesNotOpenForAnAbsentTenant(t *testing.T) {
	s, _ := startShop(t)
	s.startPrompt("absent").requireExitCode(3)
}

func TestInterruptCancelsAStatementAndKeepsThePrompt(t *testing.T) {
	s, _ := startShopWithSettings(t, map[string]string{"transaction_timeout": "1h", "query_timeout": "1h"})
	p := s.startPrompt("shop")
	p.readUntil("shop> ")
	_, err := fmt.Fprintln(p.controller, "BEGIN; DELETE FROM orders; SELECT 'started' AS state;", endlessQuery)
	require.NoError(t, err)
	p.readUntil("started\n")
	time.Sleep(200 * time.Millisecond) // The node usually runs the query by then.
	require.NoError(t, p.command.Process.Signal(os.Interrupt))
	assert.Regexp(t, `cancelled.*\nEnter ROLLBACK;`, p.readUntil("shop> "))
	p.enterLine("ROLLBACK;")
	assert.Equal(t, "orders\nshop> ", p.enterLine(".tables"))
	assert.Equal(t, "CREATE TABLE orders (item);\nshop> ", p.enterLine(".schema ord%"))
	assert.Contains(t, p.enterLine(".absent"), "unknown command")
	assert.Contains(t, p.enterLine("DELETE FROM orders;"), "1 row changed")
	require.NoError(t, p.command.Process.Signal(unix.SIGTERM))
	p.requireExitCode(130)
}

func TestPromptKeepsItsConnectionBetweenEntries(t *testing.T) {
	s, cluster := startShop(t)
	p := s.startPrompt("shop")
	p.readUntil("shop> ")
	p.enterLine("PRAGMA query_only=ON;")
	assert.Contains(t, p.enterLine("DELETE FROM orders;"), "readonly")
	p.enterLine("PRAGMA query_only=OFF; CREATE TEMP TABLE orders (item);")
	p.enterLine("DELETE FROM orders;")
	require.Contains(t, s.run("sql", "shop", selectOrders), "tea")

	for _, node := range cluster.Nodes {
		s.run("tenant", "move", "shop", node.ID)
	}
	assert.Contains(t, p.enterLine("DELETE FROM orders;"), "temporary tables are gone")
	assert.Contains(t, p.enterLine(selectOrders+";"), "tea")
}

func TestPromptRunsNothingOfATransactionThatDidNotBegin(t *testing.T) {
	s, _ := startShop(t)
	p := s.startPrompt("shop")
	p.readUntil("shop> ")
	for _, lines := range [][]string{
		{"BEGIN IMMEDIATELY;", "DELETE FROM orders;", ".tables", "DELETE FROM orders;", "ROLLBACK;"},
		{"SELECT absent; SAVEPOINT first;", "DELETE FROM orders; COMMIT;"},
		{"BEGIN;", "COMMIT; BEGIN IMMEDIATELY;", "DELETE FROM orders;", "COMMIT;"},
		{"BEGIN; INSERT OR ROLLBACK INTO orders(rowid) VALUES (1);", "DELETE FROM orders;", "ROLLBACK;"},
		{"BEGIN IMMEDIATELY;", "BEGIN;", "DELETE FROM orders;", "ROLLBACK;"},
	} {
		for _, line := range lines {
			p.enterLine(line)
		}
		require.Contains(t, s.run("sql", "shop", selectOrders), "tea", lines)
		require.Contains(t, p.enterLine("UPDATE orders SET item = item;"), "1 row changed", lines)
	}
}

func TestPromptRefusesAnEntryThatIsNotUTF8(t *testing.T) {
	s, _ := startShop(t)
	p := s.startPrompt("shop")
	p.readUntil("shop> ")
	assert.Contains(t, p.enterLine("INSERT INTO orders VALUES ('caf\xe9');"), "not UTF-8")
	assert.NotContains(t, s.run("sql", "shop", selectOrders), "caf")
}
