package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseStatementPrefix(f *testing.F) {
	for _, sql := range []string{"/* a */ BEGIN DEFERRED TRANSACTION READONLY; SELECT 1", "; PRAGMA main.Page_Size", "VACUUM [a] INTO ''", "-- a\nINSERT"} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		padded := "\ufeff ;/* comment */-- comment\n" + sql
		expectedKeyword, expectedMode := parsePrefix(sql)
		actualKeyword, actualMode := parsePrefix(padded)
		require.Equal(t, expectedKeyword, actualKeyword)
		require.Equal(t, expectedMode, actualMode)
		require.Equal(t, parsePragmaName(sql), parsePragmaName(padded))
		require.Equal(t, hasEmptyString(sql), hasEmptyString(padded))
		if actualMode == beginDeferred || actualMode == beginReadOnly {
			rest := skipDeferredBegin(sql)
			require.True(t, strings.HasSuffix(sql, rest) && (rest == "" || rest[0] == ';'), "rest is %q", rest)
		}
	})
}
