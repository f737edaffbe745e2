package pagestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
)

var (
	// ErrDamaged reports that local files do not hold what was written to them.
	ErrDamaged = errors.New("local database is damaged")
	// ErrClosed reports use of a closed Store, View or Transaction.
	ErrClosed error = failure.Errorf(failure.Unavailable, "page store, view or transaction is closed")
	// ErrPageRange reports a page number or buffer length that the database does not have.
	ErrPageRange = errors.New("invalid page range")

	errReadOnly = errors.New("the page store is read-only")
)

// Log is the redo log of a Store.
type Log interface {
	// Append copies one part of a transaction and returns the commit time of a
	// Final part, which it assigns unless the part has one. An error aborts the transaction, which voids its earlier parts.
	Append(record chain.Record) (chain.Time, error)
	// WaitDurable returns once every appended transaction up to txid is durable.
	WaitDurable(ctx context.Context, txid chain.Txid) error
}

// Options configures Open.
type Options struct {
	// FS holds the directory. The default is vfs.OS.
	FS vfs.FS
	// Log receives every commit. It may be nil for a Store that only reads and replays.
	Log Log
	// Budget, if not nil, bounds the dirty memory of all stores that share it.
	Budget *Budget
	// Disk, if not nil, provides the space of transactions, checkpoints and undo images, in the share of Owner.
	Disk  *resource.Pool
	Owner resource.Owner
	// OnDamage, if not nil, is called in a new goroutine with the first
	// ErrDamaged that the open Store detects.
	OnDamage func(error)
	// OpenBase returns the state that InstallSparse named. It is called when an absent page is first needed, and
	// again if it failed. The Store closes a result that is an io.Closer. If it is nil, absent pages are unavailable.
	OpenBase func(ctx context.Context, base chain.Position) (chain.PageSource, error)
	// DiscardsFetchedPages leaves a page absent that a view has read, so that reading writes nothing.
	DiscardsFetchedPages bool
}

type limits struct {
	overlayBytes           int           // a transaction spills to disk at this size
	checkpointBytes        int64         // dirty memory that starts a checkpoint
	checkpointTransactions chain.Txid    // transactions that start a checkpoint, which bounds replay time
	dirtyBytes             int64         // dirty memory from which writers follow the checkpoint's pace
	spilledCommitCount     int           // spilled transactions at which writers wait
	retryInterval          time.Duration // delay after a failed background checkpoint
}

// MaxOverlayBytes is how much of an open transaction stays in memory. The rest goes to a spill file.
const MaxOverlayBytes = 8 << 20

var defaultLimits = limits{
	overlayBytes:           MaxOverlayBytes,
	checkpointBytes:        64 << 20,
	checkpointTransactions: 100_000,
	dirtyBytes:             224 << 20,
	spilledCommitCount:     16,
	retryInterval:          time.Second,
}

// Store holds one database. It is safe for concurrent use and runs a goroutine
// only while a checkpoint is due.
type Store struct {
	directory directory
	options   Options
	limits    limits
	pageSize  int
	database  *pageFile // nil in a read-only Store
	space     diskSpace

	sharedUndo sharedUndoFile

	// base and keepLocks are nil unless the Store was sparse when it opened.
	base      *remoteBase
	keepLocks *[keepLockCount]contextutil.Mutex
	isSparse  atomic.Bool
	keepQueue keepQueue

	lifetime       context.Context // cancelled by Close
	cancelLifetime context.CancelCauseFunc
	closeOnce      sync.Once
	damageOnce     sync.Once
	background     sync.WaitGroup
	dirtyBytes     atomic.Int64 // changed only under mutex

	writeLock chan struct{} // holds a value while a Transaction is open

	// visibilityLock is held from the append of a Final part until its transaction is visible. The
	// Log may report the txid in between, and no later reader may miss it. It is taken before mutex.
	visibilityLock sync.RWMutex

	// checkpointLock orders checkpoints and changes to snapshot views.
	checkpointLock *semaphore.Weighted
	journaled      *checkpoint // has a durable journal but is not fully applied

	// mutex guards the fields below and is never held during I/O.
	mutex          sync.RWMutex
	fatalErr       error // fails every operation once set
	position       chain.Position
	checkpointed   chain.Position
	durableTxid    chain.Txid          // known to be durable without asking the Log
	versions       map[uint32]*version // newest version of each page in memory
	spilledCommits []*spilledCommit    // ascending by txid
	states         []*viewState        // ascending by txid
	scheduler      checkpointScheduler
	sparse         sparseFile
	counters       Stats
}

