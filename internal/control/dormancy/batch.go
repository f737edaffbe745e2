package dormancy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
	"bilberry.dev/bilberry/internal/store/layout"
)

// listPageSize is the number of keys after which a new listing passes a tenant sooner than the current one.
const listPageSize = 1000

// batch is one audit of the shards from first and before end.
type batch struct {
	*Auditor
	periodEnd  chain.Time
	first, end dormantqueue.Shard
	tenants    map[chain.TenantID]*tenantCheck

	// The mutex of Auditor guards these.
	failedShards    map[dormantqueue.Shard]bool
	obsoleteEntries []dormantqueue.Entry
}

// run lowers b.end if the shards have more than batchSize entries.
func (b *batch) run(ctx context.Context) error {
	b.tenants, b.failedShards = map[chain.TenantID]*tenantCheck{}, map[dormantqueue.Shard]bool{}
	if err := b.listEntries(ctx); err != nil {
		return err
	}
	if err := b.listObjects(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(checkConcurrency)
	ids := slices.SortedFunc(maps.Keys(b.tenants), func(a, b chain.TenantID) int { return slices.Compare(a[:], b[:]) })
	for _, id := range ids {
		group.Go(func() error { return b.checkTenant(ctx, b.tenants[id]) })
	}
	err := group.Wait()
	for shard := b.first; shard < b.end; shard++ {
		if !b.failedShards[shard] {
			b.auditedThrough[shard] = b.periodEnd
		}
	}
	return cmp.Or(err, dormantqueue.DeleteEntries(ctx, b.Store, b.obsoleteEntries))
}

func (b *batch) addTenant(id chain.TenantID) *tenantCheck {
	if b.tenants[id] == nil {
		b.tenants[id] = &tenantCheck{Auditor: b.Auditor, id: id, depth: b.findDueDepth(id)}
	}
	return b.tenants[id]
}

func (b *batch) listEntries(ctx context.Context) error {
	previous := b.first
	for entry, err := range dormantqueue.List(ctx, b.Store, b.first) {
		if err != nil {
			return err
		}
		shard := dormantqueue.GetShard(entry.Tenant)
		if shard > previous && len(b.tenants) >= batchSize {
			b.end = min(b.end, shard)
		}
		if previous = shard; shard >= b.end {
			break
		}
		check := b.addTenant(entry.Tenant)
		check.entries = append(check.entries, entry)
	}
	return nil
}

// listObjects computes the digest of each tenant that has an entry.
// It adds the others when their scrub is due, since their entry may be lost.
func (b *batch) listObjects(ctx context.Context) error {
	prefix := layout.Manifest.FormatKey()
	for startAfter := prefix + b.first.String(); startAfter != ""; {
		listing := b.Store.List(ctx, prefix, startAfter)
		startAfter = ""
		previous, skippedCount := "", 0
		for object, err := range listing {
			if err != nil {
				return fmt.Errorf("list the tenants of shard %s: %w", b.first, err)
			}
			var id chain.TenantID
			name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/")
			if id.UnmarshalText([]byte(name)) != nil || dormantqueue.GetShard(id) < b.first {
				continue // Another program wrote the key.
			} else if dormantqueue.GetShard(id) >= b.end {
				break
			}
			if name != previous {
				if previous, skippedCount = name, 0; b.isScrubDue(id) {
					b.addTenant(id)
				}
			}
			if check := b.tenants[id]; check != nil && len(check.entries) > 0 {
				check.digest += xxh3.HashString(fmt.Sprint(object.Key, " ", object.Size, " ", object.ETag))
			} else if skippedCount++; skippedCount > listPageSize {
				startAfter = max(object.Key, prefix+name+"/~")
				break
			}
		}
	}
	return nil
}

func (b *batch) checkTenant(ctx context.Context, check *tenantCheck) error {
	kept, err := check.run(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil {
		b.failedShards[dormantqueue.GetShard(check.id)] = true
		kept, err = check.entries, fmt.Errorf("tenant %s: %w", check.id, err)
	}
	for _, entry := range check.entries {
		if !slices.Contains(kept, entry) {
			b.obsoleteEntries = append(b.obsoleteEntries, entry)
		}
	}
	for _, entry := range kept {
		if entry.IsDue(b.periodEnd) {
			b.expiring[entry] = struct{}{}
		}
	}
	return err
}
