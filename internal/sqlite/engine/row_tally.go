package engine

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/format/commitlog"
)

// No budget covers a rowTally, so a transaction beyond one of these limits commits without row counts.
const (
	maxTallyEntries    = 2048
	maxTallyNameBytes  = 1024
	maxTallySavepoints = 16 << 10
	// retainedTallyCapacity bounds the slices between transactions.
	retainedTallyCapacity = 64
)

// rowTally counts the row changes of one transaction, and follows the rollbacks of its statements and savepoints.
type rowTally struct {
	// entries has one section for the transaction, one for each savepoint, and one for the
	// current statement. A name is unique within its section.
	entries        []commitlog.Table
	savepoints     []tallySavepoint
	statementStart int
	isIncomplete   bool
	log            writeLog
}

type tallySavepoint struct {
	nameHash uint64
	// start is an index in rowTally.entries, and logStart one in writeLog.writes.
	start, logStart int
}

func hashSavepointName(name string) uint64 { return xxh3.HashString(foldName(name)) }

// addChange adds change to the current statement.
func (t *rowTally) addChange(change commitlog.Table) {
	if mergeChange(t.entries[t.statementStart:], change) {
		return
	}
	if len(t.entries) >= maxTallyEntries || len(change.Name) > maxTallyNameBytes {
		t.isIncomplete = true
		return
	}
	t.entries = append(t.entries, change)
}

// addKeys adds a write of the keys from first to last to the current statement.
func (t *rowTally) addKeys(table string, kind writeKind, first, last int64) {
	if index := t.log.addTable(table); index >= 0 {
		t.log.addWrite(index, kind, first, last)
	} else {
		t.isIncomplete = true
	}
}

func (t *rowTally) addKey(table string, kind writeKind, key int64) { t.addKeys(table, kind, key, key) }

// addUnknownKey follows the write of a row whose key cannot be read.
func (t *rowTally) addUnknownKey(table string) {
	if index := t.log.addTable(table); index >= 0 {
		t.log.tables[index].isIncomplete = true
	} else {
		t.isIncomplete = true
	}
}

func mergeChange(section []commitlog.Table, change commitlog.Table) (isMerged bool) {
	for index := range section {
		if entry := &section[index]; entry.Name == change.Name {
			entry.Add(change.RowCounts)
			entry.IsSchemaChanged = entry.IsSchemaChanged || change.IsSchemaChanged
			return true
		}
	}
	return false
}

func (t *rowTally) isStatementEmpty() bool { return len(t.entries) == t.statementStart }

// discardStatement follows the rollback of the current statement.
func (t *rowTally) discardStatement() {
	t.entries = t.entries[:t.statementStart]
	t.log.rollBackTo(t.log.statementStart)
}

// mergeEntries moves the entries from start on into the section of the last savepoint, or of the transaction.
func (t *rowTally) mergeEntries(start int) {
	sectionStart, end := 0, start
	if count := len(t.savepoints); count > 0 {
		sectionStart = t.savepoints[count-1].start
	}
	for _, entry := range t.entries[start:] {
		if !mergeChange(t.entries[sectionStart:end], entry) {
			t.entries[end] = entry
			end++
		}
	}
	t.entries, t.statementStart = t.entries[:end], end
}

// keepStatement follows a statement whose changes stay.
func (t *rowTally) keepStatement() {
	t.mergeEntries(t.statementStart)
	t.log.statementStart = len(t.log.writes)
}

// applySavepoint follows a successful statement with effect. It does nothing unless that concerns a savepoint.
func (t *rowTally) applySavepoint(effect Effect, nameHash uint64) {
	if effect == EffectSavepoint {
		if t.isIncomplete = t.isIncomplete || len(t.savepoints) >= maxTallySavepoints; !t.isIncomplete {
			t.savepoints = append(t.savepoints, tallySavepoint{nameHash: nameHash, start: len(t.entries), logStart: len(t.log.writes)})
		}
		return
	}
	if effect != EffectRelease && effect != EffectRollbackTo || t.isIncomplete {
		return
	}
	for index, savepoint := range slices.Backward(t.savepoints) {
		switch {
		case savepoint.nameHash != nameHash:
			continue
		case effect == EffectRelease:
			t.savepoints = t.savepoints[:index]
			t.mergeEntries(savepoint.start)
		default:
			t.savepoints, t.entries, t.statementStart = t.savepoints[:index+1], t.entries[:savepoint.start], savepoint.start
			t.log.rollBackTo(savepoint.logStart)
		}
		return
	}
}

// takeChanges returns the encoded commitlog.Changes of the transaction, which commits or rolls back next.
func (t *rowTally) takeChanges(isSchemaChanged bool, pending *PendingRewrites) string {
	t.savepoints = t.savepoints[:0]
	t.mergeEntries(0)
	slices.SortFunc(t.entries, func(a, b commitlog.Table) int { return strings.Compare(a.Name, b.Name) })
	defer t.reset()
	for _, entry := range t.entries {
		if entry.IsSchemaChanged {
			t.log.markRedefined(entry.Name)
		}
	}
	changes := commitlog.Changes{IsSchemaChanged: isSchemaChanged, HasRowCounts: !t.isIncomplete, Tables: t.entries}
	changes.Rewrites, changes.ListsRewrites = pending.listWith(t.log.listRewrites())
	return changes.Encode()
}

// reset follows the end of a transaction.
func (t *rowTally) reset() {
	t.log.reset()
	if cap(t.entries) > retainedTallyCapacity || cap(t.savepoints) > retainedTallyCapacity {
		*t = rowTally{}
	} else {
		*t = rowTally{entries: t.entries[:0], savepoints: t.savepoints[:0], log: t.log}
	}
}
