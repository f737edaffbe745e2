package failover

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/placement"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// ClaimMethod asks a node to take over a tenant whose stream is abandoned. It
// succeeds once the tenant's manifest names no abandoned stream.
const ClaimMethod peer.Method[ClaimRequest, struct{}] = "claim"

// ClaimRequest names a tenant of the abandoned Stream, or a dormant one if that is zero.
type ClaimRequest struct {
	Tenant            chain.TenantID     `json:"tenant"`
	Stream            chain.StreamID     `json:"stream"`
	LossAuthorization *LossAuthorization `json:"loss_consent,omitempty"`
}

// LossAuthorization is an operator's permission to claim a tenant from one owner, even if its backup is too
// damaged to restore its database. A request may arrive late, when a later owner has the only database.
type LossAuthorization struct {
	Stream         chain.StreamID `json:"stream"`
	OwnershipEpoch uint64         `json:"ownership_epoch"`
}

// IsForDormant reports whether the request asks for an owner of the dormant tenant id.
func (r ClaimRequest) IsForDormant(id chain.TenantID) bool { return r == ClaimRequest{Tenant: id} }

// AcceptsLossOf reports whether the request gives up the database that owner may have.
func (r ClaimRequest) AcceptsLossOf(owner manifest.Ownership) bool {
	return r.LossAuthorization != nil && *r.LossAuthorization == LossAuthorization{Stream: owner.Stream, OwnershipEpoch: owner.Epoch}
}

// Peers is what a Reassigner needs of cluster.Membership.
type Peers interface {
	cluster.Caller
	Self() cluster.Record
	ListKnownNodes() []string
	GetMember(node string) cluster.Member
	GetContactRecord(ctx context.Context, node string) (cluster.Record, error)
	StartSharedProbe(node string) <-chan singleflight.Result
}

// Placer is what a Reassigner needs of placement.Policy.
type Placer interface {
	ChooseClaimer(
		ctx context.Context, tenant chain.TenantID, preferred string, excluded []string, sharesProbes bool,
	) (cluster.Record, error)
}

// Reassigner asks nodes to claim the tenants of abandoned streams, and remembers which have.
type Reassigner struct {
	store    objectstore.Store
	members  Peers
	placer   Placer
	claimers claimerTable
	queues   sync.Map // chain.StreamID to *claimQueue
	closed   chan struct{}
	// indexReads bounds the calls of readReplicas.
	indexReads cluster.ReadLimiter
}

// NewReassigner returns a Reassigner that knows no claimer.
func NewReassigner(store objectstore.Store, members Peers, placer Placer) *Reassigner {
	return &Reassigner{
		store: store, members: members, placer: placer, claimers: claimerTable{byNode: map[string]*failedNode{}}, closed: make(chan struct{}),
	}
}

// Close answers the polls that this node holds, so that they do not delay a shutdown.
func (r *Reassigner) Close() { close(r.closed) }

// HandlePeers answers the Reassigners of other nodes.
func (r *Reassigner) HandlePeers(server *peer.Server) {
	listClaimersMethod.Handle(server, r.claimers.listClaimers)
	awaitClaimsMethod.Handle(server, r.answerWaitingNode)
}

// ClaimDamagedTenant gives an owner to a result of ownership.ListUnclaimedTenants, even if its database cannot be restored.
func (r *Reassigner) ClaimDamagedTenant(ctx context.Context, unclaimed *manifest.Manifest) error {
	owner := unclaimed.Owner
	authorization := &LossAuthorization{Stream: owner.Stream, OwnershipEpoch: owner.Epoch}
	return r.ReassignTenant(ctx, ClaimRequest{Tenant: unclaimed.Tenant, Stream: owner.Stream, LossAuthorization: authorization})
}

// ReassignUnclaimedTenants gives owners to the tenants that still name an abandoned stream of this node.
func (r *Reassigner) ReassignUnclaimedTenants(ctx context.Context) error {
	manifests, err := ownership.ListUnclaimedTenants(ctx, r.store, r.members.Self().Stream())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(claimConcurrency)
	for _, unclaimed := range slices.DeleteFunc(manifests, (*manifest.Manifest).IsTombstone) {
		group.Go(func() error {
			previous := unclaimed.Owner.Stream
			if err := r.ReassignTenant(ctx, ClaimRequest{Tenant: unclaimed.Tenant, Stream: previous}); err != nil {
				return fmt.Errorf("tenant %q still belongs to the abandoned stream %s: %w", unclaimed.Name, previous, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ReassignTenant finds an owner for the tenant of request if its manifest names the request's stream.
func (r *Reassigner) ReassignTenant(ctx context.Context, request ClaimRequest) error {
	var standby string
	if current, err := catalog.ReadManifest(ctx, r.store, request.Tenant); err == nil {
		if len(current.Degraded) == 0 && current.Manifest.Owner.Stream != request.Stream {
			return nil
		}
		standby = current.Manifest.Standby
	}
	return r.sendClaim(ctx, request, standby, false)
}

// ClaimDormantTenant gives an owner to the tenant id if it is dormant.
func (r *Reassigner) ClaimDormantTenant(ctx context.Context, id chain.TenantID) error {
	return r.sendClaim(ctx, ClaimRequest{Tenant: id}, "", false)
}

// reassignUnclaimed is ReassignTenant for a tenant that probably names the request's stream. One copy of its
// manifest then suffices, since it only suggests the standby: the claimer reads and verifies the manifest.
func (r *Reassigner) reassignUnclaimed(ctx context.Context, request ClaimRequest, sharesProbes bool) error {
	if object, err := r.store.Get(ctx, register.CopyKeys(catalog.ManifestKey(request.Tenant))[0]); err == nil {
		hint, err := catalog.DecodeManifestCopy(request.Tenant, object.Data)
		if err == nil && hint.Manifest.Owner.Stream == request.Stream {
			return r.sendClaim(ctx, request, hint.Manifest.Standby, sharesProbes)
		}
	}
	return r.ReassignTenant(ctx, request)
}

func (r *Reassigner) sendClaim(ctx context.Context, request ClaimRequest, standby string, sharesProbes bool) error {
	// A node can accept tenants and still fail to store this one, so a failed claim tries another node.
	var failedNodes []string
	var claimErr error
	for range placement.SampleSize {
		target, err := r.placer.ChooseClaimer(ctx, request.Tenant, standby, failedNodes, sharesProbes)
		if err != nil {
			return cmp.Or(claimErr, err)
		}
		_, claimErr = cluster.Call(ctx, r.members, target.Node, ClaimMethod, request)
		if claimErr == nil && !request.IsForDormant(request.Tenant) {
			r.claimers.addClaimers(request.Stream.Node, claimers{request.Tenant: target.Address})
		}
		// Every node meets the same damage.
		if claimErr == nil || failure.IsDamage(claimErr) || ctx.Err() != nil {
			break
		}
		failedNodes = append(failedNodes, target.Node)
	}
	return claimErr
}
