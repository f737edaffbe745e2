package purge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
)

const (
	// noticeInterval bounds the delay of a node that missed a purge and did not restart or lose its epoch.
	noticeInterval    = time.Hour
	noticeConcurrency = 4
	// anyNode is in the key of the notices of eraseLateUploads. No node has that id.
	anyNode = "~"
	// releaseDelay lets the tenants release the records that a compaction has covered.
	releaseDelay = 300 * time.Millisecond
)

// eraseLocally returns this node's stream once neither that nor the node holds data of the purged tenant id.
func (s *Service) eraseLocally(ctx context.Context, id chain.TenantID) (chain.StreamID, error) {
	ctx, end, ok := s.tasks.Begin(ctx)
	if !ok {
		return chain.StreamID{}, failure.Errorf(failure.Unavailable, "the node is stopping")
	}
	defer end()
	err := retryStep(ctx, func(ctx context.Context) error {
		tombstone, err := catalog.ReadVerified(ctx, s.Store, id)
		if err != nil {
			return err
		}
		if !tombstone.Manifest.IsPurged() {
			return failure.Errorf(failure.Conflict, "the manifest of tenant %s records no purge", id)
		}
		s.Known.addTenant(id)
		s.EraseOperations(tombstone.Manifest)
		return s.Tenants.EraseCopies(ctx, tombstone)
	})
	if err == nil {
		err = s.eraseSharedCopies(ctx, id)
	}
	if err == nil {
		// A copy of a sealed log moves to the quarantine before it is discarded, so this is last.
		err = s.Logs.EraseQuarantinedRecords(ctx, id)
	}
	return s.Streams.Writer.ID(), err
}

// eraseSharedCopies runs its steps together, since each waits for a compaction of the other tenants.
func (s *Service) eraseSharedCopies(ctx context.Context, id chain.TenantID) error {
	steps := []func(context.Context, chain.TenantID) error{s.Streams.EraseFromOwnStream, s.eraseFromOwnLog, s.eraseFromReplicas}
	var waits []func() (struct{}, error)
	for _, step := range steps {
		waits = append(waits, parallel.Start(func() (struct{}, error) {
			return struct{}{}, retryStep(ctx, func(ctx context.Context) error { return step(ctx, id) })
		}))
	}
	var err error
	for _, wait := range waits {
		_, stepErr := wait()
		err = errors.Join(err, stepErr)
	}
	return err
}

// eraseFromOwnLog compacts the other tenants first, so that few of their records have to be relocated.
func (s *Service) eraseFromOwnLog(ctx context.Context, id chain.TenantID) error {
	path, err := s.Log.FindRecordFile(ctx, id)
	if path == "" {
		return err
	}
	boundary, err := s.Log.File().Rotate()
	if err != nil {
		return err
	}
	compactionErr := s.Streams.CompactStream(ctx)
	contextutil.Sleep(ctx, releaseDelay)
	if err := s.Log.DropReleasedBefore(ctx, boundary); err != nil {
		return err
	}
	if path, err = s.Log.FindRecordFile(ctx, id); path == "" {
		return err
	}
	return errors.Join(fmt.Errorf("%s holds its records beside another tenant's", path), compactionErr)
}

// eraseFromReplicas has the owners compact their streams. Each copy then discards its frames by its usual rule.
func (s *Service) eraseFromReplicas(ctx context.Context, id chain.TenantID) error {
	pathsByOwner, err := s.Logs.RotateCopiesOf(ctx, id)
	if len(pathsByOwner) == 0 {
		return err
	}
	owners := slices.Sorted(maps.Keys(pathsByOwner))
	_ = parallel.ForEach(ctx, owners, len(owners), func(ctx context.Context, owner string) error {
		// The tenants of an owner that is down are compacted after their failover.
		_, _ = cluster.Call(ctx, s.Membership, owner, compactMethod, struct{}{})
		return nil
	})
	return fmt.Errorf("%s holds its records until the tenants of node %s are compacted", pathsByOwner[owners[0]], owners[0])
}

// followNotices finishes the purges that this node has missed, at the start of its epoch and then periodically.
func (s *Service) followNotices(ctx context.Context) {
	if err := retryStep(ctx, func(ctx context.Context) error { return s.Known.loadRecentPurges(ctx, s.Store) }); err != nil && ctx.Err() == nil {
		slog.Warn("listing the recent purges failed", "error", err)
	}
	for {
		delay := noticeInterval
		if err := s.applyNotices(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("erasing the data of a purged tenant failed and will be repeated", "error", err)
			delay = maxRetryDelay
		}
		if !contextutil.Sleep(ctx, delay) {
			return
		}
		if err := s.eraseLateUploads(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("erasing the late uploads of a purged tenant failed and will be repeated", "error", err)
		}
	}
}

// eraseLateUploads deletes the objects of each purged tenant once more, when the store can no longer apply a
// write that has timed out. The sweep of its stream does that for a pack.
// The running node with the lowest id does it for the cluster.
func (s *Service) eraseLateUploads(ctx context.Context) error {
	self := s.Streams.Writer.ID().Node
	if slices.ContainsFunc(s.Membership.ListActiveNodes(), func(node string) bool {
		return node < self && s.Membership.IsRunning(ctx, node)
	}) {
		return nil
	}
	ids, err := catalog.ListPurgeNotices(ctx, s.Store, layout.NodePurgeNotice.FormatKey(anyNode))
	for _, id := range ids {
		tombstone, tenantErr := catalog.ReadVerified(ctx, s.Store, id)
		if tenantErr == nil && tombstone.Manifest.IsPurged() {
			if time.Duration(s.Streams.Clock.Now()-tombstone.Manifest.PurgedAt).Abs() < s.GCGrace {
				continue
			}
			tenantErr = deletion.DeleteAll(ctx, s.Store, garbage.ProvePurged(ctx, s.Store, tombstone.Manifest))
		}
		if tenantErr == nil {
			tenantErr = deletion.DeleteDisposable(ctx, s.Store, layout.NodePurgeNotice.FormatKey(anyNode, id))
		}
		err = cmp.Or(err, tenantErr)
	}
	return err
}

func (s *Service) applyNotices(ctx context.Context) error {
	node := s.Streams.Writer.ID().Node
	ids, err := catalog.ListPurgeNotices(ctx, s.Store, layout.NodePurgeNotice.FormatKey(node))
	if err != nil {
		return err
	}
	var firstErr error
	var firstFailure sync.Once
	err = parallel.ForEach(ctx, ids, noticeConcurrency, func(ctx context.Context, id chain.TenantID) error {
		_, err := s.eraseLocally(ctx, id)
		if err == nil {
			slog.Info("erased the data of a tenant that was purged without this node", "tenant_id", id)
			err = deletion.DeleteDisposable(ctx, s.Store, layout.NodePurgeNotice.FormatKey(node, id))
		}
		if err != nil {
			firstFailure.Do(func() { firstErr = fmt.Errorf("tenant %s: %w", id, err) })
		}
		return nil
	})
	return errors.Join(err, firstErr)
}
