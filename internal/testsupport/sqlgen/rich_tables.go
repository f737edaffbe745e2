package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// richTable has the columns k, id, code, payload and tail, in which id selects rows, and then extraColumns.
type richTable struct {
	name string
	key  richKey
	// keyValue computes k from id.
	keyValue string
	// generatedColumns is the definitions of the generated columns, each followed by a comma.
	generatedColumns string
	codeConstraint   string
	extraColumns     []richColumn
	// childName is the table whose rows a trigger adds and a foreign key removes, or empty.
	childName  string
	indexNames [2]string
}

type richKey struct{ definition, constraint, options string }

type richColumn struct{ name, definition string }

var (
	integerKeys = []richKey{
		{definition: "INTEGER PRIMARY KEY"}, {definition: "INTEGER PRIMARY KEY"}, {definition: "INTEGER PRIMARY KEY AUTOINCREMENT"},
		{definition: "INTEGER PRIMARY KEY DESC"}, {definition: "INTEGER"}, {definition: "INTEGER PRIMARY KEY", options: "WITHOUT ROWID"},
	}
	mixedKeys = []richKey{
		{definition: "TEXT PRIMARY KEY COLLATE NOCASE"},
		{definition: "TEXT PRIMARY KEY COLLATE NOCASE", options: "WITHOUT ROWID"},
		{definition: "PRIMARY KEY DESC COLLATE RTRIM", options: "WITHOUT ROWID"},
		{definition: "REAL PRIMARY KEY", options: "WITHOUT ROWID"},
		{constraint: ", PRIMARY KEY (id DESC, k COLLATE NOCASE)", options: "WITHOUT ROWID"},
		{constraint: ", PRIMARY KEY (k COLLATE NOCASE, k DESC, id)", options: "WITHOUT ROWID"},
	}
	mixedKeyValues = []string{
		"char(65 + id % 7 + id % 2 * 32, 200 + id % 5 * 60) || (id / 2) || substr('  ', 1, id % 3)",
		"CASE id % 4 WHEN 0 THEN id WHEN 1 THEN id / 4.0 WHEN 2 THEN char(70000 - id * 9 % 2 * 6000) || id ELSE unhex(printf('%04x', id)) END",
		"printf('%.*c', id % 5 * 300 + 1, 'k') || id",
	}
	extraDefinitions = []string{
		"", "REAL", "TEXT", "NUMERIC", "BLOB", "INT DEFAULT '7'", "REAL DEFAULT 3", "TEXT DEFAULT 1.50", "DEFAULT x'00ff'",
		"DEFAULT (-2.5)", "VARCHAR(9) DEFAULT word", "DEFAULT TRUE",
	}
)

func (t *richTable) buildDefinition(name string) string {
	var extraColumns strings.Builder
	for _, column := range t.extraColumns {
		fmt.Fprintf(&extraColumns, ", %s %s", column.name, column.definition)
	}
	return fmt.Sprintf("CREATE TABLE %s(k %s, id INT NOT NULL, %s code INT %s, payload BLOB, tail INT%s%s) %s",
		name, t.key.definition, t.generatedColumns, t.codeConstraint, extraColumns.String(), t.key.constraint, t.key.options)
}

func (t *richTable) listStoredColumns() string {
	names := "k, id, code, payload, tail"
	for _, column := range t.extraColumns {
		names += ", " + column.name
	}
	return names
}

func (g *RichGenerator) newColumn() richColumn {
	return richColumn{name: g.newName("extra_"), definition: chooseOne(g.base, extraDefinitions...)}
}

func (g *RichGenerator) emitCreation() {
	table := richTable{
		name: g.newName("rich_table_"), key: chooseOne(g.base, integerKeys...), keyValue: chooseOne(g.base, "id", "id", "(id - 500) * 9007199254740993"),
		generatedColumns: chooseOne(g.base, "", "", "half REAL AS (id / 2),", "twice AS (tail * 2) STORED, size AS (length(payload)),"),
		codeConstraint:   chooseOne(g.base, "", "", "UNIQUE"),
	}
	if g.drawBelow(2) == 0 {
		table.key, table.keyValue = chooseOne(g.base, mixedKeys...), chooseOne(g.base, mixedKeyValues...)
	}
	for range g.drawBelow(3) {
		table.extraColumns = append(table.extraColumns, g.newColumn())
	}
	g.emit("%s", table.buildDefinition(table.name))
	if strings.HasPrefix(table.key.definition, "INTEGER PRIMARY KEY") && g.drawBelow(2) == 0 {
		table.childName = g.newName("rich_child_")
		g.emit("CREATE TABLE %s(id INTEGER PRIMARY KEY, parent REFERENCES %s(k) ON DELETE CASCADE ON UPDATE CASCADE, tail)", table.childName, table.name)
		g.emit("CREATE INDEX %[1]s_parent ON %[1]s(parent)", table.childName)
		g.emit("CREATE TRIGGER %[1]s_add AFTER UPDATE OF tail ON %[2]s WHEN new.id %% 3 = 0 "+
			"BEGIN INSERT INTO %[1]s(parent, tail) VALUES (new.k, old.tail); END", table.childName, table.name)
	}
	g.emitInsert(&table)
	g.schema.tables = append(g.schema.tables, table)
}

