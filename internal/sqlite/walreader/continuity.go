package walreader

import (
	"errors"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
)

// findDiscontinuity returns "" if it can prove that the commits of head follow the cursor.
func (r *Reader) findDiscontinuity(head wal.IndexHeader, isAdjacent func() (bool, error)) (cause string, _ error) {
	cursor := r.cursor
	switch {
	case cursor.PageCount == 0:
		return "the file has not been scanned", nil
	case cursor.Inode != r.inode:
		return "the file was replaced", nil
	case r.log != nil && head.Salt == cursor.Salt && (cursor.Frame > 0 || r.head.MaxFrame > 0):
		if isIntact, err := r.hasCursorFrame(head); err != nil {
			return "", err
		} else if !isIntact {
			return "the WAL has lost commits, as after a power failure", nil
		}
		if !r.hasAttached {
			if isUnchanged, err := isAdjacent(); err != nil || !isUnchanged {
				return "the database file was written while the agent was not following it", err
			}
		}
		if r.lastFrames == nil {
			return "", r.loadFrames(head, cursor.Frame)
		}
		return "", nil
	case !cursor.IsCheckpointed:
		return "the WAL was restarted or removed while it was not locked", nil
	}
	if isContinuous, err := isAdjacent(); err != nil {
		return "", err
	} else if !isContinuous {
		return "the database file was written while its WAL was not locked", nil
	}
	if isEarlier, err := r.mayPrecedeCursor(head); err != nil {
		return "", err
	} else if isEarlier {
		return "a recovery may have brought back a WAL that was checkpointed before", nil
	}
	r.cursor.Salt, r.cursor.Frame, r.cursor.Checksum, r.cursor.IsCheckpointed = head.Salt, 0, wal.Checksum{}, head.MaxFrame == 0
	return "", r.loadFrames(head, 0)
}

func (r *Reader) hasCursorFrame(head wal.IndexHeader) (bool, error) {
	switch {
	case r.cursor.Frame == 0:
		return true, nil
	case head.MaxFrame <= r.cursor.Frame:
		return head.MaxFrame == r.cursor.Frame && head.Checksum == r.cursor.Checksum, nil
	}
	frame, err := r.log.readNextFrame(r.cursor.Frame, head)
	if errors.Is(err, ErrBusy) {
		return false, r.checkTruncation(head)
	}
	return err == nil && frame.GetChecksum() == r.cursor.Checksum, err
}

// isFirstRestart reports whether head starts right after r.head, which was checkpointed.
func (r *Reader) isFirstRestart(head wal.IndexHeader) (bool, error) {
	events, err := r.readEvents()
	if err != nil || events.modificationCount == r.modificationCount {
		return true, err
	}
	// Only a connection that is the last to close, or exclusive, checkpoints in spite of the locks.
	if lockType, err := r.getConnectionLock(); err != nil {
		return false, err
	} else if lockType == unix.F_WRLCK {
		return false, ErrBusy
	}
	// The frames of head explain that checkpoint if they are all that the commit counter has counted.
	if head.MaxFrame == 0 || r.isIndexReset(events) {
		return false, nil
	}
	commitCount, _, err := r.log.countCommits(1, head)
	if errors.Is(err, ErrBusy) {
		return false, r.checkTruncation(head)
	}
	return r.head.ChangeCount+commitCount == head.ChangeCount, err
}

// mayPrecedeCursor reports whether head, a WAL that the reader has not seen start, may be one that was checkpointed
// before the cursor. A recovery brings that back after an interrupted restart, or if a power failure loses its unlink.
// Its commits then lead through earlier states to that of the cursor.
func (r *Reader) mayPrecedeCursor(head wal.IndexHeader) (bool, error) {
	if head.MaxFrame == 0 || r.isPageExpected == nil {
		return false, nil
	}
	if events, err := r.readEvents(); err != nil || !r.isIndexReset(events) {
		return false, err
	}
	differingPages, hasDiffered, image := map[uint32]bool{}, false, make([]byte, r.pageSize)
	var checksum wal.Checksum
	for number := uint32(1); number <= head.MaxFrame; number++ {
		frame, err := r.readCheckedFrame(number, head, &checksum)
		if err != nil {
			return false, err
		}
		if page := frame.GetPage(); page > 0 && page <= r.cursor.PageCount {
			copy(image, frame.GetImage())
			if r.normalizePages(page, image); r.isPageExpected(page, image) {
				delete(differingPages, page)
			} else {
				differingPages[page] = true
			}
		}
		if pageCount := frame.GetPageCount(); pageCount != 0 {
			isEqual := len(differingPages) == 0 && pageCount == r.cursor.PageCount
			if isEqual && hasDiffered {
				return true, nil
			}
			hasDiffered = !isEqual
		}
	}
	return false, nil
}
