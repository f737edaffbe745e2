package engine

import (
	"strconv"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

const mainFileName = "main"

var fileSystemCount atomic.Uint64

// fileSystem is the VFS of one connection. It resolves no path, so SQL cannot
// reach any file but the page store and anonymous temporary files.
type fileSystem struct {
	name      string
	main      mainFile
	watchdog  watchdog
	owner     resource.Owner // of the descriptors of temporary files
	getTask   func() *timeslice.Task
	journal   tempFile // reused by every transaction, with its buffer
	tempBytes int64    // total size of the open temporary files
	// extraTempBytes is Maintenance.TempBytes.
	extraTempBytes int64
	// tempSpace covers the temporary files that are on disk, whose total size is diskBytes.
	tempSpace                *resource.Reservation
	diskBytes, reservedBytes int64
	// cause is the first error of the current statement, which SQLite reduces to a result code.
	cause     error
	hasFailed bool // an I/O error occurred in the current write transaction
}

func registerFileSystem(database *Database) *fileSystem {
	files := &fileSystem{name: "bilberry-" + strconv.FormatUint(fileSystemCount.Add(1), 10)}
	files.main = newMainFile(database, files)
	files.journal.files = files
	files.tempSpace = database.options.Disk.NewReservation(database.options.Owner)
	vfs.Register(files.name, files)
	return files
}

// Open implements vfs.VFS.
func (s *fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch name {
	case mainFileName:
		return &s.main, flags, nil
	case mainFileName + "-journal":
		return &s.journal, flags, nil
	case "":
		return &tempFile{files: s}, flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN
}

// Delete implements vfs.VFS. Closing the journal has already discarded it.
func (*fileSystem) Delete(string, bool) error { return nil }

// Access implements vfs.VFS. There is never a hot journal or a WAL file.
func (*fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }

// FullPathname implements vfs.VFS.
func (*fileSystem) FullPathname(name string) (string, error) { return name, nil }

// recordError keeps err for the statement's result and returns the code for SQLite.
func (s *fileSystem) recordError(err error) error {
	if err == nil {
		return nil
	}
	if s.cause == nil {
		s.cause = err
	}
	s.hasFailed = true
	return sqlite3.IOERR
}

// volatileFile implements the vfs.File methods that concern durability and
// crash recovery, both of which belong to the node log.
type volatileFile struct{}

func (volatileFile) Sync(vfs.SyncFlag) error          { return nil }
func (volatileFile) CheckReservedLock() (bool, error) { return false, nil }
func (volatileFile) SectorSize() int                  { return 512 }

func (volatileFile) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_SAFE_APPEND | vfs.IOCAP_SEQUENTIAL | vfs.IOCAP_POWERSAFE_OVERWRITE
}
