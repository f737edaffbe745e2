package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// deleteRecordsAfter deletes the record of every node but f.owner once started is closed.
func (f *fixture) deleteRecordsAfter(started <-chan struct{}) {
	f.t.Helper()
	select {
	case <-started:
	case <-time.After(waitTimeout):
		f.t.Fatalf("no node has started to load the tenant within %s", waitTimeout)
	}
	for _, machine := range f.Machines[1:] {
		f.deleteRegister(getRecordKey(machine))
	}
}

func TestNodeThatLoadsAClaimedTenantBlocksNoOtherNameAfterALossInTheStore(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		started := make(chan struct{})
		f.runAfterPut(catalog.ManifestKey(f.id)+".1", func(*cluster.Machine) { close(started) })
		defer f.takeDown(f.owner)()
		f.deleteRecordsAfter(started)
		// The creations span the end of the claim and the load that follows it.
		var waits []func() error
		for index := range 60 {
			waits = append(waits, startCall(func() (any, error) {
				return f.admin.CreateTenant(f.ctx, fmt.Sprintf("unused-%d", index), adminapi.CreateRequest{})
			}))
			time.Sleep(4 * time.Millisecond)
		}
		for _, wait := range waits {
			require.NoError(f.t, wait())
		}
	})
}

func TestCreationWaitsForARestartedNodeAfterALossInTheStore(t *testing.T) {
	runWithNodes(t, 4, func(f *fixture) {
		f.createCompactedTenant()
		started, isDelayed := make(chan struct{}), new(atomic.Bool)
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			if machine == f.owner && strings.HasPrefix(key, catalog.ManifestKey(f.id)) && isDelayed.CompareAndSwap(false, true) {
				close(started)
				time.Sleep(time.Second)
			}
		})))
		f.owner.Kill()
		f.deleteRecordsAfter(started)
		waitForDuplicate := startCall(func() (any, error) { return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}) })
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "unused", adminapi.CreateRequest{}))
		require.ErrorContains(f.t, waitForDuplicate(), "already exists")
		f.requireRowCount(f.admin, 1)
	})
}
