package lifecycle_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestFailoverServesASmallTenantBeforeTheBacklogOfAnotherIsUploaded(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		small := f.createTenants(1, f.owner)[0]
		f.refuseUploads("/")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(6e6))"))
		defer f.owner.CutPower(1)()
		// The backlog is too large for the seal, so it goes into a segment.
		f.refuseUploads("/segments/")
		time.Sleep(time.Minute)
		_, violation := f.admin.ExecuteSQL(f.ctx, small, "INSERT INTO items VALUES (1)")
		f.refuseUploads()
		f.requireRowCount(f.admin, 2)
		f.writeThrough(f.Machines[3:], []string{small})
		knownbug.ExpectFailure(f.t, "v41", "no reachable owner", violation)
	})
}

func TestStartingNodeIsReadyBeforeItHasLoadedItsIdleTenants(t *testing.T) {
	runWithOptions(t, newSingleNodeOptions(0), func(f *fixture) {
		f.createTenantsWithTable(8)
		time.Sleep(time.Hour)
		var responseCount atomic.Int64
		f.restartCluster(func() {
			f.hook.Store(new(storeHook(func(_ *cluster.Machine, _, key string) {
				if strings.HasPrefix(key, "tenants/") {
					time.Sleep(time.Second)
					responseCount.Add(1)
				}
			})))
		})
		f.waitUntilReady(f.owner)
		var violation error
		if count := responseCount.Load(); count > 0 {
			violation = fmt.Errorf("readiness waits for %d store requests of 8 idle tenants", count)
		}
		knownbug.ExpectFailure(f.t, "v42", `waits for \d{2,} store requests`, violation)
	})
}

func TestFailingManifestStopsNoCreationOfAnotherNameAfterAColdStart(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(1)
		f.restartCluster(func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
				Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: f.id.String() + "/manifest",
			}))
		})
		time.Sleep(2 * time.Minute)
		_, violation := f.admin.CreateTenant(f.ctx, "first", adminapi.CreateRequest{})
		f.endStoreFaults()
		f.requireRowCount(f.admin, 1)
		require.Empty(f.t, f.createWhenAvailable(f.owner, "second"))
		knownbug.ExpectFailure(f.t, "v49", "has not read the tenant names of 1 nodes", violation)
	})
}

func TestVerifyEndsAlthoughItsOwnerIsFencedRepeatedly(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "GET" && strings.HasPrefix(key, f.id.KeyPrefix()+"snapshots/") {
				time.Sleep(10 * time.Second)
			}
		})))
		startTime := time.Now()
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Since(startTime))
		defer cancel()
		go func() {
			for contextutil.Sleep(ctx, 5400*time.Millisecond) {
				resume := f.owner.Pause()
				time.Sleep(2600 * time.Millisecond)
				resume()
			}
		}()
		var violation error
		for callCount := 1; contextutil.Sleep(ctx, 100*time.Millisecond); callCount++ {
			if _, err := f.admin.VerifyTenant(ctx, name); err == nil {
				violation = nil
				break
			} else if ctx.Err() == nil {
				violation = fmt.Errorf("call %d fails with %s: %w", callCount, failure.CodeOf(err), err)
			}
		}
		require.True(f.t, violation != nil || ctx.Err() == nil, "one call has neither failed nor ended")
		knownbug.ExpectFailure(f.t, "v44", `call \d+ fails with unavailable`, violation)
	})
}
