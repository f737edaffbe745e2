package tenant

import (
	"context"
	"errors"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A token that was obtained through another tenant's token ends with that token. The fork's owner leases the other
// tenant's revocations, and a revocation replies only after every earlier lease has ended. See journal/token-ancestors.md.

const revocationsMethod peer.Method[chain.TenantID, manifest.Tokens] = "revocations"

const (
	revocationLease = 500 * time.Millisecond
	// revocationDelay allows for clocks whose rates differ.
	revocationDelay = revocationLease * 11 / 10
	// After revocationOwnerTimeout the store is read in place of the owner.
	revocationOwnerTimeout = time.Second
	revocationStoreTimeout = 5 * time.Second
	maxLeaseCount          = 16384
)

// leasedRevocations holds every revocation that was acknowledged before readAt plus revocationLease.
type leasedRevocations struct {
	tokens manifest.Tokens
	readAt time.Time
	// isFinal is set if the tenant has expired, so that tokens cannot change.
	isFinal bool
}

func (l leasedRevocations) coversRequest(arrivedAt time.Time) bool {
	return l.isFinal || arrivedAt.Sub(l.readAt) < revocationLease
}

// revocationLeases holds a node's leases and their running renewals, by tenant.
type revocationLeases struct {
	leases   *lru.Cache[chain.TenantID, leasedRevocations]
	renewals singleflight.Group
}

func newRevocationLeases() *revocationLeases {
	leases, _ := lru.New[chain.TenantID, leasedRevocations](maxLeaseCount) // The size is positive.
	return &revocationLeases{leases: leases}
}

// UpdateTokens commits a change of the tenant's revocations, and returns once it applies on every node.
func (t *Tenant) UpdateTokens(ctx context.Context, update func(*manifest.Tokens) error) error {
	err := t.confirmChange(ctx, t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		previousEpoch := next.Tokens.Epoch
		err := update(&next.Tokens)
		if next.Tokens.Epoch > previousEpoch {
			// `cluster recover` raises the ownership epoch above every token epoch that its mirror may have missed.
			next.Tokens.Epoch = max(next.Tokens.Epoch, next.Owner.Epoch)
		}
		return err
	}))
	if err == nil && !contextutil.Sleep(ctx, revocationDelay) {
		return ctx.Err()
	}
	return err
}

// ReadRevocations returns the revocations of any tenant id, whose name is name, even if that is deleted or has expired.
func (t *Tenant) ReadRevocations(ctx context.Context, id chain.TenantID, name string) (manifest.Tokens, error) {
	arrivedAt, cache := time.Now(), t.host.revocations
	lease, _ := cache.leases.Get(id)
	// A shared renewal may have begun too early for this request.
	for !lease.coversRequest(arrivedAt) {
		renewed := cache.renewals.DoChan(id.String(), func() (any, error) {
			return t.host.renewRevocations(context.WithoutCancel(ctx), ownercall.Reference{Name: name, ID: id})
		})
		select {
		case <-ctx.Done():
			return manifest.Tokens{}, ctx.Err()
		case result := <-renewed:
			if result.Err != nil {
				return manifest.Tokens{}, result.Err
			}
			lease = result.Val.(leasedRevocations)
		}
	}
	return lease.tokens, nil
}

// renewRevocations asks the owner, which also answers in a store outage, and else the store, which also answers without an owner.
func (h *host) renewRevocations(ctx context.Context, target ownercall.Reference) (lease leasedRevocations, ownerErr error) {
	ownerCtx, cancel := context.WithTimeout(ctx, revocationOwnerTimeout)
	defer cancel()
	lease.readAt = time.Now()
	if lease.tokens, ownerErr = ownercall.Call(ownerCtx, h.owners, target, revocationsMethod, target.ID); ownerErr != nil {
		readAt := time.Now()
		stored, err := h.readStoredRevocations(ctx, target.ID)
		if err != nil {
			return lease, errors.Join(ownerErr, err)
		}
		lease = leasedRevocations{tokens: stored.Tokens, readAt: readAt, isFinal: stored.IsTombstone()}
	}
	h.revocations.leases.Add(target.ID, lease)
	return lease, nil
}

func (h *host) readStoredRevocations(ctx context.Context, id chain.TenantID) (*manifest.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, revocationStoreTimeout)
	defer cancel()
	stored, err := catalog.ReadManifest(ctx, h.Store, id)
	if err != nil {
		return nil, err
	}
	if stored.Manifest.GetState() == manifest.Fence {
		return nil, fmt.Errorf("the manifest of tenant %s is lost", id)
	}
	return stored.Manifest, catalog.CheckNotRolledBack(ctx, h.Store, stored)
}

func (m *Manager) serveRevocations(ctx context.Context, id chain.TenantID) (manifest.Tokens, error) {
	tenant, err := m.Load(ctx, id)
	if err == nil {
		err = tenant.confirmServing(ctx)
	}
	if err != nil {
		return manifest.Tokens{}, err
	}
	return tenant.GetTokens(), nil
}
