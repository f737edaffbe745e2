package pagestore

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/fsutil"
)

// File names in a store's directory.
const (
	// DatabaseFileName is the SQLite file, which holds the checkpointed state.
	DatabaseFileName = "database.sqlite"

	hashSuffix      = ".hashes"
	journalFileName = "checkpoint.journal"
	temporaryPrefix = "pages-temporary-"
	snapshotPrefix  = "pages-view-"
	stateSuffix     = ".state"
	undoSuffix      = ".undo"
)

// fileSystem is every file operation of the package, so that tests can inject
// errors and power loss.
type fileSystem interface {
	OpenFile(path string, flag int) (file, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	ListNames(directory string) ([]string, error)
	SyncDirectory(directory string) error
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// Allocate reserves disk space without changing the file size.
	Allocate(offset, length int64) error
	// StartWriteback waits for the writeback that it last started, and starts
	// writing what has been written since. It makes nothing durable.
	StartWriteback() error
}

type osFileSystem struct{}

func (osFileSystem) OpenFile(path string, flag int) (file, error) {
	opened, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{opened}, nil
}

func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFileSystem) Remove(path string) error { return os.Remove(path) }

func (osFileSystem) SyncDirectory(directory string) error { return fsutil.Sync(directory) }

func (osFileSystem) ListNames(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }

// directory is a store's directory on a fileSystem.
type directory struct {
	files fileSystem
	path  string
}

func (d directory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) openFile(name string, flag int) (file, error) {
	return d.files.OpenFile(d.joinPath(name), os.O_RDWR|flag)
}

func (d directory) removeFile(name string) error {
	if err := d.files.Remove(d.joinPath(name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) syncEntries() error { return d.files.SyncDirectory(d.path) }

// moveFile durably renames sourcePath to name.
func (d directory) moveFile(sourcePath, name string) error {
	if err := d.files.Rename(sourcePath, d.joinPath(name)); err != nil {
		return err
	}
	return d.syncEntries()
}

// replaceFile atomically and durably sets the content of name.
func (d directory) replaceFile(name string, content []byte) error {
	temporaryName := generateTemporaryName()
	temporary, err := d.openFile(temporaryName, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	defer temporary.Close()
	if _, err = temporary.WriteAt(content, 0); err == nil {
		err = temporary.Sync()
	}
	if err == nil {
		err = d.moveFile(temporary.Name(), name)
	}
	if err != nil {
		return errors.Join(err, d.removeFile(temporaryName))
	}
	return nil
}

func generateTemporaryName() string { return temporaryPrefix + rand.Text() }

// A batch of unsynced writes ends at either limit.
const (
	writebackBytes  = 1 << 20
	writebackWrites = 64
)

// writebackPacer submits a file's writes to the disk in small batches. Otherwise
// one fsync queues them all, and the node log's fsync waits behind them.
type writebackPacer struct {
	byteCount, writeCount int
}

func (p *writebackPacer) recordWrite(target file, byteCount int) error {
	p.byteCount += byteCount
	p.writeCount++
	if p.byteCount < writebackBytes && p.writeCount < writebackWrites {
		return nil
	}
	*p = writebackPacer{}
	return target.StartWriteback()
}
