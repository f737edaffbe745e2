package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A former tenant of a name is a deleted one whose name has been reused. Only its id finds its backup, so an
// object beside the binding records that id until the backup expires.

const (
	maxExplainedTenantCount = 3
	// inferenceSuffix marks the record of a tenant that may be an aborted creation, and so excludes no other holder.
	inferenceSuffix = ".inferred"
	// RefusedCreationRetention bounds the explicit retention of a tenant whose creation was refused.
	RefusedCreationRetention = time.Minute
)

func formatFormerPrefix(name string) string { return layout.FormerName.FormatKey(name) }

func recordFormerTenant(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return putFormerObject(ctx, store, name, id, "")
}

func putFormerObject(ctx context.Context, store objectstore.Store, name string, id chain.TenantID, suffix string) error {
	data := manifest.EncodeBinding(manifest.Binding{Name: name, Tenant: id})
	if _, err := store.Put(ctx, formatFormerPrefix(name)+id.String()+suffix, data, objectstore.PutOptions{}); err != nil {
		return fmt.Errorf("record tenant %s as a former holder of the name %q: %w", id, name, err)
	}
	return nil
}

// RepairDeletedName writes the binding or the former tenant's record through which a name finds deleted, if that is
// lost or an earlier release wrote none. A refused creation gets neither. So the call needs evidence that deleted has
// held its name: isKnownHolder, or what the store still shows. It reports whether it had such evidence.
// hasLiveSuccessor reports whether a node serves another tenant under the name, whose binding may be lost too.
func RepairDeletedName(
	ctx context.Context, store objectstore.Store, deleted *manifest.Manifest, isKnownHolder bool,
	hasLiveSuccessor func() (bool, error),
) (hasHeldName bool, err error) {
	name, id := deleted.Name, deleted.Tenant
	isKnownHolder = isKnownHolder || deleted.HasHeldName
	defer func() {
		if hasHeldName {
			err = cmp.Or(err, recordReservedName(ctx, store, name, id))
		}
	}()
	if isFormer, err := isFormerTenant(ctx, store, name, id); err != nil || isFormer {
		return isKnownHolder || isFormer, err
	}
	bound, err := ResolveName(ctx, store, name)
	if err == nil && bound == id {
		return true, nil
	}
	if !isKnownHolder {
		if isKnownHolder, err = showsEarlierHolder(ctx, store, deleted, bound, err); !isKnownHolder {
			return false, err
		}
	}
	isReplaced, err := hasLiveSuccessor()
	if err == nil && !isReplaced {
		err = BindNameIfNewest(ctx, store, name, id)
	}
	if isReplaced || failure.CodeOf(err) == failure.TenantExists {
		err = recordFormerTenant(ctx, store, name, id)
	}
	return true, err
}

// IsFailedCreation reports whether deleted records a refused or aborted creation. Before format 4 an aborted one has no record.
func IsFailedCreation(deleted *manifest.Manifest) bool {
	return deleted.IsCreationAborted || deleted.Retention.IsExplicit && deleted.Retention.Period <= RefusedCreationRetention
}

// showsEarlierHolder reports whether the store shows that deleted has held its name. bound and resolveErr are from ResolveName.
func showsEarlierHolder(
	ctx context.Context, store objectstore.Store, deleted *manifest.Manifest, bound chain.TenantID, resolveErr error,
) (bool, error) {
	if failure.CodeOf(resolveErr) == failure.TenantNotFound || failure.IsDamage(resolveErr) {
		holder, err := readHolderID(ctx, store, deleted.Name)
		return holder == deleted.Tenant, err
	}
	if resolveErr != nil {
		return false, resolveErr
	}
	// Times cannot exclude a refused or aborted creation: the name may have been reused since, and two clocks may differ.
	if IsFailedCreation(deleted) {
		return false, nil
	}
	// The winner of a race for the name was created before the loser was deleted.
	successor, err := ReadManifest(ctx, store, bound)
	if err != nil || successor.Manifest.CreatedAt < deleted.DeletedAt {
		return false, err
	}
	if hasOwnCommit := deleted.Compacted.Time > deleted.CreatedAt; hasOwnCommit {
		return true, nil
	}
	hasRival, err := hasConcurrentHolder(ctx, store, deleted)
	if err != nil || hasRival {
		return false, err
	}
	err = putFormerObject(ctx, store, deleted.Name, deleted.Tenant, inferenceSuffix)
	return err == nil, err
}

