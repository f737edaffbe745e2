package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

// SQLite has no setter for changes() and total_changes(), and no replacement of those functions can tell a count
// that a trigger has set from one that another session has left. So the engine writes the two fields in the heap.

// counterSearchBytes is the length of a prefix of struct sqlite3 that has both counters.
const counterSearchBytes = 256

func appendCounters(buffer []byte, changes, totalChanges int64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(changes)), uint64(totalChanges))
}

// getHandle returns the offset of the connection's struct sqlite3 in its heap.
func getHandle(sqlite *sqlite3.Conn) int {
	return int(reflect.ValueOf(sqlite).Elem().FieldByName("handle").Uint())
}

// findCounterOffset returns the offset of the counters in struct sqlite3. It finds them by their values in a scratch connection.
var findCounterOffset = sync.OnceValues(func() (int, error) {
	sqlite, err := sqlite3.Open(":memory:")
	if err != nil {
		return 0, err
	}
	defer func() { _ = sqlite.Close() }()
	if err := sqlite.Exec("CREATE TABLE t(v); INSERT INTO t VALUES (1), (2), (3), (4); DELETE FROM t WHERE v > 1"); err != nil {
		return 0, err
	}
	var w watchdog
	w.attachHeap(sqlite)
	fields := (*w.heap)[getHandle(sqlite):][:counterSearchBytes]
	counters := appendCounters(nil, sqlite.Changes(), sqlite.TotalChanges())
	if matchCount := bytes.Count(fields, counters); matchCount != 1 {
		return 0, fmt.Errorf("struct sqlite3 has its change counters at %d offsets, expected 1", matchCount)
	}
	return bytes.Index(fields, counters), nil
})

// locateCounters must precede setCounters.
func (c *connection) locateCounters() error {
	offset, err := findCounterOffset()
	c.counterOffset = getHandle(c.sqlite) + offset
	return err
}

func (c *connection) setCounters(changes, totalChanges int64) {
	copy((*c.files.watchdog.heap)[c.counterOffset:], appendCounters(make([]byte, 0, 16), changes, totalChanges))
}
