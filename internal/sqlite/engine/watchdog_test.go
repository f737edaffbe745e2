package engine

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"
)

// An upgrade of go-sqlite3 that fails this test needs a change to watchdog.attachHeap.
func TestBindingKeepsItsHeapInOneFixedMapping(t *testing.T) {
	const memoryLimit, textSize = 64 << 20, 16 << 20
	sqlite, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(t.Context(), memoryLimit), ":memory:")
	require.NoError(t, err)
	defer sqlite.Close()
	wrapper, found := reflect.TypeFor[sqlite3.Conn]().FieldByName("wrp")
	require.True(t, found && wrapper.Type.Kind() == reflect.Pointer, "sqlite3.Conn has no pointer field wrp")
	buffer, _ := wrapper.Type.Elem().FieldByName("Buf")
	require.Equal(t, reflect.TypeFor[[]byte](), buffer.Type, "type of sqlite3.Conn.wrp.Buf")

	var w watchdog
	w.attachHeap(sqlite)
	require.Less(t, w.measureHeap(), textSize)
	require.Equal(t, memoryLimit, len(w.mapping), "the mapping must reserve the whole memory limit")
	require.Zero(t, reflect.ValueOf(w.mapping).Pointer()%uintptr(os.Getpagesize()), "mprotect needs a page-aligned mapping")

	statement, _, err := sqlite.Prepare("SELECT printf('%.*c', ?, 'x')")
	require.NoError(t, err)
	defer statement.Close()
	require.NoError(t, statement.BindInt(1, textSize))
	require.True(t, statement.Step())
	require.Greater(t, w.measureHeap(), textSize, "the length of the heap must follow its growth")
	require.GreaterOrEqual(t, bytes.Count(w.mapping[:w.measureHeap()], []byte("x")), textSize, "the heap must grow within the mapping")
}
