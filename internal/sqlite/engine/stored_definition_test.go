package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestCompileErrorInAStoredDefinitionKeepsTheTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE checked(column_with_a_long_name, b CHECK (b < 0x10000000000000000))",
		"BEGIN", "INSERT INTO items(value) VALUES (1)")
	_, err := session.Query(t.Context(), "INSERT INTO checked VALUES (1, 2)")
	require.ErrorContains(t, err, "hex literal too big")
	executeAll(t, session, "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM items", 1)
}

func TestCompileErrorAfterOneMebibyteOfADefinitionKeepsTheTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE checked(a,"+strings.Repeat(" ", 2<<20)+"b CHECK (b < 0x10000000000000000))",
		"BEGIN", "INSERT INTO items(value) VALUES (1)")
	_, err := session.Query(t.Context(), "INSERT INTO checked VALUES (1, 2)")
	require.Equal(t, &engine.Error{Code: "SQLITE_ERROR", Message: "hex literal too big: 0x10000000000000000"}, err)
	executeAll(t, session, "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM items", 1)
}
