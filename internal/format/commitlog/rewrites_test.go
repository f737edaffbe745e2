package commitlog_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

func TestRewritesSurviveTheirEncoding(t *testing.T) {
	changes := commitlog.Changes{HasRowCounts: true, Tables: []commitlog.Table{{Name: "t", RowCounts: commitlog.RowCounts{Updated: 1}}}}
	size := len(changes.Encode())
	changes.ListsRewrites = true
	require.Len(t, changes.Encode(), size)

	changes.Rewrites = []commitlog.Rewrites{
		{Table: "t", IsIncomplete: true, Ranges: []commitlog.KeyRange{
			{First: math.MinInt64, Last: math.MinInt64 + 5}, {First: -1, Last: 1, IsReplaced: true}, {First: math.MaxInt64, Last: math.MaxInt64},
		}},
		{Table: "other", HasUncountedRows: true},
	}
	encoded := changes.Encode()
	decoded, isKnown := commitlog.DecodeChanges(encoded)
	require.True(t, isKnown && commitlog.IsOrdinaryCommit(encoded) && !commitlog.IsRestore(encoded))
	require.Equal(t, changes, decoded)

	changes.Rewrites[1].Table = strings.Repeat("n", commitlog.MaxChangesSize)
	decoded, _ = commitlog.DecodeChanges(changes.Encode())
	require.Equal(t, commitlog.Changes{HasRowCounts: true, Tables: changes.Tables}, decoded)
}

// Stored summaries depend on the hash.
func TestHashOfAKeyIsStable(t *testing.T) {
	text := btree.Value{Kind: btree.Text, Content: []byte("key")}
	for _, number := range []btree.Value{{Kind: btree.Integer, Number: 2}, {Kind: btree.Real, Number: int64(math.Float64bits(2))}} {
		require.Equal(t, int64(170061416396518), commitlog.HashKey([]btree.Value{number, text}))
	}
}
