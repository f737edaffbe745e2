package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestImportIgnoresTablesNamedLikePragmaFunctions(t *testing.T) {
	for pragma := range strings.FieldsSeq("table_list table_info table_xinfo index_list foreign_key_check") {
		script := "CREATE TABLE pragma_" + pragma + ` (schema, name, type, wr);
			CREATE TABLE parent (id PRIMARY KEY); CREATE TABLE child (id REFERENCES parent); INSERT INTO child VALUES (1);`
		for format, input := range map[adminapi.ImportFormat][]byte{
			adminapi.FormatDump: []byte(script), adminapi.FormatDatabase: makeStockFile(t, "PRAGMA foreign_keys=OFF;"+script),
		} {
			_, report, err := prepareInput(t, format, input)
			require.NoError(t, err, pragma)
			require.Equal(t, 3, report.TableCount, pragma)
			require.Contains(t, listCodes(report.Differences), "foreign_key_violations", pragma)
		}
	}
}
