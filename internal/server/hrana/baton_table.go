package hrana

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// maxUsedBatons is the number of used batons that a node remembers. A forgotten baton is BatonUnknown.
const maxUsedBatons = 1 << 13

// BatonStatus is whether a request with a baton has run before.
type BatonStatus string

// The statuses.
const (
	BatonUnknown BatonStatus = "unknown"
	BatonUsed    BatonStatus = "used"
	// BatonUnused means that no node has accepted the baton.
	BatonUnused BatonStatus = "unused"
	// BatonUnusedLatest means that the issuer has not accepted the baton, and committed nothing after the
	// baton's txid. A later owner that could not reach the issuer may therefore have accepted it.
	BatonUnusedLatest BatonStatus = "unused-latest"
)

// batonOrigin is the state of a database in which a baton was issued.
type batonOrigin struct {
	// ownership is nil if the status no longer depends on it.
	ownership *engine.Ownership
	txid      chain.Txid
	isLatest  bool
	// owner is charged for the baton in the unusedTable.
	owner resource.Owner
}

func (o batonOrigin) getStatus() BatonStatus {
	if o.isLatest || o.ownership != nil && o.ownership.GetConfirmedTxid() <= o.txid {
		return BatonUnusedLatest
	}
	return BatonUnused
}

// UnusedBatons lists batons by their status.
type UnusedBatons map[BatonStatus][]BatonID

// batonTable knows which batons are unused, and holds the streams that keep their session between requests.
type batonTable struct {
	timeout   time.Duration
	processID [processIDBytes]byte

	mutex  sync.Mutex
	unused *unusedTable
	used   *simplelru.LRU[BatonID, struct{}]
	// running has the batons of the requests in progress that may commit. Unlike used, it evicts none.
	running map[BatonID]struct{}
	streams map[BatonID]*stream // nil once closed
}

func newBatonTable(timeout time.Duration, unused UnusedBatons) *batonTable {
	t := &batonTable{timeout: timeout, streams: map[BatonID]*stream{}, running: map[BatonID]struct{}{}}
	_, _ = rand.Read(t.processID[:]) // It never fails.
	t.unused = newUnusedTable()
	t.used, _ = simplelru.NewLRU[BatonID, struct{}](maxUsedBatons, nil) // It fails only for a size below 1.
	for _, status := range []BatonStatus{BatonUnused, BatonUnusedLatest} {
		for _, id := range unused[status] {
			t.unused.addBaton(id, batonOrigin{isLatest: status == BatonUnusedLatest})
		}
	}
	return t
}

func (t *batonTable) isIssuer(id BatonID) bool { return [processIDBytes]byte(id[:]) == t.processID }

// issueID returns an unused id. Unless suspended is nil, the table keeps that stream until its timeout.
func (t *batonTable) issueID(origin batonOrigin, suspended *stream) (id BatonID) {
	_, _ = rand.Read(id[copy(id[:], t.processID[:]):])
	t.mutex.Lock()
	isClosed := t.streams == nil
	switch {
	case isClosed:
	case suspended == nil:
		t.unused.addBaton(id, origin)
	default:
		t.streams[id], suspended.origin = suspended, origin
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
		t.unused.addBaton(id, expired.origin)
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
func (t *batonTable) markUnused(id BatonID, origin batonOrigin) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.used.Remove(id); t.streams != nil {
		t.unused.addBaton(id, origin)
	}
}

// redeemID returns the status of id. An unused baton becomes used.
func (t *batonTable) redeemID(id BatonID) BatonStatus { return t.redeemIDDuring(id, nil) }

// redeemIDDuring is redeemID on the database's owner. No other owner can have seen a baton that current issued.
func (t *batonTable) redeemIDDuring(id BatonID, current *engine.Ownership) BatonStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch entry, isUnused := t.unused.Peek(id); {
	case isUnused:
		t.unused.Remove(id)
		t.used.Add(id, struct{}{})
		if current != nil && entry.origin.ownership == current {
			return BatonUnused
		}
		return entry.origin.getStatus()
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

// beginRequest returns false if a request with id is in progress. Otherwise endRequest must follow.
func (t *batonTable) beginRequest(id BatonID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isRunning := t.running[id]
	t.running[id] = struct{}{}
	return !isRunning
}

func (t *batonTable) endRequest(id BatonID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, id)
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
func (t *batonTable) close() UnusedBatons {
	unused := UnusedBatons{}
	addBaton := func(id BatonID, origin batonOrigin) {
		status := origin.getStatus()
		unused[status] = append(unused[status], id)
	}
	t.mutex.Lock()
	streams, entries := t.streams, t.unused.Values()
	for index, id := range t.unused.Keys() {
		addBaton(id, entries[index].origin)
	}
	t.streams = nil
	t.unused.Purge()
	t.mutex.Unlock()
	for id, suspended := range streams {
		suspended.expiry.Stop()
		suspended.close()
		addBaton(id, suspended.origin)
	}
	return unused
}
