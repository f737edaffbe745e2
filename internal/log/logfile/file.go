package logfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// A file starts with the magic number (4 bytes), the version (4), the log
// offset of its first frame (8) and xxh3-64 of those fields (8).
const (
	fileMagic      = "BBLF"
	fileVersion    = 1
	fileHeaderSize = 24
	fileNameFormat = "%012d.log"

	zeroFillStep = 512 << 10
)

var zeroBlock [zeroFillStep]byte

// file is one preallocated file of a Log.
type file struct {
	disk     vfs.FS
	path     string
	start    uint64
	capacity int64
}

func encodeFileHeader(start uint64) []byte {
	header := binary.BigEndian.AppendUint32([]byte(fileMagic), fileVersion)
	header = binary.BigEndian.AppendUint64(header, start)
	return binary.BigEndian.AppendUint64(header, xxh3.Hash(header))
}

// readFileHeader returns ok false for a file that was allocated but never used.
func readFileHeader(disk vfs.FS, path string) (result file, ok bool, err error) {
	handle, err := vfs.Open(disk, path)
	if err != nil {
		return file{}, false, err
	}
	defer handle.Close()
	size, err := handle.Size()
	if err != nil {
		return file{}, false, err
	}
	header := make([]byte, fileHeaderSize)
	if _, err := handle.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return file{}, false, err
	}
	if !bytes.HasPrefix(header, []byte(fileMagic)) || xxh3.Hash(header[:16]) != binary.BigEndian.Uint64(header[16:]) {
		return file{}, false, nil
	}
	if version := binary.BigEndian.Uint32(header[4:]); version != fileVersion {
		return file{}, false, fmt.Errorf("log file %s has version %d, expected %d", path, version, fileVersion)
	}
	return file{disk: disk, path: path, start: binary.BigEndian.Uint64(header[8:]), capacity: size}, true, nil
}

// allocateFile creates a durable file of capacity bytes. With zeroFill, later
// fdatasync calls on it change no file system metadata.
func allocateFile(disk vfs.FS, path string, capacity int64, zeroFill bool) (result file, err error) {
	handle, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return file{}, err
	}
	defer func() {
		if err = errors.Join(err, handle.Close()); err != nil {
			err = errors.Join(fmt.Errorf("allocate %d bytes for %s: %w", capacity, path, err), disk.Remove(path))
		}
	}()
	if err := handle.Allocate(vfs.ExtendSize, 0, capacity); err != nil {
		return file{}, err
	}
	for offset := int64(0); zeroFill && offset < capacity; offset += zeroFillStep {
		if _, err := handle.WriteAt(zeroBlock[:], offset); err != nil {
			return file{}, err
		}
		// Small flushes keep the device queue short for the commits that share it.
		if err := handle.Writeback(vfs.WaitAfter, offset, zeroFillStep); err != nil {
			return file{}, err
		}
	}
	if err := handle.Sync(); err != nil {
		return file{}, err
	}
	return file{disk: disk, path: path, capacity: capacity}, disk.Sync(filepath.Dir(path))
}

// readAt returns size bytes starting at the log offset from.
func (f file) readAt(from uint64, size int) ([]byte, error) {
	handle, err := vfs.Open(f.disk, f.path)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	data := make([]byte, size)
	if _, err := handle.ReadAt(data, f.getFileOffset(from)); err != nil {
		return nil, fmt.Errorf("read %d bytes at log offset %d from %s: %w", size, from, f.path, err)
	}
	return data, nil
}

// getFileOffset converts a log offset to a file offset.
func (f file) getFileOffset(offset uint64) int64 { return fileHeaderSize + int64(offset-f.start) }

// recoverEnd returns the end of the file's valid frames, and makes them durable.
func (f file) recoverEnd() (uint64, error) {
	frames, err := f.readAt(f.start, int(f.capacity-fileHeaderSize))
	if err != nil {
		return 0, err
	}
	return f.start + uint64(measureValidFrames(frames, f.start)), f.disk.Sync(f.path)
}
