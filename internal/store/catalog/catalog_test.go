package catalog_test

import (
	"slices"
	"strings"
	"sync"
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

func buildManifest() *manifest.Manifest {
	return &manifest.Manifest{Tenant: chain.NewTenantID(), PageSize: 512, Generations: []manifest.Generation{{ID: "root"}}}
}

func TestOneOfSeveralConcurrentCreatesBindsTheNameUntilItIsDeleted(t *testing.T) {
	ctx, store := t.Context(), memstore.New()
	candidates, codes := make([]*catalog.Verified, 8), make([]failure.Code, 8)
	var binding sync.WaitGroup
	for index := range candidates {
		created, err := catalog.CreateManifest(ctx, store, buildManifest())
		require.NoError(t, err)
		candidates[index] = created
		binding.Go(func() { codes[index] = failure.CodeOf(catalog.BindName(ctx, store, "orders", created.Manifest.Tenant)) })
	}
	binding.Wait()
	boundIndex := slices.Index(codes, "")
	require.Equal(t, slices.Repeat([]failure.Code{failure.TenantExists}, 7), slices.Delete(codes, boundIndex, boundIndex+1))

	deleted := candidates[boundIndex].Manifest.Clone()
	deleted.DeletedAt = chain.Now()
	_, err := catalog.SwapManifest(ctx, store, candidates[boundIndex], deleted)
	require.NoError(t, err)
	for _, expected := range []chain.TenantID{deleted.Tenant, candidates[(boundIndex+1)%8].Manifest.Tenant} {
		require.NoError(t, catalog.BindName(ctx, store, "orders", expected))
		id, err := catalog.ResolveName(ctx, store, "orders")
		require.NoError(t, err)
		require.Equal(t, expected, id)
	}
}

func TestUnknownAndInvalidNamesAreRefused(t *testing.T) {
	_, err := catalog.ResolveName(t.Context(), memstore.New(), "absent")
	require.Equal(t, failure.TenantNotFound, failure.CodeOf(err))
	for _, name := range []string{"", "..", "a/b", "-a", "a b", "a\n", strings.Repeat("a", 129)} {
		require.Equal(t, failure.InvalidRequest, failure.CodeOf(catalog.ValidateName(name)), "%q", name)
	}
}

func TestListNamesPagesThroughNamesWithCommonPrefixes(t *testing.T) {
	store, expected := memstore.New(), []string{"a", "a-b", "a.b", "a0", "ab"}
	for _, name := range expected {
		require.NoError(t, catalog.BindName(t.Context(), store, name, chain.NewTenantID()))
	}
	var listed []string
	for after := ""; ; after = listed[len(listed)-1] {
		page, err := catalog.ListNames(t.Context(), store, after, 2)
		require.NoError(t, err)
		if listed = append(listed, page...); len(page) < 2 {
			break
		}
	}
	require.ElementsMatch(t, expected, listed)
}

func TestFencedTenantCannotBeCreatedAndReleasesNoPack(t *testing.T) {
	ctx, store, m := t.Context(), memstore.New(), buildManifest()
	_, err := catalog.ReadManifest(ctx, store, m.Tenant)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	_, err = catalog.FenceManifest(ctx, store, m.Tenant, chain.Now())
	require.NoError(t, err)
	_, err = catalog.CreateManifest(ctx, store, m)
	require.ErrorIs(t, err, register.ErrConflict)
	txid, err := catalog.ReadCompactedTxid(ctx, store, m.Tenant)
	require.NoError(t, err)
	require.Zero(t, txid)
}

func TestBindNewNameKeepsAnExistingBindingWithOneLostCopy(t *testing.T) {
	for _, lostKey := range append(register.CopyKeys(catalog.NameKey("orders")), "unrelated") {
		ctx, store := t.Context(), memstore.New()
		existing, err := catalog.CreateManifest(ctx, store, buildManifest())
		require.NoError(t, err)
		require.NoError(t, catalog.BindNewName(ctx, store, "orders", existing.Manifest.Tenant))
		require.NoError(t, store.Delete(ctx, lostKey))
		require.Equal(t, failure.TenantExists, failure.CodeOf(catalog.BindNewName(ctx, store, "orders", chain.NewTenantID())))
		id, err := catalog.ResolveName(ctx, store, "orders")
		require.NoError(t, err)
		require.Equal(t, existing.Manifest.Tenant, id)
	}
}

func TestManifestOfALaterReleaseIsNotDamage(t *testing.T) {
	store, id := memstore.New(), chain.NewTenantID()
	encoded, err := manifest.Encode(buildManifest())
	require.NoError(t, err)
	encoded = encoded[:len(encoded)-chain.ChecksumSize]
	encoded[chain.FormatHeaderSize-1] = 0x7f
	_, err = register.Swap(t.Context(), store, catalog.ManifestKey(id), register.Value{},
		chain.HashBytes(encoded).Append(encoded))
	require.NoError(t, err)
	_, err = catalog.ReadManifest(t.Context(), store, id)
	require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
	require.False(t, failure.IsDamage(err))
}

func TestUndeletedTenantCannotTakeItsNameFromADeletedSuccessor(t *testing.T) {
	ctx, store := t.Context(), memstore.New()
	var ids []chain.TenantID
	for range 2 {
		deleted := buildManifest()
		deleted.DeletedAt = chain.Now()
		_, err := catalog.CreateManifest(ctx, store, deleted)
		require.NoError(t, err)
		require.NoError(t, catalog.BindName(ctx, store, "orders", deleted.Tenant))
		ids = append(ids, deleted.Tenant)
	}
	require.Equal(t, failure.TenantExists, failure.CodeOf(catalog.RebindName(ctx, store, "orders", ids[0])))
	require.NoError(t, catalog.RebindName(ctx, store, "orders", ids[1]))
}

func TestHolderKeepsANameInUseUntilItsTenantIsDeleted(t *testing.T) {
	ctx, store := t.Context(), memstore.New()
	first, err := catalog.CreateManifest(ctx, store, buildManifest())
	require.NoError(t, err)
	id, other := first.Manifest.Tenant, chain.NewTenantID()
	require.NoError(t, catalog.BindName(ctx, store, "orders", id))
	require.NoError(t, catalog.RecordHolder(ctx, store, "orders", id))
	require.NoError(t, store.Delete(ctx, register.CopyKeys(catalog.NameKey("orders"))...))

	resolved, err := catalog.ResolveName(ctx, store, "orders")
	require.NoError(t, err)
	require.Equal(t, id, resolved)
	require.Equal(t, failure.TenantExists, failure.CodeOf(catalog.BindName(ctx, store, "orders", other)))

	// A deleted holder may have had a successor, so it is named but not resolved.
	deleted := first.Manifest.Clone()
	deleted.DeletedAt = chain.Now()
	_, err = catalog.SwapManifest(ctx, store, first, deleted)
	require.NoError(t, err)
	_, err = catalog.ResolveName(ctx, store, "orders")
	require.Equal(t, failure.TenantNotFound, failure.CodeOf(err))
	require.ErrorContains(t, err, id.String())
	require.NoError(t, catalog.BindName(ctx, store, "orders", other))
}
