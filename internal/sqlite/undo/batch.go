package undo

import (
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// maxBatchValues keeps the text of a statement short enough for the engine's statement cache.
	maxBatchValues = 1000
	maxBatchBytes  = 1 << 20
)

// batch passes many rows to one statement, whose text is prefix, the rows of a VALUES clause, and suffix.
type batch struct {
	session        *session
	prefix, suffix string

	values   []engine.Value
	content  []byte
	rowCount int
}

// addRow copies the values of one row. Each row must have the same number of values.
func (b *batch) addRow(row []engine.Value) {
	for _, value := range row {
		start := len(b.content)
		b.content = append(b.content, value.Bytes...)
		value.Bytes = b.content[start:]
		b.values = append(b.values, value)
	}
	if b.rowCount++; len(b.values)+len(row) > maxBatchValues || len(b.content) >= maxBatchBytes {
		b.flush()
	}
}

func (b *batch) flush() {
	if b.rowCount == 0 {
		return
	}
	row := "(?" + strings.Repeat(",?", len(b.values)/b.rowCount-1) + ")"
	b.session.execute(b.prefix+row+strings.Repeat(","+row, b.rowCount-1)+b.suffix, b.values...)
	clear(b.values)
	b.values, b.content, b.rowCount = b.values[:0], b.content[:0], 0
}
