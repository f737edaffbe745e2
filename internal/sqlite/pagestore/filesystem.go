package pagestore

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// File names in a store's directory.
const (
	// DatabaseFileName is the SQLite file, which holds the checkpointed state.
	DatabaseFileName = "database.sqlite"

	hashSuffix      = ".hashes"
	sparseFileName  = DatabaseFileName + ".sparse"
	journalFileName = "checkpoint.journal"
	temporaryPrefix = "pages-temporary-"
	snapshotPrefix  = "pages-view-"
	stateSuffix     = ".state"
	undoSuffix      = ".undo"
)

// directory is a store's directory.
type directory struct {
	files vfs.FS
	path  string
}

func (d directory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) openFile(name string, flag int) (vfs.File, error) {
	return d.files.OpenFile(d.joinPath(name), os.O_RDWR|flag)
}

func (d directory) readFile(name string) ([]byte, error) {
	opened, err := d.openFile(name, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	size, err := opened.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	return data, readStored(opened, data, 0)
}

func (d directory) removeFile(name string) error {
	if err := d.files.Remove(d.joinPath(name)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) listNames() ([]string, error) {
	entries, err := d.files.ReadDir(d.path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d directory) syncEntries() error { return d.files.Sync(d.path) }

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

// minWritebackBytes exceeds a page, so that a read on demand does not wait for the disk.
const minWritebackBytes = 128 << 10

// writebackPacer submits a file's writes to the disk in small batches. Otherwise
// one fsync queues them all, and the node log's fsync waits behind them.
type writebackPacer struct {
	byteCount, writeCount int
}

func (p *writebackPacer) recordWrite(target vfs.File, byteCount int) error {
	p.byteCount += byteCount
	p.writeCount++
	if p.byteCount < writebackBytes && p.writeCount < writebackWrites {
		return nil
	}
	*p = writebackPacer{}
	return vfs.IgnoreUnsupported(target.Writeback(vfs.WaitBefore, 0, 0))
}
