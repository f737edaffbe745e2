package engine

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// The pre-update hook reads the two images of a row in place. sqlite3_preupdate_old and sqlite3_preupdate_new would
// copy both, and so could exceed the memory limit. A row that it cannot prove changed counts as rewritten.

// The offsets of fields in the structs of the 32-bit SQLite build.
const (
	textEncodingField = 84  // sqlite3.enc
	preUpdateField    = 280 // sqlite3.pPreUpdate

	programField     = 0   // PreUpdate.v
	rowCursorField   = 4   // PreUpdate.pCsr
	newRegisterField = 28  // PreUpdate.iNewReg
	rowTableField    = 100 // PreUpdate.pTab
	primaryKeyField  = 104 // PreUpdate.pPk
	registersField   = 88  // Vdbe.aMem
	treeCursorField  = 36  // VdbeCursor.uc.pCursor

	cursorStateField = 0  // BtCursor.eState
	cellInfoField    = 32 // BtCursor.info
	cellInfoSize     = 20
	payloadField     = 40  // BtCursor.info.pPayload
	localSizeField   = 48  // BtCursor.info.nLocal
	cellSizeField    = 50  // BtCursor.info.nSize
	cellIndexField   = 70  // BtCursor.ix
	cursorPageField  = 116 // BtCursor.pPage
	pageMaskField    = 26  // MemPage.maskPage
	pageDataField    = 56  // MemPage.aData
	cellOffsetsField = 64  // MemPage.aCellIdx
	parseCellField   = 80  // MemPage.xParseCell

	columnsField      = 4  // Table.aCol
	tableFlagsField   = 28 // Table.tabFlags
	rowIDColumnField  = 32 // Table.iPKey
	storedCountField  = 36 // Table.nNVCol
	columnFlagsField  = 10 // Column.colFlags
	columnSize        = 12
	indexColumnsField = 4  // Index.aiColumn
	keyCountField     = 50 // Index.nKeyCol

	contentField       = 8  // Mem.z
	contentSizeField   = 12 // Mem.n
	registerFlagsField = 16 // Mem.flags
	registerSize       = 40
)

// The values of those fields.
const (
	validCursor   = 0    // CURSOR_VALID
	virtualFlag   = 0x20 // TF_HasVirtual and COLFLAG_VIRTUAL
	nullFlag      = 0x01 // MEM_Null
	textFlag      = 0x02 // MEM_Str
	integerFlags  = 0x24 // MEM_Int and MEM_IntReal
	realFlag      = 0x08 // MEM_Real
	zeroFilledBit = 0x400
)

type cellParser = func(page, cell, info int32)

func (h sqliteHeap) readShort(address uint32) uint32 {
	return uint32(binary.LittleEndian.Uint16(h[address:]))
}

func (h sqliteHeap) readInteger(address uint32) int64 {
	return int64(binary.LittleEndian.Uint64(h[address:]))
}

// readRegister returns the value that SQLite stores for a register. isWhole is false if zeros follow its content.
func (h sqliteHeap) readRegister(register uint32) (value btree.Value, isWhole bool) {
	flags, number := h.readShort(register+registerFlagsField), h.readInteger(register)
	switch {
	case flags&nullFlag != 0:
		return btree.Value{}, true
	case flags&integerFlags != 0:
		return btree.Value{Kind: btree.Integer, Number: number}, true
	case flags&realFlag != 0:
		return btree.Value{Kind: btree.Real, Number: number}, true
	case flags&textFlag != 0:
		value.Kind = btree.Text
	default:
		value.Kind = btree.Blob
	}
	value.Content = h[h.readPointer(register+contentField):][:h.readPointer(register+contentSizeField)]
	return value, flags&zeroFilledBit == 0
}

// hookedRow is the row of the running pre-update hook.
type hookedRow struct {
	heap sqliteHeap
	// The addresses of structs. primaryKey is 0 for a table with rowids.
	preUpdate, table, primaryKey uint32
}

