package engine_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
)

var rowCountSeeds = flag.Int("row-count-seeds", 12, "number of seeds for TestSummariesEqualAnSQLCount")

// auditedDatabase runs each statement on stock SQLite. Temporary triggers record its row changes
// in a temporary table, so SQLite itself rolls them back with their statement or savepoint.
type auditedDatabase struct {
	t     *testing.T
	stock *sqlite3.Conn
}

var droppedTable = regexp.MustCompile(`^DROP TABLE (?:IF EXISTS )?(\w+)`)

var virtualWrite = regexp.MustCompile(`^(INSERT|UPDATE|DELETE)(?: OR \w+)?(?: INTO| FROM)? (\w+_(?:search|ranges))\b`)

func (d auditedDatabase) execute(format string, arguments ...any) {
	sql := fmt.Sprintf(format, arguments...)
	require.NoError(d.t, d.stock.Exec(sql), sql)
}

func (d auditedDatabase) queryRows(sql string) (rows [][]string) {
	statement, _, err := d.stock.Prepare(sql)
	require.NoError(d.t, err, sql)
	for statement.Step() {
		row := make([]string, statement.ColumnCount())
		for index := range row {
			row[index] = statement.ColumnText(index)
		}
		rows = append(rows, row)
	}
	require.NoError(d.t, statement.Close())
	return rows
}

func (d auditedDatabase) parseCount(text string) uint64 {
	count, err := strconv.ParseUint(text, 10, 64)
	require.NoError(d.t, err)
	return count
}

func (d auditedDatabase) countRows(table string) uint64 {
	return d.parseCount(d.queryRows("SELECT count(*) FROM " + table)[0][0])
}

// readDefinitions returns the SQL of each table that users know, with its indexes and triggers.
func (d auditedDatabase) readDefinitions() map[string]string {
	definitions := map[string]string{}
	for _, row := range d.queryRows(`SELECT tbl_name, sql FROM main.sqlite_schema WHERE tbl_name NOT GLOB 'sqlite_*'
		AND tbl_name NOT GLOB '*_search_*' AND tbl_name NOT GLOB '*_ranges_*' ORDER BY name`) {
		definitions[row[0]] += row[1]
	}
	return definitions
}

func (d auditedDatabase) auditTable(table string) {
	for operation, counts := range map[string]string{"INSERT": "1, 0, 0", "UPDATE": "0, 1, 0", "DELETE": "0, 0, 1"} {
		d.execute("CREATE TEMP TRIGGER IF NOT EXISTS audit_%s_%s AFTER %[2]s ON main.%[1]s BEGIN INSERT INTO audit VALUES ('%[1]s', %[3]s, 0); END",
			table, operation, counts)
	}
}

func (d auditedDatabase) runStatement(sql string) error {
	if match := virtualWrite.FindStringSubmatch(sql); match != nil {
		previousCount := d.countRows(match[2])
		if err := d.stock.Exec(sql); err != nil {
			return err
		}
		counts := map[string]uint64{match[1]: uint64(d.stock.Changes())}
		d.execute("INSERT INTO audit VALUES ('%s', %d, %d, %d, 0)",
			match[2], counts["INSERT"], counts["UPDATE"], previousCount+counts["INSERT"]-d.countRows(match[2]))
		return nil
	}
	if verb, _, _ := strings.Cut(sql, " "); !slices.Contains([]string{"CREATE", "DROP", "ALTER"}, verb) {
		return d.stock.Exec(sql)
	}
	before, droppedCount := d.readDefinitions(), uint64(0)
	if match := droppedTable.FindStringSubmatch(sql); match != nil && before[match[1]] != "" {
		droppedCount = d.countRows(match[1])
	}
	if err := d.stock.Exec(sql); err != nil {
		return err
	}
	after, isRename := d.readDefinitions(), strings.Contains(sql, " RENAME TO ")
	if words := strings.Fields(sql); isRename {
		// The audit's triggers have the former name. A foreign key that follows the table is no change of its child.
		for _, operation := range []string{"INSERT", "UPDATE", "DELETE"} {
			d.execute("DROP TRIGGER temp.audit_%s_%s", words[2], operation)
		}
		d.auditTable(words[5])
		before, after = map[string]string{words[2]: sql}, map[string]string{words[5]: sql}
	}
	for _, table := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		if before[table] == after[table] {
			continue
		}
		d.execute("INSERT INTO audit VALUES ('%s', 0, 0, %d, 1)", table, droppedCount)
		if before[table] == "" && strings.HasPrefix(sql, "CREATE TABLE") {
			d.execute("INSERT INTO audit SELECT '%s', count(*), 0, 0, 0 FROM %[1]s", table)
			d.auditTable(table)
		}
	}
	return nil
}

