package model

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// NoteTable is the table that reverts and table restores change. Each write gives its rows a
// value that no other write does, so the rows that a commit has written are those that differ.
const NoteTable = "note"

const (
	noteKeyCount    = 64
	createNoteTable = "CREATE TABLE IF NOT EXISTS note (id INTEGER PRIMARY KEY, operation_id INTEGER)"
)

// Notes is the content of NoteTable. It is computed without SQLite, so it is known before Replay.
type Notes struct {
	hasTable bool
	// operationIDs is indexed by key, and has 0 for an absent row.
	operationIDs [noteKeyCount]int64
}

// noteChange sets the row key to operationID, or deletes it if that is 0.
type noteChange struct {
	key         int
	operationID int64
}

func (c noteChange) formatSQL() string {
	if c.operationID == 0 {
		return fmt.Sprintf("DELETE FROM note WHERE id = %d", c.key)
	}
	return fmt.Sprintf("REPLACE INTO note VALUES (%d, %d)", c.key, c.operationID)
}

// drawNoteChanges returns the changes of the write operationID, which have distinct keys.
func drawNoteChanges(operationID int64) (changes []noteChange) {
	random := rand.New(rand.NewPCG(uint64(operationID), 1))
	for _, key := range random.Perm(noteKeyCount)[:1+random.IntN(3)] {
		change := noteChange{key, operationID}
		if random.IntN(4) == 0 {
			change.operationID = 0
		}
		changes = append(changes, change)
	}
	return changes
}

func (n Notes) applyWrite(operationID int64) Notes {
	n.hasTable = true
	for _, change := range drawNoteChanges(operationID) {
		n.operationIDs[change.key] = change.operationID
	}
	return n
}

// listStatements returns the SQL that changes n into next.
func (n Notes) listStatements(next Notes) []string {
	statements := []string{createNoteTable}
	for key, operationID := range next.operationIDs {
		if operationID != n.operationIDs[key] {
			statements = append(statements, noteChange{key, operationID}.formatSQL())
		}
	}
	return statements
}

// ComputeHash returns what InspectFile reports for a file with n.
func (n Notes) ComputeHash() string {
	sum := sha256.Sum256(fmt.Append(nil, n))
	return hex.EncodeToString(sum[:hashSize/2])
}

// CountRows returns the number of rows.
func (n Notes) CountRows() (count int64) {
	for _, operationID := range n.operationIDs {
		if operationID != 0 {
			count++
		}
	}
	return count
}

// RevertNotes returns the result of reverting the change from before to later[0]. later continues with the content
// at each following txid. A row that differs in any of those is a conflict, and stays.
func RevertNotes(before Notes, later []Notes) (result Notes, counts history.UndoCounts) {
	result = later[len(later)-1]
	for key, former := range before.operationIDs {
		reverted, isWrittenLater := later[0].operationIDs[key], false
		for index := 1; index < len(later) && former != reverted && !isWrittenLater; index++ {
			isWrittenLater = later[index].operationIDs[key] != reverted
		}
		switch {
		case former == reverted:
			continue
		case isWrittenLater:
			counts.ConflictCount++
			continue
		case former == 0:
			counts.Deleted++
		case reverted == 0:
			counts.Inserted++
		default:
			counts.Updated++
		}
		result.operationIDs[key] = former
	}
	return result, counts
}

// readNotes ignores keys beyond noteKeyCount, which the content hash covers.
func readNotes(connection *sqlite3.Conn) (Notes, error) {
	notes := Notes{hasTable: true}
	err := visitRows(connection, fmt.Sprintf("SELECT id, operation_id FROM note WHERE id BETWEEN 0 AND %d", noteKeyCount-1), func(row *sqlite3.Stmt) {
		notes.operationIDs[row.ColumnInt(0)] = row.ColumnInt64(1)
	})
	return notes, err
}
