package cluster_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestSlowNodeThatAnswersIsProbedOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowMethod peer.Method[struct{}, struct{}] = "slow"
		fleet := clustertest.NewFleet()
		slow, caller := fleet.JoinNode(t).Self().Node, fleet.JoinNode(t)
		slowMethod.Handle(fleet.Servers[slow], func(context.Context, struct{}) (struct{}, error) {
			time.Sleep(10 * time.Second)
			return struct{}{}, nil
		})
		fleet.CallCount.Store(0)
		_, err := cluster.Call(t.Context(), caller, slow, slowMethod, struct{}{})
		require.NoError(t, err)
		assert.InDelta(t, 11, fleet.CallCount.Load(), 1)
	})
}
