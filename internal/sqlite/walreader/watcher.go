package walreader

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	walSuffix   = "-wal"
	indexSuffix = "-shm"

	appearanceMask = unix.IN_CREATE | unix.IN_MOVED_TO
	directoryMask  = appearanceMask | unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVE_SELF | unix.IN_ONLYDIR
	descriptorMask = unix.IN_OPEN | unix.IN_CLOSE
)

// fileEvents summarises the inotify events of one database.
type fileEvents struct {
	// walEpoch increases whenever the -wal file appears or disappears.
	walEpoch uint64
	hasWAL   bool
	// walOpenCount increases whenever the -wal file is opened, and indexEpoch whenever a -shm file appears.
	walOpenCount, indexEpoch uint64
	// modificationCount counts writes to the database file. The kernel merges consecutive ones.
	modificationCount uint64
	// sessionCount increases when a process resets the wal-index, or uses a WAL that has none.
	sessionCount uint64
	// isModified is set by a write to the database file while no lock protected the frames behind it.
	isModified bool
	// isReplaced is set once the database's name has been removed or bound again, or events were lost.
	isReplaced  bool
	descriptors descriptorEvents
}

// subscription receives the events of one database. The Watcher's mutex guards it.
type subscription struct {
	fileEvents
	path                          string
	directoryWatch, databaseWatch int32
	// walWatch is 0 unless the WAL is open. Writes to it are watched while it is not polled.
	walWatch         int32
	watchesWALWrites bool
	// indexWatch is 0 unless the wal-index is mapped.
	indexWatch int32
	// expectsCheckpoints is set while the reader's locks protect the current WAL.
	expectsCheckpoints bool
	// isPending is set by an event that the reader must handle before its watermark may advance.
	isPending atomic.Bool
	// quietTime precedes the event that has set isPending.
	quietTime time.Time
	// isPendingWrite is set if that event was a write to the database file.
	isPendingWrite bool
	// walUseCount increases whenever the -wal file is opened or closed.
	walUseCount atomic.Uint64
	// databaseOpenCount increases whenever the database file is opened, by any path.
	databaseOpenCount atomic.Uint64
	// unexplainedWriteTime precedes every write to the database file that is not known to be a checkpoint's, or is zero.
	unexplainedWriteTime time.Time
	wake                 func()
}

type directoryEntry struct {
	watch int32
	name  string
}

// Watcher follows the lifecycle of databases and their WALs with one inotify instance.
// The commit itself raises no event, since it only stores to mapped memory.
type Watcher struct {
	file       *os.File
	connection syscall.RawConn
	descriptor int
	// readAge is the time from creationTime to the start of the last complete read.
	creationTime time.Time
	readAge      atomic.Int64

	mutex   sync.Mutex
	buffer  []byte
	byName  map[directoryEntry]*subscription
	byWatch map[int32]*subscription
	// listedWatch is the directory whose changes go to onListingChange.
	listedWatch     int32
	onListingChange func(name string)
	err             error
}

// NewWatcher returns a Watcher without directories.
func NewWatcher() (*Watcher, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an inotify instance (see the sysctl fs.inotify.max_user_instances): %w", err)
	}
	watcher := &Watcher{
		file: os.NewFile(uintptr(descriptor), "inotify"), descriptor: descriptor, creationTime: time.Now(), buffer: make([]byte, 64<<10),
		byName: map[directoryEntry]*subscription{}, byWatch: map[int32]*subscription{},
	}
	watcher.connection, err = watcher.file.SyscallConn()
	return watcher, err
}

// Run delivers events until Close, or until they cannot be read.
func (w *Watcher) Run() error {
	var err error
	_ = w.connection.Read(func(uintptr) bool { // It fails only after Close.
		err = w.ReadEvents()
		return err != nil
	})
	return err
}

// Close ends Run. Every Reader must be closed first.
func (w *Watcher) Close() error { return w.file.Close() }

// WatchListing calls onChange with the name of each file that appears in directory, or gets a WAL while it has no
// Reader, and with "" if events were lost or the directory is gone. onChange must not block. It replaces the last call.
func (w *Watcher) WatchListing(directory string, onChange func(name string)) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.onListingChange = onChange
	w.listedWatch, err = w.addWatch(directory, directoryMask)
	return err
}

func (w *Watcher) addWatch(path string, mask uint32) (int32, error) {
	watch, err := unix.InotifyAddWatch(w.descriptor, path, mask)
	if errors.Is(err, unix.ENOSPC) {
		return 0, fmt.Errorf("cannot watch %s: raise the sysctl fs.inotify.max_user_watches", path)
	} else if err != nil {
		return 0, &fs.PathError{Op: "watch", Path: path, Err: err}
	}
	return int32(watch), nil
}

