package importer

import "bilberry.dev/bilberry/internal/base/vfs"

const readaheadBytes = 128 << 10

// readaheadFile serves consecutive reads from one buffer, because a system call for each page
// is half the time of a check. It is not safe for concurrent use, and sees only its own writes.
type readaheadFile struct {
	vfs.File
	buffer       []byte
	bufferOffset int64
	// nextOffsets has the ends of the last two reads of File, since an interior page interrupts a series of leaves.
	nextOffsets [2]int64
}

func (f *readaheadFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.copyBuffered(data, offset) {
		return len(data), nil
	}
	end := offset + int64(len(data))
	if offset > 0 && (offset == f.nextOffsets[0] || offset == f.nextOffsets[1]) {
		if f.buffer == nil {
			f.buffer = make([]byte, readaheadBytes)
		}
		// If the error concerns data, the next read meets it again.
		count, _ := f.File.ReadAt(f.buffer[:readaheadBytes], offset)
		f.buffer, f.bufferOffset, end = f.buffer[:count], offset, offset+int64(count)
	}
	f.nextOffsets = [2]int64{end, f.nextOffsets[0]}
	if f.copyBuffered(data, offset) {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

func (f *readaheadFile) copyBuffered(data []byte, offset int64) bool {
	start := offset - f.bufferOffset
	return start >= 0 && start+int64(len(data)) <= int64(len(f.buffer)) && copy(data, f.buffer[start:]) > 0
}

func (f *readaheadFile) WriteAt(data []byte, offset int64) (int, error) {
	f.buffer = f.buffer[:0]
	return f.File.WriteAt(data, offset)
}

func (f *readaheadFile) Truncate(size int64) error {
	f.buffer = f.buffer[:0]
	return f.File.Truncate(size)
}
