package engine

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// reportedJournalMode is the answer to PRAGMA journal_mode. Clients get the
// behaviour of WAL mode: snapshot readers beside one writer.
const reportedJournalMode = "wal"

// mainFile presents the page store to one connection as its database file.
type mainFile struct {
	volatileFile
	database *Database
	files    *fileSystem
	pageSize int
	// lockForWrite calls beginWrite on behalf of the connection's session.
	lockForWrite func() error
	// ignoreInterruption lets the current statement finish although its context has ended.
	ignoreInterruption func()
	// getContext returns the context that ends a read of an absent page.
	getContext func() context.Context
	// takeChanges, if not nil, describes the transaction that is committing.
	takeChanges func() (encoded string, rowCount int64)
	// keepRewrites, if not nil, is called instead for a transaction that has changed no page.
	keepRewrites func()

	level       vfs.LockLevel
	isClosed    bool
	view        *pagestore.View
	txid        chain.Txid // of the latest view
	pageCount   uint32     // includes the transaction's writes
	transaction *pagestore.Transaction
	writeState
	// A speculation has no transaction, and only records the pages that it writes.
	isSpeculative  bool
	discardedPages []uint32

	// SQLite validates its page cache by the header's change counter, which an
	// external transaction or a discarded commit can repeat. The txid cannot repeat.
	cacheTxid    chain.Txid
	isCacheValid bool
	cacheKey     [cacheKeySize]byte // as SQLite last read or wrote it

	storedFormatVersions   [2]byte    // hidden from SQLite, which would look for a WAL file
	committedTxid          chain.Txid // set by a commit and cleared by the session
	hasFailedRead          bool       // in the current statement
	hasChangedSearchOption bool       // in the current transaction
	scratchPage            []byte
	absentPage             []byte
}

func newMainFile(database *Database, files *fileSystem) mainFile {
	pageSize := database.store.PageSize()
	return mainFile{database: database, files: files, pageSize: pageSize, scratchPage: make([]byte, pageSize)}
}

// pinView opens a view of the latest state, unless one is open, and returns its txid.
func (f *mainFile) pinView() chain.Txid {
	if f.view == nil {
		f.view = f.database.store.BeginEvictableRead()
		position := f.view.Position()
		f.txid, f.pageCount = position.Txid, position.PageCount
	}
	return f.txid
}

// unpinView releases the view and the write lock, unless SQLite holds a lock.
func (f *mainFile) unpinView() {
	if f.level != vfs.LOCK_NONE {
		return
	}
	f.rollback()
	f.closeView()
}

func (f *mainFile) closeView() {
	if f.view != nil {
		_ = f.view.Close() // only snapshot views do I/O when they close
		f.view = nil
	}
}

// checkView pins the view. A statement that continues after its own commit
// must find that state, not one that a pagestore.Replacement made in between.
func (f *mainFile) checkView() error {
	if f.isClosed {
		return sqlite3.IOERR
	}
	if txid := f.pinView(); f.committedTxid != 0 && txid != f.committedTxid {
		return f.files.recordError(errBusySnapshot)
	}
	return nil
}

func (f *mainFile) isStale() bool { return f.pinView() != f.database.store.Position().Txid }

func (f *mainFile) getByteCount() int64 { return int64(f.pageCount) * int64(f.pageSize) }

func (f *mainFile) Lock(level vfs.LockLevel) error {
	if err := f.checkView(); err != nil {
		return err
	}
	if level >= vfs.LOCK_RESERVED && f.transaction == nil && !f.isSpeculative {
		if err := f.lockForWrite(); err != nil {
			_ = f.files.recordError(err)
			return sqlite3.BUSY // unlike an I/O error, it leaves the transaction open
		}
	}
	f.level = max(f.level, level)
	return nil
}

func (f *mainFile) Unlock(level vfs.LockLevel) error {
	if f.level >= vfs.LOCK_RESERVED {
		f.rollback()
	}
	// The view, and a write lock that SQLite has not asked for yet, last until
	// the statement ends: SQLite may unlock to reload the schema and start again.
	f.level = min(f.level, level)
	return nil
}

func (f *mainFile) Close() error {
	f.level, f.isClosed = vfs.LOCK_NONE, true
	f.unpinView()
	return nil
}

func (f *mainFile) Size() (int64, error) { return f.getByteCount(), nil }

func (f *mainFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isSpeculative && len(f.discardedPages) > 0 {
		return 0, f.recordReadError(errSpeculationEnded)
	}
	task := f.files.getTask()
	if f.database.store.IsAbsent(uint32(offset/int64(f.pageSize)) + 1) {
		if f.isSpeculative || f.transaction != nil {
			f.database.speculator.warmCount.Store(0)
		}
		defer task.Poll()
		if f.readCachedPage(buffer, offset) {
			return len(buffer), nil
		}
		return f.readAbsent(buffer, offset)
	}
	// One instruction, such as that of count(*), can read the whole database.
	task.BeginRead()
	defer task.EndRead()
	if !f.files.watchdog.lockHeap() {
		return 0, sqlite3.IOERR
	}
	defer f.files.watchdog.unlockHeap()
	return f.readBytes(buffer, offset)
}