// hasConcurrentHolder reports whether a former tenant of the name of deleted was live at the same time.
// That shows a lost race for the name, which a manifest before format 4 does not record.
func hasConcurrentHolder(ctx context.Context, store objectstore.Store, deleted *manifest.Manifest) (bool, error) {
	var ids []chain.TenantID
	for listed, err := range scanNames(ctx, store, formatFormerPrefix(deleted.Name), "") {
		if err != nil {
			return false, err
		}
		ids = append(ids, slices.DeleteFunc(listed.listFormerIDs(), listed.isInferred)...)
	}
	holders, err := readManifests(ctx, store, ids)
	return slices.ContainsFunc(holders, func(holder *manifest.Manifest) bool {
		return holder.Tenant != deleted.Tenant && holder.CreatedAt < deleted.DeletedAt && deleted.CreatedAt < holder.DeletedAt
	}), err
}

func (n listedName) isInferred(id chain.TenantID) bool {
	key := formatFormerPrefix(n.name) + id.String() + inferenceSuffix
	return slices.ContainsFunc(n.objects, func(object objectstore.ObjectInfo) bool { return object.Key == key })
}

func (n listedName) listFormerIDs() (ids []chain.TenantID) {
	for _, object := range n.objects {
		var id chain.TenantID
		text, isFormer := strings.CutPrefix(object.Key, formatFormerPrefix(n.name))
		if isFormer && id.UnmarshalText([]byte(text)) == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// readFormerTenants returns the former tenants that have not expired, newest first. It leaves out
// bound, the newest tenant, which has a record if a reuse was interrupted.
func (n listedName) readFormerTenants(
	ctx context.Context, store objectstore.Store, bound chain.TenantID,
) ([]*manifest.Manifest, error) {
	manifests, err := readManifests(ctx, store, n.listFormerIDs())
	manifests = slices.DeleteFunc(manifests, func(m *manifest.Manifest) bool { return m.Tenant == bound || m.IsTombstone() })
	slices.SortFunc(manifests, func(a, b *manifest.Manifest) int { return cmp.Compare(b.CreatedAt, a.CreatedAt) })
	return manifests, err
}

// readManifests returns the manifests of ids in order, without the damaged ones.
func readManifests(ctx context.Context, store objectstore.Store, ids []chain.TenantID) ([]*manifest.Manifest, error) {
	manifests := make([]*manifest.Manifest, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			stored, err := ReadManifest(ctx, store, id)
			if err == nil {
				manifests[index] = stored.Manifest
			} else if !failure.IsDamage(err) {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(manifests, func(m *manifest.Manifest) bool { return m == nil }), err
}

// ExplainNameReuse adds the former tenants of name to pointErr, if that says that the newest one lacks point.
func ExplainNameReuse(
	ctx context.Context, store objectstore.Store, name string, point chain.Point, pointErr error,
) error {
	code := failure.CodeOf(pointErr)
	mayBeEarlier := code == failure.PointExpired || (code == failure.NotBackedUp && point.Txid != nil)
	if !mayBeEarlier || ValidateName(name) != nil {
		return pointErr
	}
	var descriptions []string
	for _, former := range findFormerTenants(ctx, store, name) {
		if len(descriptions) < maxExplainedTenantCount && (point.Time == nil || former.OldestBase().Time <= *point.Time) {
			descriptions = append(descriptions,
				fmt.Sprintf("id:%s (created %s, deleted %s)", former.Tenant, former.CreatedAt, former.DeletedAt))
		}
	}
	if len(descriptions) == 0 {
		return pointErr
	}
	return failure.Errorf(code, "%w; the name %q has been reused, and `bilberry restore id:ID` restores an earlier "+
		"tenant of that name: %s", pointErr, name, strings.Join(descriptions, ", "))
}

// findFormerTenants returns what it can read, since it only improves an error.
func findFormerTenants(ctx context.Context, store objectstore.Store, name string) (former []*manifest.Manifest) {
	for listed, err := range scanNames(ctx, store, formatFormerPrefix(name), "") {
		if err == nil {
			bound, _ := ResolveName(ctx, store, name)
			former, _ = listed.readFormerTenants(ctx, store, bound)
		}
	}
	return former
}
