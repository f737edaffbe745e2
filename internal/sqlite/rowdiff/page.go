package rowdiff

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/mailru/easyjson/jwriter"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// A page ends after the change that takes it beyond maxPageBytes, or after maxPageDuration with any number of changes.
	maxPageBytes    = 4 << 20
	maxPageDuration = 5 * time.Second
	// encodingBytesPerValueByte covers the escaping of a value, and the copies of it in a response.
	encodingBytesPerValueByte = 6
)

// PageRequest selects a page of a Diff.
type PageRequest struct {
	// Start is nil for the first page.
	Start *Cursor
	Limit int
	IsSQL bool
	// Memory, if not nil, grows with the page.
	Memory *resource.Reservation
}

// ReadPage returns a page without its NextCursor, and the start of the next page, which is nil after the last.
func (d *Diff) ReadPage(ctx context.Context, request PageRequest) (_ adminapi.DiffPage, next *Cursor, err error) {
	builder := &pageBuilder{request: request, page: adminapi.DiffPage{
		From: adminapi.NewReceipt(d.states[fromSide].getPosition()), To: adminapi.NewReceipt(d.states[toSide].getPosition()),
		Changes: []adminapi.RowChange{},
	}}
	if request.IsSQL {
		builder.script = newScript(d)
	}
	if request.Start == nil {
		builder.page.SchemaChanges = encodeSchemaChanges(d.schemaChanges)
		if request.IsSQL {
			err = builder.script.writePrologue(ctx)
		}
	}
	if err == nil {
		next, err = builder.addChanges(ctx, d)
	}
	if request.IsSQL && err == nil {
		if next == nil {
			err = builder.script.writeEpilogue(ctx)
		}
		builder.page.SQL = builder.script.text.String()
	}
	return builder.page, next, err
}

type pageBuilder struct {
	request PageRequest
	page    adminapi.DiffPage
	// script is nil unless the page is SQL.
	script                 *script
	changeCount, sizeBytes int
}

func (b *pageBuilder) addChanges(ctx context.Context, d *Diff) (next *Cursor, _ error) {
	start, deadline := *cmp.Or(b.request.Start, &Cursor{}), time.Now().Add(maxPageDuration)
	previous := start
	var addError error
	err := d.VisitChanges(ctx, start, b.request.Limit, func(change *Change, cursor Cursor) bool {
		// A full page continues to the next change, so that the last page has no cursor.
		if change != nil && (b.changeCount >= b.request.Limit || b.sizeBytes >= maxPageBytes) {
			next = &previous
			return false
		}
		if previous = cursor; change != nil {
			addError = b.addChange(ctx, change)
		} else if cursor != start && time.Now().After(deadline) {
			next = &cursor
		}
		return addError == nil && next == nil
	})
	return next, cmp.Or(err, addError)
}

func (b *pageBuilder) addChange(ctx context.Context, change *Change) error {
	const valueOverheadBytes = 24
	b.changeCount++
	for _, row := range [][]engine.Value{change.Key, change.Before, change.After} {
		for _, value := range row {
			b.sizeBytes += valueOverheadBytes + len(value.Bytes)
		}
	}
	if neededBytes := encodingBytesPerValueByte * int64(b.sizeBytes); b.request.Memory != nil && neededBytes > b.request.Memory.GetAmount() {
		if err := b.request.Memory.Resize(neededBytes + 1<<20); err != nil {
			return err
		}
	}
	if b.script != nil {
		return b.script.writeChange(ctx, change)
	}
	b.page.Changes = append(b.page.Changes, adminapi.RowChange{
		Table: change.Table.Name, VirtualTable: change.Table.GetLatest().VirtualTable, Operation: string(change.Operation),
		Key: EncodeKey(*change), Before: encodeRow(change.Table.Before, change.Before), After: encodeRow(change.Table.After, change.After),
	})
	return nil
}

func encodeSchemaChanges(changes []SchemaChange) (encoded []adminapi.SchemaChange) {
	omitEmpty := func(sql string) *string {
		if sql == "" {
			return nil
		}
		return &sql
	}
	for _, change := range changes {
		encoded = append(encoded, adminapi.SchemaChange{
			Operation: string(change.Operation), Type: change.Type, Name: change.Name, OldName: change.OldName, Table: change.Table,
			Before: omitEmpty(change.Before), After: omitEmpty(change.After),
		})
	}
	return encoded
}

// EncodeKey returns the key of change as in an adminapi.RowChange.
func EncodeKey(change Change) json.RawMessage {
	columns := change.Table.GetLatest().Key
	return encodeObject(change.Key, func(index int) (name string, isIncluded bool) {
		// A primary key may repeat a column with another collation.
		isRepeated := false
		for _, earlier := range columns[:index] {
			isRepeated = isRepeated || earlier.Column == columns[index].Column
		}
		return cmp.Or(columns[index].Name, "rowid"), !isRepeated
	})
}

func encodeRow(table *Table, row []engine.Value) json.RawMessage {
	if row == nil {
		return json.RawMessage("null")
	}
	return encodeObject(row, func(index int) (string, bool) { return table.Columns[index].Name, true })
}

func encodeObject(values []engine.Value, getName func(index int) (name string, isIncluded bool)) json.RawMessage {
	output := jwriter.Writer{NoEscapeHTML: true}
	separator := byte('{')
	for index, value := range values {
		if name, isIncluded := getName(index); isIncluded {
			output.RawByte(separator)
			output.String(name)
			output.RawByte(':')
			encodeValue(&output, value)
			separator = ','
		}
	}
	output.RawByte('}')
	return output.Buffer.BuildBytes()
}

func encodeValue(output *jwriter.Writer, value engine.Value) {
	switch {
	case value.Type == engine.Null:
		output.RawString("null")
	case value.Type == engine.Integer:
		output.Int64(value.Integer)
	case value.Type == engine.Float && math.IsInf(value.Float, 1):
		output.Raw(json.Marshal(adminapi.EncodedValue{Type: "float", Value: "Infinity"}))
	case value.Type == engine.Float && math.IsInf(value.Float, -1):
		output.Raw(json.Marshal(adminapi.EncodedValue{Type: "float", Value: "-Infinity"}))
	case value.Type == engine.Float:
		output.RawString(formatReal(value.Float, -1))
	case value.Type == engine.Text && utf8.Valid(value.Bytes):
		output.String(string(value.Bytes))
	case value.Type == engine.Text:
		output.Raw(json.Marshal(adminapi.EncodedValue{Type: "text", Base64: value.Bytes}))
	default:
		output.Raw(json.Marshal(adminapi.EncodedValue{Type: "blob", Base64: append([]byte{}, value.Bytes...)}))
	}
}

// formatReal returns a finite number with a decimal point or an exponent. A digitCount of -1 selects the fewest that identify it.
func formatReal(number float64, digitCount int) string {
	format := byte('g')
	if magnitude := math.Abs(number); digitCount < 0 && magnitude >= 1e-4 && magnitude < 1e15 {
		format = 'f'
	}
	text := strconv.FormatFloat(number, format, digitCount, 64)
	if !strings.ContainsAny(text, ".e") {
		text += ".0"
	}
	return text
}
