package walreader

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// inotify does not say which process has written the database file, so a write during a checkpoint looks like a part
// of it. But each writer needs a descriptor. SQLite opens the WAL after the database file and before it checkpoints,
// and closes the WAL directly before the database file. No other program does.

// identificationTimeout is how long commits wait, with checkpoints blocked, for a descriptor to show what it is.
const identificationTimeout = 500 * time.Millisecond

// errUnidentifiedWriter makes the caller of Refresh wait. Unlike other causes of ErrBusy, it leaves the wal-index usable.
var errUnidentifiedWriter = fmt.Errorf("%w, or another program is writing it", ErrBusy)

// descriptorEvents follows the opens and closes of a database file and its WAL. The kernel merges equal events
// that are consecutive, so no count of descriptors would stay exact.
type descriptorEvents struct {
	// isUnidentified is set from an open of the database file until the next open of the WAL, or a close.
	isUnidentified bool
	// hasOverlappingWrite is set if the file was written while isUnidentified was set.
	hasOverlappingWrite bool
	// hasForeignClose is set once such a descriptor, which could write, is closed. An open of the WAL without one of the
	// file clears it: the events of several connections then interleave, and the close may have been an older one's.
	hasForeignClose bool
	// followsWALClose is set if the last event was a close of the WAL.
	followsWALClose bool
	// isWrittenSinceAudit and needsAudit cover the descriptors that the fields above miss, at their close.
	isWrittenSinceAudit, needsAudit bool
}

func (d *descriptorEvents) recordDatabaseEvent(mask uint32) {
	isConnection := d.followsWALClose
	switch d.followsWALClose = false; {
	case mask&unix.IN_OPEN != 0:
		d.isUnidentified = true
	case mask&unix.IN_MODIFY != 0:
		d.hasOverlappingWrite, d.isWrittenSinceAudit = d.isUnidentified, true
	case mask&unix.IN_CLOSE != 0 && !isConnection:
		canWrite := mask&unix.IN_CLOSE_WRITE != 0
		d.hasForeignClose = d.hasForeignClose || canWrite && d.hasOverlappingWrite
		d.needsAudit = d.needsAudit || canWrite && d.isWrittenSinceAudit
		d.forgetUnidentified()
	}
}

func (d *descriptorEvents) recordWALEvent(isOpen bool) {
	if d.followsWALClose = !isOpen; isOpen {
		d.hasForeignClose = d.hasForeignClose && d.isUnidentified
		d.forgetUnidentified()
	}
}

func (d *descriptorEvents) forgetUnidentified() {
	d.isUnidentified, d.hasOverlappingWrite = false, false
}

func (d *descriptorEvents) isWriterUnknown() bool { return d.hasOverlappingWrite || d.hasForeignClose }

// forgetOwnDescriptor follows an open of the database file by the reader itself.
func (r *Reader) forgetOwnDescriptor() error {
	return r.watcher.update(func() {
		if descriptors := &r.events.descriptors; !descriptors.hasOverlappingWrite {
			descriptors.forgetUnidentified()
		}
	})
}

// identifyWriter returns errUnidentifiedWriter while a descriptor that may not be SQLite's may have written the file.
// Checkpoints are blocked meanwhile, so that detectOverwrite finds any further write.
func (r *Reader) identifyWriter(events fileEvents) error {
	now, descriptors := time.Now(), events.descriptors
	if !descriptors.hasForeignClose {
		r.comparison = nil
	}
	if !descriptors.isWriterUnknown() {
		if r.identificationDeadline.IsZero() {
			return nil
		}
		r.identificationDeadline = time.Time{}
		return errUnidentifiedWriter // The next Refresh allows checkpoints again.
	}
	isBlocked, err := true, error(nil)
	if r.index != nil {
		isBlocked, err = r.index.setCheckpointsBlocked(true)
	}
	if r.identificationDeadline.IsZero() || !isBlocked {
		r.identificationDeadline = now.Add(identificationTimeout)
	}
	if err != nil || now.Before(r.identificationDeadline) {
		return errors.Join(errUnidentifiedWriter, err)
	}
	if descriptors.hasForeignClose {
		return r.resolveForeignClose(events.modificationCount)
	}
	r.identificationDeadline = time.Time{}
	// The descriptor is that of a program that only reads, or of a connection that has not run a statement yet.
	return errors.Join(errUnidentifiedWriter, r.watcher.update(func() {
		r.events.descriptors.forgetUnidentified()
	}))
}

// TakeAuditRequest reports whether a descriptor that could write, and that is not known to be SQLite's, has been closed
// since the last call. The caller then compares every page.
func (r *Reader) TakeAuditRequest() bool {
	r.watcher.mutex.Lock()
	defer r.watcher.mutex.Unlock()
	descriptors := &r.events.descriptors
	if !descriptors.needsAudit {
		return false
	}
	descriptors.needsAudit, descriptors.isWrittenSinceAudit = false, false
	return true
}
