package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestImportReportsDefaultsThatEarlierLibrariesReadDifferently(t *testing.T) {
	for definition, isReported := range map[string]bool{
		"INTEGER DEFAULT 0x1ffffffff": true, "REAL DEFAULT -0X80000000": true, "DEFAULT (1.0)": true, "BLOB DEFAULT 1e3": true,
		"TEXT DEFAULT TRUE": true, "VARCHAR(20) DEFAULT 012345678901": true,
		"INTEGER DEFAULT 0x7fffffff": false, "REAL DEFAULT 1.0": false, "DEFAULT 1.5": false, "DEFAULT 1": false,
		"BOOLEAN DEFAULT true": false, "TEXT DEFAULT 0": false, "TEXT DEFAULT '0x1ffffffff'": false, "TEXT": false,
	} {
		input := makeStockFile(t, "CREATE TABLE items (id); INSERT INTO items VALUES (1); ALTER TABLE items ADD added "+definition+";")
		_, report, err := prepareInput(t, adminapi.FormatDatabase, input)
		require.NoError(t, err, definition)
		require.Equal(t, isReported, slices.Contains(listCodes(report.Differences), "added_column_default"), definition)
	}
}