// Stats holds a Store's gauges and its counters since Open.
type Stats struct {
	DirtyBytes     int64 // memory of page versions that await a checkpoint
	SpilledCommits uint64
	Checkpoints    uint64
	UndoPages      uint64
	WriterWaits    uint64 // times that BeginWrite waited for a checkpoint
}

// Stats returns the current gauges and counters.
func (s *Store) Stats() Stats {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stats := s.counters
	stats.DirtyBytes = s.dirtyBytes.Load()
	return stats
}

// PageSize returns the page size in bytes, which never changes.
func (s *Store) PageSize() int { return s.pageSize }

// Position returns the last committed position, which may not be durable yet.
func (s *Store) Position() chain.Position {
	s.visibilityLock.RLock()
	defer s.visibilityLock.RUnlock()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.position
}

// CheckpointedTxid returns the txid up to which the Store no longer needs the Log.
func (s *Store) CheckpointedTxid() chain.Txid {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.checkpointed.Txid
}

// Verify hashes every page of the current state and compares the sum with the
// position's checksum. It blocks neither the writer nor checkpoints, and takes the recorded sum for absent pages.
func (s *Store) Verify(ctx context.Context) error {
	state := s.acquireState()
	defer state.releaseReference()
	present, absentSum := s.listPresentPages(state.position.PageCount)
	sum, err := sumRuns(ctx, present.iterateRuns(s.pageSize), s.pageSize, func(ctx context.Context, pages block) error {
		err := state.readBlock(ctx, pages)
		pages.computeHashes() // readBlock trusts the hashes of pages in memory
		return err
	})
	if sum = sum.Add(absentSum); err == nil && sum != state.position.Checksum {
		err = fmt.Errorf("%w: pages of %s at txid %d sum to %s, expected %s",
			ErrDamaged, s.directory.path, state.position.Txid, sum, state.position.Checksum)
	}
	if errors.Is(err, ErrDamaged) {
		// The extent of the damage is unknown, so no page may be served.
		s.setFatalError(err)
	}
	return s.reportDamage(err)
}

func (s *Store) getFatalError() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.fatalErr
}

func (s *Store) setFatalError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fatalErr = err
}

// reportDamage returns err, and passes the first ErrDamaged to Options.OnDamage.
func (s *Store) reportDamage(err error) error {
	if errors.Is(err, ErrDamaged) && s.options.OnDamage != nil {
		s.damageOnce.Do(func() { go s.options.OnDamage(err) })
	}
	return err
}

// Close interrupts a running checkpoint and releases all memory and files. It
// makes no checkpoint: transactions after CheckpointedTxid need Replay after
// the next Open. Open views and transactions fail with ErrClosed.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.setFatalError(ErrClosed)
		s.cancelLifetime(ErrClosed)
		s.base.close()
		s.background.Wait()
		_ = s.checkpointLock.Acquire(context.Background(), 1) // fails only if its context ends
		defer s.checkpointLock.Release(1)

		s.mutex.Lock()
		spilledCommits, states := s.spilledCommits, slices.Clone(s.states)
		s.versions, s.spilledCommits = nil, nil
		s.addDirtyBytesLocked(-s.dirtyBytes.Load())
		s.mutex.Unlock()

		for _, spilled := range spilledCommits {
			spilled.file.closeFiles()
		}
		for _, state := range states {
			state.closeUndoFile()
		}
		s.database.closeFiles()
		s.space.writer.Release()
		s.resetCheckpointSpace()
	})
	return nil
}
