package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestDiffScriptKeepsALaterWrite(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(v); INSERT INTO t VALUES ('first')", "UPDATE t SET v = 'mistake'", "UPDATE t SET v = 'later'")
	diff, err := rowdiff.Open(t.Context(), d.images[2], d.images[1], rowdiff.Options{})
	require.NoError(t, err)
	defer diff.Close()
	page, _, err := diff.ReadPage(t.Context(), rowdiff.PageRequest{Limit: 1000, IsSQL: true})
	require.NoError(t, err)
	d.run(page.SQL)
	knownbug.ExpectFailure(t, "v25", "returns 'first', expected 'later'", d.checkValue("SELECT v FROM t", "'later'"))
}
