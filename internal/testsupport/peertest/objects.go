package peertest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// CreateTenant stores the manifest and the name of a tenant of owner.
func (n *Network) CreateTenant(t *testing.T, name string, owner chain.StreamID) *catalog.Verified {
	created, err := catalog.CreateManifest(t.Context(), n.Store, &manifest.Manifest{
		Tenant: chain.NewTenantID(), Name: name, PageSize: 512,
		Owner: manifest.Ownership{Stream: owner}, Generations: []manifest.Generation{{ID: "root"}},
	})
	require.NoError(t, err)
	require.NoError(t, catalog.BindName(t.Context(), n.Store, name, created.Manifest.Tenant))
	return created
}

// CorruptRegister damages both copies of key.
func CorruptRegister(t *testing.T, store objectstore.Store, key string) {
	for _, copyKey := range register.CopyKeys(key) {
		_, err := store.Put(t.Context(), copyKey, bytes.Repeat([]byte("corrupt"), 20), objectstore.PutOptions{})
		require.NoError(t, err)
	}
}
