package walreader

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// byteRange is the range of an advisory lock.
type byteRange struct{ offset, length int64 }

// Offsets in the database file, which SQLite locks but never writes.
const (
	lockPageOffset = 1 << 30
	// SharedLockOffset starts the range that every connection shares, and that an exclusive one locks alone.
	SharedLockOffset = lockPageOffset + 2
	SharedLockBytes  = 510
)

var sharedRange = byteRange{SharedLockOffset, SharedLockBytes}

// lockRetryInterval is short because a WAL can restart only between a checkpoint and the next commit.
const lockRetryInterval = 20 * time.Microsecond

// tryLock takes an OFD lock. It conflicts with SQLite's POSIX locks, but unlike them it survives
// the closing of another descriptor of the file.
func tryLock(file *os.File, lockType int16, locked byteRange) (bool, error) {
	lock := unix.Flock_t{Type: lockType, Start: locked.offset, Len: locked.length}
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return false, nil
	} else if err != nil {
		return false, &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	return true, nil
}

func unlock(file *os.File, locked byteRange) error {
	_, err := tryLock(file, unix.F_UNLCK, locked)
	return err
}

// getForeignLock returns the type of a lock that another descriptor holds in the range, or F_UNLCK.
func getForeignLock(file *os.File, locked byteRange) (int16, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: locked.offset, Len: locked.length}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return 0, &fs.PathError{Op: "test lock", Path: file.Name(), Err: err}
	}
	return lock.Type, nil
}

// isOpenForWriting reports whether any process can write file, which is read-only, by any path.
// The kernel grants a read lease only if none can, and only to the file's owner.
func isOpenForWriting(file *os.File) (bool, error) {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	} else if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return false, os.NewSyscallError("F_SETLEASE", err)
}

// retryUntil calls attempt until it succeeds or fails, for at most timeout. A blocking lock would
// wait for as long as its holder is paused, and the runtime's timers round up to a millisecond.
func retryUntil(timeout time.Duration, attempt func() (bool, error)) (bool, error) {
	for start := time.Now(); ; {
		if isDone, err := attempt(); isDone || err != nil || time.Since(start) >= timeout {
			return isDone, err
		}
		interval := unix.NsecToTimespec(lockRetryInterval.Nanoseconds())
		_ = unix.Nanosleep(&interval, nil) // An interruption only shortens the interval.
	}
}
