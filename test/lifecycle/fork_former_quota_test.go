package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestBlockWritesReachesForksInAFormerQuota(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(1000)})
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "customer", chain.Point{}))
		customer, err := f.admin.CreateToken(f.ctx, "customer", adminapi.TokenRequest{Access: adminapi.AccessOwner, ExpiresIn: "1h"})
		require.NoError(f.t, err)
		staging := f.forkWithToken(f.NewClient(f.Machines[0], customer.Token), "customer", "staging")
		f.forkWithToken(staging, "staging", "preview")
		time.Sleep(time.Minute)
		f.setLimits("customer", adminapi.TenantSettings{MaxForkCount: new(10)})
		f.setLimits("customer", adminapi.TenantSettings{BlockWrites: new(true)})
		f.requireBlockedTenants(map[string]bool{"customer": true, "staging": true})

		var violation error
		if _, err := f.admin.ExecuteSQL(f.ctx, "preview", growingSQL); err == nil {
			violation = errors.New("fork preview accepted a write")
		} else {
			require.ErrorContains(f.t, err, "block_writes")
		}
		knownbug.ExpectFailure(f.t, "a704", "accepted a write", violation)
	})
}
