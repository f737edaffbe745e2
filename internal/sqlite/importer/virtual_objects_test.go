package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestImportReportsThatVirtualColumnsAreRecomputed(t *testing.T) {
	for column, isReported := range map[string]bool{"total AS (round(price, 2))": true, "total AS (price) STORED": false, "total": false} {
		script := "CREATE TABLE orders (price, " + column + "); INSERT INTO orders (price) VALUES (2.675);"
		for format, input := range map[adminapi.ImportFormat][]byte{
			adminapi.FormatDump: []byte(script), adminapi.FormatDatabase: makeStockFile(t, script),
		} {
			_, report, err := prepareInput(t, format, input)
			require.NoError(t, err, column)
			require.Equal(t, isReported, slices.Contains(listCodes(report.Differences), "virtual_columns_recomputed"), column)
		}
	}
}

func TestTrigramIndexWithoutPositionsIsNotReportedAsUnusable(t *testing.T) {
	for _, detail := range []string{"none", "column"} {
		script := "CREATE VIRTUAL TABLE search USING fts5(body, tokenize=trigram, detail=" + detail + "); INSERT INTO search VALUES ('hello');"
		_, report, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		require.NoError(t, err, detail)
		require.Empty(t, report.Differences, detail)
	}
}
