package rowdiff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// Object is a row of sqlite_schema.
type Object struct {
	// Type is table, index, view or trigger. Table is the table or view that the object belongs to.
	Type, Name, Table string
	// SQL is empty for the index of a constraint.
	SQL      string
	rootPage uint32
}

// IsVirtualTable reports whether o is a table without a b-tree of its own.
func (o Object) IsVirtualTable() bool { return o.Type == "table" && o.rootPage == 0 }

// objectName has a folded name.
type objectName struct{ objectType, name string }

func (o Object) getName() objectName { return objectName{o.Type, chain.FoldName(o.Name)} }

// Table describes a table that has a b-tree.
type Table struct {
	Name, SQL string
	Columns   []Column
	// Key is the rowid, or the primary key of a WITHOUT ROWID table.
	Key      []KeyColumn
	HasRowID bool
	// HasUniqueIndex is set if a constraint or an index makes anything but Key unique.
	HasUniqueIndex bool
	// VirtualTable is the name of the virtual table whose shadow table this is, or empty.
	VirtualTable string

	rootPage    uint32
	order       keyOrder
	storedCount int
	// keyError is set if SQLite alone cannot order the keys.
	keyError error
}

// Column describes a column of a Table.
type Column struct {
	Name string
	// IsGenerated is set for a stored or a virtual generated column.
	IsGenerated, IsVirtual bool
	// Default is the value that rows from before ALTER TABLE ADD COLUMN have. It is NULL unless it is a constant.
	Default engine.Value

	// position is the index of the value in a record, or notStored.
	position int
	isReal   bool
}

// KeyColumn is a part of the key of a Table.
type KeyColumn struct {
	// Name selects it in SQL. It is empty for a rowid whose three names are those of other columns.
	Name string
	// Column is the index in Columns, or -1 for a rowid without an INTEGER PRIMARY KEY.
	Column       int
	Collation    string
	IsDescending bool
}

const (
	notStored = -1
	// The values of the column hidden of PRAGMA table_xinfo.
	virtualColumnKind = 2
	storedColumnKind  = 3
)

// QuoteIdentifier returns name as SQL.
func QuoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func (s *state) loadSchema(ctx context.Context, cache *SchemaCache) error {
	if s.pageCount == 0 {
		return nil
	}
	firstPage, err := s.readRun(ctx, btree.SchemaRootPage, 1)
	if err != nil {
		return err
	}
	s.header = btree.ParseHeader(firstPage)
	err = cache.load(ctx, s, firstPage, func() error {
		defaults := defaultEvaluator{encoding: s.header.Encoding}
		defer defaults.close()
		return s.withSession(ctx, func(query queryFunc) error { return s.readTables(query, &defaults) })
	})
	if err != nil {
		return fmt.Errorf("read the schema at txid %d: %w", s.source.Position().Txid, err)
	}
	return nil
}

// findDefinition returns the SQL of the table with name, or "".
func (s *state) findDefinition(name string) string {
	for _, object := range s.objects {
		if object.getName() == (objectName{"table", chain.FoldName(name)}) {
			return object.SQL
		}
	}
	return ""
}

// findShadowOwner returns the virtual table that stores its data in a table that SQLite reports as a shadow table, or "".
func (s *state) findShadowOwner(name string) string {
	separator := strings.LastIndexByte(name, '_')
	owner := sqlscript.ParseVirtualTable(s.findDefinition(name[:separator]))
	if owner != nil && owner.Module == "fts5" && !slices.Contains(owner.ListShadowSuffixes(), chain.FoldName(name[separator+1:])) {
		return ""
	}
	return name[:separator]
}

func (s *state) readTables(query queryFunc, defaults *defaultEvaluator) error {
	rows, err := query("SELECT type, name, tbl_name, sql, rootpage FROM main.sqlite_schema ORDER BY rowid")
	if err != nil {
		return err
	}
	for _, row := range rows {
		s.objects = append(s.objects, Object{
			Type: string(row[0].Bytes), Name: string(row[1].Bytes), Table: string(row[2].Bytes), SQL: string(row[3].Bytes),
			rootPage: uint32(row[4].Integer),
		})
	}
	if rows, err = query("PRAGMA main.table_list"); err != nil {
		return err
	}
	properties := map[string][]engine.Value{}
	for _, row := range rows {
		properties[string(row[1].Bytes)] = row
	}
	for _, object := range s.objects {
		if object.Type != "table" || object.IsVirtualTable() {
			continue
		}
		row := properties[object.Name]
		if row == nil {
			return fmt.Errorf("%w: SQLite does not list table %q", btree.ErrMalformed, object.Name)
		}
		table := &Table{Name: object.Name, SQL: object.SQL, rootPage: object.rootPage, HasRowID: row[4].Integer == 0}
		if string(row[2].Bytes) == "shadow" {
			table.VirtualTable = s.findShadowOwner(object.Name)
		}
		if err := table.readColumns(query, defaults, row[5].Integer != 0); err != nil {
			return err
		}
		s.tables = append(s.tables, table)
	}
	return nil
}

