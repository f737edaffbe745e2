package engine

import (
	"errors"
	"fmt"
	"io"

	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// tempMemoryBytes is the size above which a temporary file moves to disk.
	tempMemoryBytes = 2 << 20
	// retainedJournalBytes bounds the buffer that an idle connection keeps.
	retainedJournalBytes = 256 << 10
	// tempBytesPerDatabaseByte covers VACUUM: a copy, a journal and sorter runs.
	tempBytesPerDatabaseByte = 4
)

// tempFile is a rollback journal, statement journal, sorter run or temporary
// database. It lives in memory until it exceeds tempMemoryBytes, then in an unlinked file.
type tempFile struct {
	volatileFile
	files  *fileSystem
	size   int64
	memory []byte
	disk   vfs.File
}

func (f *tempFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= f.size {
		return 0, io.EOF
	}
	count := int(min(int64(len(buffer)), f.size-offset))
	if f.disk == nil {
		copy(buffer, f.memory[offset:])
	} else if _, err := f.disk.ReadAt(buffer[:count], offset); err != nil {
		return 0, f.files.recordError(err)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *tempFile) WriteAt(data []byte, offset int64) (int, error) {
	f.files.getTask().Poll() // The sorter merges its runs within one instruction.
	if end := offset + int64(len(data)); end > f.size {
		if err := f.grow(end); err != nil {
			return 0, f.files.recordError(err)
		}
	}
	if f.disk == nil {
		return copy(f.memory[offset:], data), nil
	}
	count, err := f.disk.WriteAt(data, offset)
	return count, f.files.recordError(err)
}

func (f *tempFile) grow(size int64) error {
	main := &f.files.main
	limit := main.database.options.Limits.MaxTempBytes + tempBytesPerDatabaseByte*main.getByteCount()
	// The size of the database bounds the rollback journal, so limit does not apply to it.
	if f != &f.files.journal && f.files.tempBytes+size-f.size > limit {
		return newError(CodeFull, "temporary files exceed the limit of %d bytes", limit)
	}
	if f.disk == nil && size > tempMemoryBytes {
		if err := f.spill(main.database.options.FS, main.database.options.TempDirectory); err != nil {
			return fmt.Errorf("create a temporary file: %w", err)
		}
	}
	if f.disk == nil {
		f.memory = append(f.memory, make([]byte, size-f.size)...)
	} else if err := f.checkFreeSpace(size); err != nil {
		return err
	}
	f.setSize(size)
	return nil
}

// checkFreeSpace measures the disk once for each tempMemoryBytes by which the file grows.
func (f *tempFile) checkFreeSpace(size int64) error {
	options := &f.files.main.database.options
	reserve := options.Limits.MinFreeDiskBytes
	if reserve == 0 || (size-1)/tempMemoryBytes == (f.size-1)/tempMemoryBytes {
		return nil
	}
	freeBytes, err := options.FS.ReadFreeBytes(options.TempDirectory)
	if err == nil && freeBytes-tempMemoryBytes < reserve {
		return newError(CodeFull, "a temporary file cannot grow: the node's disk has %d bytes free (min_free_disk_bytes %d)", freeBytes, reserve)
	}
	return err
}

func (f *tempFile) spill(files vfs.FS, directory string) error {
	if err := vfs.MkdirAll(files, directory); err != nil {
		return err
	}
	disk, err := vfs.CreateUnlinkedFile(files, directory, "sqlite-")
	if err != nil {
		return err
	}
	if _, err := disk.Write(f.memory); err != nil {
		return errors.Join(err, disk.Close())
	}
	f.disk, f.memory = disk, nil
	return nil
}

func (f *tempFile) setSize(size int64) {
	f.files.tempBytes += size - f.size
	f.size = size
}

// Truncate only shrinks: SQLite extends its temporary files by writing.
func (f *tempFile) Truncate(size int64) error {
	f.setSize(min(size, f.size))
	if f.disk != nil {
		return f.files.recordError(f.disk.Truncate(f.size))
	}
	f.memory = f.memory[:f.size]
	return nil
}

func (f *tempFile) Close() error {
	if f.disk != nil {
		_ = f.disk.Close() // the content is discarded, so a write-back error does not matter
		f.disk = nil
	}
	if cap(f.memory) > retainedJournalBytes {
		f.memory = nil
	}
	return f.Truncate(0)
}

func (f *tempFile) Size() (int64, error)           { return f.size, nil }
func (*tempFile) Lock(sqlitevfs.LockLevel) error   { return nil }
func (*tempFile) Unlock(sqlitevfs.LockLevel) error { return nil }