func (w *Watcher) removeWatch(watch *int32) {
	if *watch != 0 {
		_, _ = unix.InotifyRmWatch(w.descriptor, uint32(*watch)) // The kernel removes the watch of a deleted file.
		delete(w.byWatch, *watch)
		*watch = 0
	}
}

func (w *Watcher) subscribe(path string, wake func()) (_ *subscription, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	added := &subscription{path: path, wake: wake}
	if added.directoryWatch, err = w.addWatch(filepath.Dir(path), directoryMask); err != nil {
		return nil, err
	}
	if err = w.readEventsLocked(); err != nil {
		return nil, err
	}
	if added.databaseWatch, err = w.addWatch(path, unix.IN_MODIFY|descriptorMask); err != nil {
		return nil, err
	}
	if other := w.byWatch[added.databaseWatch]; other != nil {
		return nil, newRefusal("it is the same file as %s, which is followed already; remove one of the two names", other.path)
	}
	_, err = os.Lstat(path + walSuffix)
	added.hasWAL = err == nil
	added.isPending.Store(true)
	w.byName[directoryEntry{added.directoryWatch, filepath.Base(path)}] = added
	w.byWatch[added.databaseWatch] = added
	return added, nil
}

func (w *Watcher) unsubscribe(removed *subscription) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeWatch(&removed.databaseWatch)
	w.removeWatch(&removed.walWatch)
	w.removeWatch(&removed.indexWatch)
	delete(w.byName, directoryEntry{removed.directoryWatch, filepath.Base(removed.path)})
}

// update delivers the queued events, and then calls change under the mutex.
func (w *Watcher) update(change func()) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := w.readEventsLocked()
	change()
	return err
}

// watchWAL starts or stops the events for opens and closes of the WAL of target.
func (w *Watcher) watchWAL(target *subscription, isWatched bool) error {
	err := w.watchSidecar(target, &target.walWatch, walSuffix, descriptorMask, isWatched)
	return errors.Join(err, w.update(func() {
		// A connection may have opened the WAL before the watch. Only a write after the next attach needs an explanation.
		if target.watchesWALWrites = false; isWatched {
			target.descriptors.forgetUnidentified()
		}
	}))
}

// watchWALWrites starts or stops the events for writes to the WAL of target. Only a start can fail.
func (w *Watcher) watchWALWrites(target *subscription, isWatched bool) (err error) {
	readErr := w.update(func() { err = w.watchWALWritesLocked(target, isWatched) })
	return errors.Join(readErr, err)
}

func (w *Watcher) watchWALWritesLocked(target *subscription, isWatched bool) error {
	if !isWatched && !target.watchesWALWrites {
		return nil
	}
	mask := uint32(descriptorMask)
	if isWatched {
		mask |= unix.IN_MODIFY
	}
	watch, err := w.addWatch(target.path+walSuffix, mask)
	if err == nil && watch != target.walWatch {
		w.removeWatch(&watch)
		err = fs.ErrNotExist // The name is that of a later WAL.
	}
	if target.watchesWALWrites = isWatched && err == nil; !isWatched {
		return nil
	}
	return err
}

// watchIndex starts or stops the events for resets of the wal-index of target. A store to mapped memory raises none.
func (w *Watcher) watchIndex(target *subscription, isWatched bool) error {
	return w.watchSidecar(target, &target.indexWatch, indexSuffix, unix.IN_MODIFY, isWatched)
}

func (w *Watcher) watchSidecar(target *subscription, watch *int32, suffix string, mask uint32, isWatched bool) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.removeWatch(watch); !isWatched {
		return nil
	}
	if *watch, err = w.addWatch(target.path+suffix, mask); err == nil {
		w.byWatch[*watch] = target
	}
	return err
}

// ReadEvents delivers every event that was queued before the call.
func (w *Watcher) ReadEvents() error { return w.update(func() {}) }

func (w *Watcher) readEventsLocked() error {
	for age := time.Since(w.creationTime); w.err == nil; {
		size, err := unix.Read(w.descriptor, w.buffer)
		if errors.Is(err, unix.EAGAIN) {
			w.readAge.Store(int64(age))
			break
		} else if err != nil {
			w.err = fmt.Errorf("read inotify events: %w", err)
		}
		for events := w.buffer[:max(size, 0)]; len(events) > 0; {
			order := binary.NativeEndian
			end := unix.SizeofInotifyEvent + int(order.Uint32(events[12:]))
			name := bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00")
			w.deliverEvent(int32(order.Uint32(events)), order.Uint32(events[4:]), string(name))
			events = events[end:]
		}
	}
	return w.err
}

