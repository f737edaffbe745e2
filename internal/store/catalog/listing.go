package catalog

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	listingConcurrency = 64
	// maxScannedNameCount bounds the duration of a page that skips marked names.
	maxScannedNameCount = 20_000
	// markingTimeout is the most that a store which refuses writes adds to a page.
	markingTimeout = time.Second
)

// ListedTenant is a tenant of a name.
type ListedTenant struct {
	Name string
	// Manifest is nil if it, or the binding of Name, is damaged.
	Manifest *manifest.Manifest
	// IsServed is set instead of Manifest if the caller has described the tenant.
	IsServed bool
	// IsFormer is set if Name has been reused.
	IsFormer bool
	// IsNameUnconfirmed is set on a former tenant that may be an interrupted creation, and so may never have held Name.
	IsNameUnconfirmed bool
}

// ListTenants returns up to limit tenants whose names follow after in key order, and the value of after for the
// next page, which is empty at the end. It omits expired tenants. It is a listing, so it may omit recent changes.
// With includeDeleted, each name's former tenants follow its newest one, beyond limit if necessary.
func ListTenants(
	ctx context.Context, store objectstore.Store, after string, limit int, includeDeleted bool,
) (tenants []ListedTenant, next string, err error) {
	return ListUnservedTenants(ctx, store, after, limit, includeDeleted, func([]string) map[string]chain.TenantID { return nil })
}

// ListUnservedTenants is ListTenants, but reads nothing of the tenants that findServed returns for the page's names.
// Their results have no Manifest, and IsServed.
func ListUnservedTenants(
	ctx context.Context, store objectstore.Store, after string, limit int, includeDeleted bool,
	findServed func(names []string) map[string]chain.TenantID,
) (tenants []ListedTenant, next string, err error) {
	var candidates []listedName
	scannedCount, tenantCount, lastName := 0, 0, ""
	for listed, err := range scanAllNames(ctx, store, after) {
		if err != nil {
			return nil, "", err
		}
		count := listed.countTenants(includeDeleted)
		if scannedCount++; scannedCount > maxScannedNameCount || (count > 0 && tenantCount >= limit) {
			next = lastName
			break
		}
		if lastName = listed.name; count > 0 {
			candidates, tenantCount = append(candidates, listed), tenantCount+count
		}
	}
	lists, names := make([][]ListedTenant, len(candidates)), make([]string, len(candidates))
	for index, listed := range candidates {
		names[index] = listed.name
	}
	served := findServed(names)
	group, ctx := errgroup.WithContext(ctx)
	page := &pageReader{store: store, includeDeleted: includeDeleted, served: served}
	group.SetLimit(listingConcurrency)
	for index, listed := range candidates {
		group.Go(func() (err error) {
			lists[index], err = page.readTenants(ctx, listed)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(lists...), next, err
}

// countTenants returns the most tenants that the name can add to a page.
func (n listedName) countTenants(includeDeleted bool) (count int) {
	if includeDeleted {
		count = len(n.listFormerIDs())
	}
	if !n.hasMarker(markerExpired) && (includeDeleted || !n.hasMarker(markerDeleted)) {
		count++
	}
	return count
}

// pageReader reads the tenants of one page.
type pageReader struct {
	store            objectstore.Store
	includeDeleted   bool
	served           map[string]chain.TenantID
	hasMarkingFailed atomic.Bool
}

// repairMarkers marks a name that an earlier release or a crash left unmarked. That only saves later
// reads, so after one failure the page goes on without it.
func (p *pageReader) repairMarkers(ctx context.Context, listed listedName, kind markerKind, id chain.TenantID) {
	ctx, cancel := progress.WithStallTimeout(ctx, markingTimeout)
	defer cancel()
	if !p.hasMarkingFailed.Load() && listed.updateMarkers(ctx, p.store, kind, id) != nil {
		p.hasMarkingFailed.Store(true)
	}
}

func (p *pageReader) readTenants(ctx context.Context, listed listedName) (tenants []ListedTenant, _ error) {
	if id, isServed := p.served[listed.name]; isServed {
		return p.appendFormerTenants(ctx, []ListedTenant{{Name: listed.name, IsServed: true}}, listed, id)
	}
	current, kind, err := readMarkedState(ctx, p.store, listed)
	switch {
	case failure.CodeOf(err) == failure.TenantNotFound:
		return nil, nil
	case failure.IsDamage(err):
		return []ListedTenant{{Name: listed.name}}, nil
	case err != nil:
		return nil, err
	}
	p.repairMarkers(ctx, listed, kind, current.Tenant)
	if !current.IsTombstone() && (p.includeDeleted || !current.IsDeleted()) {
		tenants = append(tenants, ListedTenant{Name: listed.name, Manifest: current})
	}
	return p.appendFormerTenants(ctx, tenants, listed, current.Tenant)
}

func (p *pageReader) appendFormerTenants(
	ctx context.Context, tenants []ListedTenant, listed listedName, newest chain.TenantID,
) ([]ListedTenant, error) {
	if !p.includeDeleted {
		return tenants, nil
	}
	formerTenants, err := listed.readFormerTenants(ctx, p.store, newest)
	for _, former := range formerTenants {
		tenants = append(tenants, ListedTenant{
			Name: listed.name, Manifest: former, IsFormer: true, IsNameUnconfirmed: listed.isInferred(former.Tenant),
		})
	}
	return tenants, err
}

// ListNames returns up to limit names that follow after in key order, those of
// deleted tenants included. It is a listing, so it may omit recent names.
func ListNames(ctx context.Context, store objectstore.Store, after string, limit int) (names []string, _ error) {
	for listed, err := range scanAllNames(ctx, store, after) {
		if err != nil {
			return nil, err
		}
		if len(names) >= limit {
			break
		}
		names = append(names, listed.name)
	}
	return names, nil
}

// listedName is the objects of one name in a listing.
type listedName struct {
	name    string
	objects []objectstore.ObjectInfo
}

// scanNames yields the names that follow after and whose keys start with prefix.
func scanNames(ctx context.Context, store objectstore.Store, prefix, after string) iter.Seq2[listedName, error] {
	startAfter := ""
	if after != "" {
		startAfter = register.CopyKeys(NameKey(after))[1] // Markers sort before the binding.
	}
	return func(yield func(listedName, error) bool) {
		var current listedName
		for object, err := range store.List(ctx, prefix, startAfter) {
			if err != nil {
				yield(listedName{}, fmt.Errorf("list tenant names: %w", err))
				return
			}
			name, _, isDirectory := strings.Cut(strings.TrimPrefix(object.Key, namePrefix), "/")
			if !isDirectory || name == after || ValidateName(name) != nil {
				continue // Another program wrote the key.
			}
			if !strings.HasPrefix(object.Key, prefix) {
				continue // SeaweedFS lists the siblings of a directory that it hides.
			}
			if name != current.name {
				if current.name != "" && !yield(current, nil) {
					return
				}
				current = listedName{name: name}
			}
			current.objects = append(current.objects, object)
		}
		if current.name != "" {
			yield(current, nil)
		}
	}
}
