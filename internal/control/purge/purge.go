package purge

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	nodeConcurrency   = 64
	streamConcurrency = 16
)

// FindTenant returns the manifest of the deleted, expired or purged tenant id, or of the newest one with name if id is zero.
func (s *Service) FindTenant(ctx context.Context, name string, id chain.TenantID) (_ *manifest.Manifest, err error) {
	if id == (chain.TenantID{}) {
		if id, err = catalog.ResolveName(ctx, s.Store, name); err != nil {
			return nil, err
		}
	}
	switch current, err := catalog.ReadVerified(ctx, s.Store, id); {
	case errors.Is(err, objectstore.ErrNotFound) || err == nil && current.Manifest.GetState() == manifest.Fence:
		return nil, failure.Errorf(failure.TenantNotFound, "the store has no manifest of tenant %s", id)
	case err != nil:
		return nil, err
	case !current.Manifest.IsDeleted():
		return nil, failure.Errorf(failure.Conflict, "tenant %q (id:%s) is live; delete it first, or name an earlier tenant of that name by its id",
			current.Manifest.Name, id)
	default:
		return current.Manifest, nil
	}
}

// PurgeTenant purges the tenant of planned, a result of FindTenant. It fails while an object in the store holds
// its data. A node that has not confirmed its erasure is in the result, and finds a notice in the store.
func (s *Service) PurgeTenant(ctx context.Context, planned *manifest.Manifest, request adminapi.PurgeRequest) (adminapi.PurgeResult, error) {
	result, err := s.describeTenant(ctx, planned, request.IsDryRun)
	if err != nil {
		return result, err
	}
	if !planned.IsPurged() {
		err = checkHolders(result, request)
	}
	if request.IsDryRun && err != nil {
		result.Refusal, err = err.Error(), nil
	}
	if request.IsDryRun || err != nil {
		return result, err
	}
	progress.Report(ctx, "recording the purge", 0, 0)
	tombstone, err := s.commitTombstone(ctx, planned, request.DeletesMarks)
	if err != nil {
		return result, err
	}
	result.PurgedAt = adminapi.NewOptionalTime(tombstone.Manifest.PurgedAt)
	task := &erasure{Service: s, tombstone: tombstone, id: planned.Tenant, streams: map[string]chain.StreamID{}, failures: map[string]error{}}
	if err := task.eraseEverywhere(ctx); err != nil {
		return result, failure.Errorf(failure.OutcomeUnknown, "tenant %q can no longer be restored, but its purge is unfinished; repeat it: %s",
			planned.Name, err.Error())
	}
	task.fillReceipt(ctx, &result)
	return result, nil
}

// erasure is the work that follows the tombstone of id.
type erasure struct {
	*Service
	tombstone *catalog.Verified
	id        chain.TenantID

	mutex sync.Mutex
	// streams has the stream of each node that has erased its part, and failures the error of each other node.
	streams  map[string]chain.StreamID
	failures map[string]error
}

func (e *erasure) eraseEverywhere(ctx context.Context) error {
	if err := catalog.WritePurgeNotice(ctx, e.Store, layout.MirrorPurgeNotice.FormatKey(e.id)); err != nil {
		return err
	}
	if err := catalog.WritePurgeNotice(ctx, e.Store, layout.NodePurgeNotice.FormatKey(anyNode, e.id)); err != nil {
		return err
	}
	// A manifest does not name every former owner, replica and standby, so every node searches its own disk.
	nodes, err := cluster.ListNodeIDs(ctx, e.Store)
	if err != nil {
		return err
	}
	nodes = slices.Compact(slices.Sorted(slices.Values(append(nodes, e.Membership.ListKnownNodes()...))))
	progress.Report(ctx, "erasing from the nodes", 0, 0)
	if err := parallel.ForEach(ctx, nodes, nodeConcurrency, e.eraseFromNode); err != nil {
		return err
	}
	progress.Report(ctx, "erasing from the store", 0, 0)
	if err := e.eraseFromStore(ctx); err != nil {
		return err
	}
	// A node that has started since its failed call may have listed its notices before the write of this one.
	return parallel.ForEach(ctx, slices.Sorted(maps.Keys(e.failures)), nodeConcurrency, e.eraseFromNode)
}

// eraseFromNode fails only if the node has neither erased its part nor got a notice.
func (e *erasure) eraseFromNode(ctx context.Context, node string) error {
	// `cluster recover` registers a node without a process or a disk, from which the new nodes claim the tenants.
	if record, err := e.Membership.GetRecord(ctx, node); err == nil && record.Removed && record.URL == "" {
		return nil
	}
	id, err := cluster.Call(ctx, e.Membership, node, eraseMethod, e.id)
	e.mutex.Lock()
	if err == nil {
		e.streams[node] = id
		delete(e.failures, node)
	} else {
		e.failures[node] = err
	}
	e.mutex.Unlock()
	if err == nil {
		return nil
	}
	return catalog.WritePurgeNotice(ctx, e.Store, layout.NodePurgeNotice.FormatKey(node, e.id))
}

func (e *erasure) eraseFromStore(ctx context.Context) error {
	// The owner does the same, unless it is down.
	if err := deletion.DeleteAll(ctx, e.Store, garbage.ProvePurged(ctx, e.Store, e.tombstone.Manifest)); err != nil {
		return err
	}
	records, err := catalog.ProveRecordsExpired(ctx, e.Store, e.tombstone)
	if err == nil {
		err = deletion.Delete(ctx, e.Store, records)
	}
	if err != nil {
		return err
	}
	var remaining []chain.StreamID
	for id, err := range stream.ListStreams(ctx, e.Store) {
		if err != nil {
			return err
		}
		if e.streams[id.Node] != id {
			remaining = append(remaining, id)
		}
	}
	err = parallel.ForEach(ctx, remaining, streamConcurrency, func(ctx context.Context, id chain.StreamID) error {
		return retryStep(ctx, func(ctx context.Context) error { return e.Streams.EraseFromOtherStream(ctx, id, e.id) })
	})
	if err != nil {
		return err
	}
	// `cluster recover` leaves these in a former mirror if it could not continue every tenant.
	return stream.CheckObjectsLack(ctx, e.Store, layout.MirrorData.FormatKey(), e.id)
}

func (e *erasure) fillReceipt(ctx context.Context, result *adminapi.PurgeResult) {
	result.Nodes = slices.AppendSeq(result.Nodes, maps.Keys(e.streams))
	slices.Sort(result.Nodes)
	for _, node := range slices.Sorted(maps.Keys(e.failures)) {
		if e.Membership.IsRemoved(ctx, node) {
			result.RemovedNodes = append(result.RemovedNodes, node)
		} else {
			result.PendingNodes = append(result.PendingNodes, adminapi.PendingNode{Node: node, Reason: e.failures[node].Error()})
		}
	}
	result.IsComplete, result.CheckedAt = len(result.PendingNodes) == 0, adminapi.NewOptionalTime(e.Streams.Clock.Now())
}
