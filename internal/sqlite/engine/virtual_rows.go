package engine

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/format/commitlog"
)

// SQLite has no hook for the rows of a virtual table. So the engine wraps the methods of
// each writable module in the connection's table of function pointers.

// The offsets of fields in the structs of the 32-bit SQLite build.
const (
	firstModuleField = 412 // sqlite3.aModule.first
	methodsField     = 0   // Module.pModule
	moduleNameField  = 4   // Module.zName

	createField     = 4  // sqlite3_module.xCreate
	connectField    = 8  // sqlite3_module.xConnect
	disconnectField = 16 // sqlite3_module.xDisconnect
	destroyField    = 20 // sqlite3_module.xDestroy
	updateField     = 52 // sqlite3_module.xUpdate

	pointerSize = 4
)

type (
	connectMethod    = func(database, auxiliary, argumentCount, arguments, tableOutput, errorOutput int32) int32
	disconnectMethod = func(table int32) int32
	updateMethod     = func(table, argumentCount, arguments, rowIDOutput int32) int32
)

// keyTableSuffixes, in the order of preference, name the shadow tables that have one row for each row of their table.
var keyTableSuffixes = [...]string{"_docsize", "_content", "_rowid"}

// virtualRowCounter holds the connected virtual tables, and what the running xUpdate has done to their shadow tables.
type virtualRowCounter struct {
	// names maps the address of each sqlite3_vtab of the main database to its name.
	names     map[int32]string
	keyTables [len(keyTableSuffixes)]keyTableChange
}

type keyTableChange struct {
	isWritten bool
	growth    int64
}

func (v *virtualRowCounter) countShadowRow(table string, action sqlite3.AuthorizerActionCode) {
	for index, suffix := range keyTableSuffixes {
		if change := &v.keyTables[index]; strings.HasSuffix(table, suffix) {
			if change.isWritten = true; action == sqlite3.AUTH_INSERT {
				change.growth++
			} else if action == sqlite3.AUTH_DELETE {
				change.growth--
			}
		}
	}
}

// findGrowth returns the number of rows that the running xUpdate has added, if a shadow table shows it.
func (v *virtualRowCounter) findGrowth() (growth int64, isKnown bool) {
	for _, change := range v.keyTables {
		if change.isWritten {
			return change.growth, true
		}
	}
	return 0, false
}

func (h sqliteHeap) readArgument(arguments, index int32) uint32 {
	return h.readPointer(uint32(arguments + pointerSize*index))
}

// functionTable replaces each function pointer at most once, since modules share some.
type functionTable struct {
	functions []any
	isWrapped map[uint32]bool
}

func wrapMethod[Method any](table functionTable, pointer uint32, wrap func(Method) Method) error {
	method, ok := table.functions[pointer].(Method)
	if !ok {
		return fmt.Errorf("function pointer %d has type %T, expected %T", pointer, table.functions[pointer], method)
	}
	if !table.isWrapped[pointer] {
		table.functions[pointer], table.isWrapped[pointer] = wrap(method), true
	}
	return nil
}

func (c *connection) observeVirtualTables(table functionTable) (err error) {
	c.rows.virtualRows.names = map[int32]string{}
	heap := c.getHeap()
	for element := heap.readPointer(c.rows.handle + firstModuleField); element != 0; element = heap.readPointer(element + nextElementField) {
		registered := heap.readPointer(element + elementDataField)
		methods := heap.readPointer(registered + methodsField)
		if heap.readPointer(methods+updateField) == 0 {
			continue
		}
		hasCommands := heap.readText(heap.readPointer(registered+moduleNameField)) == "fts5"
		err = errors.Join(err,
			wrapMethod(table, heap.readPointer(methods+createField), c.wrapConnect),
			wrapMethod(table, heap.readPointer(methods+connectField), c.wrapConnect),
			wrapMethod(table, heap.readPointer(methods+disconnectField), c.wrapDisconnect),
			wrapMethod(table, heap.readPointer(methods+destroyField), c.wrapDisconnect),
			wrapMethod(table, heap.readPointer(methods+updateField), func(update updateMethod) updateMethod {
				return c.wrapUpdate(update, hasCommands)
			}))
	}
	return err
}

