package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestLogFindsAMistakeWithoutASync(t *testing.T) {
	s, _ := startShop(t)
	s.run("sql", "shop", "INSERT INTO orders SELECT value FROM generate_series(1, 500); UPDATE orders SET item = 0; "+
		"CREATE TABLE \"a\x1b[2J, b\"(x); INSERT INTO orders VALUES ('later')")
	lines := strings.Split(strings.TrimSpace(s.run("tenant", "log", "shop", "--table", "ORDERS", "--min-rows", "501", "--from-time", "1h ago")), "\n")
	require.Len(t, lines, 2)
	fields := strings.Fields(lines[1])
	assert.Equal(t, []string{"4", "orders", "~501"}, []string{fields[0], fields[3], fields[4]})
	assert.Contains(t, s.run("tenant", "restore", "shop", "--timestamp", fields[1], "--dry-run"), "txid 4,", "the printed time selects its commit")
	assert.Contains(t, s.run("tenant", "log", "shop", "--schema-changed"), `[schema: "a\x1b[2J, b"]`)

	first := runJSON[adminapi.CommitList](s, "tenant", "log", "shop", "--schema-changed=false", "--limit", "2")
	require.Len(t, first.Commits, 2)
	assert.Equal(t, []adminapi.CommitTable{{Name: "orders", Inserted: 500}}, []adminapi.CommitTable(first.Commits[1].Tables))
	assert.Len(t, runJSON[adminapi.CommitList](s, "tenant", "log", "shop", "--from-txid", first.NextCursor).Commits, 3)
	s.requireFailure(2, "--table", "tenant", "log", "shop", "--table=")
	s.requireFailure(2, "--to-txid", "tenant", "log", "shop", "--to-txid=last")
}
