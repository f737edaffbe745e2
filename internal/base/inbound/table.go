// Package inbound bounds the connections of an HTTP server.
//
// A connection is protected while it carries an authenticated request. Any other one may be
// closed to make room: it is idle, has not sent a whole header, or sends a body that was refused.
package inbound

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// reserveDivisor is the part of the connections that requests cannot reserve, so that a new one finds room.
	reserveDivisor = 4
	// anonymous owns the connections that have carried no authenticated request.
	anonymous resource.Owner = "/anonymous"
	// Up to 1/anonymousDivisor of the connections may be anonymous before they are
	// closed in preference to others, which gives a new connection time to send its request.
	anonymousDivisor = 8
	// minEvictionAge lets a connection send its first request, or receive its last response.
	minEvictionAge     = 250 * time.Millisecond
	evictionRetryDelay = 2 * time.Millisecond
	// maxKeptConnections is how many idle connections an owner keeps while the table is crowded.
	maxKeptConnections = 4
)

// table tracks the connections of one server. It is safe for concurrent use.
type table struct {
	pool     *resource.Pool
	capacity int

	mutex       sync.Mutex
	connections map[net.Conn]*entry
	lastID      uint64
	// evictable holds the unprotected entries by the owner of their last request, oldest first.
	evictable map[resource.Owner]*list.List
}

type entry struct {
	table              *table
	connection         net.Conn
	owner              resource.Owner
	requestCount       int
	element            *list.Element // nil unless the entry is evictable
	linkTime           time.Time
	cadence            Cadence
	isRemoved          bool
	isKept, isHijacked bool // see KeepAfterHijack
	isUnused           bool // no request has begun
	id                 uint64
	onInterruption     func(id uint64) // see WatchConnection
	hasReachedHandler  atomic.Bool     // since the connection was last idle
}

type entryKey struct{}

// Attach limits the connections of server to the capacity of pool, and closes the unused ones
// when server shuts down, because Shutdown would wait for them. It sets ConnContext and ConnState, and wraps Handler.
func Attach(server *http.Server, pool *resource.Pool) {
	capacity := pool.GetUsage().Capacity
	pool.NewReservation(resource.Node).ForceResize(capacity / reserveDivisor)
	t := &table{
		pool: pool, capacity: int(capacity),
		connections: map[net.Conn]*entry{}, evictable: map[resource.Owner]*list.List{},
	}
	server.ConnContext, server.ConnState = t.addConnection, t.observeState
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if e, found := request.Context().Value(entryKey{}).(*entry); found {
			e.hasReachedHandler.Store(true)
		}
		handler.ServeHTTP(writer, request)
	})
	server.RegisterOnShutdown(t.closeUnused)
}

// Protect keeps the connection of the request with ctx open until release is called. It is refused beyond
// the share of owner, except for resource.Node. It does nothing for a request of a server without Attach.
func Protect(ctx context.Context, owner resource.Owner) (release func(), err error) {
	e, found := ctx.Value(entryKey{}).(*entry)
	if !found {
		return func() {}, nil
	}
	reservation := e.table.pool.NewReservation(owner)
	if owner == resource.Node {
		reservation.ForceResize(1)
	} else if err := reservation.Grow(1); err != nil {
		e.table.updateEntry(e, owner, 0)
		return nil, err
	}
	e.table.updateEntry(e, owner, 1)
	return func() {
		e.table.updateEntry(e, owner, -1)
		reservation.Release()
	}, nil
}

// WatchConnection returns the id of the connection of the request with ctx, or 0 for a server without Attach. onInterruption,
// which must not block, is called if the connection ends in a way that can hide a later request from the handler.
func WatchConnection(ctx context.Context, onInterruption func(id uint64)) uint64 {
	e, found := ctx.Value(entryKey{}).(*entry)
	if !found {
		return 0
	}
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	e.onInterruption = onInterruption
	return e.id
}

// takeUnhandledInput reports whether a request has begun since the last call, without reaching the handler.
// It is false with TLS, whose closing alert is input too.
func (e *entry) takeUnhandledInput() bool {
	observed, isObserved := e.connection.(*observedConnection)
	hasReachedHandler := e.hasReachedHandler.Swap(false)
	return isObserved && observed.hasInput.Swap(false) && !hasReachedHandler
}

func (e *entry) reportInterruptionLocked() {
	if e.onInterruption != nil {
		e.onInterruption(e.id)
	}
}

