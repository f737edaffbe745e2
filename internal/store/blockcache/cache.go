// Package blockcache keeps decoded parts of immutable objects in bounded memory, and merges concurrent misses.
package blockcache

import (
	"container/list"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// entryOverheadBytes approximates the memory of an entry and its key.
const entryOverheadBytes = 384

const minReservedLoadBytes = 1 << 20

// NotRetained is the size of a value that only the calls which wait for it receive.
const NotRetained = -1

// Kind selects the eviction order of an entry.
type Kind uint8

// Every read needs all Index entries of its database, so a scan of Block entries never evicts them.
const (
	Block Kind = iota
	Index
	kindCount
)

// Key identifies a value that never changes.
type Key struct {
	Kind Kind
	// Object is an object's key, and Part distinguishes the values that are derived from it.
	Object string
	Part   int64
}

type entry struct {
	key Key
	// loaded is closed once the load has ended. The entry then has a value, or has left the cache.
	loaded    chan struct{}
	value     any
	sizeBytes int64
	element   *list.Element // nil unless the value is retained
	// sharedErr is a failure of the load that every waiter would meet too.
	sharedErr error
}

// Cache evicts the least recently used entry. It is safe for concurrent use. Callers must not modify a value.
type Cache struct {
	capacityBytes     int64
	prefetches, loads *semaphore.Weighted

	mutex     sync.Mutex
	entries   map[Key]*entry
	recency   [kindCount]list.List
	sizeBytes [kindCount]int64
}

// New returns an empty Cache.
func New(capacityBytes int64) *Cache {
	c := &Cache{entries: map[Key]*entry{}, capacityBytes: capacityBytes}
	c.prefetches = semaphore.NewWeighted(c.GetBlockCapacity())
	c.loads = semaphore.NewWeighted(capacityBytes)
	return c
}

// ReservePrefetch waits until sizeBytes more may be in flight for reads that nobody waits for yet.
func (c *Cache) ReservePrefetch(ctx context.Context, sizeBytes int64) (release func(), err error) {
	return func() { c.prefetches.Release(sizeBytes) }, c.prefetches.Acquire(ctx, sizeBytes)
}

// ReserveLoad waits until a load that needs sizeBytes before it has a value may start. A small one never waits.
func (c *Cache) ReserveLoad(ctx context.Context, sizeBytes int64) (release func(), err error) {
	if sizeBytes = min(sizeBytes, c.capacityBytes); sizeBytes < minReservedLoadBytes {
		return func() {}, nil
	}
	return func() { c.loads.Release(sizeBytes) }, c.loads.Acquire(ctx, sizeBytes)
}

// GetIndexCapacity returns the bytes that Index entries may always use.
func (c *Cache) GetIndexCapacity() int64 { return c.capacityBytes - c.GetBlockCapacity() }

// GetBlockCapacity returns the bytes that Block entries may always use.
func (c *Cache) GetBlockCapacity() int64 { return c.capacityBytes / 4 }

// GetUsage returns the current size in bytes.
func (c *Cache) GetUsage() resource.Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return resource.Usage{Name: "block_cache", Capacity: c.capacityBytes,
		Reserved: c.sizeBytes[Block] + c.sizeBytes[Index]}
}

// Await returns the value of key if the cache has it. It waits for a running load until ctx ends, and starts none.
func Await[V any](ctx context.Context, c *Cache, key Key) (value V, ok bool) {
	c.mutex.Lock()
	found := c.findEntry(key)
	c.mutex.Unlock()
	if found != nil {
		select {
		case <-found.loaded:
			value, ok = found.value.(V)
		case <-ctx.Done():
		}
	}
	return value, ok
}

// Find returns the value of key if the cache has it now.
func Find[V any](c *Cache, key Key) (value V, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.findEntry(key); found != nil {
		value, ok = found.value.(V)
	}
	return value, ok
}

// findEntry records a use of key's entry, if there is one. It requires c.mutex.
func (c *Cache) findEntry(key Key) *entry {
	found := c.entries[key]
	if found != nil && found.element != nil {
		c.recency[key.Kind].MoveToFront(found.element)
	}
	return found
}

