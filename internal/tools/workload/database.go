package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
)

// Database is a connection of stock SQLite to a local file. It is not safe for concurrent use.
type Database struct {
	*sqlite3.Conn
	prepared map[string]*sqlite3.Stmt
}

// OpenDatabase opens or creates the file at path and runs setupSQL.
func OpenDatabase(path, setupSQL string) (*Database, error) {
	connection, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READWRITE|sqlite3.OPEN_CREATE)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	if err := errors.Join(fts5.Register(connection), connection.Exec(setupSQL)); err != nil {
		return nil, errors.Join(fmt.Errorf("configure %s: %w", path, err), connection.Close())
	}
	return &Database{Conn: connection, prepared: map[string]*sqlite3.Stmt{}}, nil
}

// ExecuteStatement runs statement, which is compiled only the first time.
func (d *Database) ExecuteStatement(statement Statement) (err error) {
	prepared := d.prepared[statement.SQL]
	if prepared == nil {
		if prepared, _, err = d.Prepare(statement.SQL); err != nil {
			return err
		}
		d.prepared[statement.SQL] = prepared
	}
	for index, argument := range statement.Arguments {
		if text, isText := argument.(string); isText {
			err = prepared.BindText(index+1, text)
		} else {
			err = prepared.BindInt64(index+1, argument.(int64))
		}
		if err != nil {
			return err
		}
	}
	return prepared.Exec()
}

// Close closes the connection.
func (d *Database) Close() error {
	for _, prepared := range d.prepared {
		_ = prepared.Close() // It repeats the error of the last execution.
	}
	return d.Conn.Close()
}

// BuildFile writes the initial database of tenant to path, which must not exist.
func BuildFile(ctx context.Context, tenant Tenant, path string) (err error) {
	definition := tenant.Workload
	database, err := OpenDatabase(path, fmt.Sprintf(
		"PRAGMA page_size = %d; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -16384; %s; %s; BEGIN",
		definition.PageSize, definition.tableSQL, createEventsSQL))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	g := newGenerator(tenant.countRows())
	g.source.Seed(tenant.Seed, 0)
	for index := range g.rowCount {
		if err := errors.Join(ctx.Err(), database.ExecuteStatement(definition.buildRow(g, index+1))); err != nil {
			return fmt.Errorf("build %s: %w", path, err)
		}
	}
	return database.Exec(definition.indexSQL + "; COMMIT")
}

// CountEvents returns how often each sequence number from firstSequence on occurs in the database at path.
func CountEvents(path string, firstSequence int64) (counts EventCounts, err error) {
	database, err := OpenDatabase(path, "PRAGMA query_only = ON")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	query, _, err := database.Prepare("SELECT sequence FROM events WHERE sequence >= ?")
	if err != nil {
		return nil, err
	}
	counts = EventCounts{}
	for err = query.BindInt64(1, firstSequence); err == nil && query.Step(); {
		counts.AddEvents(query.ColumnInt64(0))
	}
	return counts, errors.Join(err, query.Err(), query.Close())
}
