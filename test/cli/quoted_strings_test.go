package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDoubleQuotedStringsAreSetByAFlag(t *testing.T) {
	const query = `SELECT "absent"`
	s, _ := startShop(t)
	s.requireFailure(1, "no such column", "sql", "shop", query)
	s.requireFailure(2, "--double-quoted-strings", "tenant", "set", "shop")
	assert.Contains(t, s.run("tenant", "set", "shop", "--double-quoted-strings"), "accepted")
	s.run("sql", "shop", query)
	assert.Contains(t, s.run("tenant", "set", "shop", "--double-quoted-strings=false"), "refused")
	s.requireFailure(1, "no such column", "sql", "shop", query)

	s.run("tenant", "create", "legacy", "--double-quoted-strings")
	s.run("sql", "legacy", query)
}
