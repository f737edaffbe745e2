package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sort"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// sectorSize is the unit that a disk writes either whole or not at all.
const sectorSize = 512

// listFiles returns the files whose first offset is known, in order. start is that of
// the log's first file ever. It removes only files that hold nothing but zeros.
func listFiles(disk vfs.FS, directory string, start uint64) (files []file, nextNumber uint64, err error) {
	entries, err := disk.ReadDir(directory)
	if err != nil {
		return nil, 0, err
	}
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &number); err != nil {
			continue
		}
		nextNumber = number + 1
		found, isValid, err := readFileHeader(disk, filepath.Join(directory, entry.Name()))
		if err == nil && !isValid {
			isValid, err = found.recoverStart(files, start)
		}
		if err != nil {
			// A starting node scans a sealed log while a peer's query loads it, and both remove its unused file.
			if current, listErr := disk.ReadDir(directory); listErr == nil && len(current) < len(entries) {
				return listFiles(disk, directory, start)
			}
			return nil, 0, err
		}
		if isValid {
			files = append(files, found)
		}
	}
	return files, nextNumber, nil
}

// recoverStart handles a file without a valid header. It removes an unused one, and otherwise reports
// whether it found the offset of the first frame, which that frame's checksum confirms.
func (f *file) recoverStart(predecessors []file, expectedStart uint64) (isFound bool, err error) {
	frames, err := f.readFrom(f.start)
	if err != nil {
		return false, err
	}
	if isZero(frames) {
		return false, f.disk.Remove(f.path)
	}
	if len(predecessors) > 0 {
		previous := predecessors[len(predecessors)-1]
		previousFrames, err := previous.readTail(previous.start)
		if err != nil {
			return false, err
		}
		expectedStart = previous.start + uint64(len(previousFrames))
	}
	for _, f.start = range []uint64{f.start, expectedStart} {
		if _, _, err := DecodeFrame(frames, f.start); err == nil {
			return true, nil
		}
	}
	slog.Warn("a log file has no valid header; its frames are unreadable", "path", f.path)
	return false, nil
}

// recoverEnd returns the end of the frames that follow the durable frame boundary from, and makes them durable.
// It writes them again: after a failed fsync the kernel keeps them readable, but a second fsync skips them.
func (f file) recoverEnd(from uint64) (end uint64, err error) {
	frames, err := f.readTail(from)
	if err != nil || len(frames) == 0 {
		return from, err
	}
	handle, err := f.disk.OpenFile(f.path, os.O_WRONLY)
	if err != nil {
		return 0, err
	}
	return from + uint64(len(frames)), errors.Join(f.writeFrames(handle, from, frames), handle.Close())
}

// readTail returns the frames that follow the frame boundary from.
// A torn write ends the log. A damaged frame does not: it counts, and reading it fails.
func (f file) readTail(from uint64) ([]byte, error) {
	frames, err := f.readFrom(from)
	if err != nil {
		return nil, err
	}
	length := 0
	for size := measureFrame(frames); size > 0; size = measureFrame(frames[length:]) {
		frame, offset := frames[length:length+size], from+uint64(length)
		if _, _, err := DecodeFrame(frame, offset); err != nil && mayBeTorn(frame, f.getFileOffset(offset)) {
			break
		}
		length += size
	}
	return frames[:length], nil
}

// FindNextFrame returns the offset of the first valid frame after the damaged one at offset, or End.
// The log must have no unsynced frames.
func (l *Log) FindNextFrame(offset uint64) (uint64, error) {
	l.mutex.Lock()
	files, end := l.files, l.endLocked()
	l.mutex.Unlock()
	index := sort.Search(len(files), func(i int) bool { return files[i].start > offset })
	if index < len(files) {
		end = files[index].start
	}
	if index == 0 {
		return end, nil
	}
	frames, err := files[index-1].readFrom(offset)
	if errors.Is(err, ErrCorruptFrame) {
		return end, nil
	}
	return min(end, offset+measureDamage(frames, offset, end)), err
}

// measureDamage returns the distance from the invalid first frame of frames, at offset, to a valid one or to end.
func measureDamage(frames []byte, offset, end uint64) uint64 {
	isBoundary := func(distance int) bool {
		_, _, err := DecodeFrame(frames[distance:], offset+uint64(distance))
		return err == nil || offset+uint64(distance) == end
	}
	// The size field is intact unless the damage is in it.
	if size := measureFrame(frames); size > 0 && isBoundary(size) {
		return uint64(size)
	}
	for distance := 1; distance < len(frames) && offset+uint64(distance) < end; distance++ {
		if measureFrame(frames[distance:]) > 0 && isBoundary(distance) {
			return uint64(distance)
		}
	}
	return end - offset
}

// mayBeTorn reports whether an interrupted write explains the invalid frame at fileOffset.
// Such a write leaves the file's initial zeros at the frame's end, or in one of its sectors.
func mayBeTorn(frame []byte, fileOffset int64) bool {
	if frame[len(frame)-1] == 0 {
		return true
	}
	for size := sectorSize - int(fileOffset%sectorSize); size < len(frame); frame, size = frame[size:], sectorSize {
		if isZero(frame[:size]) {
			return true
		}
	}
	return false
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
