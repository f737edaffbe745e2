package listing

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

type fakeTenant adminapi.TenantEntry

func (t *fakeTenant) GetName() string                { return t.Name }
func (t *fakeTenant) Describe() adminapi.TenantEntry { return adminapi.TenantEntry(*t) }

type testFleet struct {
	*clustertest.Fleet
	// service is that of the last node, which knows all others.
	service *Service
	entries []adminapi.TenantEntry
}

// newTestFleet gives the tenant of each number to the node at chooseOwner(number).
func newTestFleet(t *testing.T, nodeCount, tenantCount int, chooseOwner func(number int) int) *testFleet {
	fleet, owned := &testFleet{Fleet: clustertest.NewFleet()}, make([][]Tenant, nodeCount)
	random := rand.New(rand.NewPCG(1, 2))
	for number := range tenantCount {
		owner := chooseOwner(number)
		entry := adminapi.TenantEntry{
			Name: fmt.Sprintf("Shop-%07d", number), Owner: fmt.Sprint("node-", owner),
			TenantMeasures: &adminapi.TenantMeasures{
				SizeBytes: random.Int64N(50) * 4096, LagSeconds: max(0, random.Float64()*8-4), Protected: number%7 != 0,
			},
		}
		fleet.entries, owned[owner] = append(fleet.entries, entry), append(owned[owner], new(fakeTenant(entry)))
	}
	for index := range nodeCount {
		node := fleet.JoinNode(t)
		fleet.service = &Service{Members: node, ListLocal: func(context.Context) ([]Tenant, []string, error) {
			return slices.Clone(owned[index]), nil, nil
		}}
		fleet.service.HandlePeers(fleet.Servers[node.Self().Node])
	}
	return fleet
}

func (f *testFleet) readAllPages(t *testing.T, raw adminapi.TenantQuery, limit int) (entries []adminapi.TenantEntry) {
	for cursor := ""; ; {
		page, err := f.service.FindTenants(t.Context(), raw, cursor, limit)
		require.NoError(t, err)
		require.Empty(t, page.MissingNodes)
		if entries, cursor = append(entries, page.Tenants...), page.NextCursor; cursor == "" {
			return entries
		}
		require.Len(t, page.Tenants, limit)
	}
}

func TestPagesHoldEveryMatchOnceAndInOrder(t *testing.T) {
	type entry = adminapi.TenantEntry
	orders := map[string]func(a, b entry) int{
		"name": func(_, _ entry) int { return 0 },
		"lag":  func(a, b entry) int { return cmp.Compare(b.LagSeconds, a.LagSeconds) },
		"size": func(a, b entry) int { return cmp.Compare(b.SizeBytes, a.SizeBytes) },
	}
	filters := map[adminapi.TenantQuery]func(entry) bool{
		{}:                     func(entry) bool { return true },
		{Search: "hOP-00001"}:  func(e entry) bool { return e.Name >= "Shop-0000100" && e.Name <= "Shop-0000199" },
		{Search: "none"}:       func(entry) bool { return false },
		{Prefix: "shop"}:       func(entry) bool { return false },
		{Node: "node-0"}:       func(e entry) bool { return e.Owner == "node-0" },
		{State: "unprotected"}: func(e entry) bool { return !e.Protected },
		{State: "lagging"}:     func(e entry) bool { return e.LagSeconds > 2 },
	}
	// One node has whole pages, and the rest is spread evenly.
	fleet := newTestFleet(t, 8, 700, func(number int) int { return min(number/300, 1) * (number % 8) })
	for order, compare := range orders {
		for raw, isMatch := range filters {
			var expected []entry
			expected = append(expected, slices.DeleteFunc(slices.Clone(fleet.entries), func(e entry) bool { return !isMatch(e) })...)
			slices.SortStableFunc(expected, compare)
			raw.Sort = order
			for _, limit := range []int{7, 100, MaxLimit} {
				require.Equal(t, expected, fleet.readAllPages(t, raw, limit), "%+v with limit %d", raw, limit)
			}
		}
	}
}

func TestPageCostsOneCallToEachNodeAndNoRead(t *testing.T) {
	const nodeCount = 10
	fleet := newTestFleet(t, nodeCount, 5000, func(number int) int { return number % nodeCount })
	fleet.readAllPages(t, adminapi.TenantQuery{}, MaxLimit) // The first call to a node has a handshake.
	fleet.Store.SetHook(func(_ context.Context, request memstore.Request, _ func() error) error {
		t.Errorf("the listing has sent a request for %s", request.Key)
		return assert.AnError
	})
	fleet.CallCount.Store(0)
	assert.Len(t, fleet.readAllPages(t, adminapi.TenantQuery{}, 1000), 5000)
	assert.EqualValues(t, 5*nodeCount, fleet.CallCount.Load())
}

func TestNodeThatGivesNoAnswerIsNamed(t *testing.T) {
	fleet := newTestFleet(t, 3, 30, func(number int) int { return number % 3 })
	fleet.Servers["node-1"] = fleet.Servers["node-0"] // It refuses the requests for another node.
	page, err := fleet.service.FindTenants(t.Context(), adminapi.TenantQuery{}, "", 100)
	require.NoError(t, err)
	assert.Len(t, page.Tenants, 20)
	assert.Equal(t, []string{"node-1"}, page.MissingNodes)
}

func TestInvalidQueryIsRefused(t *testing.T) {
	service := newTestFleet(t, 1, 0, nil).service
	for _, raw := range []adminapi.TenantQuery{{Sort: "age"}, {State: "deleted"}, {Search: strings.Repeat("a", 129)}} {
		_, err := service.FindTenants(t.Context(), raw, "", 1)
		assert.Equal(t, failure.InvalidRequest, failure.CodeOf(err), "%+v", raw)
	}
	for _, cursor := range []string{"shop", "name:0:shop", "lag:NaN:shop", "lag:Inf:shop", "lag:-1:shop", "lag:1:"} {
		_, err := service.FindTenants(t.Context(), adminapi.TenantQuery{Sort: "lag"}, cursor, 1)
		assert.Equal(t, failure.InvalidRequest, failure.CodeOf(err), cursor)
	}
	_, err := service.FindTenants(t.Context(), adminapi.TenantQuery{Node: "other"}, "", 1)
	assert.Equal(t, failure.NotFound, failure.CodeOf(err))
}

var measuredTenantCount = flag.Int("listed-tenants", 0, "number of tenants of TestMeasureListing, 2,500 on each node")

// TestMeasureListing has no network, and its tenants are only their entries.
func TestMeasureListing(t *testing.T) {
	if *measuredTenantCount == 0 {
		t.Skip("needs -listed-tenants")
	}
	nodeCount := max(1, *measuredTenantCount/2500)
	fleet := newTestFleet(t, nodeCount, *measuredTenantCount, func(int) int { return rand.IntN(nodeCount) })
	for _, raw := range []adminapi.TenantQuery{{}, {}, {Search: "hop-099"}, {Sort: "lag"}, {Sort: "size"}} {
		startTime := time.Now()
		_, err := fleet.service.FindTenants(t.Context(), raw, "", 100)
		require.NoError(t, err)
		t.Logf("first page of %+v: %s", raw, time.Since(startTime))
	}
	startTime := time.Now()
	require.Len(t, fleet.readAllPages(t, adminapi.TenantQuery{}, MaxLimit), *measuredTenantCount)
	t.Logf("all pages: %s", time.Since(startTime))
}
