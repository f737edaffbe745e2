package hrana

import (
	"container/list"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	maxUnusedBatons = 1 << 16
	// ownerBatonShare is the number of unused batons of one resource.Owner that none with more can evict.
	ownerBatonShare = 1 << 10
)

type unusedEntry struct {
	origin batonOrigin
	// element is in the list of origin.owner.
	element *list.Element
}

// unusedTable holds the unused batons. A client need not close its streams, so a full table evicts
// the oldest baton of the owner that most exceeds ownerBatonShare, and only without one the oldest of all.
type unusedTable struct {
	*simplelru.LRU[BatonID, unusedEntry]
	// byOwner has the ids of each owner, oldest first. aboveShare has the lists longer than ownerBatonShare.
	byOwner    map[resource.Owner]*list.List
	aboveShare map[*list.List]struct{}
}

func newUnusedTable() *unusedTable {
	t := &unusedTable{byOwner: map[resource.Owner]*list.List{}, aboveShare: map[*list.List]struct{}{}}
	t.LRU, _ = simplelru.NewLRU(maxUnusedBatons, t.unlinkEntry) // It fails only for a size below 1.
	return t
}

func (t *unusedTable) addBaton(id BatonID, origin batonOrigin) {
	if t.Remove(id); t.Len() == maxUnusedBatons {
		var longest *list.List
		for ids := range t.aboveShare {
			if longest == nil || ids.Len() > longest.Len() {
				longest = ids
			}
		}
		if longest != nil {
			oldest, _ := longest.Front().Value.(BatonID)
			t.Remove(oldest)
		}
	}
	ids := t.byOwner[origin.owner]
	if ids == nil {
		ids = list.New()
		t.byOwner[origin.owner] = ids
	}
	if t.Add(id, unusedEntry{origin, ids.PushBack(id)}); ids.Len() > ownerBatonShare {
		t.aboveShare[ids] = struct{}{}
	}
}

// unlinkEntry follows each removal and eviction.
func (t *unusedTable) unlinkEntry(_ BatonID, removed unusedEntry) {
	ids := t.byOwner[removed.origin.owner]
	switch ids.Remove(removed.element); ids.Len() {
	case ownerBatonShare:
		delete(t.aboveShare, ids)
	case 0:
		delete(t.byOwner, removed.origin.owner)
	}
}
