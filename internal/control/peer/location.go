package peer

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// LocationID names one store location among the running nodes. A copy of a bucket has the content and
// the secrets of the original, and one bucket can have many URLs, so none of those can name it.
//
// Each process starts with a new id. Two processes exchange theirs once a fresh write has proved that
// they use one store, and continue with the older one. A cluster thus converges on one id, and its nodes
// recognise each other while the store is down. An id is never adopted from the store or from a disk.
type LocationID string

// Location is a process's store, and the ids that are proved to name it.
type Location struct {
	store objectstore.Store
	// processID is the id with which this process started.
	processID LocationID
	hasJoined atomic.Bool

	mutex sync.RWMutex
	// history holds the ids that this process has presented, the current one first.
	history   []LocationID
	proved    map[LocationID]struct{}
	inherited LocationID
	formerIDs []LocationID
	// predecessor is the Lineage of the last process that the data directory has recorded.
	predecessor Lineage
}

// NewLocation returns the Location of a process that has met no other.
func NewLocation(store objectstore.Store) *Location {
	// The time only orders the ids, so that a restarted node adopts the cluster's id and not the reverse.
	id := LocationID(fmt.Sprintf("%016x-%s", time.Now().UnixNano(), rand.Text()))
	return &Location{store: store, processID: id, history: []LocationID{id}, proved: map[LocationID]struct{}{id: {}}}
}

// GetID returns the oldest id of the store.
func (l *Location) GetID() LocationID { return l.getHistory()[0] }

func (l *Location) getHistory() []LocationID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.history
}

// SetInheritedID admits the callers that present id, which was current when the data directory was last
// used, until MarkJoined. A node that restarts during a store outage can prove nothing, but the log
// copies on its disk belong to those callers.
func (l *Location) SetInheritedID(id LocationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inherited = id
}

// MarkJoined states that this process has accepted its store. It ends the inherited id.
func (l *Location) MarkJoined() { l.hasJoined.Store(true) }

// HasProvedInheritedID reports whether a running node has shown that the store is the one that the data directory last used.
func (l *Location) HasProvedInheritedID() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	_, isProved := l.proved[l.inherited]
	return isProved
}

// SetFormerIDs sets the ids under which the data directory has worked, once it has accepted its store_url. They prove no
// store and admit nobody. They tell a former peer from a process that only has its node id and address.
func (l *Location) SetFormerIDs(ids []LocationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.formerIDs = ids
}

func (l *Location) getFormerIDs() []LocationID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.formerIDs
}

// isUnrelatedTo reports whether a caller has formerIDs, and this process and its data directory know none of them.
func (l *Location) isUnrelatedTo(formerIDs []LocationID) bool {
	return len(formerIDs) > 0 && !slices.ContainsFunc(formerIDs, func(id LocationID) bool {
		return l.isProved(id) || slices.Contains(l.getFormerIDs(), id)
	})
}

func (l *Location) isProved(id LocationID) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	_, isProved := l.proved[id]
	return isProved
}

func (l *Location) admitsCaller(id LocationID) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	_, isProved := l.proved[id]
	return isProved || id != "" && id == l.inherited && !l.hasJoined.Load()
}

func (l *Location) addProvedID(id LocationID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.proved[id] = struct{}{}
	if id < l.history[0] {
		l.history = append([]LocationID{id}, l.history...)
	}
}
