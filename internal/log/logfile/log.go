package logfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// cachedTailSize is the amount of synced data that stays in memory for readers.
	cachedTailSize = 128 << 10
	tailGrowth     = 512 << 10
)

// Log is a directory of log files. It is safe for concurrent use.
type Log struct {
	disk vfs.FS

	mutex sync.Mutex
	files []file
	start uint64
	// tail holds the frames from tailStart to the end. Its bytes are never
	// overwritten, so readers may keep slices of it.
	tail      []byte
	tailStart uint64
	err       error

	allocator *allocator
	endRecord *endRecord
	syncMutex sync.Mutex
	active    vfs.File // the last of files once it has been written; guarded by syncMutex
	synced    uint64   // guarded by syncMutex
}

// Open opens or creates the log in directory and drops a torn tail. An empty
// log begins at the offset start. Damage does not shorten the log: End covers
// every frame that is known to have been fsynced, and ReadFrames fails at a damaged one.
func Open(disk vfs.FS, directory string, start uint64) (*Log, error) {
	if err := vfs.CreateDirectory(disk, directory); err != nil {
		return nil, err
	}
	files, nextNumber, err := listFiles(disk, directory, start)
	if err != nil {
		return nil, err
	}
	recordedEnd, err := readEndRecord(disk, directory)
	if err != nil {
		return nil, err
	}
	end := max(start, recordedEnd)
	if len(files) > 0 {
		last := files[len(files)-1]
		start = files[0].start
		if end, err = last.recoverEnd(max(last.start, recordedEnd)); err != nil {
			return nil, err
		}
	}
	return &Log{
		disk: disk, files: files, start: start, tailStart: end, synced: end,
		allocator: &allocator{disk: disk, directory: directory, nextNumber: nextNumber},
		endRecord: &endRecord{disk: disk, directory: directory},
	}, nil
}

// Directory returns the directory that was passed to Open.
func (l *Log) Directory() string { return l.allocator.directory }

// Start returns the offset of the first retained frame.
func (l *Log) Start() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.start
}

// End returns the offset after the last frame, synced or not.
func (l *Log) End() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.endLocked()
}

func (l *Log) endLocked() uint64 { return l.tailStart + uint64(len(l.tail)) }

// Size returns the number of retained frame bytes.
func (l *Log) Size() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(l.endLocked() - l.start)
}

// GetAllocationError returns the ErrAllocation with which Append would fail now, or nil.
func (l *Log) GetAllocationError() error { return l.allocator.checkSpace() }

// Append adds a frame in memory. While the next file cannot be allocated it
// returns ErrAllocation, which leaves the log usable.
func (l *Log) Append(payload []byte) (offset, end uint64, err error) {
	if len(payload) == 0 || len(payload) > MaxPayloadSize {
		return 0, 0, fmt.Errorf("log payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadSize)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.reserveLocked(frameHeaderSize + len(payload)); err != nil {
		return 0, 0, err
	}
	offset = l.endLocked()
	l.tail = appendFrame(l.tail, offset, payload)
	return offset, l.endLocked(), nil
}

// AppendFrames adds frames that ReadFrames of another copy returned for the offset End.
func (l *Log) AppendFrames(frames []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if valid := MeasureValidFrames(frames, l.endLocked()); valid != len(frames) {
		return fmt.Errorf("%w at offset %d", ErrCorruptFrame, l.endLocked()+uint64(valid))
	}
	if err := l.reserveLocked(len(frames)); err != nil {
		return err
	}
	l.tail = append(l.tail, frames...)
	return nil
}

func (l *Log) reserveLocked(size int) error {
	if l.err != nil {
		return l.err
	}
	if err := l.allocator.checkSpace(); err != nil {
		return err
	}
	if cap(l.tail)-len(l.tail) < size {
		l.tail = slices.Grow(l.tail, max(4*size, tailGrowth))
	}
	return nil
}

// ReadFrames returns valid frames starting at from: as many as fit maxBytes,
// and at least one unless from is End. The caller must not modify them.
func (l *Log) ReadFrames(from uint64, maxBytes int) ([]byte, error) {
	l.mutex.Lock()
	start, tail, tailStart, files := l.start, l.tail, l.tailStart, l.files
	l.mutex.Unlock()
	end := tailStart + uint64(len(tail))
	switch {
	case from < start || from > end:
		return nil, fmt.Errorf("log offset %d is outside the retained range %d to %d", from, start, end)
	case from == end:
		return nil, nil
	case from >= tailStart:
		return cutFrames(tail[from-tailStart:], from, maxBytes)
	}
	frames, err := readStoredFrames(files, from, int(tailStart-from), maxBytes)
	if err != nil && from < l.Start() {
		return nil, fmt.Errorf("log offset %d was trimmed during the read", from)
	}
	return frames, err
}

// readStoredFrames is ReadFrames for the storedSize bytes from the offset from on that only files hold.
func readStoredFrames(files []file, from uint64, storedSize, maxBytes int) ([]byte, error) {
	index := sort.Search(len(files), func(i int) bool { return files[i].start > from }) - 1
	if index < 0 || files[index].getFileOffset(from) >= files[index].capacity {
		return nil, fmt.Errorf("%w at offset %d: no file holds it", ErrCorruptFrame, from)
	}
	source := files[index]
	// The cached tail may start inside a frame.
	available := min(storedSize+frameHeaderSize+MaxPayloadSize, int(source.capacity-source.getFileOffset(from)))
	data, err := source.readAt(from, min(available, maxBytes))
	if err == nil && measureFrame(data) == 0 {
		data, err = source.readAt(from, min(available, frameHeaderSize+MaxPayloadSize))
	}
	if err == nil {
		data, err = cutFrames(data, from, min(maxBytes, storedSize))
	}
	if err != nil {
		return nil, err
	}
	size := MeasureValidFrames(data, from)
	if size == 0 {
		return nil, fmt.Errorf("%w at offset %d of %s", ErrCorruptFrame, from, source.path)
	}
	return data[:size:size], nil
}

func cutFrames(data []byte, from uint64, maxBytes int) ([]byte, error) {
	size := max(measureFrame(data), measureFrames(data, maxBytes))
	if size == 0 {
		return nil, fmt.Errorf("%w at offset %d", ErrCorruptFrame, from)
	}
	return data[:size:size], nil
}

// TrimBefore removes the files whose frames all lie below offset. The last file stays.
func (l *Log) TrimBefore(offset uint64) error {
	l.mutex.Lock()
	count := 0
	for count+1 < len(l.files) && l.files[count+1].start <= offset {
		count++
	}
	removed := l.files[:count]
	if count > 0 {
		l.files = l.files[count:]
		l.start = l.files[0].start
	}
	l.mutex.Unlock()
	for _, obsolete := range removed {
		if err := l.disk.Remove(obsolete.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// Otherwise a power loss may bring this file back without its successor, which leaves a hole in the log.
		if err := l.disk.Sync(l.Directory()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// RemoveFiles removes the directory of a closed log. After a crash, what remains is a shorter log without damage.
func (l *Log) RemoveFiles() error {
	err := l.TrimBefore(l.End())
	if err == nil {
		err = errors.Join(l.disk.RemoveAll(filepath.Join(l.Directory(), endRecordName)), l.disk.Sync(l.Directory()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.disk.RemoveAll(l.Directory())
}

// Close ends appending and discards nothing that Sync has returned. Reads and
// TrimBefore remain possible.
func (l *Log) Close() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.setError(os.ErrClosed)
	l.endRecord.writeEnd()
	return errors.Join(l.closeActive(), l.allocator.removeSpare())
}

func (l *Log) setError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = err
}