func (r hookedRow) getNewRegister(offset uint32) uint32 {
	registers := r.heap.readPointer(r.heap.readPointer(r.preUpdate+programField) + registersField)
	return registers + (r.heap.readPointer(r.preUpdate+newRegisterField)+offset)*registerSize
}

// findStorageIndex returns the position of a column among those that are not virtual.
func (r hookedRow) findStorageIndex(column uint32) uint32 {
	if r.heap.readPointer(r.table+tableFlagsField)&virtualFlag == 0 {
		return column
	}
	columns, index := r.heap.readPointer(r.table+columnsField), column
	for earlier := range column {
		if r.heap.readShort(columns+earlier*columnSize+columnFlagsField)&virtualFlag != 0 {
			index--
		}
	}
	return index
}

// readUpdatedValue returns what an UPDATE stores at position in the record.
func (r hookedRow) readUpdatedValue(position uint32) (value btree.Value, isWhole bool) {
	if r.primaryKey != 0 {
		position = r.findStorageIndex(r.heap.readShort(r.heap.readPointer(r.primaryKey+indexColumnsField) + 2*position))
	} else if column := r.heap.readShort(r.table + rowIDColumnField); column != math.MaxUint16 && r.findStorageIndex(column) == position {
		return btree.Value{}, true // The record has NULL for the rowid.
	}
	return r.heap.readRegister(r.getNewRegister(1 + position)) // The first register has the rowid.
}

// isChanged reports whether an UPDATE certainly changes one of former, the leading values of the row.
func (r hookedRow) isChanged(former []btree.Value) bool {
	for position, before := range former {
		after, isWhole := r.readUpdatedValue(uint32(position))
		if before.Kind == btree.Integer && after.Kind == btree.Real {
			before = btree.Value{Kind: btree.Real, Number: int64(math.Float64bits(float64(before.Number)))}
		} else if before.Kind == btree.Real && after.Kind == btree.Integer {
			after = btree.Value{Kind: btree.Real, Number: int64(math.Float64bits(float64(after.Number)))}
		}
		isEqualReal := before.Kind == btree.Real && after.Kind == btree.Real && before.GetReal() == after.GetReal()
		if isWhole && !isEqualReal && (before.Kind != after.Kind || before.Number != after.Number || !bytes.Equal(before.Content, after.Content)) {
			return true
		}
	}
	return false
}

// readFormerRecord returns the part of the row's record that is not in overflow pages.
func (c *connection) readFormerRecord(row hookedRow) []byte {
	heap := row.heap
	cursor := heap.readPointer(heap.readPointer(row.preUpdate+rowCursorField) + treeCursorField)
	if heap[cursor+cursorStateField] != validCursor {
		return nil
	}
	if heap.readShort(cursor+cellSizeField) == 0 { // SQLite fills this cache when it first reads a column.
		page := heap.readPointer(cursor + cursorPageField)
		offset := binary.BigEndian.Uint16(heap[heap.readPointer(page+cellOffsetsField)+2*heap.readShort(cursor+cellIndexField):])
		cell := heap.readPointer(page+pageDataField) + uint32(offset)&heap.readShort(page+pageMaskField)
		parseCell := (*c.rows.module.X__indirect_function_table())[heap.readPointer(page+parseCellField)].(cellParser)
		// A filled cache would change how SQLite writes the row.
		previous := [cellInfoSize]byte(heap[cursor+cellInfoField:])
		defer copy(heap[cursor+cellInfoField:], previous[:])
		parseCell(int32(page), int32(cell), int32(cursor+cellInfoField))
	}
	return heap[heap.readPointer(cursor+payloadField):][:heap.readShort(cursor+localSizeField)]
}

