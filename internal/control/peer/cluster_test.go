package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestNodesOfTwoClustersInOneStoreRefuseEachOtherDespiteAnEarlierHandshake(t *testing.T) {
	store := memstore.New()
	first, second := startNode(t, "first", store), startNode(t, "second", store)
	first.client.location.SetCluster("original/1")
	first.requireAdmitted(second)
	second.client.location.SetCluster("recovered/2")
	first.requireRefused(second)
	require.ErrorIs(t, second.client.Connect(t.Context(), first.address), ErrUnrelatedStore)
}
