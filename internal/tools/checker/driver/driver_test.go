package driver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestRetryAvoidsTheFailedNodeIfThereIsAnother(t *testing.T) {
	ctx := context.WithValue(t.Context(), failedNodeKey{}, "paused")
	for _, otherID := range []string{"running", "paused"} {
		clients := New(Options{Cluster: devcluster.Info{Nodes: []devcluster.NodeInfo{{ID: "paused"}, {ID: otherID}}}})
		for range 50 {
			require.Equal(t, otherID, clients.drawNode(ctx).ID)
		}
	}
}
