package walreader

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The absence of a new commit proves nothing unless every writer is visible. That is so in two states:
//
//   - A process uses the mapped wal-index. Its shared lock on the database file excludes an exclusive connection,
//     and every other one publishes its commits in that index.
//   - No process has a lock on the database file, which every connection in WAL mode holds until its close,
//     or none has it open for writing. The WAL file then decides what is committed, since the next connection recovers it.
//
// A lock without a live wal-index belongs to a connection that is opening or closing, whose commits are hidden,
// or that may not write the -shm file and reads through a private wal-index.

const (
	hiddenWALCause = "a connection's WAL was not visible"
	// unlockedWriterTimeout covers the time from the release of a process's locks until the close of its files.
	unlockedWriterTimeout = 500 * time.Millisecond
)

var (
	errHiddenWAL = newRefusal("a connection has it open without a -wal and -shm file beside this path, which hides its commits; " +
		"mount its whole directory into the container instead of the file alone, and open it by no other hard link")
	errUnusedIndex = newRefusal("a connection has it open without using the -shm file beside this path, and a process can write it, " +
		"which may hide commits; let a reader write that -shm file or open it with mode=ro, and for a writer " +
		"mount its whole directory into the container instead of the file alone, and open it by no other hard link")
	errUnlockedWriter = newRefusal("a process has its WAL open without SQLite's locks, as with the VFS unix-dotfile or unix-none, " +
		"so a fence would not stop it; close that connection, or use the default VFS")
)

// indexStatus says what the mapped wal-index proves.
type indexStatus int

const (
	// indexLive is used by a process.
	indexLive indexStatus = iota
	// indexUnused has every commit of the WAL. Its locks still bind the next connection that maps it.
	indexUnused
	// indexOutdated may lack commits that were made through another wal-index.
	indexOutdated
)

// checkIndex classifies the mapped wal-index. isObsolete is set if its WAL is unlinked.
func (r *Reader) checkIndex(events fileEvents, isObsolete bool) (indexStatus, error) {
	isLive, err := r.index.isLive()
	switch isLive = isLive || r.index.hasConnectionLocks; {
	case err != nil:
		return 0, err
	case events.indexEpoch != r.index.epoch && (isLive || !isObsolete):
		return indexOutdated, nil
	case isLive:
		r.index.liveOpenCount = events.walOpenCount
		return indexLive, nil
	}
	if !isObsolete {
		if err = r.checkNoWriter(); err != nil {
			return 0, err
		}
	}
	if events.walOpenCount == r.index.liveOpenCount {
		return indexUnused, nil
	}
	if state, isValid := r.index.readState(); isValid {
		// Uncommitted frames of a WAL that may grow would be read again by each Refresh.
		if isLast, err := r.log.endsAt(state.IndexHeader, isObsolete); err != nil || isLast {
			return indexUnused, err
		}
	}
	// A connection that has opened since may be resetting the index, which keeps the reader's locks.
	later, err := r.readEvents()
	if err == nil && !isObsolete && later.walOpenCount != events.walOpenCount {
		err = ErrBusy
	}
	return indexOutdated, err
}

// dropOutdatedIndex leaves a wal-index mapped only if it has every commit, and reports whether a process uses it.
func (r *Reader) dropOutdatedIndex(events fileEvents, isObsolete bool) (isLive bool, _ error) {
	if r.index == nil {
		return false, nil
	}
	status, err := r.checkIndex(events, isObsolete)
	if err == nil && status == indexOutdated {
		err = r.abandonIndex()
	}
	return status == indexLive, err
}

// isIndexCurrent is checkIndex between two calls of Refresh.
func (r *Reader) isIndexCurrent() (bool, error) {
	events, err := r.readEvents()
	if err != nil {
		return false, err
	}
	status, err := r.checkIndex(events, events.walEpoch != r.log.epoch)
	if errors.Is(err, ErrBusy) {
		return false, nil
	}
	return err == nil && status != indexOutdated, err
}

// abandonIndex closes a wal-index whose locks no longer explain the writes to the database file.
func (r *Reader) abandonIndex() error {
	if r.index == nil {
		return nil
	}
	return errors.Join(r.closeIndex(), r.watcher.update(func() {
		r.events.isModified = r.events.isModified || r.events.modificationCount != r.modificationCount
	}))
}

// isIndexReset reports whether a recovery may lie between the wal-index of r.head and the present one.
func (r *Reader) isIndexReset(events fileEvents) bool {
	return r.index == nil || !r.index.hasHead || events.sessionCount != r.index.headSessionCount
}

