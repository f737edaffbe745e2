package engine

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	maxIdleReaders = 16
	// maxIdleHeapBytes bounds a pooled connection, whose heap never shrinks.
	maxIdleHeapBytes = 16 << 20
)

// pool holds the idle connections of a Database.
//
// A commit invalidates the page cache of every connection but the one that
// made it, so that connection is reserved for the next writer.
type pool struct {
	budget *HeapBudget

	mutex   sync.Mutex
	writer  *connection
	readers []*connection // most recently used last
	parked  map[*Session]*connection
}

// accessClass separates read-only sessions from the others, so that they cannot take what a write needs.
type accessClass struct {
	owner resource.Owner
	// permits has an element for each statement that is running on a connection that it acquired.
	permits      chan struct{}
	sessionCount int // guarded by Database.mutex
}

func newAccessClass(options Options, isReadOnly bool) accessClass {
	return accessClass{
		owner: resource.SelectOwner(string(options.Owner), isReadOnly), permits: make(chan struct{}, options.Limits.MaxConnections),
	}
}

func (d *Database) selectClass(isReadOnly bool) *accessClass {
	if isReadOnly {
		return &d.readOnlyClass
	}
	return &d.readWriteClass
}

// acquireConnection gives the session a connection, waiting at Limits.MaxConnections.
// The holder of the writer slot never waits, because the holders of permits may be waiting for it.
func (s *Session) acquireConnection(ctx context.Context) error {
	class := s.database.selectClass(s.isReadOnly)
	if !s.holdsWriterSlot {
		if len(class.permits) >= cap(class.permits)/2 {
			s.releaseCPU()
		}
		if s.holdsPermit = acquirePermit(ctx, class.permits); !s.holdsPermit {
			return failure.Errorf(failure.RateLimited, "all %d connections of the database are in use", cap(class.permits))
		}
	}
	// Opening a connection takes longer than a short statement, and a whole queue can time out at once.
	if err := s.running.Err(); err != nil {
		return err
	}
	return s.obtainConnection(class.owner)
}

// releasePermit runs after each statement. A session that keeps its connection holds only memory, and delays nobody.
func (s *Session) releasePermit() {
	if s.holdsPermit {
		s.holdsPermit = false
		<-s.database.selectClass(s.isReadOnly).permits
	}
}

// obtainConnection takes the session's parked connection, or an idle or new one, and reserves its resources for owner.
func (s *Session) obtainConnection(owner resource.Owner) error {
	d := s.database
	mappings, err := d.pool.budget.mappings.Reserve(owner, connectionMappings)
	if err != nil {
		return err
	}
	defer func() { mappings.Release() }()
	allowance := d.pool.budget.memory.NewAllowance(owner, bulkHeapBytes)
	if err := allowance.Resize(initialHeapBytes + connectionOverheadBytes); err != nil {
		return err
	}
	parked := s.takeParked()
	c := parked
	if c == nil {
		c = d.pool.takeIdle(s.holdsWriterSlot)
	}
	if c != nil && allowance.Resize(c.idleBytes) != nil {
		c.close() // A new connection is smaller.
		c = nil
	}
	if c != nil {
		c.files.watchdog.startCharging(allowance)
	} else {
		if !d.store.IsHydrated() {
			s.releaseCPU() // Opening reads the schema.
		}
		if c, err = s.openConnection(allowance); err != nil {
			return err
		}
	}
	c.files.owner = owner
	s.connection, c.session, c.lacksSettings = c, s, c != parked
	s.mappings, mappings = mappings, nil
	return nil
}

// releaseConnection pools c, or closes it if it carries state of its session or has grown large.
func (d *Database) releaseConnection(c *connection, fromWriter bool) {
	if !c.isReusable() || c.files.watchdog.measureHeap() > maxIdleHeapBytes {
		c.close()
		return
	}
	c.idleBytes = c.files.watchdog.stopCharging(c.files.watchdog.measureHeap())
	if !d.pool.putIdle(c, fromWriter) {
		c.close()
	}
	d.pool.budget.evictIdle()
}

// acquirePermit adds an element to semaphore. It returns false if ctx ends first.
func acquirePermit(ctx context.Context, semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true // without ctx.Done(), which allocates
	default:
	}
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *pool) takeIdle(forWriter bool) (idle *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer func() {
		if idle != nil {
			p.budget.idleBytes.Add(-p.budget.getIdleCharge(idle))
		}
	}()
	if len(p.readers) == 0 || forWriter && p.writer != nil {
		idle, p.writer = p.writer, nil
		return idle
	}
	last := len(p.readers) - 1
	idle, p.readers[last] = p.readers[last], nil
	p.readers = p.readers[:last]
	return idle
}

func (p *pool) putIdle(c *connection, fromWriter bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFirstWriter := fromWriter && p.writer == nil
	if !isFirstWriter && len(p.readers) >= maxIdleReaders {
		return false
	}
	p.budget.idleBytes.Add(p.budget.getIdleCharge(c))
	if fromWriter {
		c, p.writer = p.writer, c
	}
	if c != nil {
		p.readers = append(p.readers, c)
	}
	return true
}

func (p *pool) closeIdle() {
	p.budget.removePool(p)
	for range maxIdleReaders + 1 {
		if idle := p.takeIdle(true); idle != nil {
			idle.close()
		}
	}
}
