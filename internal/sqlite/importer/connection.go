package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	databaseName = "database"
	// memoryBytesPerCacheByte leaves room for the sorter, which takes as much as the page cache.
	memoryBytesPerCacheByte = 4
)

var fileSystemCount atomic.Uint64

// connection is a SQLite connection with the dialect of a tenant.
type connection struct {
	*sqlite3.Conn
	file vfs.File
}

// withConnection opens file for use. A fault of the node takes precedence over the error of
// use, so that it is never reported as a fault of the input.
func withConnection(ctx context.Context, file vfs.File, options Options, use func(*connection) error) (err error) {
	files, name := &fileSystem{database: file, options: options}, fmt.Sprint("import-", fileSystemCount.Add(1))
	sqlitevfs.Register(name, files)
	defer sqlitevfs.Unregister(name)
	defer func() {
		// The binding panics when SQLite exhausts its heap or its stack.
		if recovered := recover(); recovered != nil {
			err = newMemoryError(options.MemoryBytes, recovered)
		}
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if files.cause != nil {
			err = files.cause
		}
	}()
	sqlite, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(ctx, engine.ComputeHeapLimit(options.MemoryBytes)), "file:"+databaseName+"?vfs="+name)
	if err != nil {
		return newDamageError(err)
	}
	defer func() { err = errors.Join(err, sqlite.Close()) }()
	sqlite.SetInterrupt(ctx)
	c := &connection{Conn: sqlite, file: file}
	cachePragma := fmt.Sprintf("PRAGMA cache_size=-%d", options.MemoryBytes/memoryBytesPerCacheByte>>10)
	return engine.RunStandalone(ctx, sqlite, func() error {
		// Both steps parse the schema.
		if err := cmp.Or(engine.ConfigureStandalone(sqlite, !options.LacksNewFunctions, options.MemoryBytes), c.Exec(cachePragma)); err != nil {
			return explainSchemaError(c, err)
		}
		return use(c)
	})
}

// queryRows returns each value as text.
func (c *connection) queryRows(sql string) (rows [][]string, err error) {
	statement, _, err := c.Prepare(sql)
	if err != nil {
		return nil, err
	}
	defer func() { _ = statement.Close() }() // It repeats the error of Step.
	for statement.Step() {
		row := make([]string, statement.ColumnCount())
		for index := range row {
			row[index] = statement.ColumnText(index)
		}
		rows = append(rows, row)
	}
	return rows, statement.Err()
}

// queryColumn returns the first value of each row.
func (c *connection) queryColumn(sql string) ([]string, error) {
	rows, err := c.queryRows(sql)
	values := make([]string, len(rows))
	for index, row := range rows {
		values[index] = row[0]
	}
	return values, err
}

// Prepare overrides that of the binding, which can panic for an error in a stored definition.
func (c *connection) Prepare(sql string) (_ *sqlite3.Stmt, tail string, err error) {
	defer engine.RecoverCompileError(c.Conn, &err)
	return c.Conn.Prepare(sql)
}

// compileStatement also compiles the triggers, constraints and indexes that sql involves. It runs nothing.
func (c *connection) compileStatement(sql string) error {
	statement, _, err := c.Prepare(sql)
	if err != nil {
		return err
	}
	return statement.Close()
}

func (c *connection) executeStatement(sql string) (err error) {
	defer engine.RecoverCompileError(c.Conn, &err)
	return c.Exec(sql)
}

// setRestricted switches the two options that a tenant has and stock SQLite lacks.
func (c *connection) setRestricted(isRestricted bool) error {
	_, foreignKeysError := c.Config(sqlite3.DBCONFIG_ENABLE_FKEY, isRestricted)
	_, defensiveError := c.Config(sqlite3.DBCONFIG_DEFENSIVE, isRestricted)
	return errors.Join(foreignKeysError, defensiveError)
}

// getMessage removes the prefixes that the binding adds to SQLite's message.
func getMessage(err error) string {
	return strings.TrimPrefix(strings.TrimPrefix(err.Error(), "sqlite3: "), "SQL logic error: ")
}
