// Package dormantqueue stores the queue of dormant tenants, which is also the inventory of their audits.
// An entry is a hint: only the manifest says whether its tenant is dormant, and only an owner expires it.
package dormantqueue

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ShardCount is the number of key prefixes of the queue.
const ShardCount = 4096

// Shard is the first three hexadecimal digits of a tenant's id.
type Shard int

// GetShard returns the Shard of id.
func GetShard(id chain.TenantID) Shard { return Shard(id[0])<<4 | Shard(id[1]>>4) }

func (s Shard) String() string { return fmt.Sprintf("%03x", int(s)) }

// Entry is wholly in its key, so a listing reads it. The entries of a Shard are ordered by DueSecond.
type Entry struct {
	Tenant chain.TenantID
	// DueSecond is the Unix time that follows the end of the tenant's retention.
	DueSecond int64
	// Digest is that of the listing of the tenant's objects when they were last checked, or zero before the first audit.
	Digest uint64
}

// NewEntry returns the Entry of the deleted tenant m.
func NewEntry(m *manifest.Manifest, digest uint64) Entry {
	// The sum is in seconds, because a long retention overflows a chain.Time.
	return Entry{m.Tenant, m.DeletedAt.AsTime().Unix() + int64(m.Retention.Period/time.Second) + 2, digest}
}

// IsDue reports whether the retention that e records has ended at now.
func (e Entry) IsDue(now chain.Time) bool { return e.DueSecond <= now.AsTime().Unix() }

// FormatKey returns the key of e.
func (e Entry) FormatKey() string {
	name := fmt.Sprintf("%012d-%s-%016x", e.DueSecond, e.Tenant, e.Digest)
	return layout.DormantEntry.FormatKey(GetShard(e.Tenant), name)
}

func parseKey(key string) (entry Entry, isValid bool) {
	parts := strings.Split(key[strings.LastIndex(key, "/")+1:], "-")
	if len(parts) != 3 {
		return Entry{}, false
	}
	// An invalid part does not give key again.
	entry.DueSecond, _ = strconv.ParseInt(parts[0], 10, 64)
	_ = entry.Tenant.UnmarshalText([]byte(parts[1]))
	entry.Digest, _ = strconv.ParseUint(parts[2], 16, 64)
	return entry, entry.FormatKey() == key
}

// Write stores entry. It is idempotent.
func Write(ctx context.Context, store objectstore.Store, entry Entry) error {
	if _, err := store.Put(ctx, entry.FormatKey(), []byte("{}"), objectstore.PutOptions{}); err != nil {
		return fmt.Errorf("write %s: %w", entry.FormatKey(), err)
	}
	return nil
}

// DeleteEntries needs no proof, since a scrub writes a missing entry again.
func DeleteEntries(ctx context.Context, store objectstore.Store, entries []Entry) error {
	keys := make([]string, len(entries))
	for index, entry := range entries {
		keys[index] = entry.FormatKey()
	}
	return deletion.DeleteDisposable(ctx, store, keys...)
}

// List yields the entries of first and of the later shards, in key order.
func List(ctx context.Context, store objectstore.Store, first Shard) iter.Seq2[Entry, error] {
	prefix := layout.DormantEntry.FormatKey()
	return func(yield func(Entry, error) bool) {
		for object, err := range store.List(ctx, prefix, prefix+first.String()) {
			if err != nil {
				yield(Entry{}, fmt.Errorf("list the dormant tenants: %w", err))
				return
			}
			if entry, isValid := parseKey(object.Key); isValid && !yield(entry, nil) {
				return
			}
		}
	}
}
