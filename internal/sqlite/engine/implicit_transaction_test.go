package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestDeletionFromASearchTableReportsItsRowCount(t *testing.T) {
	session := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
	executeAll(t, session, "CREATE VIRTUAL TABLE search USING fts5(body)", "INSERT INTO search VALUES ('a'), ('b'), ('c'), ('d'), ('e')")
	require.EqualValues(t, 5, executeAll(t, session, "DELETE FROM search").AffectedRowCount)
	requireValue(t, session, "SELECT changes()", 5)
}
