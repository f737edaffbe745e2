package tenant

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// localCopy relates a tenant's copy on this node to its stream and its manifest.
type localCopy struct {
	*localcopy.Copy
	host *host
	id   chain.TenantID
}

func (c *localCopy) getLog() *nodelog.TenantLog { return c.host.Log.OpenTenant(c.id) }

func (c *localCopy) findState() lifecycle.LocalCopy {
	if c.IsAbsent() {
		return lifecycle.CopyAbsent
	}
	return lifecycle.CopyUnverified
}

// isCreationUnfinished reports whether the marker exists and nothing contradicts it. It may be outdated:
// the disk may be an old image, or another node may have claimed the tenant and finished its creation.
func (c *localCopy) isCreationUnfinished(ctx context.Context) (bool, error) {
	name, err := c.ReadCreationMarker()
	if errors.Is(err, fs.ErrNotExist) || len(c.host.Stream.Tail(c.id).Pieces) > 0 || c.getLog().Size() > 0 {
		return false, nil
	}
	if err != nil || catalog.ValidateName(name) != nil {
		return err == nil, err // An earlier release wrote an empty marker.
	}
	bound, err := catalog.ResolveName(ctx, c.host.Store, name)
	if failure.CodeOf(err) == failure.TenantNotFound {
		return true, nil
	}
	return err == nil && bound != c.id, err
}

// mayOwnCreatedTenant reports whether the tenant is in this node's stream and has changed its owner,
// committed or stored an object. A creation that was interrupted before its manifest has done none of these.
// A detached tenant counts too, since only its manifest tells whether its handoff took effect.
func (c *localCopy) mayOwnCreatedTenant(ctx context.Context) (bool, error) {
	tail := c.host.Stream.Tail(c.id)
	if tail.OwnershipEpoch != firstOwnershipEpoch || len(tail.Pieces) > 0 {
		return tail.OwnershipEpoch != 0, nil
	}
	for object, err := range c.host.Store.List(ctx, c.id.KeyPrefix(), "") {
		if err != nil || !strings.HasPrefix(object.Key, catalog.ManifestKey(c.id)+".") {
			return err == nil, err
		}
	}
	return false, nil
}
