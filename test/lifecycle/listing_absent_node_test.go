package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestQueryOfAFailedNodeReportsItWhileItHasTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		first, second, survivor := f.owner, f.Machines[1], f.Machines[2]
		f.createTenants(10, first)
		defer f.killNode(first)()
		time.Sleep(time.Minute)
		names, missingNodes := f.queryNames(survivor, adminapi.TenantQuery{Node: first.ID})
		require.Empty(f.t, names)
		require.Empty(f.t, missingNodes, "its tenants have other owners")

		defer f.killNode(f.Machines[3])()
		time.Sleep(time.Minute)
		defer f.killNode(second)() // The survivor has no log replica, so it cannot take over.
		for range 4 {
			time.Sleep(10 * time.Second)
			_, missingNodes = f.queryNames(survivor, adminapi.TenantQuery{Node: second.ID})
			require.Equal(f.t, []string{second.ID}, missingNodes)
			_, missingNodes = f.queryNames(survivor, adminapi.TenantQuery{})
			require.NotEmpty(f.t, missingNodes)
		}
	})
}
