package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// writeState is what mainFile tracks about its write transaction.
type writeState struct {
	writtenPages  []uint32     // in write order, with repeats
	writtenHeader cachedHeader // every commit writes page 1
	basePage      []byte
	isDeleting    bool
	hasMathMarker bool // SQLite's copy of page 1 may lack it
}

const (
	// retainedPageNumbers bounds the capacity of writtenPages between transactions.
	retainedPageNumbers = 1024
	maxShortCommitBytes = 512 << 10
)

func (w *writeState) hasWrites() bool { return len(w.writtenPages) > 0 }

// beginWrite takes the store's write lock. It fails if the pinned view is not the latest state.
func (f *mainFile) beginWrite(ctx context.Context) (err error) {
	if f.transaction, err = f.database.store.BeginWrite(ctx); err != nil {
		return err
	}
	if f.isStale() {
		f.rollback()
		return errBusySnapshot
	}
	f.files.hasFailed = false
	return nil
}

// beginTrial replaces beginWrite in a session that never commits.
func (f *mainFile) beginTrial() (err error) {
	f.pinView()
	f.transaction, err = f.view.BeginTrial()
	f.files.hasFailed = false
	return err
}

func (f *mainFile) WriteAt(image []byte, offset int64) (int, error) {
	if !f.files.watchdog.lockHeap() {
		return 0, sqlite3.IOERR
	}
	defer f.files.watchdog.unlockHeap()
	if f.isSpeculative {
		return f.discardWrite(image, offset)
	}
	if f.transaction == nil || len(image) != f.pageSize || offset%int64(f.pageSize) != 0 {
		return 0, f.files.recordError(fmt.Errorf("unexpected write of %d bytes at offset %d", len(image), offset))
	}
	if offset == 0 {
		image = append(f.scratchPage[:0], image...)
		if f.hasMathMarker {
			setCacheSizeField(image, roundedMathMarker)
		}
		copy(image[formatVersionsOffset:], f.storedFormatVersions[:])
		f.cacheKey, f.writtenHeader = [cacheKeySize]byte(image[changeCounterOffset:]), parseCachedHeader(image)
	}
	page := uint32(offset/int64(f.pageSize)) + 1
	f.writtenPages, f.isCacheValid = append(f.writtenPages, page), false
	if err := f.transaction.WritePage(page, image); err != nil {
		return 0, f.files.recordError(err)
	}
	f.files.watchdog.meter.addWrittenPage(len(image))
	f.pageCount = max(f.pageCount, page)
	return len(image), nil
}

func (f *mainFile) Truncate(size int64) error {
	if f.transaction == nil || size%int64(f.pageSize) != 0 {
		return f.files.recordError(fmt.Errorf("unexpected truncation to %d bytes", size))
	}
	f.pageCount, f.isCacheValid = uint32(size/int64(f.pageSize)), false
	return f.files.recordError(f.transaction.Truncate(f.pageCount))
}

// CommitPhaseTwo implements vfs.FileCommitPhaseTwo. SQLite calls it only for a
// commit, after the last write and the truncation. An error fails the
// statement, and makes SQLite roll back and empty its page cache.
func (f *mainFile) CommitPhaseTwo() error {
	if f.transaction == nil {
		return f.files.recordError(errors.New("unexpected commit without the write lock"))
	}
	defer f.rollback()
	f.scheduleCommit()
	// A statement that commits must not be aborted afterwards and report a failure.
	if !f.files.watchdog.disarm() {
		return sqlite3.IOERR
	}
	// SQLite ignores some I/O errors, but a page that it could not write or restore must never commit.
	if f.files.hasFailed || f.hasFailedRead {
		return f.files.recordError(errors.New("the transaction was rolled back after an earlier I/O error"))
	}
	if isChanged, err := f.isChanged(); err != nil || !isChanged {
		if err == nil && f.keepRewrites != nil {
			f.keepRewrites()
		}
		return f.files.recordError(err)
	}
	if admit := f.database.options.AdmitCommit; admit != nil {
		release, err := admit(int64(f.view.Position().PageCount)*int64(f.pageSize), f.getByteCount(), f.isDeleting)
		if err != nil {
			return f.files.recordError(err)
		}
		defer release()
	}
	release, err := f.admitLargeCommit()
	if err != nil {
		return f.files.recordError(err)
	}
	defer release()
	var rowCount int64
	if f.takeChanges != nil {
		var changes string
		changes, rowCount = f.takeChanges()
		f.transaction.SetChanges(changes)
	}
	// A rebuild resets the counter by which FTS5 detects another connection's change of an option.
	txid, err := f.database.commits.trackCommit(f.txid, f.hasChangedSearchOption, func() (chain.Txid, error) {
		position, _, err := f.transaction.Commit(f.getContext())
		return position.Txid, err
	})
	if err != nil {
		return f.files.recordError(err)
	}
	f.database.options.PendingRewrites.clear()
	if onCommit := f.database.options.OnCommit; onCommit != nil {
		onCommit(rowCount)
	}
	// SQLite can poll for an interruption once more after the commit, and would then fail the statement.
	f.ignoreInterruption()
	f.transaction = nil
	f.closeView()
	f.committedTxid, f.cacheTxid, f.isCacheValid = txid, txid, true
	f.txid = txid
	return nil
}

func (f *mainFile) admitLargeCommit() (release func(), err error) {
	admit, sizeBytes := f.database.options.AdmitLargeCommit, min(len(f.writtenPages), int(f.pageCount))*f.pageSize
	if admit == nil || sizeBytes <= maxShortCommitBytes {
		return func() {}, nil
	}
	return admit(int64(sizeBytes), f.isDeleting)
}

// scheduleCommit makes a large commit run in a slot, because encoding its pages is a third of its transaction's work.
func (f *mainFile) scheduleCommit() {
	task := f.files.getTask()
	if !f.database.store.IsHydrated() {
		task.Finish() // The commit may wait for the previous images of its pages.
	} else if len(f.writtenPages)*f.pageSize > maxShortCommitBytes {
		task.MarkLong()
		task.Poll()
	}
}

// isChanged reports whether the transaction changes more than the header's
// change counter. It usually reads only the last page written.
func (f *mainFile) isChanged() (bool, error) {
	if f.pageCount != f.view.Position().PageCount {
		return true, nil
	}
	if f.basePage == nil {
		f.basePage = make([]byte, f.pageSize)
	}
	for _, page := range slices.Backward(f.writtenPages) {
		if page > f.pageCount {
			continue
		}
		ctx := f.getContext()
		err := errors.Join(f.view.ReadPages(ctx, page, f.basePage), f.transaction.ReadPage(ctx, page, f.scratchPage))
		if err != nil {
			return false, err
		}
		isEqual := bytes.Equal
		if page == 1 {
			isEqual = isFirstPageUnchanged
		}
		if !isEqual(f.basePage, f.scratchPage) {
			return true, nil
		}
	}
	return false, nil
}

// rollback ends the write transaction and discards whatever it has not committed.
func (f *mainFile) rollback() {
	if f.transaction != nil {
		f.transaction.Rollback()
		f.transaction, f.pageCount = nil, f.view.Position().PageCount
	}
	if f.writtenPages = f.writtenPages[:0]; cap(f.writtenPages) > retainedPageNumbers {
		f.writtenPages = nil
	}
}
