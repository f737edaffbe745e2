package failover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
	"bilberry.dev/bilberry/internal/testsupport/peertest"
)

func TestNodeWithADestroyedRecordIsFailedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		id := chain.StreamID{Node: "failed", Number: 2}
		_, err := stream.OpenEpoch(t.Context(), fleet.Store, id, 1, nil)
		require.NoError(t, err)
		peertest.CorruptRegister(t, fleet.Store, layout.NodeRecord.FormatKey(id.Node))
		var recovered []chain.StreamID
		failover := newCoordinator(fleet, fleet.JoinNode(t))
		failover.FailoverTimeout = time.Second
		failover.Recover = func(_ context.Context, id chain.StreamID) error {
			recovered = append(recovered, id)
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		failover.WatchSuccessors(ctx)
		assert.Equal(t, []chain.StreamID{id}, recovered)
	})
}
