// Package walreader reads the commits of a SQLite database in WAL mode while an unmodified application writes it.
// It reads through no connection, and changes only the fence of a cutover. docs/internals/capture.md explains the method.
package walreader

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

// ErrBusy means that the application is changing the files. The caller starts again with Refresh, after a short delay.
var ErrBusy = errors.New("the application is opening, closing or recovering the database")

// ErrReplaced means that the path may name another file, or none. The caller opens it again.
var ErrReplaced = errors.New("the file was removed or replaced")

// Cursor is a state of the database, with what proves later that no commit after it was missed.
// The zero value precedes the first scan.
type Cursor struct {
	Inode     uint64
	PageCount uint32
	// Frame is the last one that was read, or 0. Checksum is its stored checksum.
	Salt     uint64
	Frame    uint32
	Checksum wal.Checksum
	// IsCheckpointed is set if the database file alone has the state.
	IsCheckpointed bool
	// Stamp, if not zero, is that of the database file at a time when only checkpoints had written it.
	// With IsCheckpointed, the file had the state at that time.
	Stamp    Stamp
	IsFenced bool
}

// Reader follows one database. Its methods are for one goroutine unless they say otherwise.
type Reader struct {
	// path is givenPath without symbolic links.
	givenPath, path string
	watcher         *Watcher
	events          *subscription
	database        *os.File
	databaseInfo    fs.FileInfo
	inode           uint64
	pageSize        int
	timeline        timeline

	// log is nil without a -wal file, and index while no process has been seen to use it.
	log   *logFile
	index *sharedIndex
	// head ends the commits that may be read.
	head wal.IndexHeader
	// headTime is a time at which the database had the state of head.
	headTime time.Time
	cursor   Cursor
	// lastFrames has the last frame of each page through the cursor. It is nil until they have been read.
	lastFrames map[uint32]uint32
	// hasInvalidFrame is set if a recovery would stop before the cursor.
	hasInvalidFrame bool
	// modificationCount is that of fileEvents when the reader began to block checkpoints.
	modificationCount uint64
	// explained is nil until the writes to the database file have been counted for the present WAL and wal-index.
	explained *writeBaseline
	// stamp is the last one that explained writes have left. stampedCount is the modificationCount at that time.
	stamp        Stamp
	stampedCount uint64
	// identificationDeadline is zero unless the commits wait for identifyWriter.
	identificationDeadline time.Time
	// comparison is nil unless they wait for resolveForeignClose.
	comparison     *fileComparison
	isPageExpected func(page uint32, image []byte) bool
	// mergedThroughFrame, if it follows the cursor, ends commits of which only the last is known to give a state of the file.
	mergedThroughFrame uint32
	// hasAttached is set once the cursor that Open got has been checked.
	hasAttached bool
	// discontinuity is the cause of missed commits that Refresh has not yet reported.
	discontinuity string
	// busyUseCount is the walUseCount at busySince.
	busySince    time.Time
	busyUseCount uint64
	// minUnreadCount is a lower bound of the number of commits between cursor and head.
	minUnreadCount uint32
	padding        paddingStatus
	transaction    Transaction
	pause          *writePause
	// retentionStart has the events at RetainWAL, or is nil. retainsWAL is set once the application has reconnected since.
	retentionStart *fileEvents
	retainsWAL     bool
	// readOnlyOpenCount, if not nil, is a databaseOpenCount at which no process had the database file open for writing.
	readOnlyOpenCount atomic.Pointer[uint64]
}

