package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestBisectFindsTheCommitThatChangedAnAnswer(t *testing.T) {
	s, _ := startShopWithSettings(t, map[string]string{"query_timeout": "3s"})
	inserts := strings.Repeat("INSERT INTO other VALUES (1);", 10)
	s.run("sql", "shop", "CREATE TABLE other (x); UPDATE orders SET item = 'wrong';"+inserts+"DROP TABLE orders;"+inserts)
	bisect := func(arguments ...string) []string { return append([]string{"tenant", "bisect", "shop"}, arguments...) }
	assert.Regexp(t, `(?s)changed at txid 15\..*wrong.*no such table.*one of the changes`, s.run(bisect(selectOrders)...))
	assert.Contains(t, s.run(bisect(selectOrders, "--from-txid", "4", "--to-txid", "14")...), "Found no change")
	report := runJSON[struct{ After adminapi.Receipt }](s, bisect(selectOrders, "--to-timestamp", "now")...)
	assert.Equal(t, runJSON[adminapi.Receipt](s, "tenant", "restore", "shop", "--txid", "15", "--dry-run"), report.After)

	s.requireFailure(2, "after its end", bisect(selectOrders, "--from-txid", "4", "--to-txid", "3")...)
	s.requireFailure(2, "two answers", bisect("SELECT random()")...)
	s.requireFailure(1, "read-only", bisect("DELETE FROM other")...)
	s.requireFailure(1, "the query failed at txid 25", bisect(endlessQuery)...)

	s.run("tenant", "delete", "shop", "--force")
	_, fork, _ := strings.Cut(s.run(bisect(selectOrders, "--to-txid", "14")...), "  bilberry ")
	s.run(strings.Fields(fork)...)
	assert.Equal(t, "item\ntea; green\n", s.run("sql", "shop-3", selectOrders))
}

const endlessQuery = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n FROM numbers) SELECT max(n) FROM numbers;"
