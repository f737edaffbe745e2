package hrana

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// The numbers of batons that a node remembers. A forgotten one is BatonUnknown.
const (
	maxUnusedBatons = 1 << 16
	maxUsedBatons   = 1 << 13
)

// BatonStatus is whether a request with a baton has run before.
type BatonStatus string

// The statuses.
const (
	BatonUnknown BatonStatus = "unknown"
	BatonUnused  BatonStatus = "unused"
	BatonUsed    BatonStatus = "used"
)

// batonTable knows which batons are unused, and holds the streams that keep their session between requests.
type batonTable struct {
	timeout   time.Duration
	processID [processIDBytes]byte

	mutex        sync.Mutex
	unused, used *simplelru.LRU[BatonID, struct{}]
	streams      map[BatonID]*stream // nil once closed
}

func newBatonTable(timeout time.Duration, unused []BatonID) *batonTable {
	t := &batonTable{timeout: timeout, streams: map[BatonID]*stream{}}
	_, _ = rand.Read(t.processID[:])                                        // It never fails.
	t.unused, _ = simplelru.NewLRU[BatonID, struct{}](maxUnusedBatons, nil) // It fails only for a size below 1.
	t.used, _ = simplelru.NewLRU[BatonID, struct{}](maxUsedBatons, nil)
	for _, id := range unused {
		t.unused.Add(id, struct{}{})
	}
	return t
}

func (t *batonTable) isIssuer(id BatonID) bool { return [processIDBytes]byte(id[:]) == t.processID }

// issueID returns an unused id. Unless suspended is nil, the table keeps that stream until its timeout.
func (t *batonTable) issueID(suspended *stream) (id BatonID) {
	_, _ = rand.Read(id[copy(id[:], t.processID[:]):])
	t.mutex.Lock()
	isClosed := t.streams == nil
	switch {
	case isClosed:
	case suspended == nil:
		t.unused.Add(id, struct{}{})
	default:
		t.streams[id] = suspended
		suspended.expiry = time.AfterFunc(t.timeout, func() { t.expireStream(id) })
	}
	t.mutex.Unlock()
	if isClosed && suspended != nil {
		suspended.close()
	}
	return id
}

// expireStream closes the stream of id, if the table has it. The baton stays unused.
func (t *batonTable) expireStream(id BatonID) {
	t.mutex.Lock()
	expired := t.streams[id]
	if expired != nil {
		delete(t.streams, id)
		t.unused.Add(id, struct{}{})
	}
	t.mutex.Unlock()
	if expired != nil {
		expired.expiry.Stop()
		expired.close()
	}
}

// takeStream uses the baton id, if the table holds its stream for scope. Otherwise it returns nil.
func (t *batonTable) takeStream(id BatonID, scope streamScope) *stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.streams[id]
	if taken == nil || taken.scope != scope {
		return nil
	}
	taken.expiry.Stop()
	delete(t.streams, id)
	t.used.Add(id, struct{}{})
	return taken
}

// markUnused undoes takeStream for a request that has not run.
func (t *batonTable) markUnused(id BatonID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.used.Remove(id); t.streams != nil {
		t.unused.Add(id, struct{}{})
	}
}

// redeemID returns the status of id. An unused baton becomes used.
func (t *batonTable) redeemID(id BatonID) BatonStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.unused.Remove(id):
		t.used.Add(id, struct{}{})
		return BatonUnused
	case t.used.Contains(id):
		return BatonUsed
	}
	return BatonUnknown
}

// markUsed records the use of another process's baton, and reports whether it is the first on this node.
func (t *batonTable) markUsed(id BatonID) (isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFirst = !t.used.Contains(id)
	t.used.Add(id, struct{}{})
	return isFirst
}

func (t *batonTable) hasStream(id BatonID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.streams[id] != nil
}

func (t *batonTable) countStreams() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.streams)
}

// close returns the unused batons, and forgets them.
func (t *batonTable) close() []BatonID {
	t.mutex.Lock()
	streams, unused := t.streams, t.unused.Keys()
	t.streams = nil
	t.unused.Purge()
	t.mutex.Unlock()
	for id, suspended := range streams {
		suspended.expiry.Stop()
		suspended.close()
		unused = append(unused, id)
	}
	return unused
}
