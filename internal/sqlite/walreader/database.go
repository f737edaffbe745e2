package walreader

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// Offsets and values in page 1.
const (
	writeVersionOffset    = 18
	readVersionOffset     = 19
	reservedBytesOffset   = 20
	changeCounterOffset   = 24
	pageCountOffset       = 28
	schemaCookieOffset    = 40
	versionValidForOffset = 92
	pageTypeOffset        = 100

	rollbackVersion = 1
	walVersion      = 2
	// fencedVersion as the write version makes every release of SQLite treat the database as read-only.
	fencedVersion = 3

	// checksumReservedBytes marks a file of SQLite's checksum VFS.
	checksumReservedBytes = 8

	interiorTableType = 5
	leafTableType     = 13
)

// networkFileSystems cannot share the memory and the locks of a wal-index between machines.
var networkFileSystems = []uint32{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC,
	unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC, unix.AFS_SUPER_MAGIC, unix.AFS_FS_MAGIC, unix.OCFS2_SUPER_MAGIC,
	unix.FUSE_SUPER_MAGIC,
}

func newRefusal(format string, arguments ...any) error {
	return failure.Errorf(failure.InvalidRequest, format, arguments...)
}

var errExclusiveLock = newRefusal("another process holds an exclusive lock on it, which hides its commits; " +
	"remove PRAGMA locking_mode=EXCLUSIVE from the application")

func checkFileSystem(fileSystemType uint32) error {
	if slices.Contains(networkFileSystems, fileSystemType) {
		return newRefusal("it is on a network or FUSE file system (type %#x), where another machine's commits and locks "+
			"are not visible; move it to a local disk", fileSystemType)
	}
	return nil
}

// databaseHeader is the start of page 1, through the type of its b-tree page.
type databaseHeader [pageTypeOffset + 1]byte

// readHeader refuses a file whose commits cannot be captured.
func readHeader(database *os.File) (header databaseHeader, _ error) {
	size, err := database.ReadAt(header[:], 0)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return header, err
	case size == 0:
		return header, newRefusal("it is empty; the application must run PRAGMA journal_mode=WAL on it")
	case size < len(header) || !bytes.HasPrefix(header[:], []byte(chain.SQLiteMagic)) ||
		!chain.IsValidPageSize(header.getPageSize()) ||
		header[pageTypeOffset] != interiorTableType && header[pageTypeOffset] != leafTableType:
		return header, newRefusal("it is encrypted (SQLCipher, SEE or libSQL) or no SQLite database; " +
			"decrypt it and encrypt its disk instead, or exclude it from the pattern")
	case header[readVersionOffset] == rollbackVersion:
		return header, newRefusal("it is not in WAL mode; run PRAGMA journal_mode=WAL on it, which the file remembers")
	case header[readVersionOffset] != walVersion || header[writeVersionOffset] > fencedVersion:
		return header, newRefusal("it has the file format versions %d and %d, as in WAL2 or MVCC mode; "+
			"run PRAGMA journal_mode=WAL with the program that wrote it", header[writeVersionOffset], header[readVersionOffset])
	}
	_, err = inspectFirstPage(header[:])
	return header, err
}

// inspectFirstPage refuses a database whose frames are not the pages that a checkpoint writes.
func inspectFirstPage(image []byte) (isFenced bool, _ error) {
	if image[reservedBytesOffset] == checksumReservedBytes {
		return false, newRefusal("it has %d reserved bytes per page, as with the checksum VFS, whose WAL lacks the checksums; "+
			"dump it into a file without reserved bytes", checksumReservedBytes)
	}
	return image[writeVersionOffset] == fencedVersion, nil
}

func (h *databaseHeader) getPageSize() int { return chain.DecodePageSize(h[:]) }

// readPageCount returns the size of a database whose WAL is empty. The file may be longer.
func (h *databaseHeader) readPageCount(database *os.File) (uint32, error) {
	info, err := database.Stat()
	if err != nil {
		return 0, err
	}
	storedCount, fileCount := binary.BigEndian.Uint32(h[pageCountOffset:]), uint32(info.Size()/int64(h.getPageSize()))
	if storedCount == 0 || !bytes.Equal(h[changeCounterOffset:][:4], h[versionValidForOffset:][:4]) {
		storedCount = max(fileCount, 1)
	}
	if fileCount < storedCount {
		return 0, newRefusal("it is truncated: it has %d of its %d pages; finish copying it, or restore it", fileCount, storedCount)
	}
	return storedCount, nil
}

// Stamp changes with every write to a file. The zero value matches no file.
type Stamp struct {
	Size       int64
	ChangeTime chain.Time
}

// readStamp also reports whether the stamp is old enough that a later write must have another time.
func readStamp(file *os.File) (_ Stamp, isStable bool, _ error) {
	now := time.Now()
	info, err := file.Stat()
	if err != nil {
		return Stamp{}, false, err
	}
	changeTime := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
	granularity := StampGranularity
	if changeTime.Nanosecond() == 0 {
		granularity = 2 * time.Second
	}
	return Stamp{info.Size(), chain.TimeOf(changeTime)}, now.Sub(changeTime) > granularity, nil
}

// StampGranularity bounds the tick of the clock that the kernel gives to file systems.
const StampGranularity = 20 * time.Millisecond
