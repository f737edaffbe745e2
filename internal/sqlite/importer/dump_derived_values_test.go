package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestDumpReportsThatStoredColumnsAreRecomputed(t *testing.T) {
	for column, isReported := range map[string]bool{
		"total AS (round(price, 2)) STORED": true, "total AS (round(price, 2))": false, "stored": false,
	} {
		script := "CREATE TABLE orders (price, " + column + "); INSERT INTO orders (price) VALUES (2.675);"
		_, report, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		require.NoError(t, err, column)
		require.Equal(t, isReported, slices.Contains(listCodes(report.Differences), "stored_columns_recomputed"), column)
	}
}
