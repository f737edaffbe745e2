package adminapi

import (
	"encoding/json"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxDiffLimit is the highest number of changes in a DiffPage.
const MaxDiffLimit = 10_000

// DiffQuery selects a page of the difference of two points. From may be the later one.
type DiffQuery struct {
	From, To chain.Point
	// Table, if not empty, is the only table that is compared.
	Table string
	// IsSQL selects DiffPage.SQL instead of DiffPage.Changes.
	IsSQL  bool
	Cursor string
	Limit  int
}

// DiffPage is a page of the difference of two points.
type DiffPage struct {
	From Receipt `json:"from"`
	To   Receipt `json:"to"`
	// SchemaChanges is empty after the first page.
	SchemaChanges List[SchemaChange] `json:"schema_changes"`
	// Changes is ordered by table, and then by key.
	Changes []RowChange `json:"changes"`
	// SQL is a part of a script. The parts of all pages together change the first point into the second.
	SQL        string `json:"sql,omitempty"`
	NextCursor string `json:"next_cursor,omitempty"`
}

// SchemaChange is a table, index, view or trigger whose definition differs.
type SchemaChange struct {
	// Operation is create, alter or drop.
	Operation string `json:"operation"`
	Type      string `json:"type"`
	Name      string `json:"name"`
	// OldName is set for a table that was renamed.
	OldName string `json:"old_name,omitempty"`
	Table   string `json:"table"`
	// Before and After are SQL. One is nil if the object is absent.
	Before *string `json:"before"`
	After  *string `json:"after"`
}

// RowChange is a row that differs.
type RowChange struct {
	Table string `json:"table"`
	// VirtualTable is set if Table is one of its shadow tables.
	VirtualTable string `json:"virtual_table,omitempty"`
	// Operation is insert, update or delete.
	Operation string `json:"operation"`
	// Key, Before and After are objects with a member for each column, in the table's order. An absent row is null.
	// A value is null, a number, a string, or else an EncodedValue. A real number has a decimal point or an exponent.
	Key    json.RawMessage `json:"key"`
	Before json.RawMessage `json:"before"`
	After  json.RawMessage `json:"after"`
}

// EncodedValue is a value of a RowChange that JSON lacks: a blob, a text that is not UTF-8, or an infinity.
type EncodedValue struct {
	// Type is blob, text or float.
	Type   string `json:"type"`
	Base64 []byte `json:"base64,omitzero"`
	// Value is Infinity or -Infinity.
	Value string `json:"value,omitempty"`
}
