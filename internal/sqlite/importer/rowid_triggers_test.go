package importer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

const renumberedDump = `CREATE TABLE items (name, previous); CREATE TABLE history (kind, item);
	INSERT INTO items VALUES ('first', NULL);`

func TestDumpIsRefusedIfATriggerStoresOrComparesNewRowIDs(t *testing.T) {
	bodies := []string{
		"UPDATE items SET previous = (SELECT max(rowid) FROM items WHERE rowid < new.rowid)",
		"UPDATE items SET previous = (SELECT max(id) FROM (SELECT rowid AS id FROM items))",
		"INSERT INTO items SELECT 'child', new.rowid WHERE new.previous IS NULL",
		"INSERT INTO history SELECT 1, rowid FROM main.items",
		"INSERT INTO history SELECT 1, i.rowid FROM main.items i",
		"INSERT INTO history SELECT name IS DISTINCT FROM 1, rowid FROM items",
		"UPDATE items SET previous = id FROM history JOIN history h ON 1 JOIN (SELECT max(rowid) AS id FROM items)",
		"UPDATE items SET previous = id FROM history JOIN history h ON 1, (SELECT max(rowid) AS id FROM items)",
		"INSERT INTO items (previous) WITH ids AS (SELECT rowid AS id FROM items) SELECT id FROM ids",
		"INSERT INTO history SELECT 1, rowid FROM (items)",
		"INSERT INTO history SELECT 1, i.rowid FROM (items) i",
		"INSERT INTO history SELECT 1, i.rowid FROM (items i JOIN history)",
		"INSERT INTO history SELECT 1, id FROM (SELECT items.rowid AS id FROM items)",
		"INSERT INTO history SELECT 1, rowid FROM (SELECT 1), items",
		"INSERT INTO history SELECT 1, i.item FROM history i UNION SELECT 1, i.rowid FROM items i",
		"UPDATE history SET kind = (SELECT name FROM items WHERE rowid = history.item)",
		"UPDATE history SET item = rowid FROM items",
		"UPDATE items SET name = 1 WHERE rowid = new.previous",
		"DELETE FROM items WHERE new.previous = items.rowid",
		"UPDATE history SET kind = (SELECT name FROM items WHERE history.item = rowid)",
		"INSERT INTO items VALUES (1, 1) ON CONFLICT DO UPDATE SET name = excluded.rowid",
		"INSERT INTO history SELECT 1, i.rowid FROM items i WHERE new.rowid = i.rowid",
		"DELETE FROM history WHERE history.rowid = new.rowid",
		"UPDATE items SET name = 1 WHERE rowid IS new.previous",
		"UPDATE items SET name = 1 WHERE rowid IN (new.previous, 1)",
		"UPDATE items SET name = 1 WHERE name AND (new.previous) == rowid",
		"UPDATE items SET name = 1 WHERE rowid = CAST(new.previous AS INT)",
		"UPDATE items SET name = 1 FROM history WHERE items.rowid = item",
		"DELETE FROM items WHERE rowid NOT IN (SELECT item FROM history)",
		"DELETE FROM items WHERE rowid = (SELECT item FROM history WHERE history.rowid = 1)",
		"DELETE FROM items WHERE previous = new.rowid",
		"INSERT INTO history SELECT 1, name FROM items WHERE rowid IN (new.previous)",
		"DELETE FROM items WHERE name IN (SELECT name FROM items i GROUP BY 1 HAVING i.rowid = new.previous)",
		"DELETE FROM items WHERE (SELECT CASE WHEN new.previous = items.rowid THEN 1 END)",
		"DELETE FROM items WHERE rowid <= new.previous",
		"DELETE FROM items WHERE new.previous <> rowid",
		"DELETE FROM items WHERE rowid BETWEEN new.previous AND 9",
		"DELETE FROM items WHERE new.end = rowid",
		"DELETE FROM items WHERE rowid = CASE WHEN new.name THEN new.previous END",
	}
	for _, condition := range []string{
		"CAST(rowid AS TEXT) = new.previous",
		"new.previous = CAST(items.rowid AS TEXT)",
		"rowid IN (new.rowid, new.previous)",
		"new.previous IN (0, rowid)",
		"rowid = coalesce(new.previous, new.rowid)",
		"'item:' || rowid = new.previous",
		"new.previous = 1 + rowid",
		"(abs(coalesce(rowid, 0))) = new.previous",
	} {
		bodies = append(bodies, "UPDATE items SET name = 1 WHERE "+condition)
	}
	for _, body := range bodies {
		dump := renumberedDump + "CREATE TRIGGER link AFTER INSERT ON items BEGIN " + body + "; END;"
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(dump))
		assert.ErrorContains(t, err, "--allow new_rowids", body)
	}
}

func TestAllowedDumpReportsAViewThatReadsNewRowIDs(t *testing.T) {
	dump := renumberedDump + "CREATE VIEW named AS SELECT name FROM history JOIN items ON items.rowid = item;"
	options := testOptions
	options.Overrides = []adminapi.ImportOverride{adminapi.AllowNewRowIDs}
	report, err := importer.PrepareDatabase(t.Context(), writeFile(t, []byte(dump)), adminapi.FormatDump, options)
	require.NoError(t, err)
	require.Contains(t, listCodes(report.Differences), "new_rowids")
}
