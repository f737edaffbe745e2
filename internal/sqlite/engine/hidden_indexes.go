package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// SQLite has no switch that keeps a query off an index, and a past state cannot drop one.
// So the engine unlinks the index from the connection's schema in the heap, and reloads that after the statement.

// The offsets of pointers in the structs of the 32-bit SQLite build.
const (
	databasesField    = 16 // sqlite3.aDb
	schemaField       = 12 // Db.pSchema
	firstTableField   = 16 // Schema.tblHash.first
	nextElementField  = 0  // HashElem.next
	elementDataField  = 8  // HashElem.data
	nameField         = 0  // Table.zName and Index.zName
	firstIndexField   = 8  // Table.pIndex
	indexedTableField = 12 // Index.pTable
	nextIndexField    = 20 // Index.pNext
)

type sqliteHeap []byte

func (h sqliteHeap) readPointer(address uint32) uint32 {
	return binary.LittleEndian.Uint32(h[address:])
}

func (h sqliteHeap) readText(address uint32) string {
	text, _, _ := bytes.Cut(h[address:], []byte{0})
	return string(text)
}

func (h sqliteHeap) readName(object uint32) string {
	return h.readText(h.readPointer(object + nameField))
}

// unlinkIndexes removes the indexes with names from table, and returns their number.
func (h sqliteHeap) unlinkIndexes(table uint32, names []string) (indexCount int) {
	for link := table + firstIndexField; h.readPointer(link) != 0; {
		index := h.readPointer(link)
		if h.readPointer(index+indexedTableField) == table && slices.Contains(names, h.readName(index)) {
			binary.LittleEndian.PutUint32(h[link:], h.readPointer(index+nextIndexField))
			indexCount++
		} else {
			link = index + nextIndexField
		}
	}
	return indexCount
}

// hideComputedIndexes makes the current statement, which must not write the main database, run without those indexes.
func (c *connection) hideComputedIndexes() error {
	tables, err := c.listComputedIndexes() // also loads the schema
	if err != nil {
		return err
	}
	return c.hideIndexes(tables)
}

// hideIndexes takes the indexes by the folded name of their table. The schema is loaded.
func (c *connection) hideIndexes(tables map[string][]string) error {
	c.math.hasHiddenIndexes, c.isRetired = true, true // SQLite never frees an unlinked index.
	heap := sqliteHeap(*c.files.watchdog.heap)
	schema := heap.readPointer(heap.readPointer(uint32(getHandle(c.sqlite))+databasesField) + schemaField)
	for element := heap.readPointer(schema + firstTableField); element != 0; {
		table := heap.readPointer(element + elementDataField)
		if name := foldName(heap.readName(table)); heap.unlinkIndexes(table, tables[name]) == len(tables[name]) {
			delete(tables, name)
		}
		element = heap.readPointer(element + nextElementField)
	}
	if len(tables) > 0 {
		return fmt.Errorf("the schema in SQLite's heap lacks one of the indexes %v", tables)
	}
	// A change of this option makes each prepared statement compile itself again.
	_, _ = c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_QPSG, true)
	_, err := c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_QPSG, false)
	return err
}

// restoreHiddenIndexes follows each statement.
func (c *connection) restoreHiddenIndexes() {
	if c.math.hasHiddenIndexes && !c.isBroken {
		c.math.hasHiddenIndexes = false
		_ = c.resetSchema() // a failure discards the connection
	}
}
