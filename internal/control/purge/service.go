// Package purge erases a deleted tenant from every node and from the store. Its owner commits a tombstone that records
// the purge, which is the evidence for each later step. Those keep no state, so any node can repeat them at any time.
package purge

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// stepTimeout covers a failover, and the compaction of a node's tenants.
	stepTimeout   = 3 * time.Minute
	minRetryDelay = 300 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

const (
	markMethod    peer.Method[markRequest, struct{}]          = "purge-mark"
	eraseMethod   peer.Method[chain.TenantID, chain.StreamID] = "purge-erase"
	compactMethod peer.Method[struct{}, struct{}]             = "purge-compact"
)

// Tenants is what a purge needs of the node's tenant.Manager.
type Tenants interface {
	MarkPurged(ctx context.Context, id chain.TenantID, check func(*manifest.Manifest) error) error
	EraseCopies(ctx context.Context, tombstone *catalog.Verified) error
}

// Options holds the parts of a node during one epoch.
type Options struct {
	Store      objectstore.Store
	Membership *cluster.Membership
	Tenants    Tenants
	Log        *nodelog.Log
	Logs       *replication.Service
	Streams    *stream.Eraser
	Known      *KnownTenants
	GCGrace    time.Duration
	// EraseOperations discards what the API remembers of the calls to the tenant of tombstone.
	EraseOperations func(tombstone *manifest.Manifest)
}

// Service runs purges, and this node's part of the purges that other nodes run.
type Service struct {
	Options
	tasks *task.Group
}

// Start returns a Service that works until ctx ends.
func Start(ctx context.Context, options Options) *Service {
	s := &Service{Options: options, tasks: task.NewGroup(ctx)}
	s.tasks.Go(s.followNotices)
	return s
}

// Close waits for the work on this node's files, which must not outlast the epoch.
func (s *Service) Close() { s.tasks.Close() }

// HandlePeers answers other nodes with the Service that getService returns.
func HandlePeers(server *peer.Server, getService func() (*Service, error)) {
	peer.HandleWith(server, getService, markMethod, (*Service).markOwnTenant)
	peer.HandleWith(server, getService, eraseMethod, (*Service).eraseLocally)
	peer.HandleWith(server, getService, compactMethod, func(s *Service, ctx context.Context, _ struct{}) (struct{}, error) {
		return struct{}{}, s.Streams.CompactStream(ctx)
	})
}

// retryStep repeats attempt until it succeeds, is refused, or has failed for stepTimeout. It returns the last reason.
func retryStep(ctx context.Context, attempt func(context.Context) error) (lastErr error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	delays := &backoff.ExponentialBackOff{InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: backoff.DefaultMultiplier}
	for {
		err := attempt(ctx)
		if err == nil || failure.CodeOf(err) == failure.Conflict {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !contextutil.Sleep(ctx, delays.NextBackOff()) {
			return failure.Errorf(failure.Unavailable, "%s", lastErr.Error())
		}
	}
}
