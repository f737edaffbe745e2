// Package storeloss writes a node's record, stream index and manifests again from memory after the store has lost them.
package storeloss

import (
	"context"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Logs is the node's own log and its copies of other logs.
type Logs interface {
	KnowsLaterEpoch(id chain.StreamID, epoch uint64) bool
	WithholdOwnLog(id chain.StreamID, epoch uint64)
	SealFromOwnLog(ctx context.Context, id chain.StreamID, epoch, endOffset uint64) error
}

// IndexCache holds the indexes from which this node claims tenants.
type IndexCache interface {
	ReadAbandonedIndex(ctx context.Context, id chain.StreamID) (*pack.Index, error)
}

// Versions knows how far the manifests of the node's tenants have got.
type Versions interface {
	ListManifestVersions() tenant.ManifestVersions
}

// Rebuilder lasts as long as its process. All exported fields are required.
type Rebuilder struct {
	Store      objectstore.Store
	Clock      func() chain.Time
	Membership *cluster.Membership
	Router     *routing.Router
	Logs       Logs
	Packs      IndexCache
	Versions   Versions
	// IsAcquiringAny reports whether this node may be claiming one of tenants.
	IsAcquiringAny func(tenants tenant.ManifestVersions) bool
	// IsPurged reports whether this node knows of a purge of the tenant.
	IsPurged func(chain.TenantID) bool
	// RetryStep repeats step until it succeeds, ctx ends or only an operator can help.
	RetryStep func(ctx context.Context, step func(context.Context) error) error

	// lastAbandoned is the latest own stream that this process has found abandoned, or nil.
	lastAbandoned atomic.Pointer[abandonedStream]
}

// HandlePeers answers the nodes that rebuild an epoch of their own.
func (r *Rebuilder) HandlePeers(peers *peer.Server) {
	epochOutcomeMethod.Handle(peers, r.reportEpochOutcome)
}

// Epoch is what a node has in memory of one epoch of its stream, also after that has ended.
type Epoch struct {
	Writer  *stream.Writer
	Leader  *replication.Leader
	Tenants *tenant.Manager
	// recreatedManifests holds the id of each tenant whose manifest was rewritten before its load.
	recreatedManifests sync.Map
}

// NewAuditFilter selects the tenants with a recreated manifest, and more if current follows a loss in the store.
// The last epoch may have ended before it had audited its tenants, so those need an audit however late they are loaded.
func (r *Rebuilder) NewAuditFilter(current *Epoch) func(chain.TenantID) bool {
	followsLoss, inherited := r.Router.HasRecentStoreLoss(), current.Writer.Index().Tenants
	return func(id chain.TenantID) bool {
		_, isRecreated := current.recreatedManifests.LoadAndDelete(id)
		_, isInherited := inherited[id]
		return isRecreated || followsLoss && (isInherited || r.Router.HasRecentStoreLoss())
	}
}
