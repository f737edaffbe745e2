package engine

import (
	"context"
	"maps"
	"slices"
)

// ListCountedVirtualTables returns the name of each virtual table that the session's connection has open.
func (s *Session) ListCountedVirtualTables() []string {
	return slices.Sorted(maps.Values(s.connection.rows.virtualRows.names))
}

// Rows is a complete result held in memory. Each value is nil, an int64, a
// float64, a string or a []byte.
type Rows struct {
	Result
	Columns []Column
	Values  [][]any
}

// Query executes one statement, confirms it and returns all its rows. Each
// argument is nil, an int, an int64, a float64, a string or a []byte.
func (s *Session) Query(ctx context.Context, sql string, arguments ...any) (*Rows, error) {
	statement := &Statement{SQL: sql, Arguments: make([]Value, len(arguments))}
	for index, argument := range arguments {
		value := &statement.Arguments[index]
		switch argument := argument.(type) {
		case nil:
		case int:
			*value = Value{Type: Integer, Integer: int64(argument)}
		case int64:
			*value = Value{Type: Integer, Integer: argument}
		case float64:
			*value = Value{Type: Float, Float: argument}
		case string:
			*value = Value{Type: Text, Bytes: []byte(argument)}
		case []byte:
			*value = Value{Type: Blob, Bytes: argument}
		default:
			return nil, newError(CodeInvalidArguments, "argument %d has the unsupported type %T", index+1, argument)
		}
	}
	rows := &Rows{}
	result, err := s.Execute(ctx, statement, rows)
	if confirmError := s.Confirm(ctx); confirmError != nil {
		return nil, confirmError
	}
	if err != nil {
		return nil, err
	}
	rows.Result = result
	return rows, nil
}

// WriteColumns implements RowWriter.
func (r *Rows) WriteColumns(columns []Column) error {
	r.Columns = columns
	return nil
}

// WriteRow implements RowWriter.
func (r *Rows) WriteRow(row []Value) error {
	values := make([]any, len(row))
	for index, value := range row {
		switch value.Type {
		case Null:
		case Integer:
			values[index] = value.Integer
		case Float:
			values[index] = value.Float
		case Text:
			values[index] = string(value.Bytes)
		case Blob:
			values[index] = append([]byte{}, value.Bytes...)
		}
	}
	r.Values = append(r.Values, values)
	return nil
}