func (c *connection) wrapConnect(connect connectMethod) connectMethod {
	const schemaArgument, nameArgument = 1, 2
	return func(database, auxiliary, argumentCount, arguments, tableOutput, errorOutput int32) int32 {
		resultCode := connect(database, auxiliary, argumentCount, arguments, tableOutput, errorOutput)
		if heap := c.getHeap(); resultCode == 0 && heap.readText(heap.readArgument(arguments, schemaArgument)) == "main" {
			c.rows.virtualRows.names[int32(heap.readArgument(tableOutput, 0))] = heap.readText(heap.readArgument(arguments, nameArgument))
		}
		return resultCode
	}
}

func (c *connection) wrapDisconnect(disconnect disconnectMethod) disconnectMethod {
	return func(table int32) int32 {
		resultCode := disconnect(table)
		if resultCode == 0 {
			delete(c.rows.virtualRows.names, table)
		}
		return resultCode
	}
}

// wrapUpdate counts each successful call. With hasCommands, the last argument but one is that of an FTS5 command.
func (c *connection) wrapUpdate(update updateMethod, hasCommands bool) updateMethod {
	module := c.rows.module
	return func(table, argumentCount, arguments, rowIDOutput int32) int32 {
		virtualRows := &c.rows.virtualRows
		clear(virtualRows.keyTables[:])
		resultCode := update(table, argumentCount, arguments, rowIDOutput)
		name, isInMain := virtualRows.names[table]
		if resultCode != 0 || !isInMain {
			return resultCode
		}
		getValue := func(index int32) int32 { return int32(c.getHeap().readArgument(arguments, index)) }
		isNull := func(index int32) bool {
			return sqlite3.Datatype(module.Xsqlite3_value_type(getValue(index))) == sqlite3.NULL
		}
		var counts commitlog.RowCounts
		growth, isGrowthKnown := virtualRows.findGrowth()
		switch {
		case argumentCount == 1:
			counts.Deleted = 1
		case !isNull(0):
			counts.Updated = 1
		case !hasCommands || isNull(argumentCount-2):
			counts.Inserted = 1
		case !isGrowthKnown: // A table with columnsize=0 and without content has no key table.
			command := c.getHeap().readText(uint32(module.Xsqlite3_value_text(getValue(argumentCount - 2))))
			if isWord(command, "delete") {
				counts.Deleted = 1
			}
			c.rows.tally.isIncomplete = c.rows.tally.isIncomplete || isWord(command, "delete-all") || isWord(command, "rebuild")
		}
		if counts.GetTotal() > 0 && (!hasCommands || !isNull(0) || isNull(argumentCount-2)) {
			readRowID := func(index int32) int64 { return module.Xsqlite3_value_int64(getValue(index)) }
			switch tally := &c.rows.tally; {
			case counts.Deleted > 0:
				tally.addKey(name, keyVacated, readRowID(0))
			case counts.Updated > 0:
				tally.addKey(name, keyRewritten, readRowID(0))
				if rowID := c.getHeap().readInteger(uint32(rowIDOutput)); rowID != 0 {
					tally.addKey(name, keyRewritten, rowID)
				}
			case isGrowthKnown && growth <= 0: // a REPLACE
				tally.addKey(name, keyRewritten, c.getHeap().readInteger(uint32(rowIDOutput)))
			case tally.log.hasVacatedKey(name):
				tally.addKey(name, keyOccupied, c.getHeap().readInteger(uint32(rowIDOutput)))
			}
		}
		// The rest of the growth is the rows that a REPLACE has removed, or those of a command.
		if rest := growth - int64(counts.Inserted) + int64(counts.Deleted); isGrowthKnown {
			counts.Add(commitlog.RowCounts{Inserted: uint64(max(rest, 0)), Deleted: uint64(max(-rest, 0))})
		}
		if counts.GetTotal() > 0 {
			c.rows.tally.addChange(commitlog.Table{Name: name, RowCounts: counts})
		}
		return resultCode
	}
}
