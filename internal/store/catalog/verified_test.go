package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestRolledBackManifestIsNotVerifiedAndReleasesNoPack(t *testing.T) {
	for label, change := range map[string]func(*manifest.Manifest){
		"revocation":      func(next *manifest.Manifest) { next.Tokens.Epoch++ },
		"change of owner": func(next *manifest.Manifest) { next.Owner.Epoch++ },
		"pin":             func(next *manifest.Manifest) { next.Pins = []manifest.Pin{{Fork: chain.NewTenantID()}} },
	} {
		t.Run(label, func(t *testing.T) {
			ctx, store, first := t.Context(), memstore.New(), buildManifest()
			first.IsWitnessed, first.Owner = true, manifest.Ownership{Stream: chain.StreamID{Node: "n1", Number: 1}, Epoch: 1}
			created, err := catalog.CreateManifest(ctx, store, first)
			require.NoError(t, err)
			next := first.Clone()
			change(next)
			changed, err := catalog.SwapManifest(ctx, store, created, next)
			require.NoError(t, err)
			_, err = catalog.ReadVerified(ctx, store, first.Tenant)
			require.NoError(t, err)

			for _, key := range append(register.CopyKeys(catalog.ManifestKey(first.Tenant)), catalog.WitnessKey(first.Tenant)) {
				_, err := store.Put(ctx, key, created.EncodeCopy(), objectstore.PutOptions{})
				require.NoError(t, err)
			}
			_, err = catalog.ReadVerified(ctx, store, first.Tenant)
			require.ErrorContains(t, err, "rolled it back")
			_, err = catalog.ReadCompactedTxid(ctx, store, first.Tenant)
			require.True(t, failure.IsDamage(err), "%v", err)
			current, outdated, err := catalog.Reread(ctx, store, changed)
			require.NoError(t, err)
			require.Nil(t, current)
			require.Equal(t, created.Revision, outdated.Revision)
		})
	}
}
