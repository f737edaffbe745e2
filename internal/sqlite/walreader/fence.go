package walreader

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/wal"
)

// writeLockTimeout bounds one wait for the end of the application's transaction.
const writeLockTimeout = 100 * time.Millisecond

// exclusiveRange has SQLite's pending, reserved and shared locks.
var exclusiveRange = byteRange{lockPageOffset, SharedLockOffset + SharedLockBytes - lockPageOffset}

// writePause holds the locks under which no other process commits, recovers or deletes the WAL.
type writePause struct {
	database *os.File
	// isExclusive is set if no connection is open. Otherwise index has the write lock and the locks of a connection.
	isExclusive bool
	index       *sharedIndex
}

// CheckFenceable fails if SetFenced lacks a permission, or would not stop a writer. It also syncs the WAL, which shortens a later pause.
func (r *Reader) CheckFenceable() error {
	for _, suffix := range []string{"", walSuffix, indexSuffix} {
		if err := unix.Access(r.path+suffix, unix.W_OK); err != nil && !errors.Is(err, unix.ENOENT) {
			return newRefusal("cannot write %s: %v; run the agent as the application's user, and with its directory writable",
				r.path+suffix, err)
		}
	}
	if err := r.refuseUnlockedWriter(); err != nil || r.log == nil {
		return err
	}
	return r.log.file.Sync()
}

// ReadSchemaCookie returns the counter of schema changes, as of the cursor or a later commit.
func (r *Reader) ReadSchemaCookie() (uint32, error) {
	image := make([]byte, r.pageSize)
	err := r.ReadPages(1, image)
	return binary.BigEndian.Uint32(image[schemaCookieOffset:]), err
}

// PauseWrites stops the application's commits until ResumeWrites. It returns ErrBusy during a long transaction.
func (r *Reader) PauseWrites() (err error) {
	if !r.verifyPath(0) {
		return ErrBusy
	}
	pause := &writePause{}
	if pause.database, err = os.OpenFile(r.path, os.O_RDWR, 0); err != nil {
		return err
	}
	r.pause = pause
	if err = r.forgetOwnDescriptor(); err != nil {
		return errors.Join(err, r.ResumeWrites())
	}
	if pause.isExclusive, err = tryLock(pause.database, unix.F_WRLCK, exclusiveRange); err == nil && !pause.isExclusive {
		err = r.lockLiveIndex()
	} else if err == nil {
		err = r.refuseUnlockedWriter()
	}
	if err != nil {
		return errors.Join(err, r.ResumeWrites())
	}
	return nil
}

func (r *Reader) lockLiveIndex() error {
	if r.pause.index = r.index; r.index == nil {
		return ErrBusy
	}
	isLocked, err := retryUntil(writeLockTimeout, func() (bool, error) { return r.index.setWritesBlocked(true) })
	if isLocked && err == nil {
		err = r.updateConnectionLocks()
	}
	if err == nil && (!isLocked || !r.index.hasConnectionLocks) {
		return ErrBusy
	}
	return err
}

// updateConnectionLocks releases the locks of an open connection, or tries to take them, as a pause or RetainWAL needs.
func (r *Reader) updateConnectionLocks() (err error) {
	index := r.index
	if index == nil {
		return nil
	}
	isLocked := r.retainsWAL || r.pause != nil && r.pause.index == index
	if isLocked == index.hasConnectionLocks {
		return nil
	}
	for _, lock := range []func() (bool, error){
		func() (bool, error) { return tryLock(r.database, unix.F_RDLCK, sharedRange) },
		index.isLive,
		func() (bool, error) { return tryLock(index.file, unix.F_RDLCK, livenessRange) },
	} {
		if isLocked && err == nil {
			isLocked, err = lock()
		}
	}
	if index.hasConnectionLocks = isLocked && err == nil; index.hasConnectionLocks {
		return nil
	}
	return errors.Join(err, unlock(index.file, livenessRange), unlock(r.database, sharedRange))
}

// ResumeWrites ends PauseWrites, if that is in effect.
func (r *Reader) ResumeWrites() (err error) {
	pause := r.pause
	if r.pause = nil; pause == nil {
		return nil
	}
	if pause.index != nil && pause.index == r.index {
		_, err = r.index.setWritesBlocked(false)
		err = errors.Join(err, r.updateConnectionLocks())
	}
	return errors.Join(err, pause.database.Close())
}

