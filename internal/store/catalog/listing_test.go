package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// listingFixture changes tenants as the first release does, which knows no markers.
type listingFixture struct {
	*testing.T
	store *memstore.Store
}

func (f listingFixture) createTenant(name string) chain.TenantID {
	created, err := catalog.CreateManifest(f.Context(), f.store, buildManifest())
	require.NoError(f, err)
	require.NoError(f, catalog.BindName(f.Context(), f.store, name, created.Manifest.Tenant))
	return created.Manifest.Tenant
}

func (f listingFixture) changeManifest(id chain.TenantID, change func(*manifest.Manifest)) error {
	current, err := catalog.ReadVerified(f.Context(), f.store, id)
	require.NoError(f, err)
	next := current.Manifest.Clone()
	change(next)
	_, err = catalog.SwapManifest(f.Context(), f.store, current, next)
	return err
}

func (f listingFixture) setDeletionTime(id chain.TenantID, deletedAt chain.Time) {
	require.NoError(f, f.changeManifest(id, func(next *manifest.Manifest) { next.DeletedAt = deletedAt }))
}

func (f listingFixture) undeleteTenant(name string, id chain.TenantID) {
	f.setDeletionTime(id, 0)
	require.NoError(f, catalog.RebindName(f.Context(), f.store, name, id))
}

// listNames reads pages of two tenants, and also returns the number of GET requests.
func (f listingFixture) listNames(includeDeleted bool) (names []string, readCount int) {
	startCount := f.store.Stats().Requests[objectstore.MethodGet]
	for after, isFirst := "", true; isFirst || after != ""; isFirst = false {
		page, next, err := catalog.ListTenants(f.Context(), f.store, after, 2, includeDeleted)
		require.NoError(f, err)
		for _, tenant := range page {
			names = append(names, tenant.Name)
		}
		after = next
	}
	return names, int(f.store.Stats().Requests[objectstore.MethodGet] - startCount)
}

func (f listingFixture) requireNames(includeDeleted bool, expected ...string) {
	f.Helper()
	names, _ := f.listNames(includeDeleted)
	require.Equal(f, expected, names)
}

func (f listingFixture) failPuts(keyPart string) {
	f.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == objectstore.MethodPut && strings.Contains(request.Key, keyPart) {
			return errors.New("injected fault")
		}
		return apply()
	})
}

func TestListingReadsNothingOfDeletedAndExpiredTenantsAfterItHasMarkedThem(t *testing.T) {
	const readsPerTenant = 5 // Two copies of the binding and of the manifest, and its witness.
	f := listingFixture{t, memstore.New()}
	var liveNames, retainedNames []string
	for index := range 30 {
		name := fmt.Sprintf("tenant-%02d", index)
		switch id := f.createTenant(name); index % 10 {
		case 0:
			liveNames, retainedNames = append(liveNames, name), append(retainedNames, name)
		case 1:
			f.setDeletionTime(id, 1)
			retainedNames = append(retainedNames, name)
		default:
			require.NoError(t, f.changeManifest(id, func(next *manifest.Manifest) {
				next.Name, next.DeletedAt, next.ExpiredAt, next.Generations = name, 1, 2, nil
				next.Owner = manifest.Ownership{Stream: chain.StreamID{Node: "node", Number: 1}, Epoch: 1}
			}))
		}
	}
	keys := f.store.Keys()
	f.failPuts("")
	f.requireNames(false, liveNames...)
	f.store.SetHook(nil)
	f.requireNames(false, liveNames...)
	for includeDeleted, expected := range map[bool][]string{false: liveNames, true: retainedNames} {
		names, readCount := f.listNames(includeDeleted)
		require.Equal(t, expected, names)
		require.Equal(t, readsPerTenant*len(expected), readCount)
	}
	require.Subset(t, f.store.Keys(), keys)
}

func TestUndeletionAndReuseVoidAMarker(t *testing.T) {
	f := listingFixture{t, memstore.New()}
	id := f.createTenant("shop")
	f.setDeletionTime(id, 1)
	f.requireNames(false)
	f.undeleteTenant("shop", id)
	f.requireNames(false, "shop")
	f.setDeletionTime(id, 1)
	f.requireNames(false)
	f.createTenant("shop")
	f.requireNames(false, "shop")
	require.False(t, slices.ContainsFunc(f.store.Keys(), func(key string) bool { return strings.Contains(key, "/deleted-") }))
}

func TestUndeletionAtEachRequestOfAMarkerUpdateIsListed(t *testing.T) {
	for requestNumber, hasUndeleted := 1, true; hasUndeleted; requestNumber++ {
		f := listingFixture{t, memstore.New()}
		id := f.createTenant("shop")
		f.setDeletionTime(id, 1)
		type updateKey struct{}
		var requestCount atomic.Int64
		f.store.SetHook(func(ctx context.Context, _ memstore.Request, apply func() error) error {
			if ctx.Value(updateKey{}) != nil && requestCount.Add(1) == int64(requestNumber) {
				f.undeleteTenant("shop", id)
			}
			return apply()
		})
		require.NoError(t, catalog.UpdateNameMarker(context.WithValue(t.Context(), updateKey{}, true), f.store, "shop"))
		if hasUndeleted = requestCount.Load() >= int64(requestNumber); hasUndeleted {
			f.requireNames(false, "shop")
		}
	}
}

func TestDeletionThatOnlyOneCopyHoldsIsNotMarked(t *testing.T) {
	f := listingFixture{t, memstore.New()}
	id := f.createTenant("shop")
	f.failPuts("manifest.1")
	require.Error(t, f.changeManifest(id, func(next *manifest.Manifest) { next.DeletedAt = 1 }))
	f.requireNames(false)
	require.NoError(t, f.store.Delete(t.Context(), catalog.ManifestKey(id)+".0"))
	f.requireNames(false, "shop")
}
