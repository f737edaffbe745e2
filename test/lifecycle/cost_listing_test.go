package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) queryNames(entry *cluster.Machine, query adminapi.TenantQuery) (names, missingNodes []string) {
	list, err := f.connect(entry).QueryTenants(f.ctx, query, 0)
	require.NoError(f.t, err)
	for _, tenant := range list.Tenants {
		names = append(names, tenant.Name)
	}
	return names, list.MissingNodes
}

func TestListingReadsOnlyTheTenantsThatNoNodeServes(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenants := f.createTenants(40, nil)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, tenants[0]))
		time.Sleep(3 * time.Minute)
		reads := f.countReads(func(_ *cluster.Machine, key string) bool {
			return strings.HasPrefix(key, "name") || strings.HasPrefix(key, "tenants/")
		})
		entries, err := f.admin.ListTenants(f.ctx, true)
		require.NoError(f.t, err)
		assert.LessOrEqual(f.t, reads.Load(), int64(5), "those of the deleted tenant")
		require.Len(f.t, entries, len(tenants))
		for _, entry := range entries {
			status, err := f.admin.GetStatusIncludingDeleted(f.ctx, entry.Name)
			require.NoError(f.t, err)
			assert.Equal(f.t, adminapi.TenantEntry{
				Name: status.Name, ID: status.ID, Owner: status.Owner, CreatedAt: status.CreatedAt, DeletedAt: status.DeletedAt,
			}, entry)
		}
		defer f.killNode(f.owner)()
		entries, err = f.connect(f.Machines[1]).ListTenants(f.ctx, true)
		require.NoError(f.t, err)
		assert.Len(f.t, entries, len(tenants), "the store has those of a silent owner")
	})
}

func TestLiveTenantsAreFoundDuringAStoreOutage(t *testing.T) {
	runWithNodes(t, 20, func(f *fixture) {
		tenants := f.createTenants(30, nil)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "tenant-20"))
		f.requireSuccess(f.admin.ForkTenant(f.ctx, "tenant-1", "Copy", chain.Point{}))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "tenant-7", "INSERT INTO items VALUES (zeroblob(100000))"))
		entry := f.Machines[5]
		entry.Kill() // It forgets the records of most nodes.
		time.Sleep(time.Minute)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
		defer f.endStoreFaults()
		for _, tenant := range []string{"tenant-9", "tenant-3"} {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (1)"))
			time.Sleep(3 * time.Second)
		}
		live := slices.DeleteFunc(append(tenants, "Copy"), func(name string) bool { return name == "tenant-20" })
		slices.Sort(live)
		for query, expected := range map[adminapi.TenantQuery][]string{
			{}: live, {Search: "cOP"}: {"Copy"}, {Search: "T-20"}: nil, {State: "fork"}: {"Copy"},
			{State: "lagging", Sort: "lag"}: {"tenant-9", "tenant-3"},
		} {
			names, missingNodes := f.queryNames(entry, query)
			assert.Equal(f.t, expected, names, "%+v", query)
			assert.Empty(f.t, missingNodes)
		}
		bySize, _ := f.queryNames(entry, adminapi.TenantQuery{Sort: "size"})
		assert.Equal(f.t, "tenant-7", bySize[0])
	})
}

func TestQueryNamesAFailedNodeUntilItsTenantsHaveOwners(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenants := f.createTenants(10, f.owner)
		defer f.killNode(f.owner)()
		incompleteCount := 0
		for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
			if names, missingNodes := f.queryNames(f.Machines[1], adminapi.TenantQuery{}); len(missingNodes) == 0 {
				require.Equal(f.t, tenants, names)
			} else {
				require.Equal(f.t, []string{f.owner.ID}, missingNodes)
				incompleteCount++
			}
		}
		assert.Positive(f.t, incompleteCount)
		_, missingNodes := f.queryNames(f.Machines[1], adminapi.TenantQuery{})
		assert.Empty(f.t, missingNodes)
	})
}
