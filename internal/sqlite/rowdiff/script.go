package rowdiff

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// script writes parts of one SQL transaction that changes the first state into the second. The parts depend only on the
// Diff, so different requests may write them.
//
// Foreign keys are off and triggers are dropped meanwhile, because the changes include their effects. A table whose
// definition differs is copied to a temporary table without constraints, is changed there, and is then created again.
type script struct {
	diff *Diff
	text strings.Builder
	// copies has the name of the temporary copy of each table whose definition differs.
	copies map[*TablePair]string
	// changedObjects has the objects of both states that a SchemaChange concerns.
	changedObjects map[objectName]bool
	// writtenTables has the folded names of the tables and views that the script may write to, drop or create.
	writtenTables map[string]bool
	virtualTables map[string]*virtualTable
}

func newScript(d *Diff) *script {
	s := &script{
		diff: d, copies: map[*TablePair]string{}, changedObjects: map[objectName]bool{}, writtenTables: map[string]bool{},
		virtualTables: map[string]*virtualTable{},
	}
	for _, change := range d.schemaChanges {
		if s.changedObjects[objectName{change.Type, chain.FoldName(change.Name)}] = true; change.Type == "view" {
			s.writtenTables[chain.FoldName(change.Name)] = true
		}
	}
	prefix, objects := "diff_copy_", slices.Concat(d.states[fromSide].objects, d.states[toSide].objects)
	for slices.ContainsFunc(objects, func(object Object) bool { return strings.HasPrefix(chain.FoldName(object.Name), prefix) }) {
		prefix += "_"
	}
	for index, pair := range d.tables {
		if isOrdinary(pair) && pair.Before != nil && pair.After != nil && pair.Before.SQL != pair.After.SQL {
			s.copies[pair] = fmt.Sprint(prefix, index)
		}
		for _, table := range []*Table{pair.Before, pair.After} {
			if table != nil && (d.MayDiffer(pair) || s.copies[pair] != "") {
				s.writtenTables[chain.FoldName(table.Name)] = true
			}
		}
	}
	return s
}

func isOrdinary(pair *TablePair) bool {
	return pair.GetLatest().VirtualTable == "" && !IsInternalTable(pair.Name)
}

func (s *script) writeStatement(parts ...string) {
	for _, part := range parts {
		s.text.WriteString(part)
	}
	s.text.WriteString(";\n")
}

func (s *script) writeDefinition(sql string) { s.writeStatement(sqlscript.CloseDefinition(sql)) }

func (s *script) formatValue(value engine.Value) string {
	return formatLiteral(value, s.diff.states[toSide].header.Encoding)
}

// isReplaced reports whether the script drops object, or creates it, apart from its table.
func (s *script) isReplaced(object Object) bool {
	return s.changedObjects[object.getName()] || object.Type == "trigger" && s.writtenTables[chain.FoldName(object.Table)]
}

func (s *script) writePrologue(ctx context.Context) error {
	from, to := s.diff.states[fromSide], s.diff.states[toSide]
	if len(from.objects) > 0 && len(to.objects) > 0 && from.header.Encoding != to.header.Encoding {
		return newScriptError("the two points have different text encodings")
	}
	if err := s.checkVirtualTables(ctx); err != nil {
		return err
	}
	if len(from.objects) == 0 && len(to.objects) > 0 {
		s.writeStatement("PRAGMA encoding='", encodingNames[to.header.Encoding], "'")
	}
	s.writeStatement("PRAGMA foreign_keys=OFF")
	s.writeStatement("BEGIN")
	for _, objectType := range []string{"trigger", "view", "index", "table"} {
		for _, object := range from.objects {
			if object.Type == objectType && s.isReplaced(object) && (objectType != "table" || object.IsVirtualTable()) {
				s.writeStatement("DROP ", strings.ToUpper(objectType), " ", QuoteIdentifier(object.Name))
			}
		}
	}
	return s.writeTableDefinitions()
}

