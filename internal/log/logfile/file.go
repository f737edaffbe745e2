package logfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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

	zeroFillStep    = 512 << 10
	maxReadAttempts = 3
)

var zeroBlock [zeroFillStep]byte

// file is one preallocated file of a Log.
type file struct {
	disk     vfs.FS
	path     string
	start    uint64
	capacity int64
}

func encodeHeader(magic string, offset uint64) []byte {
	header := binary.BigEndian.AppendUint32([]byte(magic), fileVersion)
	header = binary.BigEndian.AppendUint64(header, offset)
	return binary.BigEndian.AppendUint64(header, xxh3.Hash(header))
}

func decodeHeader(header []byte, magic string) (offset uint64, isValid bool, err error) {
	if len(header) != fileHeaderSize || !bytes.HasPrefix(header, []byte(magic)) ||
		xxh3.Hash(header[:16]) != binary.BigEndian.Uint64(header[16:]) {
		return 0, false, nil
	}
	if version := binary.BigEndian.Uint32(header[4:]); version != fileVersion {
		return 0, false, fmt.Errorf("%s header has version %d, expected %d", magic, version, fileVersion)
	}
	return binary.BigEndian.Uint64(header[8:]), true, nil
}

// readFileHeader returns isValid false for a file that is unused or damaged. Its start is then unconfirmed.
func readFileHeader(disk vfs.FS, path string) (result file, isValid bool, err error) {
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
	if err := readWithRetries(handle, header, 0); err != nil && !errors.Is(err, io.EOF) {
		return file{}, false, classifyReadError(err)
	}
	if _, isValid, err = decodeHeader(header, fileMagic); err != nil {
		return file{}, false, fmt.Errorf("log file %s: %w", path, err)
	}
	return file{disk: disk, path: path, start: binary.BigEndian.Uint64(header[8:]), capacity: size}, isValid, nil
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
	if err := handle.Allocate(vfs.ExtendSize, 0, capacity); errors.Is(err, errors.ErrUnsupported) {
		zeroFill = true
	} else if err != nil {
		return file{}, err
	}
	for offset := int64(0); zeroFill && offset < capacity; offset += zeroFillStep {
		if _, err := handle.WriteAt(zeroBlock[:min(zeroFillStep, capacity-offset)], offset); err != nil {
			return file{}, err
		}
		// Small flushes keep the device queue short for the commits that share it.
		if err := vfs.IgnoreUnsupported(handle.Writeback(vfs.WaitAfter, offset, zeroFillStep)); err != nil {
			return file{}, err
		}
	}
	if err := handle.Sync(); err != nil {
		return file{}, err
	}
	return file{disk: disk, path: path, capacity: capacity}, disk.Sync(filepath.Dir(path))
}

// writeFrames durably stores frames at the log offset from through handle, with the header if they are the first.
func (f file) writeFrames(handle vfs.File, from uint64, frames []byte) error {
	if from == f.start {
		if _, err := handle.WriteAt(encodeHeader(fileMagic, f.start), 0); err != nil {
			return err
		}
	}
	if _, err := handle.WriteAt(frames, f.getFileOffset(from)); err != nil {
		return err
	}
	return handle.SyncData()
}

// readAt returns size bytes starting at the log offset from.
func (f file) readAt(from uint64, size int) ([]byte, error) {
	handle, err := vfs.Open(f.disk, f.path)
	if err != nil {
		return nil, classifyReadError(err)
	}
	defer handle.Close()
	data := make([]byte, size)
	if err := readWithRetries(handle, data, f.getFileOffset(from)); err != nil {
		return nil, fmt.Errorf("read %d bytes at log offset %d from %s: %w", size, from, f.path, classifyReadError(err))
	}
	return data, nil
}

// getFileOffset converts a log offset to a file offset.
func (f file) getFileOffset(offset uint64) int64 { return fileHeaderSize + int64(offset-f.start) }

// readFrom returns the bytes from the log offset from to the end of the file.
func (f file) readFrom(from uint64) ([]byte, error) {
	if size := f.capacity - f.getFileOffset(from); size > 0 {
		return f.readAt(from, int(size))
	}
	return nil, nil
}

// classifyReadError wraps ErrCorruptFrame around err if it shows that stored bytes are gone.
func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || IsMediaError(err) {
		return fmt.Errorf("%w: %w", ErrCorruptFrame, err)
	}
	return err
}

// readWithRetries repeats a read after a media error, since its caller takes that for damage.
func readWithRetries(handle vfs.File, buffer []byte, offset int64) (err error) {
	for range maxReadAttempts {
		if _, err = handle.ReadAt(buffer, offset); !IsMediaError(err) {
			break
		}
	}
	return err
}

// IsMediaError reports whether the disk or its file system has failed to supply stored bytes.
func IsMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}

// IsResourceShortage reports whether err concerns the process and not the log's files.
func IsResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// IsTemporary reports whether err, from a read, is an error of the operating system that
// does not show stored bytes to be damaged or gone. The frames may be intact, and must be kept.
func IsTemporary(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, ErrCorruptFrame)
}