func (t *Table) readColumns(query queryFunc, defaults *defaultEvaluator, isStrict bool) error {
	rows, err := query("PRAGMA main.table_xinfo(" + QuoteIdentifier(t.Name) + ")")
	if err != nil {
		return err
	}
	rowIDColumn := -1
	for index, row := range rows {
		affinity, kind := findAffinity(string(row[2].Bytes), isStrict), row[6].Integer
		column := Column{
			Name: string(row[1].Bytes), position: notStored, isReal: affinity == realAffinity,
			IsGenerated: kind == virtualColumnKind || kind == storedColumnKind, IsVirtual: kind == virtualColumnKind,
		}
		if row[4].Type != engine.Null {
			if column.Default, err = defaults.evaluate(affinity, string(row[4].Bytes)); err != nil {
				return err
			}
		}
		if t.HasRowID && !column.IsVirtual {
			column.position, t.storedCount = t.storedCount, t.storedCount+1
		}
		if row[5].Integer != 0 {
			rowIDColumn = index
		}
		t.Columns = append(t.Columns, column)
	}
	if rows, err = query("PRAGMA main.index_list(" + QuoteIdentifier(t.Name) + ")"); err != nil {
		return err
	}
	for _, row := range rows {
		isPrimaryKey := string(row[3].Bytes) == "pk"
		if isPrimaryKey {
			rowIDColumn = -1 // An INTEGER PRIMARY KEY has no index.
		}
		t.HasUniqueIndex = t.HasUniqueIndex || row[2].Integer != 0 && (t.HasRowID || !isPrimaryKey)
	}
	if !t.HasRowID {
		return t.readPrimaryKey(query, defaults.encoding)
	}
	t.Key = []KeyColumn{{Name: t.findRowIDName(rowIDColumn), Column: rowIDColumn, Collation: "BINARY"}}
	return nil
}

func (t *Table) findRowIDName(rowIDColumn int) string {
	if rowIDColumn >= 0 {
		return t.Columns[rowIDColumn].Name
	}
	for _, name := range []string{"rowid", "_rowid_", "oid"} {
		if t.findColumn(name) < 0 {
			return name
		}
	}
	return ""
}

// checkKeyName returns an error if SQL cannot select a row of t by its key.
func (t *Table) checkKeyName() error {
	if t.Key[0].Column < 0 && t.Key[0].Name == "" {
		return failure.Errorf(failure.InvalidRequest,
			"SQL cannot select a row of table %q, because it has columns named rowid, _rowid_ and oid", t.Name)
	}
	return nil
}

func (t *Table) findColumn(name string) int {
	name = chain.FoldName(name)
	return slices.IndexFunc(t.Columns, func(column Column) bool { return chain.FoldName(column.Name) == name })
}

// readPrimaryKey reads the layout of a WITHOUT ROWID table, whose records start with the key.
func (t *Table) readPrimaryKey(query queryFunc, encoding btree.Encoding) error {
	rows, err := query("PRAGMA main.index_xinfo(" + QuoteIdentifier(t.Name) + ")")
	if err != nil {
		return err
	}
	t.storedCount = len(rows)
	for position, row := range rows {
		column := &t.Columns[row[1].Integer]
		if column.position == notStored {
			column.position = position
		}
		if row[5].Integer != 0 {
			t.Key = append(t.Key, KeyColumn{
				Name: column.Name, Column: int(row[1].Integer), Collation: strings.ToUpper(string(row[4].Bytes)),
				IsDescending: row[3].Integer != 0,
			})
		}
	}
	if t.order = decodeOrder(rows[:len(t.Key)], encoding); t.order == nil {
		t.keyError = failure.Errorf(failure.InvalidRequest, "the rows of table %q cannot be compared, because its "+
			"primary key has a collation that is not built into SQLite; select another table", t.Name)
	}
	return nil
}

// decodeOrder returns the order that rows of PRAGMA index_xinfo describe, or nil if a collation is unknown.
func decodeOrder(rows [][]engine.Value, encoding btree.Encoding) (order keyOrder) {
	for _, row := range rows {
		collation := btree.FindCollation(string(row[4].Bytes), encoding)
		if collation == nil {
			return nil
		}
		order = append(order, valueOrder{collation: collation, isDescending: row[3].Integer != 0})
	}
	return order
}
