package directory

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/control/peer"
)

// Registrations cannot prove that a name is unused: an owner may not have reached a replica yet. After a loss
// in the store that proof is needed, so a replica collects its shards from every node, and all lookups share that.

const (
	// collectionLifetime is how long a node's answer counts. Its later tenants are registered before their first reply.
	collectionLifetime    = 30 * time.Second
	collectionConcurrency = 64
)

// collectMethod returns the receiver's tenants in the given shards, which are sorted.
const collectMethod peer.Method[[]shard, collectResponse] = "directory_collect"

type collectResponse struct {
	Served  []Entry `json:"served,omitempty"`
	Loading []Entry `json:"loading,omitempty"`
}

type collector struct {
	mutex   sync.Mutex
	current *collection
}

// collection is the state of the calls for one set of shards.
type collection struct {
	shards    []shard
	startedAt time.Time
	rounds    singleflight.Group

	mutex sync.Mutex
	// finished holds the nodes that have answered or own no tenant.
	finished map[string]bool
	// loading holds, by both of their keys, the tenants that those nodes were loading.
	loading map[string][]Entry
}

func (d *Directory) answerCollection(_ context.Context, shards []shard) (response collectResponse, _ error) {
	isRequested := func(entry Entry) bool {
		own := entry.getShards()
		return slices.ContainsFunc(own[:], func(index shard) bool {
			_, found := slices.BinarySearch(shards, index)
			return found
		})
	}
	// A load that ends after this call has registered its tenant.
	loading, err := d.listLoading()
	if err != nil {
		return response, err
	}
	response.Loading = slices.DeleteFunc(loading, func(entry Entry) bool { return entry.Name == "" || !isRequested(entry) })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range d.registrations {
		if isRequested(entry) {
			response.Served = append(response.Served, entry)
		}
	}
	return response, nil
}

// collectEntries completes the table for key, and returns the tenants of key that are being loaded.
func (d *Directory) collectEntries(ctx context.Context, key string) (loading []Entry, missingNode string, _ error) {
	current := d.getCollection(getKeyShard(key))
	round := current.rounds.DoChan("", func() (any, error) { return d.runRound(context.WithoutCancel(ctx), current), nil })
	select {
	case result := <-round:
		missingNode, _ = result.Val.(string)
	case <-ctx.Done():
		return nil, "", ctx.Err()
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return slices.Clone(current.loading[key]), missingNode, nil
}

// getCollection returns a recent collection that includes required, which a caller with another view may choose.
func (d *Directory) getCollection(required shard) *collection {
	d.collector.mutex.Lock()
	defer d.collector.mutex.Unlock()
	current := d.collector.current
	if current != nil && time.Since(current.startedAt) < collectionLifetime && slices.Contains(current.shards, required) {
		return current
	}
	current = &collection{startedAt: time.Now(), finished: map[string]bool{}, loading: map[string][]Entry{}}
	members := d.view.Load()
	for index := range shard(shardCount) {
		if index == required || members.isReplica(d.node, index) {
			current.shards = append(current.shards, index)
		}
	}
	d.collector.current = current
	return current
}

// runRound calls the nodes that current lacks, and returns one that it still lacks.
func (d *Directory) runRound(ctx context.Context, current *collection) (missingNode string) {
	nodes := []string{d.node}
	for _, address := range d.fleet.ListNodes() {
		nodes = append(nodes, address.Node)
	}
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(collectionConcurrency)
	for _, node := range current.selectUnfinished(nodes) {
		group.Go(func() error {
			response, err := d.collectFromNode(callCtx, node, current.shards)
			if err == nil || node != d.node && !d.fleet.MayServeTenants(ctx, node) {
				d.table.storeEntries(response.Served...)
				current.finishNode(node, response.Loading)
			}
			return nil
		})
	}
	_ = group.Wait()
	if unfinished := current.selectUnfinished(nodes); len(unfinished) > 0 {
		return unfinished[0]
	}
	return ""
}

func (d *Directory) collectFromNode(ctx context.Context, node string, shards []shard) (collectResponse, error) {
	if node == d.node {
		return d.answerCollection(ctx, shards)
	}
	address, err := d.fleet.GetAddress(ctx, node)
	if err != nil {
		return collectResponse{}, err
	}
	return collectMethod.Call(ctx, d.client, address, shards)
}

func (c *collection) selectUnfinished(nodes []string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return c.finished[node] })
}

func (c *collection) finishNode(node string, loading []Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finished[node] = true
	for _, entry := range loading {
		entry.Owner = node
		for _, key := range []string{entry.Name, FormatIDKey(entry.Tenant)} {
			c.loading[key] = append(c.loading[key], entry)
		}
	}
}
