package hrana

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

var statisticsPattern = regexp.MustCompile(`,"rows_read":\d+,"rows_written":\d+,"query_duration_ms":[\d.]+`)

func removeStatistics(result string) string { return statisticsPattern.ReplaceAllString(result, "") }

func TestResultSummaryDescribesOnlyItsStatement(t *testing.T) {
	s, baton := startServer(t, Options{}, engine.Limits{}), ""
	for _, testCase := range []struct {
		sql                                             string
		lastInsertRowID                                 any
		affectedRowCount, readRowCount, writtenRowCount int
	}{
		{"INSERT INTO items VALUES (5, 1), (6, 1), (7, 1)", "7", 3, 0, 3},
		{"UPDATE items SET value = 2 WHERE id = 5", nil, 1, 1, 1},
		{"INSERT OR IGNORE INTO items VALUES (5, 1)", nil, 0, 0, 0},
		{"INSERT INTO items VALUES (5, 1) ON CONFLICT DO UPDATE SET value = 4", nil, 1, 0, 1},
		{"CREATE TABLE names(name PRIMARY KEY) WITHOUT ROWID", nil, 0, 0, 0},
		{"INSERT INTO names VALUES ('a')", nil, 1, 0, 1},
		{"REPLACE INTO items VALUES (last_insert_rowid(), 1)", "7", 1, 0, 1},
		{"WITH replace(a) AS (SELECT 'insert') UPDATE items SET value = 3", nil, 3, 3, 3},
		{"WITH a AS (SELECT 1) REPLACE INTO items VALUES (0, 1)", "0", 1, 0, 1},
		{"SELECT sum(value) FROM items", nil, 0, 4, 0},
		{"SELECT sum(value) FROM items", nil, 0, 4, 0},
		{"DELETE FROM items WHERE id = 0", nil, 1, 1, 1},
	} {
		response := s.postPipeline(baton, buildExecute(testCase.sql))
		baton = response.Baton
		var result map[string]any
		require.NoError(t, json.Unmarshal([]byte(response.getResult(0)), &result))
		require.Subset(t, result, map[string]any{
			"last_insert_rowid": testCase.lastInsertRowID, "affected_row_count": float64(testCase.affectedRowCount),
			"rows_read": float64(testCase.readRowCount), "rows_written": float64(testCase.writtenRowCount),
		}, testCase.sql)
		require.IsType(t, 0.0, result["query_duration_ms"])
	}
}

func TestExplainNeedsNoArguments(t *testing.T) {
	startServer(t, Options{}, engine.Limits{}).postPipeline("", buildExecute("EXPLAIN SELECT ?, :name"),
		buildExecute("EXPLAIN QUERY PLAN DELETE FROM items WHERE id = ?")).requireCodes(t, "", "")
}

func TestLongLiteralsWorkAndLongNamesAreTooBig(t *testing.T) {
	s, text := startServer(t, Options{}, engine.Limits{}), strings.Repeat("x", 1_100_000)
	response := s.postPipeline("", buildExecute("SELECT '"+text+"'"), buildExecute("SELECT length('"+text+"')"),
		buildExecute("INSERT INTO items VALUES (1, '"+text+"') RETURNING value = '"+text+"'"),
		`{"type":"describe","sql":"SELECT '`+text+`'"}`, buildExecute("CREATE TABLE "+text+"(a)"), buildExecute("SELECT 1"))
	response.requireCodes(t, "", "", "", "", engine.CodeTooBig, "")
	require.True(t, strings.Contains(response.getResult(0), `"value":"`+text+`"`))
}

func TestPragmaThatDoesNotRunHasNoEffect(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	for _, pragma := range []string{"PRAGMA foreign_keys=OFF", "PRAGMA query_only=ON"} {
		response := s.postPipeline("", `{"type":"describe","sql":"`+pragma+`"}`,
			buildExecute(pragma+"; SELECT 1"), buildExecute(insertSQL), buildExecute("PRAGMA foreign_keys"))
		response.requireCodes(t, "", engine.CodeManyStatements, "", "")
		require.Contains(t, response.getResult(3), `"value":"1"`)
	}
}

func TestForeignKeysPragmaMayBeTheOnlyStatementOfAStream(t *testing.T) {
	startServer(t, Options{}, engine.Limits{}).
		postPipeline("", buildExecute("PRAGMA foreign_keys=OFF"), closeRequest).requireCodes(t, "", "")
}