func (r *Reader) readEvents() (events fileEvents, _ error) {
	err := r.watcher.update(func() { events = r.events.fileEvents })
	return events, err
}

// getConnectionLock returns F_RDLCK while a connection is open, and F_WRLCK while one is closing or exclusive.
func (r *Reader) getConnectionLock() (int16, error) {
	if r.pause != nil && r.pause.isExclusive {
		return unix.F_UNLCK, nil
	}
	return getForeignLock(r.database, sharedRange)
}

// checkNoWriter returns ErrBusy while a process has a lock on the database file, unless no connection can write.
func (r *Reader) checkNoWriter() error {
	lockType, err := r.getConnectionLock()
	if err != nil || lockType == unix.F_UNLCK {
		return err
	}
	// A reader with a private wal-index needs a -wal file.
	if lockType == unix.F_RDLCK && r.log != nil {
		if isReadOnly, _ := r.testDescriptorsReadOnly(); isReadOnly { // refuseHiddenConnection reports the error.
			return nil
		}
	}
	return ErrBusy
}

// testDescriptorsReadOnly reports whether no process has the database file open for writing, by any path.
// The lease of that test delays a concurrent open, so its result is kept until the file is opened again.
func (r *Reader) testDescriptorsReadOnly() (bool, error) {
	if err := r.watcher.ReadEvents(); err != nil || r.areDescriptorsKnownReadOnly() {
		return err == nil, err
	}
	openCount := r.events.databaseOpenCount.Load()
	if isOpen, err := isOpenForWriting(r.database); err != nil || isOpen {
		return false, err
	}
	r.readOnlyOpenCount.Store(&openCount)
	return true, nil
}

// areDescriptorsKnownReadOnly is the kept result of testDescriptorsReadOnly, as of the delivered events. It is safe for concurrent use.
func (r *Reader) areDescriptorsKnownReadOnly() bool {
	openCount := r.readOnlyOpenCount.Load()
	return openCount != nil && *openCount == r.events.databaseOpenCount.Load()
}

// refuseHiddenConnection names the connection that has kept the reader busy, or returns nil.
func (r *Reader) refuseHiddenConnection() error {
	switch lockType, err := r.getConnectionLock(); {
	case err != nil || lockType == unix.F_UNLCK:
		return err
	case lockType == unix.F_WRLCK:
		return errExclusiveLock
	}
	if _, err := readHeader(r.database); err != nil {
		return err
	}
	if isUsed, err := isIndexFileUsed(r.path + indexSuffix); err != nil || isUsed {
		return err
	}
	refusal := errHiddenWAL
	if r.log != nil {
		switch isReadOnly, err := r.testDescriptorsReadOnly(); {
		case isReadOnly:
			return nil
		case err != nil:
			refusal = newRefusal("a connection has it open without using the -shm file beside this path, and the agent cannot test "+
				"whether it can write (%v); run the agent as the owner of the file, or let that connection write that -shm file", err)
		default:
			refusal = errUnusedIndex
		}
	}
	// If the connection is killed, no write to the database file shows that it has made commits.
	r.Rescan(hiddenWALCause)
	return refusal
}

func isIndexFileUsed(path string) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	lockType, err := getForeignLock(file, livenessRange)
	return lockType != unix.F_UNLCK, errors.Join(err, file.Close())
}

// refuseUnlockedWriter fails if a process can write the WAL although it has no lock on the database file.
// Its commits can be read, but no lock or fence stops it.
func (r *Reader) refuseUnlockedWriter() error {
	if r.log == nil {
		return nil
	}
	useCount := r.events.walUseCount.Load()
	isExplained, err := retryUntil(unlockedWriterTimeout, func() (bool, error) {
		if lockType, err := r.getConnectionLock(); err != nil || lockType != unix.F_UNLCK {
			return true, err
		}
		isOpen, err := isOpenForWriting(r.log.file)
		if err != nil {
			return false, newRefusal("cannot test whether a process has its WAL open (%v); run the agent as the owner of the WAL, "+
				"or open and close the database once with SQLite, which removes the WAL", err)
		}
		// Only a pause keeps ordinary connections from opening and closing between the two tests.
		err = r.watcher.ReadEvents()
		return !isOpen || r.pause == nil && r.events.walUseCount.Load() != useCount, err
	})
	if err == nil && !isExplained {
		return errUnlockedWriter
	}
	return err
}
