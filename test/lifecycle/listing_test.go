package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestFirstListingAfterADeletionReadsNoRecordOfTheTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(5 * time.Second)
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine != f.owner && (strings.HasPrefix(key, "names/"+name) || strings.HasPrefix(key, f.id.KeyPrefix())) {
				readCount.Add(1)
			}
		})))
		requireListedCount := func(includeDeleted bool, expected int) {
			tenants, err := f.connect(f.Machines[2]).ListTenants(f.ctx, includeDeleted)
			require.NoError(f.t, err)
			require.Len(f.t, tenants, expected)
		}
		requireListedCount(false, 0)
		require.Zero(f.t, readCount.Load())
		requireListedCount(true, 1)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		requireListedCount(false, 1)
	})
}
