// Package engine runs SQLite on a page store.
//
// SQLite works in rollback-journal mode on a VFS whose main file is a
// pagestore.Store: a shared lock is a view at one txid, a reserved lock is the
// store's write transaction, and a commit is one chain.Record. Clients hold a
// Session, which borrows a pooled connection only while it needs one.
package engine

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Gate connects a Database to backpressure, durability and ownership.
type Gate interface {
	// AdmitWrite may delay or refuse a write. It is called before each write transaction. If that began with
	// isDeletion, it is called again before the first statement that does something else.
	AdmitWrite(ctx context.Context, isDeletion bool) error
	// Confirm returns once a response that depends on txid may be sent.
	// committed is true if the same request committed txid.
	Confirm(ctx context.Context, txid chain.Txid, committed bool) error
}

// Limits bounds the resources of a Database's sessions. Zero selects the default.
type Limits struct {
	// QueryTimeout bounds one statement and its wait for the write lock. Default 30 s.
	QueryTimeout time.Duration
	// TransactionTimeout bounds the time between statements of a transaction. Default 5 s.
	TransactionTimeout time.Duration
	// MemoryBytes bounds SQLite's heap for one connection. Default 256 MiB.
	MemoryBytes int64
	// MaxTempBytes bounds one connection's temporary files, beyond the space
	// that VACUUM needs. Default 1 GiB.
	MaxTempBytes int64
	// MaxSessions bounds the open sessions, and separately the read-only ones. Default 4096.
	MaxSessions int
	// MaxConnections bounds the running statements that borrowed a connection from the pool,
	// and separately those of read-only sessions. Default 128.
	MaxConnections int
}

// The range of heap sizes in which the 32-bit SQLite build works.
const (
	minMemoryBytes = 8 << 20
	maxMemoryBytes = 2 << 30
)

func (l Limits) applyDefaults() Limits {
	return Limits{
		QueryTimeout:       cmp.Or(l.QueryTimeout, 30*time.Second),
		TransactionTimeout: cmp.Or(l.TransactionTimeout, 5*time.Second),
		MemoryBytes:        min(max(cmp.Or(l.MemoryBytes, 256<<20), minMemoryBytes), maxMemoryBytes),
		MaxTempBytes:       cmp.Or(l.MaxTempBytes, 1<<30),
		MaxSessions:        cmp.Or(l.MaxSessions, 4096),
		MaxConnections:     cmp.Or(l.MaxConnections, 128),
	}
}

// Options configures a Database.
type Options struct {
	Gate Gate
	// CheckClock, if not nil, is called between the start of a request and its first commit. An error refuses the statement.
	CheckClock func(context.Context) error
	// AdmitLargeCommit, if not nil, may roll back a large transaction. release follows its commit.
	AdmitLargeCommit func(sizeBytes int64, isDeletion bool) (release func(), err error)
	// OnCommit, if not nil, follows each commit. rowCount has the rows that WritesSummaries counts.
	OnCommit func(rowCount int64)
	// AdmitCommit, if not nil, may roll back any transaction. It gets the size of the database before and after it.
	// release follows the commit.
	AdmitCommit func(previousBytes, nextBytes int64, isDeletion bool) (release func(), err error)
	Limits      Limits
	// RefusesDoubleQuotedStrings, if not nil, is called before each statement.
	RefusesDoubleQuotedStrings func() bool
	// AllowsNewFunctions, if not nil, is false while the next owner may lack RoundedMath and the extension functions.
	AllowsNewFunctions func() bool
	// IsCaptured, if not nil, reports whether another SQLite library has written the state at txid, and nothing has checked it.
	IsCaptured func(txid chain.Txid) bool
	// WritesSummaries, if not nil, reports whether a commit may have a chain.Summary.
	WritesSummaries func() bool
	// PendingRewrites, if not nil, receives the rows of the transactions that take no txid. It may outlive the Database.
	PendingRewrites *PendingRewrites
	// Disk, if not nil, provides the space of temporary files, in the share of Owner.
	Disk  *resource.Pool
	Owner resource.Owner
	// Descriptors, if not nil, provides one descriptor for each temporary file on disk.
	Descriptors *resource.Pool
	// TempDirectory receives the journals and temporary files that exceed their memory buffer.
	TempDirectory string
	// FS holds TempDirectory. The default is vfs.OS.
	FS vfs.FS
	// HeapBudget, if not nil, is shared with other Databases. The heaps count against the share of Owner.
	HeapBudget *HeapBudget
	// Scheduler, if not nil, shares the cores with other Databases.
	Scheduler *timeslice.Scheduler
}