// readCachedPage reads an absent page that the base has read ahead. Page 1 needs readBytes.
func (f *mainFile) readCachedPage(buffer []byte, offset int64) bool {
	if offset == 0 || offset%int64(f.pageSize) != 0 || f.view == nil || f.isClosed || f.committedTxid != 0 ||
		!f.files.watchdog.lockHeap() {
		return false
	}
	defer f.files.watchdog.unlockHeap()
	page := uint32(offset/int64(f.pageSize)) + 1
	if f.transaction != nil {
		return f.transaction.ReadCachedPage(page, buffer)
	}
	return f.view.ReadCachedPage(page, buffer)
}

// readAbsent waits for the page store's base without the heap lock, which the watchdog needs.
func (f *mainFile) readAbsent(buffer []byte, offset int64) (int, error) {
	if f.absentPage == nil {
		f.absentPage = make([]byte, f.pageSize)
	}
	f.files.watchdog.SetWaiting(true)
	startTime, isFirstError := time.Now(), f.files.cause == nil
	byteCount, err := f.awaitBytes(f.absentPage[:min(len(buffer), f.pageSize)], offset)
	f.files.watchdog.SetWaiting(false)
	if cause := f.files.cause; isFirstError && errors.Is(cause, context.DeadlineExceeded) && f.getContext().Err() != nil {
		f.files.cause = &expiredReadError{error: cause, duration: time.Since(startTime)}
	}
	if !f.files.watchdog.lockHeap() {
		return 0, sqlite3.IOERR
	}
	defer f.files.watchdog.unlockHeap()
	return copy(buffer, f.absentPage[:byteCount]), err
}

// cachedReadTimeout is how long a statement keeps its core while it waits for an absent page.
const cachedReadTimeout = 200 * time.Microsecond

// awaitBytes is readBytes, and releases the core unless the base answers from memory.
// On a busy node, a scan that queued for a core after each page would wait a time slice for each.
func (f *mainFile) awaitBytes(buffer []byte, offset int64) (byteCount int, err error) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		byteCount, err = f.readBytes(buffer, offset)
	}()
	select {
	case <-finished:
	case <-time.After(cachedReadTimeout):
		f.files.getTask().Release()
		<-finished
	}
	return byteCount, err
}

func (f *mainFile) readBytes(buffer []byte, offset int64) (int, error) {
	if err := f.checkView(); err != nil {
		return 0, err
	}
	if offset == changeCounterOffset && len(buffer) == cacheKeySize {
		if !f.isCacheValid || f.cacheTxid != f.txid {
			f.isCacheValid = false
			return copy(buffer, invalidCacheKey[:]), nil
		}
		return copy(buffer, f.cacheKey[:]), nil
	}
	if offset >= f.getByteCount() {
		return 0, io.EOF
	}
	page, start := uint32(offset/int64(f.pageSize))+1, offset%int64(f.pageSize)
	if start != 0 || len(buffer) != f.pageSize {
		if err := f.readPage(page, f.scratchPage); err != nil {
			return 0, f.recordReadError(err)
		}
		return copy(buffer, f.scratchPage[start:]), nil
	}
	if err := f.readPage(page, buffer); err != nil {
		return 0, f.recordReadError(err)
	}
	if page == 1 && !f.hasWrites() {
		// SQLite reads page 1 first, once it has validated or emptied its cache.
		f.cacheTxid, f.isCacheValid, f.cacheKey = f.txid, true, [cacheKeySize]byte(buffer[changeCounterOffset:])
	}
	return len(buffer), nil
}

func (f *mainFile) recordReadError(err error) error {
	f.hasFailedRead = true
	return f.files.recordError(err)
}

func (f *mainFile) readPage(page uint32, buffer []byte) (err error) {
	if f.transaction != nil {
		err = f.transaction.ReadPage(f.getContext(), page, buffer)
	} else {
		err = f.view.ReadPages(f.getContext(), page, buffer)
	}
	if err == nil && page == 1 {
		f.storedFormatVersions = [2]byte(buffer[formatVersionsOffset:])
		copy(buffer[formatVersionsOffset:], rollbackFormatVersions[:])
	}
	return err
}

// Pragma implements vfs.FilePragma. The authorizer has already refused other journal modes.
func (*mainFile) Pragma(name, _ string) (string, error) {
	if name == "journal_mode" {
		return reportedJournalMode, nil
	}
	return "", sqlite3.NOTFOUND
}
