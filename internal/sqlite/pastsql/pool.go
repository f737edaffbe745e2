package pastsql

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// MaxOwnerPoints and maxNodePoints bound the open points. An unused one is closed to make room.
	MaxOwnerPoints = 32
	maxNodePoints  = 256
	// IdleTimeout is how long a point without a session stays open after its last use.
	IdleTimeout = time.Minute
)

var errPoolClosed = failure.Errorf(failure.Unavailable, "the node is stopping")

// Key identifies a point as a client names it. Its meaning never changes once it has been opened.
type Key struct {
	Owner  resource.Owner
	Tenant chain.TenantID
	Point  string
	// Opener is a pointer to the object that the Database calls back. A tenant that is loaded again has another.
	Opener any
}

// OpenFunc opens the Database of a Key. It may outlast the request that needed it.
type OpenFunc func(context.Context) (*Database, error)

// Pool keeps the recently used points of a node open. It is safe for concurrent use.
type Pool struct {
	tasks  *task.Group
	mutex  sync.Mutex
	points map[Key]*openPoint
}

type openPoint struct {
	key    Key
	cancel context.CancelFunc
	// opened is closed once value or err is set.
	opened chan struct{}

	// The pool's mutex guards the rest.
	// value is a Database, or another reader of past pages.
	value       io.Closer
	err         error
	waiterCount int
	lastUsed    time.Time
}

func (o *openPoint) isUnused() bool {
	database, isDatabase := o.value.(*Database)
	return o.waiterCount == 0 && (!isDatabase || database.engine.SessionCount() == 0)
}

// NewPool returns a Pool that closes its points when tasks ends.
func NewPool(tasks *task.Group) *Pool { return &Pool{tasks: tasks, points: map[Key]*openPoint{}} }

// OpenSession starts a session at the point of key, as a call of Use.
func (p *Pool) OpenSession(ctx context.Context, key Key, open OpenFunc) (session *engine.Session, err error) {
	err = Use(ctx, p, key, open, func(database *Database) (err error) {
		session, err = database.OpenSession(ctx)
		return err
	})
	return session, err
}

// Use calls use with the value of key, which stays open meanwhile. Concurrent calls share one call of open, whose error
// is not kept. It may outlast ctx, and its own context lasts until the value is closed. One key has values of one type.
func Use[Value io.Closer](ctx context.Context, p *Pool, key Key, open func(context.Context) (Value, error), use func(Value) error) error {
	point, err := p.acquirePoint(key, func(ctx context.Context) (io.Closer, error) {
		value, err := open(ctx)
		if err != nil {
			return nil, err
		}
		return value, nil
	})
	if err != nil {
		return err
	}
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		point.waiterCount, point.lastUsed = point.waiterCount-1, time.Now()
	}()
	select {
	case <-point.opened:
	case <-p.tasks.Context().Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case p.tasks.Context().Err() != nil:
		return errPoolClosed
	case point.err != nil:
		return point.err
	}
	return use(point.value.(Value))
}

func (p *Pool) acquirePoint(key Key, open func(context.Context) (io.Closer, error)) (*openPoint, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	point := p.points[key]
	if point == nil {
		if err := p.evictFor(key.Owner); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(p.tasks.Context())
		point = &openPoint{key: key, cancel: cancel, opened: make(chan struct{})}
		p.points[key] = point
		p.tasks.Go(func(context.Context) { p.runPoint(ctx, point, open) })
		p.tasks.Go(func(context.Context) { p.removeWhenIdle(ctx, point) })
	}
	point.waiterCount++
	return point, nil
}

// evictFor makes room for one more point of owner. It requires p.mutex.
func (p *Pool) evictFor(owner resource.Owner) error {
	ownedCount := 0
	for key := range p.points {
		if key.Owner == owner {
			ownedCount++
		}
	}
	if ownedCount < MaxOwnerPoints && len(p.points) < maxNodePoints {
		return nil
	}
	var oldest *openPoint
	for key, point := range p.points {
		makesRoom := key.Owner == owner || ownedCount < MaxOwnerPoints
		if makesRoom && point.isUnused() && (oldest == nil || point.lastUsed.Before(oldest.lastUsed)) {
			oldest = point
		}
	}
	if oldest == nil {
		return failure.Errorf(failure.RateLimited, "too many past points have open streams: the limits are %d for "+
			"a tenant and %d for a node; close a stream, or let it expire", MaxOwnerPoints, maxNodePoints)
	}
	p.removePoint(oldest)
	return nil
}

// runPoint keeps the value of point open until ctx ends.
func (p *Pool) runPoint(ctx context.Context, point *openPoint, open func(context.Context) (io.Closer, error)) {
	value, err := open(ctx)
	p.mutex.Lock()
	if point.value, point.err = value, err; err != nil {
		p.removePoint(point)
	}
	p.mutex.Unlock()
	close(point.opened)
	if err != nil {
		return
	}
	<-ctx.Done()
	if err := value.Close(); err != nil {
		slog.Warn("closing a past point failed", "tenant", point.key.Tenant, "point", point.key.Point, "error", err)
	}
}

func (p *Pool) removeWhenIdle(ctx context.Context, point *openPoint) {
	for contextutil.Sleep(ctx, IdleTimeout/4) {
		p.mutex.Lock()
		if point.isUnused() && time.Since(point.lastUsed) >= IdleTimeout {
			p.removePoint(point)
		}
		p.mutex.Unlock()
	}
}

// removePoint requires p.mutex.
func (p *Pool) removePoint(point *openPoint) {
	if p.points[point.key] == point {
		delete(p.points, point.key)
	}
	point.cancel()
}

// ClosePointsOf closes the points of tenant, with their sessions.
func (p *Pool) ClosePointsOf(tenant chain.TenantID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, point := range p.points {
		if key.Tenant == tenant {
			p.removePoint(point)
		}
	}
}
