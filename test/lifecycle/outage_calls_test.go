package lifecycle_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestVerifyFailsDuringAStoreOutage(t *testing.T) {
	for _, fault := range []emulator.Fault{emulator.FaultUnavailable, emulator.FaultTimeout} {
		t.Run(string(fault), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
				require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: fault}))
				defer f.endStoreFaults()
				ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second) // simulated time
				defer cancel()
				_, err := f.connect(f.owner).VerifyTenant(ctx, name)
				require.NoError(f.t, ctx.Err())
				f.requireCode(failure.Unavailable, err)
			})
		})
	}
}
