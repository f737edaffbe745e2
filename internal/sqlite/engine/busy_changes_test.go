package engine_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestChangesAfterABusyStatementEqualsThatOfStockSQLite(t *testing.T) {
	const insert = "INSERT INTO items(value) VALUES (1), (2), (3)"
	for _, testCase := range []struct{ own, other, refused, expectedCode string }{
		{"SELECT 1", "BEGIN IMMEDIATE", insert, engine.CodeBusy},
		{"SELECT 1", "BEGIN IMMEDIATE", "BEGIN IMMEDIATE", engine.CodeBusy},
		{"BEGIN", insert, "WITH unused AS (SELECT 1) DELETE FROM items", engine.CodeBusySnapshot},
		{"BEGIN", insert, "CREATE TABLE other(value)", engine.CodeBusySnapshot},
	} {
		t.Run(testCase.refused, func(t *testing.T) {
			t.Parallel()
			script := insert + ";" + testCase.own + "; SELECT * FROM items"
			path := filepath.Join(t.TempDir(), "stock.db")
			stock := openStock(t, path)
			require.NoError(t, stock.Exec("PRAGMA journal_mode=wal; PRAGMA busy_timeout=0; CREATE TABLE items(value);"+script))
			require.NoError(t, openStock(t, path).Exec(testCase.other))
			require.ErrorIs(t, stock.Exec(testCase.refused), sqlite3.BUSY)

			fixture, session := openWithTable(t, engine.Limits{QueryTimeout: 3 * time.Second, TransactionTimeout: time.Hour})
			require.NoError(t, session.ExecuteScript(t.Context(), script))
			executeAll(t, fixture.OpenSession(t), testCase.other)
			requireErrorCode(t, session, testCase.refused, testCase.expectedCode)
			if testCase.own == "BEGIN" {
				requireAborted(t, session)
			}
			requireValue(t, session, "SELECT changes()", stock.Changes())
		})
	}
}
