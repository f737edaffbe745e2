package sqlapi

import (
	"context"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	// maxUrgentPerCore concurrent requests saturate a core even if they wait for the commit interval.
	// Skipping it would only cost more fsyncs then.
	maxUrgentPerCore  = 16
	maxTenantCadences = 1024
)

// sequentialClients decides whose commits skip the commit interval. It watches tenants as well as
// connections, because some drivers alternate between connections, or open one for each request.
type sequentialClients struct {
	cadences    *lru.Cache[chain.TenantID, *inbound.Cadence]
	maxCount    int64
	activeCount atomic.Int64
}

func newSequentialClients(coreCount int64) *sequentialClients {
	cadences, _ := lru.New[chain.TenantID, *inbound.Cadence](maxTenantCadences) // Fails only for a size below 1.
	return &sequentialClients{cadences: cadences, maxCount: maxUrgentPerCore * max(coreCount, 2)}
}

// runRequest calls serve with the context for a SQL request to tenant.
func (s *sequentialClients) runRequest(
	ctx context.Context, tenant chain.TenantID, isSequential bool, serve func(context.Context) error,
) error {
	cadence, found := s.cadences.Get(tenant)
	if !found {
		cadence = new(inbound.Cadence)
		s.cadences.ContainsOrAdd(tenant, cadence)
	}
	isSequential = cadence.BeginRequest(time.Now()) || isSequential
	defer func() { cadence.EndRequest(time.Now()) }()
	defer s.activeCount.Add(-1)
	if s.activeCount.Add(1) <= s.maxCount && isSequential {
		ctx = engine.WithUrgentCommits(ctx)
	}
	return serve(ctx)
}
