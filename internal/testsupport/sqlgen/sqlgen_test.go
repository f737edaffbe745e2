package sqlgen

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceDependsOnlyOnTheSeedAndCoversEachFeature(t *testing.T) {
	generateScript := func(seed uint64) string {
		var statements []string
		for generator := New(seed); len(statements) < 3000; {
			statements = append(statements, generator.NextTransaction()...)
		}
		return strings.Join(statements, ";")
	}
	script := generateScript(1)
	require.Equal(t, script, generateScript(1))
	require.NotEqual(t, script, generateScript(2))
	for _, feature := range []string{
		"VACUUM", "auto_vacuum=1", "incremental_vacuum", "cache_size=5", "ROLLBACK;", "ROLLBACK TO", "DROP TABLE",
		"DROP COLUMN", "CREATE INDEX", "WITHOUT ROWID", "fts5", "rtree",
	} {
		require.Positive(t, strings.Count(script, feature), feature)
	}
}