// Stats holds a Database's counters.
type Stats struct {
	Statements        uint64
	ConnectionsOpened uint64
}

// Database serves SQL sessions on one page store. It is safe for concurrent use.
type Database struct {
	store   *pagestore.Store
	options Options
	pool    pool
	commits commitTracker

	readWriteClass, readOnlyClass accessClass

	cpuShare *timeslice.Group

	foreignKeysPragma sharedPragma
	isMigratingMath   atomic.Bool
	speculator        speculator
	legacyIndexes     legacyIndexChecker
	capturedChecks    capturedTableChecks

	// writerSlot is a FIFO semaphore in front of the store's write lock. It is
	// held until the writer's connection is back in the pool, so that the next
	// writer takes that connection and its page cache.
	writerSlot chan struct{}

	statementCount, connectionCount atomic.Uint64

	isClosed atomic.Bool
	mutex    sync.Mutex
	sessions map[*Session]struct{}
}

// Open returns a Database on store. It does no I/O, and the caller still owns store.
func Open(store *pagestore.Store, options Options) *Database {
	options.FS = vfs.OrOS(options.FS)
	options.Limits = options.Limits.applyDefaults()
	if options.HeapBudget == nil {
		options.HeapBudget = NewHeapBudget(nil, math.MaxInt64)
	}
	d := &Database{
		store:          store,
		options:        options,
		cpuShare:       options.Scheduler.OpenGroup(options.Owner),
		pool:           pool{budget: options.HeapBudget},
		writerSlot:     make(chan struct{}, 1),
		sessions:       map[*Session]struct{}{},
		readWriteClass: newAccessClass(options, false),
		readOnlyClass:  newAccessClass(options, true),
	}
	d.speculator.permits = make(chan struct{}, max(options.Limits.MaxConnections/2, 1))
	options.HeapBudget.addPool(&d.pool)
	return d
}

// OpenSession starts a Session. With readOnly, the session refuses every write.
func (d *Database) OpenSession(_ context.Context, readOnly bool) (*Session, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed.Load() {
		return nil, errDatabaseClosed
	}
	class := d.selectClass(readOnly)
	if limit := d.options.Limits.MaxSessions; class.sessionCount >= limit {
		return nil, failure.Errorf(failure.RateLimited, "the database has reached its limit of %d open sessions", limit)
	}
	session := &Session{database: d, isReadOnly: readOnly}
	d.sessions[session] = struct{}{}
	class.sessionCount++
	return session, nil
}

func (d *Database) removeSession(session *Session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.sessions, session)
	d.selectClass(session.isReadOnly).sessionCount--
}

// SessionCount returns the number of open sessions.
func (d *Database) SessionCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.sessions)
}

// Stats returns the counters since Open.
func (d *Database) Stats() Stats {
	return Stats{
		Statements:        d.statementCount.Load(),
		ConnectionsOpened: d.connectionCount.Load(),
	}
}

// Close interrupts running statements, waits for them and rolls back open
// transactions. Later calls on the Database or its sessions give failure.Unavailable.
func (d *Database) Close() {
	d.mutex.Lock()
	if !d.isClosed.Swap(true) {
		defer d.cpuShare.Close()
	}
	sessions := slices.Collect(maps.Keys(d.sessions))
	d.mutex.Unlock()
	for _, session := range sessions {
		session.interrupt()
	}
	for _, session := range sessions {
		session.closeWithError(errDatabaseClosed)
	}
	d.pool.closeIdle()
}
