package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestAttachCallIsRefusedOnceTheManifestHasReachedItsEpoch(t *testing.T) {
	id, store := chain.NewTenantID(), memstore.New()
	_, err := catalog.CreateManifest(t.Context(), store, &manifest.Manifest{
		Tenant: id, Name: "shop", PageSize: 4096, Generations: []manifest.Generation{{ID: "first"}},
		Owner: manifest.Ownership{Stream: chain.StreamID{Node: "source", Number: 1}, Epoch: 3},
	})
	require.NoError(t, err)
	for _, epoch := range []uint64{2, 3} {
		// The service has no log or stream, which know nothing of a tenant that has left.
		delayed := incomingMove{
			target: &Target{service: &Service{Options: Options{Store: store}}, id: id}, owner: &manifest.Ownership{Epoch: epoch},
		}
		result, err := delayed.copyDatabase(t.Context())
		require.Equal(t, lifecycle.Failed, result.Kind)
		require.Equal(t, failure.Conflict, failure.CodeOf(err))
	}
}