func (d auditedDatabase) takeChanges() commitlog.Changes {
	changes := commitlog.Changes{HasRowCounts: true}
	for _, row := range d.queryRows(`SELECT name, sum(inserted), sum(updated), sum(deleted), max(is_defined) FROM audit
		GROUP BY name HAVING sum(inserted + updated + deleted + is_defined) ORDER BY name`) {
		changes.IsSchemaChanged = changes.IsSchemaChanged || row[4] == "1"
		changes.Tables = append(changes.Tables, commitlog.Table{Name: row[0], IsSchemaChanged: row[4] == "1", RowCounts: commitlog.RowCounts{
			Inserted: d.parseCount(row[1]), Updated: d.parseCount(row[2]), Deleted: d.parseCount(row[3]),
		}})
	}
	d.execute("DELETE FROM audit")
	return changes
}

// relationalGenerator produces statements, of which many fail, on a random schema with constraints and triggers.
type relationalGenerator struct{ *rand.Rand }

const relationalTableCount = 5

func (g relationalGenerator) chooseOne(choices ...string) string {
	return choices[g.IntN(len(choices))]
}

func (g relationalGenerator) buildSchema() (statements []string) {
	for index := range relationalTableCount {
		reference := ""
		if index > 0 && g.IntN(2) == 0 {
			reference = fmt.Sprintf("REFERENCES rel_%d ON DELETE %s ON UPDATE %s", g.IntN(index),
				g.chooseOne("CASCADE", "CASCADE", "SET NULL", "NO ACTION"), g.chooseOne("CASCADE", "SET NULL"))
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE rel_%d(id %s PRIMARY KEY, parent INT %s, code INT %s) %s", index,
			g.chooseOne("INTEGER", "INT"), reference, g.chooseOne("", "UNIQUE", "CHECK (code != 7)"), g.chooseOne("", "WITHOUT ROWID")))
	}
	// A trigger writes only to a later table, so none recurses.
	for index := range g.IntN(4) {
		source := g.IntN(relationalTableCount - 1)
		body := g.buildChange(fmt.Sprint("rel_", source+1+g.IntN(relationalTableCount-1-source)))
		statements = append(statements, fmt.Sprintf("CREATE TRIGGER trigger_%d AFTER %s ON rel_%d BEGIN %s; END",
			index, g.chooseOne("INSERT", "UPDATE OF code", "DELETE"), source, body))
	}
	return append(statements,
		"CREATE VIEW rel_view AS SELECT * FROM rel_0",
		"CREATE TRIGGER view_delete INSTEAD OF DELETE ON rel_view BEGIN DELETE FROM rel_0 WHERE id = old.id; END",
		"CREATE VIRTUAL TABLE rel_search USING fts5(code"+g.chooseOne("", ", columnsize=0", ", content='', contentless_delete=1")+")",
		"CREATE VIRTUAL TABLE rel_ranges USING rtree(id, code, high)")
}

func (g relationalGenerator) buildChange(table string) string {
	predicate := fmt.Sprintf("id %% %d = 0", 1+g.IntN(6))
	conflict := g.chooseOne("", "OR REPLACE", "OR REPLACE", "OR IGNORE", "OR ROLLBACK")
	switch percentile := g.IntN(100); {
	case percentile < 55:
		rows := make([]string, 1+g.IntN(5))
		for index := range rows {
			rows[index] = fmt.Sprintf("(%d, %s, %d)", g.IntN(15), g.chooseOne("NULL", "NULL", "NULL", strconv.Itoa(g.IntN(15))), g.IntN(25))
		}
		return fmt.Sprintf("INSERT %s INTO %s VALUES %s %s", conflict, table, strings.Join(rows, ", "),
			g.chooseOne("", "", "ON CONFLICT DO UPDATE SET code = code + 30"))
	case percentile < 80:
		return fmt.Sprintf("UPDATE %s %s SET %s WHERE %s", conflict, table, g.chooseOne("code = code + 1", "id = id + 20", "parent = 1"), predicate)
	case percentile < 93:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", table, predicate)
	}
	return "DELETE FROM " + table
}

