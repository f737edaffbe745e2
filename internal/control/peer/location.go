package peer

import (
	"crypto/rand"
	"fmt"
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
	// cluster is the argument of SetCluster.
	cluster string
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

// SetCluster names the cluster and store epoch that this process has been admitted to. It then works with no node of another.
func (l *Location) SetCluster(cluster string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cluster = cluster
}

func (l *Location) getCluster() string {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.cluster
}

// isOtherCluster is false unless both this process and a caller that states cluster have been admitted to one.
func (l *Location) isOtherCluster(cluster string) bool {
	own := l.getCluster()
	return own != "" && cluster != "" && own != cluster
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