func (w *Watcher) deliverEvent(watch int32, mask uint32, name string) {
	switch target := w.byWatch[watch]; {
	case mask&unix.IN_Q_OVERFLOW != 0:
		for _, target := range w.byName {
			target.isReplaced = true
			w.setPending(target)
		}
		if w.onListingChange != nil {
			w.onListingChange("")
		}
	case target != nil && watch == target.indexWatch:
		if mask&unix.IN_MODIFY != 0 {
			target.sessionCount++
		}
	case target != nil && watch == target.walWatch:
		w.deliverWALEvent(target, mask)
	case target != nil && mask&(unix.IN_MODIFY|descriptorMask) != 0:
		w.deliverDatabaseEvent(target, mask)
	case name != "":
		w.deliverNameEvent(watch, mask&appearanceMask != 0, name)
	case mask&(unix.IN_MOVE_SELF|unix.IN_IGNORED) != 0:
		w.deliverDirectoryLoss(watch)
	}
}

func (w *Watcher) deliverWALEvent(target *subscription, mask uint32) {
	if mask&descriptorMask != 0 {
		target.recordWALUse(mask&unix.IN_OPEN != 0)
	}
	if !target.watchesWALWrites || mask&unix.IN_CLOSE != 0 {
		return
	}
	if target.indexWatch == 0 && mask&unix.IN_OPEN != 0 {
		target.sessionCount++
	}
	w.setPending(target)
}

func (s *subscription) recordWALUse(isOpen bool) {
	s.descriptors.recordWALEvent(isOpen)
	if s.walUseCount.Add(1); isOpen {
		s.walOpenCount++
	}
}

func (w *Watcher) deliverDatabaseEvent(target *subscription, mask uint32) {
	if mask&unix.IN_OPEN != 0 {
		target.databaseOpenCount.Add(1)
	}
	neededAudit := target.descriptors.needsAudit
	if target.descriptors.recordDatabaseEvent(mask); target.descriptors.needsAudit && !neededAudit {
		target.wake()
	}
	if mask&unix.IN_MODIFY == 0 {
		return
	}
	target.modificationCount++
	w.markWriteUnexplained(target)
	if target.isModified = target.isModified || !target.expectsCheckpoints; !target.expectsCheckpoints || target.watchesWALWrites {
		isFirst := !target.isPending.Load()
		w.setPending(target)
		target.isPendingWrite = target.isPendingWrite || isFirst
	}
}

func (w *Watcher) markWriteUnexplained(target *subscription) {
	if target.unexplainedWriteTime.IsZero() {
		target.unexplainedWriteTime = w.getReadTime()
	}
}

func (w *Watcher) deliverDirectoryLoss(watch int32) {
	if watch == w.listedWatch {
		w.onListingChange("")
	}
	for entry, target := range w.byName {
		if entry.watch == watch {
			target.isReplaced = true
			w.setPending(target)
		}
	}
}

func (w *Watcher) deliverNameEvent(watch int32, hasAppeared bool, name string) {
	if target := w.byName[directoryEntry{watch, name}]; target != nil {
		target.isReplaced = true
		w.setPending(target)
	}
	if base, isWAL := strings.CutSuffix(name, walSuffix); isWAL {
		if target := w.byName[directoryEntry{watch, base}]; target != nil {
			target.walEpoch++
			target.recordWALUse(hasAppeared)
			target.hasWAL, target.expectsCheckpoints = hasAppeared, false
			w.setPending(target)
		} else {
			name = base // A database that was refused may have entered WAL mode.
		}
	}
	if base, isIndex := strings.CutSuffix(name, indexSuffix); isIndex && hasAppeared {
		if target := w.byName[directoryEntry{watch, base}]; target != nil {
			if target.indexEpoch++; target.indexWatch != 0 {
				w.setPending(target)
			}
		}
	}
	if hasAppeared && watch == w.listedWatch && !IsSidecar(name) {
		w.onListingChange(name)
	}
}

func (w *Watcher) setPending(target *subscription) {
	if !target.isPending.Swap(true) {
		target.quietTime, target.isPendingWrite = w.getReadTime(), false
	}
	target.wake()
}

// getReadTime returns a time before which every event has been delivered.
func (w *Watcher) getReadTime() time.Time { return w.creationTime.Add(time.Duration(w.readAge.Load())) }

// IsSidecar reports whether name is that of a file which SQLite keeps beside a database.
func IsSidecar(name string) bool {
	return slices.ContainsFunc([]string{walSuffix, indexSuffix, "-journal"}, func(suffix string) bool {
		return strings.HasSuffix(name, suffix)
	})
}