// copyFormerKey has SQLite read a key that continues in overflow pages. It returns nil after an error.
func (c *connection) copyFormerKey(row hookedRow, keyCount int) (key []btree.Value) {
	const frameSize = 16
	stackPointer := c.rows.module.X__stack_pointer()
	*stackPointer -= frameSize
	defer func() { *stackPointer += frameSize }()
	for position := range uint32(keyCount) {
		// SQLite returns success without a value if it runs out of memory.
		binary.LittleEndian.PutUint32(c.getHeap()[*stackPointer:], 0)
		heap := c.getHeap()
		column := heap.readShort(heap.readPointer(row.primaryKey+indexColumnsField) + 2*position)
		if c.rows.module.Xsqlite3_preupdate_old(int32(c.rows.handle), int32(column), *stackPointer) != 0 {
			return nil
		}
		heap = c.getHeap() // The call may have replaced it.
		register := heap.readPointer(uint32(*stackPointer))
		if register == 0 {
			return nil
		}
		value, _ := heap.readRegister(register)
		value.Content = bytes.Clone(value.Content)
		key = append(key, value)
	}
	return key
}

// recordWrittenKey adds the row of the pre-update hook to the transaction's writeLog.
func (c *connection) recordWrittenKey(action sqlite3.AuthorizerActionCode, name string, formerKey, newKey int64) {
	tally, heap := &c.rows.tally, c.getHeap()
	if action == sqlite3.AUTH_INSERT && !tally.log.hasVacatedKey(name) {
		return
	}
	row := hookedRow{heap: heap, preUpdate: heap.readPointer(c.rows.handle + preUpdateField)}
	row.table, row.primaryKey = heap.readPointer(row.preUpdate+rowTableField), heap.readPointer(row.preUpdate+primaryKeyField)
	var record []byte
	if action == sqlite3.AUTH_UPDATE || row.primaryKey != 0 && action == sqlite3.AUTH_DELETE {
		record = c.readFormerRecord(row)
	} else if row.primaryKey != 0 {
		inserted, _ := heap.readRegister(row.getNewRegister(0))
		record = inserted.Content
	}
	values, _, _ := btree.DecodeRecord(c.rows.values[:0], record, int(heap.readShort(row.table+storedCountField)))
	isChanged := action == sqlite3.AUTH_UPDATE && row.isChanged(values)
	isKnown := true
	if row.primaryKey != 0 {
		formerKey, newKey, isKnown = c.hashKeys(row, action, values)
	}
	clear(values) // They refer to the heap, which may be replaced.
	c.rows.values = values
	switch {
	case !isKnown:
		tally.addUnknownKey(name)
	case action == sqlite3.AUTH_INSERT:
		tally.addKey(name, keyOccupied, newKey)
	case action == sqlite3.AUTH_DELETE:
		tally.addKey(name, keyVacated, formerKey)
	case formerKey != newKey:
		tally.addKey(name, keyVacated, formerKey)
		tally.addKey(name, keyOccupied, newKey)
	case isChanged:
		tally.addKey(name, keyChanged, newKey)
	default:
		tally.addKey(name, keyRewritten, newKey)
	}
}

// hashKeys returns the keys of a row of a WITHOUT ROWID table. It overwrites values, the leading values of its record.
func (c *connection) hashKeys(row hookedRow, action sqlite3.AuthorizerActionCode, values []btree.Value) (formerKey, newKey int64, isKnown bool) {
	keyCount := int(row.heap.readShort(row.primaryKey + keyCountField))
	if len(values) < keyCount && action != sqlite3.AUTH_INSERT {
		values = c.copyFormerKey(row, keyCount)
		row.heap = c.getHeap()
	}
	if len(values) < keyCount {
		return 0, 0, false
	}
	key, encoding := values[:keyCount], btree.Encoding(row.heap[c.rows.handle+textEncodingField])
	formerKey, isKnown = hashStoredKey(key, encoding), true
	if action != sqlite3.AUTH_UPDATE {
		return formerKey, formerKey, true
	}
	for position := 0; position < keyCount && isKnown; position++ {
		key[position], isKnown = row.readUpdatedValue(uint32(position))
	}
	return formerKey, hashStoredKey(key, encoding), isKnown
}

// hashStoredKey is commitlog.HashKey for texts in encoding. It overwrites key.
func hashStoredKey(key []btree.Value, encoding btree.Encoding) int64 {
	for index := range key {
		if value := &key[index]; value.Kind == btree.Text {
			value.Content = encoding.ConvertToUTF8(value.Content)
		}
	}
	return commitlog.HashKey(key)
}
