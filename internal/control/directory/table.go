package directory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// sweepInterval is the least time for which a node keeps an entry that no longer hashes to it.
const sweepInterval = 10 * time.Minute

// table holds the entries that owners have registered with this node. They outlive their owners.
type table struct {
	mutex sync.RWMutex
	byID  map[chain.TenantID]*storedEntry
	// byName has several tenants for a name while the deletion of a former one has not arrived.
	byName map[string][]*storedEntry
}

type storedEntry struct {
	Entry
	// isForeign is set if the last sweep found that the entry hashes to other nodes.
	isForeign bool
}

func newTable() table {
	return table{byID: map[chain.TenantID]*storedEntry{}, byName: map[string][]*storedEntry{}}
}

func (d *Directory) storeEntries(_ context.Context, entries []Entry) (struct{}, error) {
	d.table.storeEntries(entries...)
	return struct{}{}, nil
}

func (t *table) storeEntries(entries ...Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range entries {
		if previous := t.byID[entry.Tenant]; previous != nil {
			if !entry.supersedes(previous.Entry) {
				continue
			}
			t.removeLocked(previous)
		}
		stored := &storedEntry{Entry: entry}
		if entry.State != Expired {
			t.byID[entry.Tenant] = stored
		}
		if entry.State == Named {
			t.byName[entry.Name] = append(t.byName[entry.Name], stored)
		}
	}
}

func (t *table) removeLocked(stored *storedEntry) {
	delete(t.byID, stored.Tenant)
	t.byName[stored.Name] = slices.DeleteFunc(t.byName[stored.Name], func(other *storedEntry) bool { return other == stored })
	if len(t.byName[stored.Name]) == 0 {
		delete(t.byName, stored.Name)
	}
}

func (t *table) findEntries(key string) (entries []Entry) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if id, isID := ParseIDKey(key); isID && t.byID[id] != nil {
		return []Entry{t.byID[id].Entry}
	}
	for _, stored := range t.byName[key] {
		entries = append(entries, stored.Entry)
	}
	return entries
}

// dropForeignEntries removes the entries that have hashed to other nodes in two consecutive sweeps.
func (d *Directory) dropForeignEntries() {
	current := d.view.Load()
	d.table.mutex.Lock()
	defer d.table.mutex.Unlock()
	for _, stored := range d.table.byID {
		shards := stored.getShards()
		isForeign := !current.isReplica(d.node, shards[0]) && !current.isReplica(d.node, shards[1])
		if isForeign && stored.isForeign {
			d.table.removeLocked(stored)
		}
		stored.isForeign = isForeign
	}
}

// sortEntries returns entries without repetitions, the most recently registered first.
func sortEntries(entries []Entry) (sorted []Entry) {
	for _, entry := range entries {
		if !slices.Contains(sorted, entry) {
			sorted = append(sorted, entry)
		}
	}
	slices.SortStableFunc(sorted, func(a, b Entry) int { return cmp.Compare(b.Version, a.Version) })
	return sorted
}