// KeepAfterHijack keeps counting the connection of the request with ctx, and evicting it if necessary, until remove is called.
func KeepAfterHijack(ctx context.Context) (remove func()) {
	e, found := ctx.Value(entryKey{}).(*entry)
	if !found {
		return func() {}
	}
	t := e.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e.isKept = true
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if e.isKept = false; e.isHijacked {
			t.removeLocked(e)
		}
	}
}

// ShouldClose reports whether the response to the request with ctx should close its connection, after Protect.
// That frees connections before they must be evicted, which can race with the client's next request.
func ShouldClose(ctx context.Context) bool {
	e, found := ctx.Value(entryKey{}).(*entry)
	if !found {
		return false
	}
	t := e.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := t.evictable[e.owner]
	return len(t.connections) > t.capacity-t.capacity/reserveDivisor && idle != nil && idle.Len() >= maxKeptConnections
}

// addConnection runs in the accept loop, so the server never has more than one connection above the capacity.
func (t *table) addConnection(ctx context.Context, connection net.Conn) context.Context {
	added := &entry{table: t, connection: connection, owner: anonymous, isUnused: true}
	t.mutex.Lock()
	t.lastID++
	t.connections[connection], added.id = added, t.lastID
	t.linkLocked(added)
	t.mutex.Unlock()
	for !t.tryMakeRoom() {
		time.Sleep(evictionRetryDelay) // Further connections wait in the listener's backlog.
	}
	return context.WithValue(ctx, entryKey{}, added)
}

// tryMakeRoom evicts a connection if there are too many. It returns false if that one is too young.
func (t *table) tryMakeRoom() bool {
	t.mutex.Lock()
	if len(t.connections) <= t.capacity {
		t.mutex.Unlock()
		return true
	}
	evicted := t.selectEvictedLocked()
	isOld := time.Since(evicted.linkTime) >= minEvictionAge
	if isOld {
		evicted.reportInterruptionLocked()
		t.removeLocked(evicted)
	}
	t.mutex.Unlock()
	if isOld {
		closeSocket(evicted.connection)
	}
	return isOld
}

// selectEvictedLocked returns the oldest evictable entry of the owner that has the most.
// Age alone would close a quiet client's connection, and race with its next request.
func (t *table) selectEvictedLocked() *entry {
	largest, largestCount := t.evictable[anonymous], 0
	if largest.Len() > t.capacity/anonymousDivisor {
		largestCount = largest.Len()
	}
	for owner, entries := range t.evictable {
		if owner != anonymous && entries.Len() > largestCount {
			largest, largestCount = entries, entries.Len()
		}
	}
	return largest.Front().Value.(*entry)
}

func (t *table) observeState(connection net.Conn, state http.ConnState) {
	if state == http.StateNew {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch e := t.connections[connection]; {
	case e == nil:
	case state == http.StateHijacked && e.isKept:
		e.isHijacked = true
	case state == http.StateActive:
		e.isUnused = false
	case state == http.StateIdle:
		e.takeUnhandledInput()
	default: // It is closed, or hijacked by an authenticated peer.
		if e.takeUnhandledInput() {
			e.reportInterruptionLocked()
		}
		t.removeLocked(e)
	}
}

// updateEntry adds change to the requests of e, and makes it the newest entry of owner.
func (t *table) updateEntry(e *entry, owner resource.Owner, change int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlinkLocked(e)
	e.owner, e.requestCount = owner, e.requestCount+change
	if e.requestCount == 0 && !e.isRemoved {
		t.linkLocked(e)
	}
}

func (t *table) linkLocked(e *entry) {
	entries := t.evictable[e.owner]
	if entries == nil {
		entries = list.New()
		t.evictable[e.owner] = entries
	}
	e.element, e.linkTime = entries.PushBack(e), time.Now()
}

func (t *table) unlinkLocked(e *entry) {
	if e.element == nil {
		return
	}
	entries := t.evictable[e.owner]
	entries.Remove(e.element)
	if e.element = nil; entries.Len() == 0 {
		delete(t.evictable, e.owner)
	}
}

func (t *table) removeLocked(e *entry) {
	t.unlinkLocked(e)
	e.isRemoved = true
	delete(t.connections, e.connection)
}

func (t *table) closeUnused() {
	var unused []net.Conn
	t.mutex.Lock()
	for connection, e := range t.connections {
		if e.isUnused {
			unused = append(unused, connection)
		}
	}
	t.mutex.Unlock()
	for _, connection := range unused {
		closeSocket(connection)
	}
}

// closeSocket bypasses TLS, whose closing alert can wait for a client that does not read.
func closeSocket(connection net.Conn) {
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	_ = connection.Close() // The server reports nothing for a closed connection either.
}
