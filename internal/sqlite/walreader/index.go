package walreader

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

var (
	writeRange    = byteRange{wal.WriteLockOffset, 1}
	livenessRange = byteRange{wal.LivenessLockOffset, 1}
)

func getSlotRange(slot int) byteRange { return byteRange{wal.ReadLockOffset + int64(slot), 1} }

// rawIndexState is the start of a -shm file as words.
type rawIndexState [wal.IndexPrefixSize / 4]uint32

func (r *rawIndexState) decode() (wal.IndexState, bool) {
	var data [wal.IndexPrefixSize]byte
	for index, word := range r {
		binary.NativeEndian.PutUint32(data[4*index:], word)
	}
	return wal.DecodeIndexState(&data)
}

// sharedIndex is a mapped -shm file, with the shared locks that protect unread frames:
//
//   - A reader slot from 1 up prevents a restart of the WAL. With an unused mark it allows every checkpoint.
//   - Slot 0 prevents checkpoints. So it allows one restart, of frames that were checkpointed before.
//
// Only a cutover takes the liveness lock and a lock on the database file. Those disable the checkpoint
// at the application's last close, after which the database file alone is expected to be complete.
type sharedIndex struct {
	file    *os.File
	mapping []byte
	// readerSlot is 0 if no reader slot is held.
	readerSlot                      int
	blocksCheckpoints, blocksWrites bool
	hasConnectionLocks              bool
	// epoch is the fileEvents.indexEpoch of the file, and liveOpenCount the walOpenCount when a process last used it.
	epoch, liveOpenCount uint64
	// hasHead is set once the reader's head comes from this index. headSessionCount was read before that head.
	hasHead          bool
	headSessionCount uint64
}

// openLiveIndex returns nil unless another process uses the wal-index at path. A stale one may describe any WAL.
func openLiveIndex(path string) (*sharedIndex, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	index := &sharedIndex{file: file}
	if isLive, err := index.isLive(); !isLive {
		return nil, errors.Join(err, file.Close())
	}
	if index.mapping, err = unix.Mmap(int(file.Fd()), 0, wal.IndexPrefixSize, unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "mmap", Path: path, Err: err}, file.Close())
	}
	// The locks of a reader would block the recovery of SQLite before 3.22.
	if _, isValid := index.readState(); !isValid {
		return nil, index.close()
	}
	return index, nil
}

func (x *sharedIndex) isLive() (bool, error) {
	lockType, err := getForeignLock(x.file, livenessRange)
	return err == nil && lockType == unix.F_RDLCK, err
}

func (x *sharedIndex) close() error { return errors.Join(unix.Munmap(x.mapping), x.file.Close()) }

// readRaw leaves raw zero if the file is empty, which it is while a first connection resets it.
// It reads the header copies in the opposite order to a writer.
func (x *sharedIndex) readRaw(raw *rawIndexState) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			*raw = rawIndexState{}
		}
	}()
	words := (*rawIndexState)(unsafe.Pointer(&x.mapping[0]))
	for index := range words {
		raw[index] = atomic.LoadUint32(&words[index])
	}
}

func (x *sharedIndex) readState() (wal.IndexState, bool) {
	var raw rawIndexState
	x.readRaw(&raw)
	return raw.decode()
}

// blockRestart holds a reader slot, if possible one whose mark limits no checkpoint. It reports false if
// SQLite holds every slot, which it does while it restarts the WAL.
func (x *sharedIndex) blockRestart() (bool, error) {
	state, _ := x.readState()
	if x.readerSlot != 0 && state.ReadMarks[x.readerSlot] == wal.UnusedReadMark {
		return true, nil
	}
	isCheckpointing := false
	if x.limitsCheckpoints(state) {
		lockType, err := getForeignLock(x.file, checkpointRange)
		if isCheckpointing = lockType == unix.F_WRLCK; err != nil {
			return false, err
		}
	}
	// A used mark stops checkpoints at its frame, so the latest one is best. But a checkpoint that waits for a slot
	// resets only the marks before it, so the reader then passes through the last slot.
	getRank := func(slot int) uint32 {
		if mark := state.ReadMarks[slot]; !isCheckpointing || mark >= state.MaxFrame {
			return mark
		}
		return 0
	}
	slots := [wal.ReaderSlotCount - 1]int{4, 3, 2, 1}
	slices.SortStableFunc(slots[:], func(a, b int) int { return cmp.Compare(getRank(b), getRank(a)) })
	for _, slot := range slots {
		if slot == x.readerSlot {
			break
		}
		if isLocked, err := tryLock(x.file, unix.F_RDLCK, getSlotRange(slot)); err != nil {
			return false, err
		} else if isLocked {
			err = x.allowRestart()
			x.readerSlot = slot
			return true, err
		}
	}
	return x.readerSlot != 0, nil
}

// limitsCheckpoints reports whether the mark of the held slot keeps a checkpoint from copying every frame.
func (x *sharedIndex) limitsCheckpoints(state wal.IndexState) bool {
	return x.readerSlot != 0 && state.ReadMarks[x.readerSlot] < state.MaxFrame
}

func (x *sharedIndex) allowRestart() error {
	slot := x.readerSlot
	if x.readerSlot = 0; slot == 0 {
		return nil
	}
	return unlock(x.file, getSlotRange(slot))
}

// setLock makes one attempt to bring a shared lock into the expected state, and reports whether it is in it.
func (x *sharedIndex) setLock(isHeld *bool, locked byteRange, isExpected bool) (isDone bool, err error) {
	switch {
	case *isHeld == isExpected:
	case isExpected:
		*isHeld, err = tryLock(x.file, unix.F_RDLCK, locked)
	default:
		*isHeld, err = false, unlock(x.file, locked)
	}
	return *isHeld == isExpected, err
}

func (x *sharedIndex) setCheckpointsBlocked(isBlocked bool) (bool, error) {
	return x.setLock(&x.blocksCheckpoints, getSlotRange(0), isBlocked)
}

func (x *sharedIndex) setWritesBlocked(isBlocked bool) (bool, error) {
	return x.setLock(&x.blocksWrites, writeRange, isBlocked)
}
