package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestUnchangedWriteIsPendingBeforeTheClusterIsUpgraded(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{AllowsNewFunctions: func() bool { return false }})
	executeAll(t, fixture.OpenSession(t), "CREATE TABLE t(v)", "INSERT INTO t VALUES ('a'), ('b')", "UPDATE t SET v = 'b' WHERE rowid = 2")
	tables, isComplete := fixture.PendingRewrites.List()
	require.True(t, isComplete)
	require.Equal(t, "t 2-2", formatRewrites(tables))
}
