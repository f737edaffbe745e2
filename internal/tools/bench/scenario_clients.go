package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// clientPattern is a way in which applications use the tenants of one server.
type clientPattern struct {
	name string
	// clientCount clients each wait for their responses. One uses the tenant at tenantIndex, and more use all.
	clientCount, tenantIndex int
	// hasServerLoad adds the open-loop load of the one-server scenario.
	hasServerLoad bool
	isInteractive bool
	// readCount is the number of point queries before each transaction.
	readCount int
}

var clientPatterns = []clientPattern{
	{name: "open-loop", hasServerLoad: true},
	{name: "sequential-alone", clientCount: 1, tenantIndex: 1},
	{name: "sequential", clientCount: 1, tenantIndex: 1, hasServerLoad: true},
	{name: "sequential-busy", clientCount: 1, tenantIndex: 0, hasServerLoad: true},
	{name: "interactive", clientCount: 64, isInteractive: true},
	{name: "read-heavy", clientCount: 64, readCount: 19},
	{name: "saturated", clientCount: 256},
}

// ListClientPatterns returns the names of the variants of the clients scenario.
func ListClientPatterns() (names []string) {
	for _, pattern := range clientPatterns {
		names = append(names, pattern.name)
	}
	return names
}

func (o Options) validateClients() error {
	checkChoice := func(flag, value string, choices ...string) error {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("--%s has %q, expected one of %q", flag, value, choices)
		}
		return nil
	}
	err := errors.Join(checkChoice("transport", o.Transport, service.TransportHTTP, service.TransportWebSocket),
		checkChoice("entry", o.Entry, service.EntryOwner, service.EntryRandom, service.EntryOther))
	for _, name := range o.Patterns {
		err = errors.Join(err, checkChoice("patterns", name, ListClientPatterns()...))
	}
	return err
}

func (t *trial) runClients(ctx context.Context) error {
	tenants := t.getPopulation().BuildServer()
	if err := t.createTenants(ctx, tenants); err != nil {
		return err
	}
	t.results = nil
	for _, name := range t.Patterns {
		t.startResult(name)
		for index := range tenants {
			tenants[index].Seed += 2 // A pattern must not rewrite the values of an earlier one.
		}
		if err := t.runPattern(ctx, tenants, clientPatterns[slices.Index(ListClientPatterns(), name)]); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) runPattern(ctx context.Context, tenants []workload.Tenant, pattern clientPattern) error {
	clients := make([][]load.CommitFunc, len(tenants))
	for clientIndex := range pattern.clientCount {
		index := pattern.tenantIndex % len(tenants)
		if pattern.clientCount > 1 {
			// The tenants get clients in proportion to 1/sqrt(rank).
			index = int(math.Pow(float64(clientIndex)/float64(pattern.clientCount), 2) * float64(len(tenants)))
		}
		client, err := t.service.NewClient(ctx, tenants[index].Name)
		if err != nil {
			return err
		}
		defer client.Close()
		clients[index] = append(clients[index], pattern.bindClient(client))
	}
	meter := &cpuMeter{trial: t}
	histories, err := t.runLoad(ctx, func(ctx context.Context, run *load.Run) {
		for index, tenant := range tenants {
			if pattern.hasServerLoad {
				run.AddTenant(ctx, tenant, tenant.GenerateArrivals(-t.WarmUp, t.Duration))
			}
			if tenant.Class, tenant.Seed = workload.ClassClosedLoop, tenant.Seed+1; len(clients[index]) > 0 {
				run.AddClients(ctx, tenant, t.Duration, clients[index])
			}
		}
	}, meter.measureInterval)
	if err != nil {
		return err
	}
	for _, group := range t.result.Load.GroupByClass() {
		if group.Class == workload.ClassClosedLoop {
			t.result.Metrics.add("closed_loop_per_s", float64(group.AcknowledgedCount)/t.Duration.Seconds())
		}
	}
	_, err = meter.addMetrics(ctx, histories)
	return err
}

func (p clientPattern) bindClient(client *service.Client) load.CommitFunc {
	return func(ctx context.Context, statements []workload.Statement) (uint64, error) {
		for range p.readCount {
			if err := client.RunQuery(ctx, workload.BuildEventQuery(rand.Int64())); err != nil {
				return 0, err
			}
		}
		if p.isInteractive {
			return client.CommitInteractively(ctx, statements)
		}
		return client.CommitBatch(ctx, statements)
	}
}
