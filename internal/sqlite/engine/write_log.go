package engine

import (
	"cmp"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/format/commitlog"
)

// maxKeyWrites bounds a writeLog to 384 KiB, which no budget covers.
const maxKeyWrites = 16 << 10

// writeKind is what happened to a key.
type writeKind uint8

const (
	// keyChanged is an update that certainly changed a value, and keyRewritten any other.
	keyChanged writeKind = iota
	keyRewritten
	// keyVacated and keyOccupied are a deletion and an insertion, or the two halves of an update of the key.
	keyVacated
	keyOccupied
	writeKindCount
)

// keyWrite is one kind of write to an inclusive range of keys.
type keyWrite struct {
	first, last int64
	tableIndex  int32
	kind        writeKind
}

// writeLog has the keys that one transaction has written, from which it finds the commitlog.Rewrites.
type writeLog struct {
	tables         []writtenTable
	writes         []keyWrite
	statementStart int
}

// writtenTable is not rolled back with a statement or savepoint, so it can only overstate.
type writtenTable struct {
	name string
	// lastIndexes has the position in writeLog.writes of the latest write of each kind.
	lastIndexes                 [writeKindCount]int
	hasVacatedKey, isIncomplete bool
	// isRedefined makes each keyChanged a keyRewritten.
	isRedefined bool
}

// findTable returns -1 for a table without a write.
func (l *writeLog) findTable(name string) int {
	return slices.IndexFunc(l.tables, func(table writtenTable) bool { return table.name == name })
}

// addTable returns the index of a table, or -1 beyond the limits of a rowTally, which then is incomplete.
func (l *writeLog) addTable(name string) int {
	index := l.findTable(name)
	if index < 0 && len(l.tables) < maxTallyEntries && len(name) <= maxTallyNameBytes {
		index, l.tables = len(l.tables), append(l.tables, writtenTable{name: name})
	}
	return index
}

// hasVacatedKey reports whether an insertion into a table may take the key of a former row.
func (l *writeLog) hasVacatedKey(name string) bool {
	index := l.findTable(name)
	return index >= 0 && l.tables[index].hasVacatedKey
}

// findLastWrite returns the latest write of kind to a table by the current statement, or nil.
func (l *writeLog) findLastWrite(tableIndex int, kind writeKind) *keyWrite {
	index := l.tables[tableIndex].lastIndexes[kind]
	if index < l.statementStart || index >= len(l.writes) || int(l.writes[index].tableIndex) != tableIndex || l.writes[index].kind != kind {
		return nil
	}
	return &l.writes[index]
}

// addWrite joins consecutive keys, so that a statement on a whole table, also with a trigger on each row, needs few elements.
func (l *writeLog) addWrite(tableIndex int, kind writeKind, first, last int64) {
	table := &l.tables[tableIndex]
	if changed := l.findLastWrite(tableIndex, keyChanged); kind == keyChanged && changed != nil && changed.first <= first && last <= changed.last {
		kind = keyRewritten
	}
	table.hasVacatedKey = table.hasVacatedKey || kind == keyVacated
	switch previous := l.findLastWrite(tableIndex, kind); {
	case previous != nil && previous.first <= first && last <= previous.last:
	case previous != nil && previous.last < first && previous.last == first-1:
		previous.last = last
	case len(l.writes) >= maxKeyWrites:
		table.isIncomplete = true
	default:
		table.lastIndexes[kind] = len(l.writes)
		l.writes = append(l.writes, keyWrite{first: first, last: last, tableIndex: int32(tableIndex), kind: kind})
	}
}

// rollBackTo discards the writes from index start on.
func (l *writeLog) rollBackTo(start int) { l.writes, l.statementStart = l.writes[:start], start }

// markRedefined lists every update of a table whose definition has changed. The values that an update has changed
// may be only those of a column that the same transaction adds or drops, which a revert does not compare.
func (l *writeLog) markRedefined(name string) {
	if index := l.findTable(name); index >= 0 {
		l.tables[index].isRedefined = true
	}
}

// listRewrites reorders l, which must be reset next.
func (l *writeLog) listRewrites() (tables []commitlog.Rewrites) {
	slices.SortFunc(l.writes, func(a, b keyWrite) int {
		return cmp.Or(cmp.Compare(a.tableIndex, b.tableIndex), cmp.Compare(a.first, b.first))
	})
	rest := l.writes
	for index, table := range l.tables {
		count := 0
		for count < len(rest) && int(rest[count].tableIndex) == index {
			if table.isRedefined && rest[count].kind == keyChanged {
				rest[count].kind = keyRewritten
			}
			count++
		}
		if ranges := findRewrittenKeys(rest[:count]); len(ranges) > 0 || table.isIncomplete {
			tables = append(tables, commitlog.Rewrites{Table: table.name, Ranges: ranges, IsIncomplete: table.isIncomplete})
		}
		rest = rest[count:]
	}
	return tables
}

// findRewrittenKeys takes the writes of one table in ascending order of first.
func findRewrittenKeys(writes []keyWrite) (ranges []commitlog.KeyRange) {
	// A write can undo only one of these kinds.
	opposites := [writeKindCount]writeKind{keyChanged: keyChanged, keyVacated: keyOccupied, keyOccupied: keyVacated}
	highestKeys := [writeKindCount]int64{math.MinInt64, math.MinInt64, math.MinInt64, math.MinInt64}
	var isSeen [writeKindCount]bool
	for _, write := range writes {
		if opposite := opposites[write.kind]; write.kind == keyRewritten {
			ranges = append(ranges, commitlog.KeyRange{First: write.first, Last: write.last})
		} else if isSeen[opposite] && write.first <= highestKeys[opposite] {
			ranges = append(ranges, commitlog.KeyRange{First: write.first, Last: min(write.last, highestKeys[opposite]), IsReplaced: write.kind != keyChanged})
		}
		highestKeys[write.kind], isSeen[write.kind] = max(highestKeys[write.kind], write.last), true
	}
	return commitlog.MergeRanges(ranges)
}

// reset follows the end of a transaction.
func (l *writeLog) reset() {
	if cap(l.tables) > retainedTallyCapacity || cap(l.writes) > retainedTallyCapacity {
		*l = writeLog{}
	} else {
		*l = writeLog{tables: l.tables[:0], writes: l.writes[:0]}
	}
}
