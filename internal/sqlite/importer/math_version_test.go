package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

func TestImportedIndexAgreesWithTheMathFunctionsOfTheTenant(t *testing.T) {
	content := makeStockFile(t, "CREATE TABLE points (x); INSERT INTO points VALUES (9); CREATE INDEX by_power ON points (pow(x, 1.5));")
	// Each step imports the export of the previous one.
	for _, step := range []struct {
		lacksNewFunctions bool
		expectedChanges   []string
		expectedIsExact   string
	}{
		{false, []string{"math_version_recorded"}, "1"}, {false, nil, "1"},
		{true, []string{"index_rebuilt", "math_version_recorded"}, "0"}, {false, []string{"index_rebuilt", "math_version_recorded"}, "1"},
	} {
		path, options := writeFile(t, content), testOptions
		options.LacksNewFunctions = step.lacksNewFunctions
		report, err := importer.PrepareDatabase(t.Context(), path, adminapi.FormatDatabase, options)
		require.NoError(t, err)
		require.Equal(t, step.expectedChanges, listCodes(report.Changes))
		fixture, session := openTenant(t, path)
		require.Equal(t, step.expectedIsExact, queryText(t, session, "SELECT pow(9, 1.5) = 27"))
		require.Equal(t, "9", queryText(t, session, "SELECT x FROM points INDEXED BY by_power WHERE pow(x, 1.5) = pow(9, 1.5)"))
		content = fixture.ExportBytes(t)
	}
}
