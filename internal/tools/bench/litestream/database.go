package litestream

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/tools/workload"
)

// The sizes and offsets of SQLite's WAL and WAL-index formats.
const (
	walHeaderBytes      = 32
	walFrameHeaderBytes = 24
	walIndexFrameOffset = 16
	walIndexSaltOffset  = 32
	walIndexHeaderBytes = 48
)

// recommendedPragmasSQL is the usual configuration of an application that runs beside Litestream.
const recommendedPragmasSQL = "PRAGMA busy_timeout = 5000; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL"

// database is an application's connection to one file.
type database struct {
	path      string
	positions positionTracker

	writeMutex sync.Mutex
	connection *workload.Database
	walIndex   *os.File
}

func openDatabase(path string) (*database, error) {
	// The query makes SQLite create the WAL index.
	connection, err := workload.OpenDatabase(path, recommendedPragmasSQL+"; SELECT count(*) FROM sqlite_schema")
	if err != nil {
		return nil, err
	}
	walIndex, err := os.Open(path + "-shm")
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &database{path: path, connection: connection, walIndex: walIndex}, nil
}

func (d *database) close() error { return errors.Join(d.connection.Close(), d.walIndex.Close()) }

func (d *database) commitTransaction(statements []workload.Statement) (uint64, error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	for _, statement := range slices.Concat([]workload.Statement{{SQL: "BEGIN IMMEDIATE"}}, statements, []workload.Statement{{SQL: "COMMIT"}}) {
		if err := d.connection.ExecuteStatement(statement); err != nil {
			if !d.connection.GetAutocommit() {
				err = errors.Join(err, d.connection.Exec("ROLLBACK"))
			}
			return 0, err
		}
	}
	var header [walIndexHeaderBytes]byte
	if _, err := d.walIndex.ReadAt(header[:], 0); err != nil {
		return 0, err
	}
	return d.positions.recordCommit(walPosition{
		salt:       binary.BigEndian.Uint64(header[walIndexSaltOffset:]),
		frameCount: int64(binary.NativeEndian.Uint32(header[walIndexFrameOffset:])),
		time:       time.Now(),
	}), nil
}