// SetFenced durably makes the database read-only for every connection, or writable for new ones.
// The caller has paused writes, and then refreshed and caught up.
func (r *Reader) SetFenced(isFenced bool) error {
	if r.pause == nil || !r.pause.isExclusive && r.pause.index != r.index || !r.IsCaughtUp() {
		return ErrBusy
	}
	if err := r.watcher.ReadEvents(); err != nil {
		return err
	} else if !r.verifyPath(0) || !r.timeline.isSettled || r.events.isPending.Load() {
		return ErrBusy
	}
	if r.index != nil {
		if state, isValid := r.index.readState(); !isValid || state.IndexHeader != r.head {
			return ErrBusy
		}
	}
	if isFenced && r.hasInvalidFrame && !r.cursor.IsCheckpointed {
		return newRefusal("its WAL has a frame with a wrong checksum, so a crash would remove the fence; " +
			"run PRAGMA wal_checkpoint(TRUNCATE) and repeat the cutover, or upgrade SQLite to 3.50.2")
	}
	image := make([]byte, r.pageSize)
	if err := r.ReadPages(1, image); err != nil {
		return err
	}
	if isFenced {
		image[writeVersionOffset] = fencedVersion
	}
	if r.log == nil || r.pause.isExclusive && r.isLogEmpty() {
		return r.writeVersion(image[writeVersionOffset])
	}
	return r.commitFirstPage(image)
}

func (r *Reader) isLogEmpty() bool {
	info, err := r.log.file.Stat()
	return err == nil && info.Size() == 0
}

// writeVersion changes one byte of a closed database, which is atomic.
func (r *Reader) writeVersion(version byte) error {
	if _, err := r.pause.database.WriteAt([]byte{version}, writeVersionOffset); err != nil {
		return err
	}
	r.cursor.IsFenced = version == fencedVersion
	return errors.Join(r.pause.database.Sync(), r.watcher.update(func() {
		r.events.isModified, r.modificationCount = false, r.events.modificationCount
		if r.events.unexplainedWriteTime = (time.Time{}); r.explained != nil {
			r.explained.events = r.events.fileEvents
		}
	}))
}

// commitFirstPage appends a transaction as SQLite does: the frame, a sync, its index entry, and then the header.
func (r *Reader) commitFirstPage(image []byte) (err error) {
	log, err := os.OpenFile(r.path+walSuffix, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	head, isValid := r.head, true
	var header wal.Header
	if head.MaxFrame == 0 {
		var encoded []byte
		header, encoded = wal.EncodeHeader(r.pageSize, rand.Uint64())
		head.Salt, head.Checksum, head.IsBigEndian, head.PageSize = header.Salt, header.Checksum, header.IsBigEndian, r.pageSize
		_, err = log.WriteAt(encoded, 0)
	} else {
		header, isValid, err = r.log.readHeader()
	}
	if err != nil {
		return err
	} else if !isValid || header.Salt != head.Salt {
		return ErrBusy
	}
	frame := wal.EncodeFrame(header, head.Checksum, 1, r.cursor.PageCount, image)
	head.MaxFrame, head.ChangeCount, head.Checksum, head.PageCount = head.MaxFrame+1, head.ChangeCount+1, frame.GetChecksum(), r.cursor.PageCount
	if _, err = log.WriteAt(frame, wal.GetFrameOffset(head.MaxFrame, r.pageSize)); err != nil {
		return err
	}
	if err = errors.Join(log.Sync(), vfs.OS.Sync(filepath.Dir(r.path))); err != nil || r.index == nil {
		return err
	}
	return publishFirstPage(r.path+indexSuffix, head)
}

// publishFirstPage adds the last frame of head to the wal-index at path.
func publishFirstPage(path string, head wal.IndexHeader) (err error) {
	index, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	offset, size, entry := wal.LocateIndexBlock(head.MaxFrame)
	block := make([]byte, size)
	if entry > 1 {
		if _, err = index.ReadAt(block, offset); err != nil {
			return err
		}
	}
	wal.AppendIndexEntry(block, entry, 1)
	for _, write := range []struct {
		data   []byte
		offset int64
	}{{block, offset}, {head.Encode(), wal.IndexHeaderSize}, {head.Encode(), 0}} {
		if _, err = index.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	return nil
}
