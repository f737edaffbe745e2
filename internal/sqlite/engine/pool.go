package engine

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timeslice"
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
	permits chan struct{} // one element per connection in use

	mutex   sync.Mutex
	writer  *connection
	readers []*connection // most recently used last
}

// acquireConnection returns an idle or new connection, waiting at Limits.MaxConnections.
func (d *Database) acquireConnection(ctx context.Context, forWriter bool, task *timeslice.Task) (*connection, error) {
	if !acquirePermit(ctx, d.pool.permits) {
		return nil, failure.Errorf(failure.RateLimited, "all %d connections of the database are in use", cap(d.pool.permits))
	}
	task.Poll() // Opening a connection takes longer than a short statement.
	if idle := d.pool.takeIdle(forWriter); idle != nil {
		return idle, nil
	}
	opened, err := openConnection(d)
	if err != nil {
		<-d.pool.permits
	}
	return opened, err
}

// releaseConnection pools c, or closes it if it carries state of its session or has grown large.
func (d *Database) releaseConnection(c *connection, fromWriter bool) {
	if !c.isReusable() || c.files.watchdog.measureHeap() > maxIdleHeapBytes || !d.pool.putIdle(c, fromWriter) {
		c.close()
	}
	<-d.pool.permits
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
	if fromWriter && p.writer == nil {
		p.writer = c
		return true
	}
	if len(p.readers) >= maxIdleReaders {
		return false
	}
	if fromWriter {
		c, p.writer = p.writer, c
	}
	p.readers = append(p.readers, c)
	return true
}

func (p *pool) closeIdle() {
	for range maxIdleReaders + 1 {
		if idle := p.takeIdle(true); idle != nil {
			idle.close()
		}
	}
}
