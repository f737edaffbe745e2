package importer_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/importer"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestDatabaseInWALModeIsRefusedByDefault(t *testing.T) {
	file := makeStockFile(t, "PRAGMA journal_mode=WAL; CREATE TABLE items (name)")
	_, err := importer.PrepareDatabase(t.Context(), writeFile(t, file), adminapi.FormatDatabase, testOptions)
	require.ErrorContains(t, err, "allow=missing_wal")

	_, report, err := prepareInput(t, adminapi.FormatDatabase, file, adminapi.AllowMissingWAL)
	require.NoError(t, err)
	require.Contains(t, listCodes(report.Differences), "wal_not_imported")
}

func TestDumpKeepsTheRowIDsThatTheApplicationHasStored(t *testing.T) {
	// The source had deleted the row with rowid 1 of items.
	const dump = `BEGIN TRANSACTION; CREATE TABLE items (name); CREATE TABLE history (item);
		INSERT INTO items VALUES ('second'); INSERT INTO items VALUES ('third'); INSERT INTO history VALUES (2); COMMIT;`
	path, _, err := prepareInput(t, adminapi.FormatDump, []byte(dump))
	var violation error
	if err == nil && runStock(t, path, "SELECT name FROM history JOIN items ON items.rowid = item;") != "second" {
		violation = errors.New("the stored rowid selects another row")
	}
	knownbug.ExpectFailure(t, "v23", "selects another row", violation)
}
