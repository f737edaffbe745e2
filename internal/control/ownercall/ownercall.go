// Package ownercall calls a method on whichever node owns a tenant.
package ownercall

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	maxOwnerAttempts   = 4
	ownerRetryInterval = 100 * time.Millisecond
)

// Reference identifies a tenant that any node may own.
type Reference struct {
	// Name finds a cached route. It may have been reused.
	Name string
	ID   chain.TenantID
	// Owner, if not empty, is the node to try first, which saves two reads of the store.
	Owner string
}

// Client finds and reaches the owners of tenants.
type Client struct {
	Store      objectstore.Store
	Router     *routing.Router
	Placement  *placement.Policy
	Reassigner *failover.Reassigner
	Membership *cluster.Membership
}

// Call calls the owner of target, and looks it up again while another node or none answers.
func Call[Request, Response any](
	ctx context.Context, client Client, target Reference, method peer.Method[Request, Response], request Request,
) (Response, error) {
	isRetry := false
	return backoff.Retry(ctx, func() (response Response, err error) {
		defer func() { isRetry = true }()
		if isRetry || target.Owner == "" {
			if target.Owner, err = findOwner(ctx, client, target, isRetry); err != nil {
				return response, backoff.Permanent(err)
			}
		}
		response, err = cluster.Call(ctx, client.Membership, target.Owner, method, request)
		if code := failure.CodeOf(err); code != failure.NotOwner && code != failure.Unavailable {
			return response, backoff.Permanent(err)
		}
		return response, failure.Errorf(failure.Unavailable, "the owner of tenant %q did not answer: %w", target.Name, err)
	}, backoff.WithBackOff(backoff.NewConstantBackOff(ownerRetryInterval)), backoff.WithMaxTries(maxOwnerAttempts),
		backoff.WithMaxElapsedTime(0))
}

func findOwner(ctx context.Context, client Client, target Reference, refresh bool) (node string, _ error) {
	location, err := client.Router.Locate(ctx, target.Name, refresh)
	if location.Tenant == target.ID || (err != nil && failure.CodeOf(err) != failure.TenantNotFound) {
		return location.Node, err
	}
	current, err := catalog.ReadManifest(ctx, client.Store, target.ID)
	if err != nil {
		return "", err
	}
	owned, err := client.Membership.EnsureOwner(ctx, current.Manifest)
	if err != nil {
		return "", err
	}
	return owned.Owner.Stream.Node, commit.CheckNotExpired(owned)
}
