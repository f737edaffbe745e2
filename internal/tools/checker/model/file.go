package model

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const hashSize = 16

// CreateFile writes a database that holds the write operationID as txid 0.
func CreateFile(path string, pageSize int, operationID int64) error {
	connection, err := sqlite3.Open(path)
	if err != nil {
		return err
	}
	pragmas := fmt.Sprintf("PRAGMA page_size = %d; PRAGMA synchronous = OFF;", pageSize)
	return errors.Join(connection.Exec(pragmas+strings.Join(BuildWrite(operationID, "0"), ";")), connection.Close())
}

// InspectFile hashes the database at the absolute path, checks its integrity and reads its ledger.
func InspectFile(path string) (*history.File, []history.LedgerRow) {
	content, err := os.ReadFile(path)
	if err != nil {
		return &history.File{Problem: err.Error()}, nil
	}
	sum := sha256.Sum256(content)
	file := &history.File{ByteHash: hex.EncodeToString(sum[:hashSize])}
	var ledger []history.LedgerRow
	err = visitFile(path, func(connection *sqlite3.Conn) (err error) {
		ledger, err = readContent(connection, file)
		return err
	})
	if err != nil {
		file.Problem = err.Error()
	}
	return file, ledger
}

// readContent sets the content hashes of file.
func readContent(connection *sqlite3.Conn, file *history.File) (ledger []history.LedgerRow, err error) {
	var verdict string
	const integrityQuery = "PRAGMA " + fileSchema + ".integrity_check(1)"
	if err := visitRows(connection, integrityQuery, func(row *sqlite3.Stmt) { verdict = row.ColumnText(0) }); err != nil {
		return nil, err
	}
	if verdict != "ok" {
		return nil, fmt.Errorf("integrity_check: %s", verdict)
	}
	var tables []string
	var notes Notes
	if file.ContentHash, tables, err = hashContent(connection, fileSchema); err == nil && slices.Contains(tables, NoteTable) {
		notes, err = readNotes(connection)
	}
	if file.NoteHash = notes.ComputeHash(); err != nil || !slices.Contains(tables, "ledger") {
		return nil, err
	}
	err = visitRows(connection, LedgerQuery, func(row *sqlite3.Stmt) {
		ledger = append(ledger, history.LedgerRow{Txid: row.ColumnInt64(0), OperationID: row.ColumnInt64(1)})
	})
	return ledger, err
}

// hashContent hashes the database named schema. The result does not depend on that name.
func hashContent(connection *sqlite3.Conn, schema string) (contentHash string, tables []string, err error) {
	qualifyTable := func(query string) string { return strings.Replace(query, " FROM ", " FROM "+schema+".", 1) }
	queries := []string{"SELECT type, name, sql FROM sqlite_schema ORDER BY name"}
	err = visitRows(connection, qualifyTable("SELECT name FROM sqlite_schema WHERE type = 'table' ORDER BY name"), func(row *sqlite3.Stmt) {
		tables = append(tables, row.ColumnText(0))
		queries = append(queries, "SELECT * FROM "+sqlite3.QuoteIdentifier(row.ColumnText(0))+" ORDER BY rowid")
	})
	hash := sha256.New()
	for _, query := range queries {
		fmt.Fprintln(hash, query)
		err = errors.Join(err, visitRows(connection, qualifyTable(query), func(row *sqlite3.Stmt) {
			for column := range row.ColumnCount() {
				columnType := row.ColumnType(column)
				text := row.ColumnRawText(column)
				fmt.Fprintf(hash, "%d:%d:", columnType, len(text))
				hash.Write(text)
			}
		}))
	}
	return hex.EncodeToString(hash.Sum(nil)[:hashSize]), tables, err
}

func visitRows(connection *sqlite3.Conn, query string, visit func(*sqlite3.Stmt)) error {
	statement, _, err := connection.Prepare(query)
	if err != nil {
		return err
	}
	defer statement.Close()
	for statement.Step() {
		visit(statement)
	}
	return statement.Err()
}