func (s *script) writeTableDefinitions() error {
	for _, pair := range s.diff.tables {
		if s.copies[pair] != "" {
			if err := s.writeCopy(pair); err != nil {
				return err
			}
		}
		if isOrdinary(pair) && (pair.After == nil || s.copies[pair] != "") {
			s.writeStatement("DROP TABLE ", QuoteIdentifier(pair.Before.Name))
		}
	}
	for _, pair := range s.diff.tables {
		if isOrdinary(pair) && (pair.Before == nil || s.copies[pair] != "") {
			s.writeDefinition(pair.After.SQL)
		}
	}
	for _, object := range s.diff.states[toSide].objects {
		if object.IsVirtualTable() && s.isReplaced(object) {
			s.writeDefinition(object.SQL)
		}
	}
	return nil
}

func newScriptError(format string, arguments ...any) error {
	return failure.Errorf(failure.InvalidRequest, "the difference cannot be written as SQL, because %s", fmt.Sprintf(format, arguments...))
}

// listWritableColumns returns the quoted names that an INSERT sets, and their indexes in Columns, with -1 for the rowid.
func (t *Table) listWritableColumns() (names []string, indexes []int) {
	if t.Key[0].Column < 0 {
		names, indexes = []string{QuoteIdentifier(t.Key[0].Name)}, []int{-1}
	}
	for index, column := range t.Columns {
		if !column.IsGenerated {
			names, indexes = append(names, QuoteIdentifier(column.Name)), append(indexes, index)
		}
	}
	return names, indexes
}

// writeCopy copies the rows of pair.Before to a table with the columns of pair.After, and no affinities.
func (s *script) writeCopy(pair *TablePair) error {
	if err := cmp.Or(pair.Before.checkKeyName(), pair.After.checkKeyName()); err != nil {
		return err
	}
	names, indexes := pair.After.listWritableColumns()
	var keys, sources []string
	for _, column := range pair.After.Key {
		keys = append(keys, QuoteIdentifier(column.Name)+" COLLATE "+column.Collation)
	}
	for _, index := range indexes {
		switch {
		case index < 0:
			sources = append(sources, QuoteIdentifier(pair.Before.Key[0].Name))
		case pair.BeforeColumns[index] < 0:
			sources = append(sources, s.formatValue(pair.After.Columns[index].Default))
		default:
			sources = append(sources, QuoteIdentifier(pair.Before.Columns[pair.BeforeColumns[index]].Name))
		}
	}
	s.writeStatement("CREATE TEMP TABLE ", s.copies[pair], "(", strings.Join(names, ", "), ", PRIMARY KEY (", strings.Join(keys, ", "), ")) WITHOUT ROWID")
	s.writeStatement("INSERT INTO ", s.copies[pair], " SELECT ", strings.Join(sources, ", "), " FROM ", QuoteIdentifier(pair.Before.Name))
	return nil
}

func (s *script) writeChange(ctx context.Context, change *Change) error {
	pair := change.Table
	switch {
	case pair.After == nil || IsInternalTable(pair.Name):
		return nil
	case pair.After.VirtualTable != "":
		return s.writeShadowChange(ctx, change)
	}
	if err := pair.After.checkKeyName(); err != nil {
		return err
	}
	target, hasUniqueIndex := s.copies[pair], false
	if target == "" {
		target, hasUniqueIndex = QuoteIdentifier(pair.Name), pair.Before != nil && pair.Before.HasUniqueIndex
	}
	switch {
	case change.Operation == Delete:
		s.writeStatement("DELETE FROM ", target, s.formatCondition(change))
	case hasUniqueIndex:
		// A row that still has one of the unique values has a later change, which deletes it or inserts it again.
		s.writeInsert("REPLACE INTO "+target, change)
	case change.Operation == Insert:
		s.writeInsert("INSERT INTO "+target, change)
	default:
		var assignments []string
		for index, column := range pair.After.Columns {
			if !column.IsGenerated && pair.IsColumnChanged(change.Before, change.After, index) {
				assignments = append(assignments, QuoteIdentifier(column.Name)+" = "+s.formatValue(change.After[index]))
			}
		}
		if len(assignments) > 0 {
			s.writeStatement("UPDATE ", target, " SET ", strings.Join(assignments, ", "), s.formatCondition(change))
		}
	}
	return nil
}

func (s *script) writeInsert(prefix string, change *Change) {
	names, indexes := change.Table.After.listWritableColumns()
	values := make([]engine.Value, len(indexes))
	for position, index := range indexes {
		if values[position] = change.Key[0]; index >= 0 {
			values[position] = change.After[index]
		}
	}
	s.writeStatement(prefix, "(", strings.Join(names, ", "), ") VALUES ", s.formatRow(values))
}

