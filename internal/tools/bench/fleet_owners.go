package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const ownerLookupConcurrency = 128

// ownerTable maps tenant names to node ids. All shards of a run use one table: if each asked
// the nodes itself, a tenant that is being rebalanced would get two generators or none.
type ownerTable map[string]string

// findOwners returns the owner of every tenant of fleet.
func (t *trial) findOwners(ctx context.Context, fleet []workload.Tenant) (ownerTable, error) {
	owners := ownerTable{}
	var mutex sync.Mutex
	err := runConcurrently(ctx, t.service.Nodes, ownerLookupConcurrency, func(ctx context.Context, node *service.Node) error {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		defer cancel()
		positions, err := node.GetPositions(ctx)
		if err != nil {
			slog.Warn("skipping a node", "node", node.ID, "error", err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, position := range positions {
			owners[position.Name] = node.ID
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	unlisted := slices.DeleteFunc(slices.Clone(fleet), func(tenant workload.Tenant) bool { return owners[tenant.Name] != "" })
	return owners, runConcurrently(ctx, unlisted, ownerLookupConcurrency, func(ctx context.Context, tenant workload.Tenant) error {
		status, err := backoff.Retry(ctx, func() (adminapi.TenantStatus, error) {
			return t.service.ChooseNode().GetStatus(ctx, tenant.Name)
		}, backoff.WithMaxElapsedTime(scrapeTimeout))
		if err != nil {
			return fmt.Errorf("find the owner of %s: %w", tenant.Name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		owners[tenant.Name] = status.Owner
		return nil
	})
}

func (t *trial) writeOwners(ctx context.Context, fleet []workload.Tenant) error {
	owners, err := t.findOwners(ctx, fleet)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(owners)
	if err != nil {
		return err
	}
	return os.WriteFile(t.OwnersPath, encoded, 0o600)
}

func (t *trial) loadOwners(ctx context.Context, fleet []workload.Tenant) (owners ownerTable, _ error) {
	if t.OwnersPath == "" {
		return t.findOwners(ctx, fleet)
	}
	encoded, err := os.ReadFile(t.OwnersPath)
	if err == nil {
		err = json.Unmarshal(encoded, &owners)
	}
	if err != nil {
		return nil, fmt.Errorf("read --owners: %w", err)
	}
	return owners, nil
}

// findShardTenants returns the tenants on this shard's nodes. Sharding by
// owner means that one generator, and not all, polls a node's positions.
func (t *trial) findShardTenants(ctx context.Context, fleet []workload.Tenant) (tenants []workload.Tenant, _ error) {
	owners, err := t.loadOwners(ctx, fleet)
	if err != nil {
		return nil, err
	}
	nodeIndexes := map[string]int{}
	for index, node := range t.service.Nodes {
		nodeIndexes[node.ID] = index
		node.IsInOtherShard = !t.Shard.includesIndex(index)
	}
	for _, tenant := range fleet {
		index, isListed := nodeIndexes[owners[tenant.Name]]
		if !isListed {
			return nil, fmt.Errorf("the owner of %s is %q, expected a node of --cluster", tenant.Name, owners[tenant.Name])
		}
		if t.Shard.includesIndex(index) {
			t.service.SetOwner(tenant.Name, owners[tenant.Name])
			tenant.Seed += uint64(time.Now().Unix()) // A repeated run must not rewrite the values of an earlier one.
			tenants = append(tenants, tenant)
		}
	}
	return tenants, nil
}