// Open continues after cursor, all of whose later commits were made after watermark. It calls wake, which must not
// block, whenever an event needs a Refresh. A file that cannot be followed gives failure.InvalidRequest.
func Open(watcher *Watcher, path string, cursor Cursor, watermark time.Time, wake func()) (_ *Reader, err error) {
	r := &Reader{givenPath: path, watcher: watcher, cursor: cursor, timeline: timeline{pollTime: watermark, pathTime: watermark}}
	// SQLite keeps the WAL beside the target of a symbolic link.
	if r.path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	if r.events, err = watcher.subscribe(r.path, wake); err != nil {
		return nil, err
	}
	if err = r.openDatabase(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Reader) openDatabase() (err error) {
	if r.database, err = os.OpenFile(r.path, os.O_RDONLY|unix.O_NONBLOCK, 0); err != nil {
		return err
	}
	info, err := r.database.Stat()
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return newRefusal("it is not a regular file; exclude it from the pattern")
	}
	r.databaseInfo, r.inode = info, info.Sys().(*syscall.Stat_t).Ino
	var fileSystem unix.Statfs_t
	if err = unix.Fstatfs(int(r.database.Fd()), &fileSystem); err != nil {
		return &fs.PathError{Op: "statfs", Path: r.path, Err: err}
	}
	if err = checkFileSystem(uint32(fileSystem.Type)); err != nil {
		return err
	}
	header, err := readHeader(r.database)
	if err != nil {
		return err
	}
	r.pageSize = header.getPageSize()
	stamp, _, err := readStamp(r.database)
	isModified := stamp != r.cursor.Stamp
	r.cursor.Stamp = Stamp{}
	return errors.Join(err, r.forgetOwnDescriptor(), r.watcher.update(func() { r.events.isModified = r.events.isModified || isModified }))
}

// Close releases every lock.
func (r *Reader) Close() error {
	r.timeline.update(func() { r.timeline.isSuspended = false }) // GetWatermark would use r.database.
	err := errors.Join(r.ResumeWrites(), r.closeLog())
	r.watcher.unsubscribe(r.events)
	if r.database != nil {
		err = errors.Join(err, r.database.Close())
	}
	return err
}

// PageSize returns the page size in bytes.
func (r *Reader) PageSize() int { return r.pageSize }

// GetCursor returns the state after the last Advance or discontinuity.
func (r *Reader) GetCursor() Cursor { return r.cursor }

// GetHeadTime returns a time at which the database had the state that the last Refresh found.
func (r *Reader) GetHeadTime() time.Time { return r.headTime }

// GetWALBytes returns the size of the committed frames.
func (r *Reader) GetWALBytes() int64 {
	return int64(r.head.MaxFrame) * int64(wal.FrameHeaderSize+r.pageSize)
}

// IsCaughtUp reports whether every commit that the last Refresh found has passed Advance.
func (r *Reader) IsCaughtUp() bool { return r.cursor.Frame >= r.head.MaxFrame }

// ReadStampedCursor is GetCursor, with a Stamp unless the database file is being written.
// It is zero if Refresh has a discontinuity to report.
func (r *Reader) ReadStampedCursor() (Cursor, error) {
	cursor := r.cursor
	if r.discontinuity != "" {
		return Cursor{}, nil
	} else if !cursor.IsCheckpointed {
		cursor.Stamp = r.stamp
		return cursor, nil
	}
	stamp, isStable, err := readStamp(r.database)
	if err != nil || !isStable {
		return cursor, err
	}
	err = r.watcher.update(func() {
		if r.timeline.isSettled && !r.events.isPending.Load() && r.events.unexplainedWriteTime.IsZero() &&
			(r.index == nil || r.events.modificationCount == r.modificationCount) {
			cursor.Stamp = stamp
		}
	})
	return cursor, err
}

// EndResync lets the watermark advance again, once the result of the scan after a discontinuity is stored.
func (r *Reader) EndResync() { r.timeline.update(func() { r.timeline.isResyncing = false }) }

// ReleaseBuffers frees the memory that an idle database does not need.
func (r *Reader) ReleaseBuffers() {
	if r.transaction = (Transaction{}); r.log != nil {
		r.log.window, r.log.single = nil, nil
	}
}

func (r *Reader) closeIndex() error {
	index := r.index
	if index == nil {
		return nil
	}
	r.index, r.explained = nil, nil
	r.timeline.update(func() { r.timeline.index, r.timeline.raw, r.timeline.isSettled = nil, rawIndexState{}, false })
	return errors.Join(r.watcher.update(func() { r.events.expectsCheckpoints = false }), r.watcher.watchIndex(r.events, false),
		index.close(), unlock(r.database, sharedRange))
}

func (r *Reader) closeLog() error {
	log := r.log
	if log == nil {
		return nil
	}
	r.log, r.head, r.explained = nil, wal.IndexHeader{}, nil
	return errors.Join(r.closeIndex(), r.watcher.watchWAL(r.events, false), log.file.Close())
}
