package engine

import (
	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Type is a SQLite storage class.
type Type uint8

// The storage classes.
const (
	Null Type = iota
	Integer
	Float
	Text
	Blob
)

// Value is one SQL value. Bytes holds a Text or Blob.
type Value struct {
	Type    Type
	Integer int64
	Float   float64
	Bytes   []byte
}

// NamedValue is the argument of a named parameter. Name may lack its prefix (:, @ or $).
type NamedValue struct {
	Name  string
	Value Value
}

// Statement is one SQL statement and its arguments.
type Statement struct {
	SQL            string
	Arguments      []Value
	NamedArguments []NamedValue
}

// Column describes a result column. DeclaredType is empty for an expression.
type Column struct {
	Name         string
	DeclaredType string
}

// RowWriter receives a statement's columns, then its rows. It must not call the Session.
type RowWriter interface {
	// WriteColumns precedes the rows. An error fails the statement.
	WriteColumns(columns []Column) error
	// WriteRow must copy what it keeps of row. An error fails the statement.
	WriteRow(row []Value) error
}

// Result summarizes a successful statement.
type Result struct {
	// Txid is the txid that the statement committed, or else that of the committed state it started from.
	Txid             chain.Txid
	AffectedRowCount int64
	// LastInsertRowID is the session's last_insert_rowid(), which concerns the statement only if HasInsertedRowID.
	LastInsertRowID  int64
	HasInsertedRowID bool
	// RowsRead is a lower bound: SQLite counts the rows of full scans, but not those of index searches.
	RowsRead int64
	// RowsWritten includes the rows that triggers and foreign key actions changed.
	RowsWritten int64
	// HasCommitted means that the statement committed Txid. It is also set together with an error.
	HasCommitted bool
}

// Description describes a statement without running it.
type Description struct {
	ParameterNames []string // "" for an anonymous parameter
	Columns        []Column
	IsExplain      bool
	IsReadOnly     bool
}

// ReadColumn returns a value of the current row. Its Bytes are valid until the next call on statement.
func ReadColumn(statement *sqlite3.Stmt, index int) Value {
	switch statement.ColumnType(index) {
	case sqlite3.INTEGER:
		return Value{Type: Integer, Integer: statement.ColumnInt64(index)}
	case sqlite3.FLOAT:
		return Value{Type: Float, Float: statement.ColumnFloat(index)}
	case sqlite3.TEXT:
		return Value{Type: Text, Bytes: statement.ColumnRawText(index)}
	case sqlite3.BLOB:
		return Value{Type: Blob, Bytes: statement.ColumnRawBlob(index)}
	default:
		return Value{}
	}
}
