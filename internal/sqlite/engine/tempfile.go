package engine

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// tempMemoryBytes is the size above which a temporary file moves to disk.
	tempMemoryBytes = 2 << 20
	// The buffers of a connection's temporary files take at most 1/tempMemoryDivisor of Limits.MemoryBytes.
	tempMemoryDivisor = 4
	// retainedJournalBytes bounds the buffer that an idle connection keeps.
	retainedJournalBytes = 256 << 10
	// smallTempBytes of temporary files are available to a tenant that may no longer grow.
	smallTempBytes = 8 << 20
	// tempBytesPerDatabaseByte covers VACUUM: a copy, a journal and sorter runs.
	tempBytesPerDatabaseByte = 4
)

// tempFile is a rollback journal, statement journal, sorter run or temporary
// database. It lives in memory until growBuffer refuses, then in an unlinked file.
type tempFile struct {
	volatileFile
	files      *fileSystem
	size       int64
	memory     []byte
	disk       vfs.File
	descriptor *resource.Reservation // for disk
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
	previousSize := f.size
	if end := offset + int64(len(data)); end > f.size {
		if err := f.grow(end); err != nil {
			return 0, f.files.recordError(err)
		}
	}
	if f.disk == nil {
		clear(f.memory[min(previousSize, offset):offset])
		return copy(f.memory[offset:], data), nil
	}
	count, err := f.disk.WriteAt(data, offset)
	return count, f.files.recordError(err)
}

func (f *tempFile) grow(size int64) error {
	main := &f.files.main
	limit := main.database.options.Limits.MaxTempBytes + f.files.extraTempBytes + tempBytesPerDatabaseByte*main.getByteCount()
	// The size of the database bounds the rollback journal, so limit does not apply to it.
	if f != &f.files.journal && f.files.tempBytes+size-f.size > limit {
		return newError(CodeFull, "temporary files exceed the limit of %d bytes", limit)
	}
	if f.disk != nil || !f.growBuffer(size) {
		if err := f.files.reserveTempSpace(size - f.getDiskSize()); err != nil {
			return err
		}
		if err := f.spill(main.database.options); err != nil {
			return fmt.Errorf("create a temporary file: %w", err)
		}
	}
	f.setSize(size)
	return nil
}

// growBuffer extends the file's memory to size, and reports whether the limits and the connection's allowance permit
// that. The caller must overwrite the new bytes, which may be those of another tenant.
func (f *tempFile) growBuffer(size int64) bool {
	if oldCapacity := int64(cap(f.memory)); size > oldCapacity {
		sizeClass := bits.Len64(uint64(size - 1))
		limit := f.files.main.database.options.Limits.MemoryBytes / tempMemoryDivisor
		if size > tempMemoryBytes || !f.files.watchdog.chargeBuffer(1<<sizeClass-oldCapacity, limit) {
			return false
		}
		larger := append(takeTempBuffer(sizeClass), f.memory...)
		recycleTempBuffer(f.memory)
		f.memory = larger
	}
	f.memory = f.memory[:size]
	return true
}

func (f *tempFile) releaseBuffer() {
	f.files.watchdog.releaseBuffer(int64(cap(f.memory)))
	recycleTempBuffer(f.memory)
	f.memory = nil
}

// tempBufferPools has a pool for each capacity, indexed by its binary logarithm.
var tempBufferPools [64]sync.Pool

func takeTempBuffer(sizeClass int) []byte {
	if recycled, ok := tempBufferPools[sizeClass].Get().(*[]byte); ok {
		return (*recycled)[:0]
	}
	return make([]byte, 0, 1<<sizeClass)
}

func recycleTempBuffer(buffer []byte) {
	if cap(buffer) > 0 {
		tempBufferPools[bits.TrailingZeros(uint(cap(buffer)))].Put(new(buffer))
	}
}

func (f *tempFile) getDiskSize() int64 {
	if f.disk == nil {
		return 0
	}
	return f.size
}

// reserveTempSpace reserves addedBytes more on disk, in steps of tempMemoryBytes.
func (s *fileSystem) reserveTempSpace(addedBytes int64) error {
	if s.diskBytes+addedBytes <= s.reservedBytes {
		return nil
	}
	main, neededBytes, priority := &s.main, s.diskBytes+addedBytes+tempMemoryBytes, resource.Normal
	switch isWriting := main.transaction != nil; {
	case isWriting && main.isDeleting:
		priority = resource.Critical
	case neededBytes <= smallTempBytes, isWriting && neededBytes <= 2*main.getByteCount():
		// A journal or the copy that VACUUM makes is bounded by the database, and ends with the transaction.
		priority = resource.High
	}
	s.tempSpace.Record(s.reservedBytes, s.diskBytes)
	reserve := func() error { return s.tempSpace.ResizeWithPriority(priority, neededBytes) }
	var err error
	if main.transaction != nil {
		err = main.database.store.ReserveForWriter(reserve)
	} else {
		err = reserve()
	}
	if err != nil {
		return newError(CodeFull, "a temporary file cannot grow: %s", err.Error())
	}
	s.reservedBytes = neededBytes
	return nil
}

// releaseTempSpace releases what the files on disk do not occupy.
func (s *fileSystem) releaseTempSpace() {
	if s.reservedBytes != s.diskBytes {
		s.reservedBytes = s.diskBytes
		s.tempSpace.Record(s.diskBytes, s.diskBytes)
	}
}

// spill moves the file to disk, unless it is there.
func (f *tempFile) spill(options Options) (err error) {
	if f.disk != nil {
		return nil
	}
	if f.descriptor, err = options.Descriptors.Reserve(f.files.owner, 1); err != nil {
		return err
	}
	defer func() {
		if f.disk == nil {
			f.descriptor.Release()
		}
	}()
	if err := vfs.MkdirAll(options.FS, options.TempDirectory); err != nil {
		return err
	}
	disk, err := vfs.CreateUnlinkedFile(options.FS, options.TempDirectory, "sqlite-")
	if err != nil {
		return err
	}
	if _, err := disk.Write(f.memory); err != nil {
		return errors.Join(err, disk.Close())
	}
	f.disk = disk
	f.releaseBuffer()
	f.files.diskBytes += f.size
	return nil
}

func (f *tempFile) setSize(size int64) {
	f.files.tempBytes += size - f.size
	if f.disk != nil {
		f.files.diskBytes += size - f.size
	}
	f.size = size
}

// Truncate only shrinks: SQLite extends its temporary files by writing.
func (f *tempFile) Truncate(size int64) error {
	f.setSize(min(size, f.size))
	defer f.files.releaseTempSpace()
	if f.disk != nil {
		return f.files.recordError(f.disk.Truncate(f.size))
	}
	f.memory = f.memory[:f.size]
	return nil
}

func (f *tempFile) Close() error {
	if f.disk != nil {
		_ = f.disk.Close() // the content is discarded, so a write-back error does not matter
		f.descriptor.Release()
		f.setSize(0)
		f.disk = nil
	}
	err := f.Truncate(0)
	if f != &f.files.journal || cap(f.memory) > retainedJournalBytes {
		f.releaseBuffer()
	}
	return err
}

func (f *tempFile) Size() (int64, error)           { return f.size, nil }
func (*tempFile) Lock(sqlitevfs.LockLevel) error   { return nil }
func (*tempFile) Unlock(sqlitevfs.LockLevel) error { return nil }