func (s *script) formatRow(values []engine.Value) string {
	literals := make([]string, len(values))
	for index, value := range values {
		literals[index] = s.formatValue(value)
	}
	return "(" + strings.Join(literals, ", ") + ")"
}

func (s *script) formatCondition(change *Change) string {
	conditions := make([]string, len(change.Key))
	for index, column := range change.Table.After.Key {
		if conditions[index] = QuoteIdentifier(column.Name) + " = " + s.formatValue(change.Key[index]); !change.Table.After.HasRowID {
			conditions[index] += " COLLATE " + column.Collation
		}
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

func (s *script) writeEpilogue(ctx context.Context) error {
	isCreated := map[string]bool{}
	for _, pair := range s.diff.tables {
		if s.copies[pair] != "" {
			names, _ := pair.After.listWritableColumns()
			s.writeStatement("INSERT INTO ", QuoteIdentifier(pair.Name), "(", strings.Join(names, ", "), ") SELECT * FROM ", s.copies[pair])
			s.writeStatement("DROP TABLE ", s.copies[pair])
		}
		if pair.Before == nil || s.copies[pair] != "" {
			isCreated[chain.FoldName(pair.Name)] = true
		}
	}
	for _, objectType := range []string{"index", "view", "trigger"} {
		for _, object := range s.diff.states[toSide].objects {
			if object.Type == objectType && object.SQL != "" && (s.isReplaced(object) || isCreated[chain.FoldName(object.Table)]) {
				s.writeDefinition(object.SQL)
			}
		}
	}
	for _, write := range []func(context.Context) error{s.writeRebuilds, s.writeSequences, s.writeHeaderFields} {
		if err := write(ctx); err != nil {
			return err
		}
	}
	s.writeStatement("COMMIT")
	return nil
}

// queryBoth returns the rows of sql in each state that has table, or in each state if table is empty.
func (s *script) queryBoth(ctx context.Context, table, sql string) (rows [sideCount][][]engine.Value, err error) {
	for side, current := range s.diff.states {
		hasTable := table == "" || slices.ContainsFunc(current.tables, func(other *Table) bool { return other.Name == table })
		if current.source != nil && hasTable && err == nil {
			rows[side], err = current.queryRows(ctx, sql)
		}
	}
	return rows, err
}

// writeSequences sets the AUTOINCREMENT counters that differ, or that the script may have changed.
func (s *script) writeSequences(ctx context.Context) error {
	const sequenceTable = "sqlite_sequence"
	rows, err := s.queryBoth(ctx, sequenceTable, "SELECT name, seq FROM main.sqlite_sequence ORDER BY rowid")
	literals := map[string][sideCount][]string{}
	for side := range rows {
		for _, row := range rows[side] {
			current := literals[string(row[0].Bytes)]
			current[side] = append(current[side], s.formatRow(row))
			literals[string(row[0].Bytes)] = current
		}
	}
	isCompared := slices.ContainsFunc(s.diff.tables, func(pair *TablePair) bool { return pair.Name == sequenceTable })
	for _, name := range slices.Sorted(maps.Keys(literals)) {
		isSelected := isCompared || chain.FoldName(name) == chain.FoldName(s.diff.options.Table)
		if s.writtenTables[chain.FoldName(name)] || isSelected && !slices.Equal(literals[name][fromSide], literals[name][toSide]) {
			s.writeStatement("DELETE FROM sqlite_sequence WHERE name = ", s.formatValue(engine.Value{Type: engine.Text, Bytes: []byte(name)}))
			for _, row := range literals[name][toSide] {
				s.writeStatement("INSERT INTO sqlite_sequence VALUES ", row)
			}
		}
	}
	return err
}

func (s *script) writeHeaderFields(ctx context.Context) error {
	if s.diff.options.Table != "" {
		return nil
	}
	for _, pragma := range []string{"PRAGMA user_version", "PRAGMA application_id"} {
		rows, err := s.queryBoth(ctx, "", pragma)
		if err != nil {
			return err
		}
		if before, after := rows[fromSide], rows[toSide]; after != nil && (before == nil || before[0][0].Integer != after[0][0].Integer) {
			s.writeStatement(pragma, "=", s.formatValue(after[0][0]))
		}
	}
	return nil
}
