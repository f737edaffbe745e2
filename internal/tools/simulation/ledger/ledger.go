// Package ledger defines the databases of the simulation. Each write appends its id to the table
// ledger and changes the table payload in a way that depends only on that id. So a database states
// its own history, and its content can be checked without knowing which requests took effect.
package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/serdes"

	"bilberry.dev/bilberry/internal/server/client"
)

// Query returns the Ledger of a database as one text value.
const Query = "SELECT coalesce(group_concat(entry || ',', '' ORDER BY sequence), '') FROM ledger"

// ContentQuery returns a row with the Ledger, and then the body and slot of each row of the table payload.
const ContentQuery = "SELECT (" + Query + "), -1 AS slot UNION ALL SELECT body, slot FROM payload ORDER BY slot"

const (
	slotCount = 6
	// bulkSlot holds the body of a bulk write until the next write.
	bulkSlot = slotCount
	// bulkBytes exceeds what a pack holds of one tenant, so the transaction gets a segment of its own.
	bulkBytes    = 4300 << 10
	coldBytes    = 600 << 10
	maxBodyBytes = 6000
	bulkSuffix   = "b"
)

// Ledger lists the entries of a database's writes in commit order. Each is followed by a comma.
type Ledger string

// Entry is one write.
type Entry struct {
	ID     int
	IsBulk bool
}

func (e Entry) String() string {
	if e.IsBulk {
		return strconv.Itoa(e.ID) + bulkSuffix
	}
	return strconv.Itoa(e.ID)
}

// ListEntries returns the entries of l. A malformed one has the ID 0.
func (l Ledger) ListEntries() []Entry {
	var entries []Entry
	for text := range strings.FieldsFuncSeq(string(l), func(character rune) bool { return character == ',' }) {
		digits, isBulk := strings.CutSuffix(text, bulkSuffix)
		id, _ := strconv.Atoi(digits)
		entries = append(entries, Entry{id, isBulk})
	}
	return entries
}

// CutPrefix returns the entries that follow prefix, and whether l starts with it.
func (l Ledger) CutPrefix(prefix Ledger) ([]Entry, bool) {
	rest, found := strings.CutPrefix(string(l), string(prefix))
	return Ledger(rest).ListEntries(), found
}

// String returns the length of l and its last entries.
func (l Ledger) String() string {
	entries := l.ListEntries()
	return fmt.Sprintf("%d:%v", len(entries), entries[max(0, len(entries)-5):])
}

func (e Entry) getSlot() int {
	if e.IsBulk {
		return bulkSlot
	}
	return e.ID % slotCount
}

func (e Entry) generateBody() []byte {
	var seed [32]byte
	copy(seed[:], e.String())
	source := rand.NewChaCha8(seed)
	size := 1 + source.Uint64()%maxBodyBytes
	if e.IsBulk {
		size = bulkBytes
	}
	body := make([]byte, size)
	_, _ = source.Read(body) // It never fails.
	return body
}

// ListStatements returns the transaction that writes e. The last statement commits, and the one before it is Query.
func (e Entry) ListStatements() []client.Statement {
	return []client.Statement{
		{SQL: "BEGIN IMMEDIATE"},
		{SQL: "CREATE TABLE IF NOT EXISTS ledger(sequence INTEGER PRIMARY KEY, entry TEXT)"},
		{SQL: "CREATE TABLE IF NOT EXISTS payload(slot INTEGER PRIMARY KEY, body BLOB)"},
		{SQL: fmt.Sprintf("INSERT INTO ledger(entry) VALUES('%s')", e)},
		{SQL: fmt.Sprintf("DELETE FROM payload WHERE slot = %d", bulkSlot)},
		{SQL: fmt.Sprintf("INSERT OR REPLACE INTO payload VALUES(%d, ?)", e.getSlot()),
			Arguments: client.Values{e.generateBody()}},
		{SQL: Query},
		{SQL: "COMMIT"},
	}
}

// BuildFile returns a SQLite file whose only write is entry.
func BuildFile(entry Entry) ([]byte, error) {
	connection, err := sqlite3.Open(":memory:")
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	for _, statement := range entry.ListStatements() {
		if err := connection.Exec(strings.Replace(statement.SQL, "?", fmt.Sprintf("x'%x'", entry.generateBody()),
			1)); err != nil {
			return nil, err
		}
	}
	if entry.ID%2 == 1 {
		// No write touches this table, so it stays absent from a sparse copy until hydration.
		if err := connection.Exec(fmt.Sprintf("CREATE TABLE cold AS SELECT zeroblob(%d)", coldBytes)); err != nil {
			return nil, err
		}
	}
	return serdes.Serialize(connection, "main")
}

// ReadFile returns the Ledger of a SQLite file. It fails unless the file passes
// integrity_check and has the payload that its Ledger implies.
func ReadFile(file []byte) (Ledger, error) {
	connection, err := sqlite3.Open(":memory:")
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if err := serdes.Deserialize(connection, "main", file); err != nil {
		return "", err
	}
	var verdict, text string
	var tableCount int
	err = visitRows(connection, "SELECT integrity_check, (SELECT count(*) FROM sqlite_schema) FROM pragma_integrity_check",
		func(row *sqlite3.Stmt) { verdict, tableCount = row.ColumnText(0), row.ColumnInt(1) })
	if err != nil || verdict != "ok" {
		return "", errors.Join(fmt.Errorf("integrity_check returned %q, expected ok", verdict), err)
	}
	if tableCount == 0 {
		return "", nil
	}
	bodies := map[int][]byte{}
	err = errors.Join(
		visitRows(connection, Query, func(row *sqlite3.Stmt) { text = row.ColumnText(0) }),
		visitRows(connection, "SELECT slot, body FROM payload", func(row *sqlite3.Stmt) {
			bodies[row.ColumnInt(0)] = row.ColumnBlob(1, nil)
		}))
	if err != nil {
		return "", err
	}
	return Ledger(text), Ledger(text).checkPayload(bodies)
}

// CheckContent fails unless result, from ContentQuery, has the payload that its Ledger implies.
func CheckContent(result client.Result) error {
	bodies := map[int][]byte{}
	for _, row := range result.Rows[1:] {
		slot, _ := row[1].(int64)
		bodies[int(slot)], _ = row[0].([]byte)
	}
	text, _ := result.Rows[0][0].(string)
	return Ledger(text).checkPayload(bodies)
}

func (l Ledger) checkPayload(bodies map[int][]byte) error {
	isBodyOf := func(body []byte, entry Entry) bool { return bytes.Equal(body, entry.generateBody()) }
	if !maps.EqualFunc(bodies, l.listPayload(), isBodyOf) {
		return fmt.Errorf("the table payload differs from what ledger %s implies", l)
	}
	return nil
}

// listPayload returns the last write to each slot.
func (l Ledger) listPayload() map[int]Entry {
	slots := map[int]Entry{}
	for _, entry := range l.ListEntries() {
		delete(slots, bulkSlot)
		slots[entry.getSlot()] = entry
	}
	return slots
}

func visitRows(connection *sqlite3.Conn, query string, visit func(*sqlite3.Stmt)) error {
	statement, _, err := connection.Prepare(query)
	if err != nil {
		return err
	}
	for statement.Step() {
		visit(statement)
	}
	return errors.Join(statement.Err(), statement.Close())
}
