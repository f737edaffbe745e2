package walreader

import (
	"bytes"
	"errors"
	"io"
	"time"
)

// A connection that is closed without a statement has the events of dd. Only the content tells them apart.

const (
	comparisonChunkBytes = 1 << 20
	// comparisonStepDuration bounds the work of one Refresh.
	comparisonStepDuration = 250 * time.Millisecond
)

// fileComparison is the progress of compareFile, which is valid while the file is not written.
type fileComparison struct {
	modificationCount uint64
	comparedPageCount uint32
}

// SetPageCheck lets the reader prove that a closed descriptor has changed nothing, and recognise a WAL that has come back.
// Refresh calls isPageExpected, which reports whether image is that of page at the cursor, or page is yet to be scanned.
func (r *Reader) SetPageCheck(isPageExpected func(page uint32, image []byte) bool) {
	r.isPageExpected = isPageExpected
}

// compareFile reports whether the database file has exactly what checkpoints have left in it. It returns
// errUnidentifiedWriter until it has read every page. The caller keeps checkpoints blocked and the cursor unchanged.
func (r *Reader) compareFile() (isEqual bool, err error) {
	if r.isPageExpected == nil || r.index == nil || r.discontinuity != "" {
		return false, nil
	}
	state, isValid := r.index.readState()
	if !isValid || state.Salt != r.cursor.Salt || state.BackfillCount > r.head.MaxFrame {
		return false, nil
	}
	checkpointed := &Transaction{Cursor: r.cursor}
	if state.BackfillCount > r.cursor.Frame {
		// A later checkpointed commit may have replaced a changed page, which the txids of the earlier ones would then lack.
		r.mergedThroughFrame = state.BackfillCount
		if checkpointed, err = r.ReadTransaction(); err != nil || checkpointed.Cursor.Frame != state.BackfillCount {
			return false, err
		}
	}
	buffer, progress := make([]byte, comparisonChunkBytes), r.comparison
	for start, pageCount := time.Now(), checkpointed.Cursor.PageCount; progress.comparedPageCount < pageCount; {
		if time.Since(start) > comparisonStepDuration {
			return false, errUnidentifiedWriter
		}
		chunkCount := min(pageCount-progress.comparedPageCount, uint32(len(buffer)/r.pageSize))
		chunk := buffer[:int(chunkCount)*r.pageSize]
		if isEqual, err = r.compareChunk(progress.comparedPageCount+1, chunk, checkpointed, state.BackfillCount); !isEqual {
			return false, err
		}
		progress.comparedPageCount += chunkCount
	}
	return true, nil
}

func (r *Reader) compareChunk(firstPage uint32, chunk []byte, checkpointed *Transaction, backfillCount uint32) (bool, error) {
	if err := r.readDatabasePages(firstPage, chunk); err != nil {
		return false, err
	}
	r.normalizePages(firstPage, chunk)
	expected := make([]byte, r.pageSize)
	for page := firstPage; len(chunk) > 0; page, chunk = page+1, chunk[r.pageSize:] {
		switch image, frame := chunk[:r.pageSize], max(checkpointed.frames[page], r.lastFrames[page]); {
		case frame > backfillCount: // SQLite reads this page from the WAL.
		case frame == 0:
			if !r.isPageExpected(page, image) {
				return false, nil
			}
		default:
			if err := r.copyFrame(frame, expected); err != nil {
				return false, err
			}
			if r.normalizePages(page, expected); !bytes.Equal(image, expected) {
				return false, nil
			}
		}
	}
	return true, nil
}

// readDatabasePages ignores the WAL, and fills buffer with zeros beyond the end of the file.
func (r *Reader) readDatabasePages(firstPage uint32, buffer []byte) error {
	size, err := r.database.ReadAt(buffer, int64(firstPage-1)*int64(r.pageSize))
	if errors.Is(err, io.EOF) {
		clear(buffer[size:])
		return nil
	}
	return err
}

// resolveForeignClose starts a resync unless compareFile proves that the closed descriptor has changed nothing.
func (r *Reader) resolveForeignClose(modificationCount uint64) error {
	if r.comparison == nil {
		r.comparison = &fileComparison{modificationCount: modificationCount}
	}
	isEqual, err := r.compareFile()
	if errors.Is(err, errUnidentifiedWriter) {
		return err
	}
	// After any other error nothing is proved, and the resync reports one that persists.
	if err = r.watcher.update(func() {
		if isEqual = isEqual && r.events.modificationCount == r.comparison.modificationCount; isEqual {
			r.events.descriptors.hasForeignClose = false
		}
	}); err != nil {
		return err
	}
	if r.comparison = nil; isEqual {
		return errUnidentifiedWriter
	}
	r.identificationDeadline = time.Time{}
	return r.startOverwriteResync()
}