// Add stores a value that the caller already has, unless key is present or being loaded.
func (c *Cache) Add(key Key, value any, sizeBytes int64) {
	if entries, missing := c.acquireEntries([]Key{key}); len(missing) > 0 {
		c.storeValue(entries[0], value, sizeBytes)
	}
}

// Load is LoadAll for one key.
func Load[V any](ctx context.Context, c *Cache, key Key, load func() (_ V, sizeBytes int64, _ error)) (V, error) {
	values, err := LoadAll(ctx, c, []Key{key}, func(_ []int, store StoreFunc[V]) error {
		value, sizeBytes, err := load()
		if err == nil {
			store(0, value, sizeBytes)
		}
		return err
	})
	return values[0], err
}

// StoreFunc receives the value of the key at keyIndex. Calls for different keys may be concurrent.
type StoreFunc[V any] func(keyIndex int, value V, sizeBytes int64)

// LoadAll returns the value of each key. It calls load with the indexes of the keys that no other
// call is loading. Unless load fails, it must store each of them once. Errors are not cached.
func LoadAll[V any](
	ctx context.Context, c *Cache, keys []Key, load func(missing []int, store StoreFunc[V]) error,
) ([]V, error) {
	values := make([]V, len(keys))
	entries, missing := c.acquireEntries(keys)
	if len(missing) > 0 {
		// It loads before it waits, so two calls never wait for each other.
		err := c.runLoad(ctx, entries, missing, func() error {
			return load(missing, func(index int, value V, sizeBytes int64) {
				c.storeValue(entries[index], value, sizeBytes)
			})
		})
		if err != nil {
			return values, err
		}
	}
	for index, current := range entries {
		select {
		case <-current.loaded:
		case <-ctx.Done():
			return values, ctx.Err()
		}
		switch {
		case current.sharedErr != nil:
			return values, current.sharedErr
		case current.value == nil:
			return LoadAll(ctx, c, keys, load)
		}
		values[index] = current.value.(V)
	}
	return values, nil
}

// acquireEntries returns an entry for each key, and the indexes of those that the caller must load.
func (c *Cache) acquireEntries(keys []Key) (entries []*entry, missing []int) {
	entries = make([]*entry, len(keys))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, key := range keys {
		found := c.findEntry(key)
		if found == nil {
			found = &entry{key: key, loaded: make(chan struct{})}
			c.entries[key], missing = found, append(missing, index)
		}
		entries[index] = found
	}
	return entries, missing
}

// runLoad removes the entries that load leaves without a value, also if it panics.
func (c *Cache) runLoad(ctx context.Context, entries []*entry, missing []int, load func() error) (err error) {
	defer func() {
		// Damage may concern only another key of the same load, and a rate limit only its caller.
		isShared := err != nil && ctx.Err() == nil && !failure.IsDamage(err) &&
			failure.CodeOf(err) != failure.RateLimited
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, index := range missing {
			if current := entries[index]; current.value == nil {
				if isShared {
					current.sharedErr = err
				}
				delete(c.entries, current.key)
				close(current.loaded)
			}
		}
	}()
	return load()
}

func (c *Cache) storeValue(current *entry, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current.value, current.sizeBytes = value, sizeBytes+entryOverheadBytes
	close(current.loaded)
	if sizeBytes == NotRetained {
		delete(c.entries, current.key)
		return
	}
	current.element = c.recency[current.key.Kind].PushFront(current)
	c.sizeBytes[current.key.Kind] += current.sizeBytes
	for c.sizeBytes[Block]+c.sizeBytes[Index] > c.capacityBytes {
		kind := Block
		if c.sizeBytes[Index] > c.GetIndexCapacity() {
			kind = Index
		}
		oldest := c.recency[kind].Remove(c.recency[kind].Back()).(*entry)
		delete(c.entries, oldest.key)
		c.sizeBytes[kind] -= oldest.sizeBytes
	}
}

// RemoveIf evicts the retained values whose keys isRemoved selects.
func (c *Cache) RemoveIf(isRemoved func(Key) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, found := range c.entries {
		if found.element != nil && isRemoved(key) {
			c.recency[key.Kind].Remove(found.element)
			delete(c.entries, key)
			c.sizeBytes[key.Kind] -= found.sizeBytes
		}
	}
}
