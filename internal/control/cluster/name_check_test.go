package cluster

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
)

func TestNameCheckAsksNodesThatRegisterNothingOnlyDuringAnUpgrade(t *testing.T) {
	for _, isLossKnown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fleet, id := newMemoryFleet(), chain.NewTenantID()
			owner, entry := fleet.addNode(t, ""), fleet.addNode(t, "")
			var callCount atomic.Int64
			LocateMethod.Handle(fleet.servers[owner.nodeID], func(context.Context, string) (chain.TenantID, error) {
				callCount.Add(1)
				return id, nil
			})
			router := NewRouter(entry, 10*time.Second)
			if isLossKnown {
				router.ReportStoreLoss()
			}
			location, found, err := router.FindLiveTenant(t.Context(), "orders")
			require.NoError(t, err)
			require.True(t, found)
			assert.Equal(t, Location{id, owner.Self().Address}, location)

			entry.FormatGate.OpenFor(formatgate.RecordFormat)
			_, found, err = NewRouter(entry, 10*time.Second).FindLiveTenant(t.Context(), "orders")
			require.NoError(t, err)
			assert.False(t, found)
			assert.EqualValues(t, 1, callCount.Load())
		})
	}
}
