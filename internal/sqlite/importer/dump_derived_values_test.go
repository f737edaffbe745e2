package importer_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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

func TestDumpIsRefusedIfATriggerStoresNewRowIDsThroughAView(t *testing.T) {
	_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE accounts (owner); CREATE TABLE history (account);
		INSERT INTO accounts VALUES ('ann'); CREATE VIEW keyed AS SELECT rowid AS id, owner FROM accounts;
		CREATE TRIGGER audit AFTER UPDATE ON accounts BEGIN INSERT INTO history SELECT id FROM keyed; END;`))
	var violation error
	if err == nil {
		violation = errors.New("the dump is accepted")
	}
	knownbug.ExpectFailure(t, "n1503", "is accepted", violation)
}
