package model

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// SchemaTable stands for the definitions among the rows of a State. Their key is the name, and their only column sql.
const SchemaTable = "sqlite_schema"

// RowKey identifies a row by its table, and by the text of the value of its key.
type RowKey struct{ Table, Key string }

// RowChange is a row that differs between two states. A hash is empty if the row is absent.
type RowChange struct {
	RowKey
	BeforeHash, AfterHash string
}

// HashRow returns the hash of the columns of a row, whose values are integers, texts or nil. It is empty for a nil row.
func HashRow(row map[string]any) string {
	if row == nil {
		return ""
	}
	encoded, _ := json.Marshal(row) // It accepts those types.
	sum := sha256.Sum256(encoded)
	return hex.EncodeToString(sum[:hashSize])
}

// readRowHashes reads every row. The first column of each table is its key.
func readRowHashes(connection *sqlite3.Conn) (map[RowKey]string, error) {
	hashes := map[RowKey]string{}
	var tables []string
	err := visitRows(connection, "SELECT name, type, sql FROM sqlite_schema", func(row *sqlite3.Stmt) {
		if hashes[RowKey{SchemaTable, row.ColumnText(0)}] = HashRow(map[string]any{"sql": row.ColumnText(2)}); row.ColumnText(1) == "table" {
			tables = append(tables, row.ColumnText(0))
		}
	})
	for _, table := range tables {
		err = errors.Join(err, visitRows(connection, "SELECT * FROM "+sqlite3.QuoteIdentifier(table), func(row *sqlite3.Stmt) {
			values := map[string]any{}
			for column := range row.ColumnCount() {
				switch name := row.ColumnName(column); row.ColumnType(column) {
				case sqlite3.INTEGER:
					values[name] = row.ColumnInt64(column)
				case sqlite3.NULL:
					values[name] = nil
				default:
					values[name] = row.ColumnText(column)
				}
			}
			hashes[RowKey{table, row.ColumnText(0)}] = HashRow(values)
		}))
	}
	return hashes, err
}

// CompareStates returns the rows that differ between two states, after Replay has set their RowHashes.
func CompareStates(from, to *State) (changes []RowChange) {
	keys := maps.Clone(from.RowHashes)
	maps.Copy(keys, to.RowHashes)
	for key := range keys {
		if before, after := from.RowHashes[key], to.RowHashes[key]; before != after {
			changes = append(changes, RowChange{key, before, after})
		}
	}
	return changes
}

// SummarizeChanges returns a result that depends on every change, and not on their order.
func SummarizeChanges(changes []RowChange) history.Diff {
	lines := make([]string, len(changes))
	for index, change := range changes {
		lines[index] = fmt.Sprintf("%q", change)
	}
	sum := sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(lines))))
	return history.Diff{ChangeCount: len(changes), Hash: hex.EncodeToString(sum[:hashSize])}
}
