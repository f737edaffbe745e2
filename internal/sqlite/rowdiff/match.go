package rowdiff

import (
	"cmp"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// TablePair is one table in both states. A table whose key or virtual table is defined
// differently is two pairs: one dropped, and one created.
type TablePair struct {
	// Name is that of After, or else of Before.
	Name string
	// Before or After is nil if that state lacks the table.
	Before, After *Table
	// BeforeColumns has, for each column of After, its index in Before, or -1 if it was added.
	// A column that one state lacks is compared with its Default.
	BeforeColumns []int

	droppedColumns []int
	// hasSameLayout is set if equal records are equal rows.
	hasSameLayout bool
	isAutoVacuum  bool
	// leafDepths keeps frontier.leafDepth for later pages.
	leafDepths [sideCount]atomic.Uint32
}

// GetLatest returns After, or else Before.
func (p *TablePair) GetLatest() *Table { return cmp.Or(p.After, p.Before) }

func (p *TablePair) getSide(side int) *Table { return [sideCount]*Table{p.Before, p.After}[side] }

// HasSameRoot reports whether both tables have one root page, as after ALTER TABLE.
func (p *TablePair) HasSameRoot() bool { return p.Before.rootPage == p.After.rootPage }

// MayMoveRoot reports whether the drop of another table or index can give p another root page, as with auto_vacuum.
func (p *TablePair) MayMoveRoot() bool { return p.isAutoVacuum }

// HasPassedName reports whether p.Before has been renamed to another of pairs, so that p.After only has its name.
func (p *TablePair) HasPassedName(pairs []*TablePair) bool {
	return slices.ContainsFunc(pairs, func(other *TablePair) bool {
		return other != p && other.After != nil && other.After.rootPage == p.Before.rootPage && mayBeRenamed(p.Before, other.After)
	})
}

// SchemaOperation is what happened to an Object.
type SchemaOperation string

// The operations on objects. Alter includes a change of name.
const (
	Create SchemaOperation = "create"
	Alter  SchemaOperation = "alter"
	Drop   SchemaOperation = "drop"
)

// SchemaChange is an Object whose definition differs. Shadow tables and the indexes of constraints have none.
type SchemaChange struct {
	Type, Name, Table string
	Operation         SchemaOperation
	// OldName is set for a table that was renamed.
	OldName string
	// Before and After are the definitions. One is empty if the object is absent.
	Before, After string
}

// matchSchemas sets d.tables and d.schemaChanges.
func (d *Diff) matchSchemas() error {
	d.tables = pairTables(d.states[fromSide], d.states[toSide])
	d.schemaChanges = d.compareObjects()
	if d.options.Table != "" {
		if err := d.selectTable(chain.FoldName(d.options.Table)); err != nil {
			return err
		}
	}
	for _, pair := range d.tables {
		if err := pair.GetLatest().keyError; err != nil {
			return err
		}
	}
	return nil
}

func (d *Diff) selectTable(name string) error {
	isNamed := func(object Object) bool { return object.Type == "table" && chain.FoldName(object.Name) == name }
	if !slices.ContainsFunc(d.states[fromSide].objects, isNamed) && !slices.ContainsFunc(d.states[toSide].objects, isNamed) {
		return failure.Errorf(failure.NotFound, "table %.200q exists at neither point", d.options.Table)
	}
	names := map[string]bool{name: true}
	isSelected := func(table *Table) bool {
		return table != nil && (chain.FoldName(table.Name) == name || chain.FoldName(table.VirtualTable) == name)
	}
	d.tables = slices.DeleteFunc(d.tables, func(pair *TablePair) bool { return !isSelected(pair.Before) && !isSelected(pair.After) })
	for _, pair := range d.tables {
		names[chain.FoldName(pair.Name)], names[chain.FoldName(cmp.Or(pair.Before, pair.After).Name)] = true, true
	}
	d.schemaChanges = slices.DeleteFunc(d.schemaChanges, func(change SchemaChange) bool { return !names[chain.FoldName(change.Table)] })
	return nil
}

// pairTables matches tables by name. Of the others, two with the same root page and leading columns are one that was renamed.
func pairTables(from, to *state) (pairs []*TablePair) {
	isComparable := from.header.Encoding == to.header.Encoding
	byName, byRootPage, isPaired := map[string]*Table{}, map[uint32]*Table{}, map[*Table]bool{}
	for _, before := range from.tables {
		byName[chain.FoldName(before.Name)], byRootPage[before.rootPage] = before, before
	}
	for _, after := range to.tables {
		if before := byName[chain.FoldName(after.Name)]; before != nil {
			delete(byRootPage, before.rootPage)
		}
	}
	for _, after := range to.tables {
		before := byName[chain.FoldName(after.Name)]
		if candidate := byRootPage[after.rootPage]; before == nil && candidate != nil && mayBeRenamed(candidate, after) {
			before = candidate
		}
		pair := &TablePair{Name: after.Name, After: after}
		if before != nil && isComparable && chain.FoldName(before.VirtualTable) == chain.FoldName(after.VirtualTable) &&
			(after.VirtualTable == "" || from.findDefinition(before.VirtualTable) == to.findDefinition(after.VirtualTable)) {
			if matched := matchColumns(before, after); matched.hasSameKey() {
				pair, isPaired[before] = matched, true
				pair.isAutoVacuum = to.header.HasPointerMap
				pair.hasSameLayout = pair.hasSameLayout && from.header.UsableSize == to.header.UsableSize
			}
		}
		pairs = append(pairs, pair)
	}
	for _, before := range from.tables {
		if !isPaired[before] {
			pairs = append(pairs, &TablePair{Name: before.Name, Before: before})
		}
	}
	// The dropped table of a name precedes the created one.
	slices.Reverse(pairs)
	slices.SortStableFunc(pairs, func(a, b *TablePair) int { return cmp.Compare(chain.FoldName(a.Name), chain.FoldName(b.Name)) })
	return pairs
}

func mayBeRenamed(before, after *Table) bool {
	count := min(len(before.Columns), len(after.Columns))
	return before.VirtualTable == "" && after.VirtualTable == "" && !IsInternalTable(before.Name) && !IsInternalTable(after.Name) &&
		slices.EqualFunc(before.Columns[:count], after.Columns[:count], func(a, b Column) bool { return a.Name == b.Name })
}

// IsInternalTable reports whether SQLite maintains the table with name, as it does sqlite_sequence.
func IsInternalTable(name string) bool {
	const prefix = "sqlite_"
	return len(name) >= len(prefix) && chain.FoldName(name[:len(prefix)]) == prefix
}

// matchColumns matches columns by name. Of the others, two with the same index are one that was renamed.
// A virtual column matches only a virtual one, since its values are not compared.
func matchColumns(before, after *Table) *TablePair {
	pair := &TablePair{Name: after.Name, Before: before, After: after, hasSameLayout: true}
	beforeIndexes, isMatched := map[string]int{}, make([]bool, len(before.Columns))
	for index, column := range before.Columns {
		beforeIndexes[chain.FoldName(column.Name)] = index
	}
	pair.BeforeColumns = slices.Repeat([]int{-1}, len(after.Columns))
	match := func(beforeIndex, afterIndex int) {
		if beforeIndex < len(isMatched) && !isMatched[beforeIndex] && pair.BeforeColumns[afterIndex] < 0 &&
			before.Columns[beforeIndex].IsVirtual == after.Columns[afterIndex].IsVirtual {
			pair.BeforeColumns[afterIndex], isMatched[beforeIndex] = beforeIndex, true
		}
	}
	for index, column := range after.Columns {
		if beforeIndex, hasName := beforeIndexes[chain.FoldName(column.Name)]; hasName {
			match(beforeIndex, index)
		}
	}
	for index, column := range after.Columns {
		if match(index, index); pair.BeforeColumns[index] >= 0 {
			former := before.Columns[pair.BeforeColumns[index]]
			pair.hasSameLayout = pair.hasSameLayout && former.position == column.position &&
				former.isReal == column.isReal && AreValuesEqual(former.Default, column.Default)
		} else if !column.IsVirtual && column.position < before.storedCount {
			pair.hasSameLayout = false
		}
	}
	for index, column := range before.Columns {
		if !isMatched[index] && !column.IsVirtual {
			pair.droppedColumns = append(pair.droppedColumns, index)
			pair.hasSameLayout = pair.hasSameLayout && column.position >= after.storedCount
		}
	}
	return pair
}

func (p *TablePair) hasSameKey() bool {
	return p.Before.HasRowID == p.After.HasRowID && slices.EqualFunc(p.Before.Key, p.After.Key, func(before, after KeyColumn) bool {
		if before.Column < 0 || after.Column < 0 {
			return before.Column == after.Column
		}
		return before.Column == p.BeforeColumns[after.Column] && before.Collation == after.Collation && before.IsDescending == after.IsDescending
	})
}

func (d *Diff) compareObjects() (changes []SchemaChange) {
	oldNames, isShadow := map[string]string{}, map[string]bool{}
	for _, pair := range d.tables {
		isShadow[pair.Name] = pair.GetLatest().VirtualTable != ""
		if pair.Before != nil && pair.After != nil {
			oldNames[pair.Name] = pair.Before.Name
		}
	}
	isListed := func(object Object) bool {
		return object.SQL != "" && (object.Type != "table" || !isShadow[object.Name])
	}
	remaining := map[objectName]Object{}
	for _, object := range d.states[fromSide].objects {
		remaining[object.getName()] = object
	}
	for _, after := range d.states[toSide].objects {
		formerName := after.Name
		if after.Type == "table" {
			formerName = cmp.Or(oldNames[after.Name], after.Name)
		}
		before, existed := remaining[objectName{after.Type, chain.FoldName(formerName)}]
		delete(remaining, objectName{after.Type, chain.FoldName(formerName)})
		change := SchemaChange{Type: after.Type, Name: after.Name, Table: after.Table, Operation: Create, Before: before.SQL, After: after.SQL}
		if existed {
			change.Operation = Alter
		}
		if existed && before.Name != after.Name {
			change.OldName = before.Name
		}
		if isListed(after) && before.SQL != after.SQL {
			changes = append(changes, change)
		}
	}
	var drops []SchemaChange
	for _, before := range d.states[fromSide].objects {
		if _, isDropped := remaining[before.getName()]; isDropped && isListed(before) {
			drops = append(drops, SchemaChange{Type: before.Type, Name: before.Name, Table: before.Table, Operation: Drop, Before: before.SQL})
		}
	}
	return append(drops, changes...)
}