// buildValue returns an expression that maps id to a value of any type.
func (g *RichGenerator) buildValue() string {
	return fmt.Sprintf("CASE %s %% 12 WHEN 0 THEN NULL WHEN 1 THEN id WHEN 2 THEN id * 1.0 WHEN 3 THEN id / 7.0 WHEN 4 THEN 'it''s ' || id "+
		"WHEN 5 THEN char(233, 8364, 128512, 10) WHEN 6 THEN x'' WHEN 7 THEN 9223372036854775807 - id WHEN 8 THEN '0' || id "+
		"WHEN 9 THEN 1e999 * (id %% 2 * 2 - 1) WHEN 10 THEN 'a' || char(0) || 'b' ELSE id %% 2 END", g.base.buildHash())
}

// buildTail returns an expression whose values have the same size, so that an update overwrites a row in place.
func (g *RichGenerator) buildTail() string { return "1000 + " + g.base.buildHash() + " % 9000" }

func (g *RichGenerator) buildPredicate() string {
	if g.drawBelow(3) == 0 {
		return fmt.Sprintf("id %% 40 = %d", g.drawBelow(40))
	}
	return g.base.buildPredicate()
}

func (g *RichGenerator) emitInsert(table *richTable) {
	maxPayloadBytes := chooseOne(g.base, 30, 30, 300, 3000, 20_000, 150_000)
	values := []string{table.keyValue, "id", g.base.buildHash() + " % 5000", g.base.buildBlob(maxPayloadBytes), g.buildTail()}
	for range table.extraColumns {
		values = append(values, g.buildValue())
	}
	first := g.drawBelow(keyCount)
	g.emit("%s INSERT OR %s INTO %s(%s) SELECT %s FROM keys", buildSeries(first, first+g.drawBelow(min(400, 400_000/maxPayloadBytes))),
		chooseOne(g.base, "REPLACE", "IGNORE"), table.name, table.listStoredColumns(), strings.Join(values, ", "))
}

func (g *RichGenerator) emitUpdate(table *richTable) {
	assignment, conflict := "tail = "+g.buildTail(), "ABORT"
	switch variant := g.drawBelow(10); {
	case variant == 0:
		assignment = "payload = " + g.base.buildBlob(chooseOne(g.base, 20, 2000))
	case variant == 1:
		assignment, conflict = "code = "+g.base.buildHash()+" % 5000", chooseOne(g.base, "REPLACE", "IGNORE")
	case variant == 2:
		assignment, conflict = "k = CASE WHEN typeof(k) = 'text' THEN upper(k) WHEN typeof(k) = 'blob' THEN k ELSE k + 1 END", "IGNORE"
	case variant == 3:
		assignment = "code = code"
	case variant < 6 && len(table.extraColumns) > 0:
		assignment = chooseOne(g.base, table.extraColumns...).name + " = " + g.buildValue()
	}
	g.emit("UPDATE OR %s %s SET %s WHERE %s", conflict, table.name, assignment, g.buildPredicate())
}

func (g *RichGenerator) emitIndexChange(table *richTable) {
	name := &table.indexNames[g.drawBelow(len(table.indexNames))]
	if *name != "" {
		g.emit("DROP INDEX %s", *name)
		*name = ""
		return
	}
	*name = g.newName("rich_index_")
	g.emit("CREATE INDEX %s ON %s%s", *name, table.name, chooseOne(g.base, "(code)", "(tail DESC, id)", "(payload)", "(id % 7) WHERE tail > 5000"))
}

func (g *RichGenerator) emitAlteration(tableIndex int) {
	table := &g.schema.tables[tableIndex]
	columnIndex := g.drawBelow(max(len(table.extraColumns), 1))
	switch variant := g.drawBelow(10); {
	case variant == 0:
		if table.childName != "" {
			g.emit("DROP TABLE %s", table.childName)
		}
		g.emit("DROP TABLE %s", table.name)
		g.schema.tables = slices.Delete(g.schema.tables, tableIndex, tableIndex+1)
	case variant == 1:
		formerName := table.name
		table.name = g.newName("rich_table_")
		g.emit("ALTER TABLE %s RENAME TO %s", formerName, table.name)
	case variant == 2 && table.childName == "":
		g.emitMigration(table)
	case variant < 6 || len(table.extraColumns) == 0:
		column := g.newColumn()
		table.extraColumns = append(table.extraColumns, column)
		g.emit("ALTER TABLE %s ADD COLUMN %s %s", table.name, column.name, column.definition)
	case variant < 8:
		g.emit("ALTER TABLE %s DROP COLUMN %s", table.name, table.extraColumns[columnIndex].name)
		table.extraColumns = slices.Delete(table.extraColumns, columnIndex, columnIndex+1)
	default:
		column := &table.extraColumns[columnIndex]
		formerName := column.name
		column.name = g.newName("extra_")
		g.emit("ALTER TABLE %s RENAME COLUMN %s TO %s", table.name, formerName, column.name)
	}
}

// emitMigration copies table to one with reordered columns, and sometimes another key, which then takes its name.
func (g *RichGenerator) emitMigration(table *richTable) {
	slices.Reverse(table.extraColumns)
	table.indexNames, table.codeConstraint = [2]string{}, chooseOne(g.base, "", "UNIQUE")
	if g.drawBelow(3) == 0 {
		table.key = chooseOne(g.base, mixedKeys...)
	}
	g.emit("%s", table.buildDefinition("rich_migrated"))
	g.emit("INSERT OR IGNORE INTO rich_migrated(%[1]s) SELECT %[1]s FROM %[2]s", table.listStoredColumns(), table.name)
	g.emit("DROP TABLE %s", table.name)
	g.emit("ALTER TABLE rich_migrated RENAME TO %s", table.name)
}
