package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// An earlier release accepted names with reservedSuffixes, whose keys a store omits from its listings.
// Each such tenant therefore has an entry whose key does not end in the name.

var reservedNamePrefix = layout.ReservedName.FormatKey()

func formatReservedNameKey(name string, id chain.TenantID) string {
	return reservedNamePrefix + name + "." + id.String()
}

// recordReservedName makes listings find the tenant id, which has held name, if name has a reserved suffix.
func recordReservedName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	if !slices.ContainsFunc(reservedSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
		return nil
	}
	data := manifest.EncodeBinding(manifest.Binding{Name: name, Tenant: id})
	_, err := store.Put(ctx, formatReservedNameKey(name, id), data, objectstore.PutOptions{IfAbsent: true})
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return fmt.Errorf("record tenant name %q for listings: %w", name, err)
	}
	return nil
}

// scanAllNames is scanNames of every name, with those that the store hides.
func scanAllNames(ctx context.Context, store objectstore.Store, after string) iter.Seq2[listedName, error] {
	return func(yield func(listedName, error) bool) {
		waitForHidden := parallel.Start(func() ([]listedName, error) { return listHiddenNames(ctx, store, after) })
		yieldedCount := 0
		yieldHiddenBefore := func(bound string) bool {
			hidden, err := waitForHidden()
			if err != nil {
				yield(listedName{}, fmt.Errorf("list tenant names with a reserved suffix: %w", err))
				return false
			}
			for ; yieldedCount < len(hidden) && (bound == "" || compareHiddenName(hidden[yieldedCount].name, bound) < 0); yieldedCount++ {
				if !yield(hidden[yieldedCount], nil) {
					return false
				}
			}
			return true
		}
		for listed, err := range scanNames(ctx, store, namePrefix, after) {
			if err == nil && !yieldHiddenBefore(listed.name) || !yield(listed, err) || err != nil {
				return
			}
		}
		yieldHiddenBefore("")
	}
}

// compareHiddenName has the order of the store that hides name: SeaweedFS sorts by path element, and MinIO by key.
func compareHiddenName(name, other string) int {
	if strings.HasSuffix(name, ".versions") {
		return strings.Compare(name, other)
	}
	return strings.Compare(name+"/", other+"/")
}

// listHiddenNames returns, in order, the names that follow after and that the store hides.
func listHiddenNames(ctx context.Context, store objectstore.Store, after string) (names []listedName, _ error) {
	objects := map[string][]objectstore.ObjectInfo{}
	for object, err := range store.List(ctx, reservedNamePrefix, "") {
		if err != nil {
			return nil, err
		}
		entry := strings.TrimPrefix(object.Key, reservedNamePrefix)
		name := entry[:max(strings.LastIndex(entry, "."), 0)]
		if namePattern.MatchString(name) && compareHiddenName(name, after) > 0 {
			// The records of former tenants are hidden too. readFormerTenants leaves out the newest tenant.
			objects[name] = append(objects[name], objectstore.ObjectInfo{Key: formatFormerPrefix(name) + entry[len(name)+1:]})
		}
	}
	for name := range objects {
		isListed := false
		for listed, err := range scanNames(ctx, store, namePrefix+name[:len(name)-1], "") {
			if err != nil {
				return nil, err
			}
			isListed = isListed || listed.name == name
		}
		if !isListed {
			names = append(names, listedName{name, objects[name]})
		}
	}
	slices.SortFunc(names, func(a, b listedName) int { return compareHiddenName(a.name, b.name) })
	return names, nil
}