func (g relationalGenerator) buildStatement() string {
	table, savepoint := fmt.Sprint("rel_", g.IntN(relationalTableCount)), g.chooseOne("a", "A", "b", `"c d"`)
	switch percentile := g.IntN(100); {
	case percentile < 25:
		return g.chooseOne("BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT "+savepoint, "SAVEPOINT "+savepoint,
			"RELEASE "+savepoint, "ROLLBACK TO "+savepoint)
	case percentile < 32:
		return g.chooseOne("DELETE FROM rel_view", "CREATE TABLE IF NOT EXISTS rel_copy AS SELECT * FROM "+table,
			"DROP TABLE IF EXISTS rel_copy", "INSERT INTO rel_copy SELECT * FROM "+table,
			fmt.Sprintf("INSERT OR FAIL INTO %s VALUES (%d, NULL, %d), (1, NULL, 7)", table, g.IntN(15), g.IntN(25)))
	case percentile < 45:
		key := g.IntN(100)
		return g.chooseOne(
			fmt.Sprintf("INSERT OR REPLACE INTO rel_search(rowid, code) SELECT id, code FROM %s WHERE id NOTNULL", table),
			fmt.Sprintf("UPDATE rel_search SET code = 'word%d' WHERE rowid > 5", key),
			fmt.Sprintf("DELETE FROM rel_search WHERE rowid = %d", key%15),
			fmt.Sprintf("INSERT OR REPLACE INTO rel_ranges SELECT key + %d, key, 99 FROM json_each('[%s0]')", key, strings.Repeat("0,", key%70)),
			fmt.Sprintf("UPDATE rel_ranges SET high = high + 1 WHERE id > %d", key),
			fmt.Sprintf("DELETE FROM rel_ranges WHERE id > %d", key))
	}
	return g.buildChange(table)
}

func TestSummariesEqualAnSQLCount(t *testing.T) {
	for seed := range uint64(*rowCountSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			var statements []string
			switch seed % 4 {
			case 0:
				for generator := sqlgen.New(seed); len(statements) < 400; {
					statements = append(statements, generator.NextTransaction()...)
				}
			case 1:
				for generator := sqlgen.NewRich(seed, sqlgen.RichOptions{OmitsVirtualTables: true}); len(statements) < 400; {
					statements = append(statements, generator.NextTransaction()...)
				}
			default:
				generator := relationalGenerator{rand.New(rand.NewPCG(seed, 0))}
				for statements = generator.buildSchema(); len(statements) < 1500; {
					statements = append(statements, generator.buildStatement())
				}
			}
			compareSummaries(t, statements)
		})
	}
}

func compareSummaries(t *testing.T, statements []string) {
	fixture := enginetest.Open(t, enginetest.Options{})
	summaries, session := recordSummaries(fixture), fixture.OpenSession(t)
	audited := auditedDatabase{t: t, stock: openStock(t, ":memory:")}
	// With recursive triggers, those of the audit also see the deletions of a REPLACE.
	executeAll(t, session, "PRAGMA recursive_triggers=ON")
	audited.execute("PRAGMA recursive_triggers=ON; CREATE TEMP TABLE audit(name, inserted, updated, deleted, is_defined)")
	comparedCount, transactionStart := 0, 0
	for index, sql := range statements {
		*summaries = nil
		_, err := session.Query(t.Context(), sql)
		expectedErr := audited.runStatement(sql)
		require.Equal(t, expectedErr == nil, err == nil, "%s: %v, expected %v", sql, err, expectedErr)
		if !audited.stock.GetAutocommit() {
			continue
		}
		session.RollBackTransaction(t.Context()) // ends one that an error has aborted
		require.NoError(t, session.Confirm(t.Context()))
		// A transaction that leaves every byte as it was has no commit.
		if expected := audited.takeChanges(); len(*summaries) > 0 {
			require.Equal(t, formatChanges(expected), formatSummary((*summaries)[0]), strings.Join(statements[transactionStart:index+1], ";\n"))
			comparedCount++
		}
		transactionStart = index + 1
	}
	require.Greater(t, comparedCount, 20)
}
