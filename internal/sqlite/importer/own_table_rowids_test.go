package importer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestDumpIsRefusedIfATriggerStoresNewRowIDsFromAQuery(t *testing.T) {
	for body, isRefused := range map[string]bool{
		"UPDATE items SET previous = (SELECT max(rowid) FROM items WHERE rowid < new.rowid)":       true,
		"UPDATE items SET previous = (SELECT max(id) FROM (SELECT rowid AS id FROM items))":        true,
		"INSERT INTO items SELECT 'child', new.rowid WHERE new.previous IS NULL":                   true,
		"INSERT INTO history SELECT 1, rowid FROM main.items":                                      true,
		"INSERT INTO history SELECT 1, i.rowid FROM main.items i":                                  true,
		"INSERT INTO history SELECT name IS DISTINCT FROM 1, rowid FROM items":                     true,
		"DELETE FROM items WHERE rowid IN (SELECT rowid FROM items UNION SELECT rowid FROM items)": false,
		"DELETE FROM items WHERE rowid < (SELECT max(id) FROM (SELECT rowid AS id FROM items))":    false,
		"INSERT INTO items SELECT name, 0 FROM items WHERE rowid = new.rowid":                      false,
		"UPDATE items SET previous = (SELECT count(*) FROM items WHERE rowid < new.rowid)":         false,
		"INSERT INTO history SELECT 1, name FROM main.items WHERE rowid = new.rowid":               false,

		"UPDATE items SET previous = id FROM history JOIN history h ON 1 JOIN (SELECT max(rowid) AS id FROM items)": true,
		"UPDATE items SET previous = id FROM history JOIN history h ON 1, (SELECT max(rowid) AS id FROM items)":     true,
		"INSERT INTO items (previous) WITH ids AS (SELECT rowid AS id FROM items) SELECT id FROM ids":               true,
		"INSERT INTO history SELECT 1, rowid FROM (items)":                                                          true,
		"INSERT INTO history SELECT 1, i.rowid FROM (items) i":                                                      true,
		"INSERT INTO history SELECT 1, i.rowid FROM (items i JOIN history)":                                         true,
		"INSERT INTO history SELECT 1, id FROM (SELECT items.rowid AS id FROM items)":                               true,
		"UPDATE items SET previous = 1 FROM history JOIN history h ON h.item IN (SELECT rowid FROM items)":          false,
		"UPDATE items SET previous = (SELECT count(items.rowid) FROM items)":                                        false,
		"UPDATE items SET previous = EXISTS (SELECT rowid FROM items WHERE name = new.name)":                        false,

		"INSERT INTO history SELECT 1, rowid FROM (SELECT 1), items":                               true,
		"INSERT INTO history SELECT 1, i.item FROM history i UNION SELECT 1, i.rowid FROM items i": true,
		"UPDATE history SET kind = (SELECT name FROM items WHERE rowid = history.item)":            true,
		"UPDATE history SET item = rowid FROM items":                                               true,
		"INSERT INTO history SELECT 1, json_object('oid', name) FROM items":                        false,
		"INSERT INTO history SELECT 1, count(DISTINCT rowid) FROM items":                           false,

		"UPDATE items SET name = 1 WHERE rowid = new.previous":                               true,
		"DELETE FROM items WHERE new.previous = items.rowid":                                 true,
		"UPDATE history SET kind = (SELECT name FROM items WHERE history.item = rowid)":      true,
		"INSERT INTO items VALUES (1, 1) ON CONFLICT DO UPDATE SET name = excluded.rowid":    true,
		"INSERT INTO history SELECT 1, name FROM items WHERE items.rowid = new.rowid":        false,
		"INSERT INTO history SELECT 1, name FROM items i WHERE new.rowid = i.rowid":          false,
		"INSERT INTO history SELECT 1, i.rowid FROM items i WHERE new.rowid = i.rowid":       true,
		"DELETE FROM history WHERE history.rowid = new.rowid":                                true,
		"INSERT INTO history SELECT 1, name FROM items, (SELECT 1 oid) WHERE oid = new.name": false,

		"UPDATE items SET name = 1 WHERE rowid IS new.previous":                                 true,
		"UPDATE items SET name = 1 WHERE rowid IN (new.previous, 1)":                            true,
		"UPDATE items SET name = 1 WHERE name AND (new.previous) == rowid":                      true,
		"UPDATE items SET name = 1 WHERE rowid = CAST(new.previous AS INT)":                     true,
		"UPDATE items SET name = 1 FROM history WHERE items.rowid = item":                       true,
		"DELETE FROM items WHERE rowid NOT IN (SELECT item FROM history)":                       true,
		"DELETE FROM items WHERE rowid = (SELECT item FROM history WHERE history.rowid = 1)":    true,
		"DELETE FROM items WHERE previous = new.rowid":                                          true,
		"INSERT INTO history SELECT 1, name FROM items WHERE rowid IN (new.previous)":           true,
		"UPDATE items SET name = 1 WHERE rowid = 1 AND name = new.name":                         false,
		"UPDATE items SET name = 1 WHERE name = new.name AND rowid IS NOT NULL":                 false,
		"UPDATE items SET name = 1 WHERE (rowid IS new.rowid) OR name = new.name":               false,
		"UPDATE items SET name = 1 WHERE rowid = last_insert_rowid()":                           false,
		"DELETE FROM items WHERE rowid NOT IN (SELECT rowid FROM items ORDER BY name LIMIT 10)": false,
		"DELETE FROM items WHERE rowid = (SELECT min(id) FROM (SELECT rowid AS id FROM items))": false,

		"DELETE FROM items WHERE name IN (SELECT name FROM items i GROUP BY 1 HAVING i.rowid = new.previous)": true,
		"DELETE FROM items WHERE (SELECT CASE WHEN new.previous = items.rowid THEN 1 END)":                    true,
		"DELETE FROM items WHERE rowid <= new.previous":                                                       true,
		"DELETE FROM items WHERE new.previous <> rowid":                                                       true,
		"DELETE FROM items WHERE rowid BETWEEN new.previous AND 9":                                            true,
		"DELETE FROM items WHERE new.end = rowid":                                                             true,
		"DELETE FROM items WHERE rowid = CASE WHEN new.name THEN new.previous END":                            true,
		"DELETE FROM items WHERE rowid = CASE WHEN new.name THEN new.rowid END":                               false,
		"DELETE FROM items WHERE rowid <= new.rowid - (SELECT item FROM history)":                             false,
		"DELETE FROM items WHERE new.rowid > 1000 AND rowid < (SELECT max(rowid) FROM items) - 1000":          false,
		"DELETE FROM items WHERE (SELECT 1 < i.rowid AND i.rowid < 9 FROM items i)":                           false,
		"UPDATE items SET name = rowid <> new.rowid":                                                          false,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE items (name, previous); CREATE TABLE history (kind, item);
			INSERT INTO items VALUES ('first', NULL); CREATE TRIGGER link AFTER INSERT ON items BEGIN `+body+`; END;`))
		if isRefused {
			assert.ErrorContains(t, err, "--allow new_rowids", body)
		} else {
			assert.NoError(t, err, body)
		}
	}
}

func TestDumpIsRefusedIfATriggerComparesStoredRowIDsInAnExpression(t *testing.T) {
	for condition, isRefused := range map[string]bool{
		"CAST(rowid AS TEXT) = new.previous":                       true,
		"new.previous = CAST(items.rowid AS TEXT)":                 true,
		"rowid IN (new.rowid, new.previous)":                       true,
		"new.previous IN (0, rowid)":                               true,
		"rowid = coalesce(new.previous, new.rowid)":                true,
		"'item:' || rowid = new.previous":                          true,
		"new.previous = 1 + rowid":                                 true,
		"(abs(coalesce(rowid, 0))) = new.previous":                 true,
		"CAST(rowid AS TEXT) = CAST(new.rowid AS TEXT)":            false,
		"rowid IN (new.rowid, new.rowid - 1)":                      false,
		"rowid <= max(0, new.rowid - 100)":                         false,
		"name = new.name AND (rowid % 2 = 0 OR rowid = new.rowid)": false,
		"(SELECT max(rowid) FROM items) - rowid > 100":             false,
		"rowid = last_insert_rowid()":                              false,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE items (name, previous); INSERT INTO items VALUES ('first', NULL);
			CREATE TRIGGER link AFTER INSERT ON items BEGIN UPDATE items SET name = 1 WHERE `+condition+`; END;`))
		if isRefused {
			assert.ErrorContains(t, err, "--allow new_rowids", condition)
		} else {
			assert.NoError(t, err, condition)
		}
	}
}

func TestDumpReportsAViewThatReadsNewRowIDs(t *testing.T) {
	_, report, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE items (name); CREATE TABLE history (item);
		INSERT INTO items VALUES ('first'); CREATE VIEW named AS SELECT name FROM history JOIN items ON items.rowid = item;`))
	assert.NoError(t, err)
	assert.Contains(t, listCodes(report.Differences), "new_rowids")
}
