// Package application is the writer of a benchmark whose databases are local SQLite files.
package application

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// Extension ends the name of every database file.
const Extension = ".sqlite"

// setupSQL is the usual configuration of an application in WAL mode. The query makes SQLite create the WAL index.
const setupSQL = "PRAGMA busy_timeout = 5000; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; SELECT count(*) FROM sqlite_schema"

// Database is the only connection to one file.
type Database struct {
	Path string
	// OnCommit, if set before the first transaction, runs after each commit and before the next transaction.
	OnCommit func() error

	mutex       sync.Mutex
	connection  *workload.Database
	commitCount uint64
	durations   *measure.Histogram
}

func (d *Database) commitTransaction(statements []workload.Statement) (commitNumber uint64, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start := time.Now()
	for _, statement := range slices.Concat([]workload.Statement{{SQL: "BEGIN IMMEDIATE"}}, statements, []workload.Statement{{SQL: "COMMIT"}}) {
		if err := d.connection.ExecuteStatement(statement); err != nil {
			if !d.connection.GetAutocommit() {
				err = errors.Join(err, d.connection.Exec("ROLLBACK"))
			}
			return 0, err
		}
	}
	if d.commitCount++; d.durations != nil {
		d.durations.Record(time.Since(start))
	}
	if d.OnCommit != nil {
		return d.commitCount, d.OnCommit()
	}
	return d.commitCount, nil
}

// RecordDurations adds the time from BEGIN to the end of COMMIT of each later transaction to durations. Nil ends that.
func (d *Database) RecordDurations(durations *measure.Histogram) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.durations = durations
}

// GetCommitCount returns the number of commits since the file was added.
func (d *Database) GetCommitCount() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.commitCount
}

// Close checkpoints the WAL, unless another process has the file open. It may be repeated.
func (d *Database) Close() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.connection != nil {
		err, d.connection = d.connection.Close(), nil
	}
	return err
}

// Files is the set of databases in one directory. It is safe for concurrent use.
type Files struct {
	Directory string

	mutex     sync.RWMutex
	databases map[string]*Database
}

// NewFiles returns an empty set.
func NewFiles(directory string) *Files {
	return &Files{Directory: directory, databases: map[string]*Database{}}
}

// AddFile moves the database at path into the directory and opens it.
func (f *Files) AddFile(tenant, path string) (_ *Database, err error) {
	added := &Database{Path: filepath.Join(f.Directory, tenant+Extension)}
	if err := errors.Join(os.MkdirAll(f.Directory, 0o700), os.Rename(path, added.Path)); err != nil {
		return nil, err
	}
	if added.connection, err = workload.OpenDatabase(added.Path, setupSQL); err != nil {
		return nil, fmt.Errorf("open %s: %w", tenant, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.databases[tenant] = added
	return added, nil
}

// GetDatabase returns nil for a tenant that was not added.
func (f *Files) GetDatabase(tenant string) *Database {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.databases[tenant]
}

// ListTenants returns the sorted names.
func (f *Files) ListTenants() []string {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return slices.Sorted(maps.Keys(f.databases))
}

// Commit runs statements as one transaction, and returns its number. The first is 1.
func (f *Files) Commit(_ context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	return f.GetDatabase(tenant).commitTransaction(statements)
}

// Close closes every database.
func (f *Files) Close() (err error) {
	for _, tenant := range f.ListTenants() {
		err = errors.Join(err, f.GetDatabase(tenant).Close())
	}
	return err
}
