package importer

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"
	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const readWriteFlags = os.O_RDWR | os.O_CREATE

// fileSystem is a SQLite VFS with one database. It resolves no path, so SQL reaches
// only that file and unlinked temporary ones.
type fileSystem struct {
	database vfs.File
	options  Options
	// cause is the first I/O error, which SQLite reduces to a result code.
	cause error
}

func (s *fileSystem) Open(name string, flags sqlitevfs.OpenFlag) (sqlitevfs.File, sqlitevfs.OpenFlag, error) {
	if name == databaseName {
		return &databaseFile{volatileFile: volatileFile{file: &readaheadFile{File: s.database}, files: s}}, flags, nil
	}
	if name != "" && name != databaseName+"-journal" {
		return nil, flags, sqlite3.CANTOPEN
	}
	file, err := vfs.CreateUnlinkedFile(s.options.FS, filepath.Dir(s.database.Name()), "import-")
	if err != nil {
		return nil, flags, s.recordError(err)
	}
	return &volatileFile{file: file, files: s}, flags, nil
}

func (*fileSystem) Delete(string, bool) error                         { return nil }
func (*fileSystem) Access(string, sqlitevfs.AccessFlag) (bool, error) { return false, nil }
func (*fileSystem) FullPathname(name string) (string, error)          { return name, nil }

func (s *fileSystem) recordError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if s.cause == nil {
		s.cause = err
	}
	return sqlite3.IOERR
}

// volatileFile needs no lock and no fsync: it has one user, and a crash discards it.
type volatileFile struct {
	file  vfs.File
	files *fileSystem
}

func (f *volatileFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	return count, f.files.recordError(err)
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.file.WriteAt(data, offset)
	return count, f.files.recordError(err)
}

func (f *volatileFile) Size() (int64, error) {
	size, err := f.file.Size()
	return size, f.files.recordError(err)
}

func (f *volatileFile) Truncate(size int64) error      { return f.files.recordError(f.file.Truncate(size)) }
func (f *volatileFile) Close() error                   { return f.files.recordError(f.file.Close()) }
func (*volatileFile) Sync(sqlitevfs.SyncFlag) error    { return nil }
func (*volatileFile) Lock(sqlitevfs.LockLevel) error   { return nil }
func (*volatileFile) Unlock(sqlitevfs.LockLevel) error { return nil }
func (*volatileFile) CheckReservedLock() (bool, error) { return false, nil }
func (*volatileFile) SectorSize() int                  { return 512 }

func (*volatileFile) DeviceCharacteristics() sqlitevfs.DeviceCharacteristic {
	return sqlitevfs.IOCAP_SAFE_APPEND | sqlitevfs.IOCAP_SEQUENTIAL | sqlitevfs.IOCAP_POWERSAFE_OVERWRITE
}

// databaseFile presents a database in WAL mode as one with a rollback journal, and keeps its stored mode.
type databaseFile struct {
	volatileFile
	storedVersions []byte
}

func (f *databaseFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.volatileFile.ReadAt(buffer, offset)
	if offset == 0 && count >= HeaderSize {
		f.storedVersions = []byte{buffer[writeVersionOffset], buffer[readVersionOffset]}
		buffer[writeVersionOffset], buffer[readVersionOffset] = rollbackVersion, rollbackVersion
	}
	return count, err
}

func (f *databaseFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.volatileFile.WriteAt(data, offset)
	if err == nil && offset == 0 && f.storedVersions != nil {
		_, err = f.volatileFile.WriteAt(f.storedVersions, writeVersionOffset)
	}
	return count, err
}

// Close leaves the file to its owner.
func (*databaseFile) Close() error { return nil }
