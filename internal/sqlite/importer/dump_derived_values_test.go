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

func TestDumpIsRefusedIfATriggerStoresNewRowIDsThroughAView(t *testing.T) {
	const onTable, onView = "AFTER UPDATE ON accounts BEGIN INSERT INTO history ", "INSTEAD OF UPDATE ON keyed BEGIN "
	for trigger, isRefused := range map[string]bool{
		onTable + "SELECT id FROM keyed":                                      true,
		onTable + "SELECT * FROM nested":                                      true,
		onTable + "SELECT n.number FROM [Nested] n":                           true,
		onTable + "SELECT application_function(id) FROM keyed":                true,
		onTable + "SELECT id FROM uncompiled":                                 true,
		onTable + "SELECT owner FROM compound":                                true,
		onView + "INSERT INTO history VALUES (old.id)":                        true,
		onTable + "SELECT owner FROM keyed":                                   false,
		onTable + "SELECT count(*) FROM keyed":                                false,
		onTable + "SELECT * FROM ordered":                                     false,
		onTable + "SELECT id FROM stable":                                     false,
		onView + "UPDATE accounts SET owner = new.owner WHERE rowid = old.id": false,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE accounts (owner); CREATE TABLE history (account);
			INSERT INTO accounts VALUES ('ann'); CREATE VIEW keyed AS SELECT oid AS id, owner FROM accounts;
			CREATE VIEW nested (number) AS SELECT id + 0 FROM keyed; CREATE VIEW ordered AS SELECT owner FROM accounts ORDER BY rowid;
			CREATE VIEW uncompiled AS SELECT application_function(id) AS id FROM keyed;
			CREATE VIEW compound AS SELECT owner FROM accounts UNION SELECT rowid FROM accounts UNION SELECT owner FROM accounts;
			CREATE TABLE events (id INTEGER PRIMARY KEY); INSERT INTO events VALUES (3); CREATE VIEW stable AS SELECT rowid AS id FROM events;
			CREATE TRIGGER audit `+trigger+`; END;`))
		if isRefused {
			require.ErrorContains(t, err, `stores the rowids of table "accounts"`, trigger)
		} else {
			require.NoError(t, err, trigger)
		}
	}
}
