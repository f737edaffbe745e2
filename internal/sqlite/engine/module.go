package engine

import (
	"fmt"
	"reflect"

	"github.com/ncruces/go-sqlite3"
)

// sqliteModule has the heap and the C functions of a connection, which the binding does not export.
type sqliteModule interface {
	Slice() *[]byte
	X__stack_pointer() *int32
	X__indirect_function_table() *[]any
	Xsqlite3_preupdate_blobwrite(handle int32) int32
	Xsqlite3_preupdate_old(handle, column, valueOutput int32) int32
	Xsqlite3_value_type(value int32) int32
	Xsqlite3_value_int64(value int32) int64
	Xsqlite3_value_text(value int32) int32
	Xsqlite3_malloc(byteCount int32) int32
	Xsqlite3_errcode(handle int32) int32
	Xsqlite3_errmsg(handle int32) int32
	Xsqlite3_error_offset(handle int32) int32
}

func getModule(sqlite *sqlite3.Conn) (sqliteModule, error) {
	wrapper := reflect.ValueOf(sqlite).Elem().FieldByName("wrp")
	module, ok := reflect.NewAt(wrapper.Type().Elem(), wrapper.UnsafePointer()).Interface().(sqliteModule)
	if !ok {
		return nil, fmt.Errorf("the SQLite binding's %s lacks a method of sqliteModule", wrapper.Type())
	}
	return module, nil
}

// getStackTop returns the stack pointer between calls. The binding detects an abandoned call by a difference from it.
func getStackTop(sqlite *sqlite3.Conn) *int32 {
	return (*int32)(reflect.ValueOf(sqlite).Elem().FieldByName("stack").Addr().UnsafePointer())
}
