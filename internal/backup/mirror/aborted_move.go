package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
)

// deleteCopiedPacks deletes the packs and stream segments that an aborted move has left in the target, as the source
// collects or purges them. One that the source still has must stay: the request may be delayed until after the next move.
func (m *Mirror) deleteCopiedPacks(ctx context.Context) error {
	keysByStream := map[chain.StreamID][]string{}
	for object, err := range m.target.List(ctx, layout.Pack.FormatKey(), "") {
		if err != nil {
			return fmt.Errorf("list the target's streams: %w", err)
		}
		id, isStream := stream.ParseStreamOfKey(object.Key)
		if isStream && m.options.Shard.hasStream(id) && (layout.Pack.Matches(object.Key) || layout.StreamSegment.Matches(object.Key)) {
			keysByStream[id] = append(keysByStream[id], object.Key)
		}
	}
	for id, keys := range keysByStream {
		collected, err := garbage.ProveCollectedInSource(ctx, m.source, id, keys)
		isNeeded := false
		if err == nil && len(collected.ListKeys()) > 0 {
			isNeeded, err = m.hasExactManifest(ctx, id)
		}
		if err == nil && !isNeeded {
			err = deletion.Delete(ctx, m.target, collected)
		}
		if err != nil {
			return fmt.Errorf("delete the packs of stream %s that an aborted move has copied: %w", id, err)
		}
	}
	return nil
}

// hasExactManifest reports whether a tenant of the target's copy of the stream
// id still has the manifest of the move, which reads its packs. It makes their mirroring due.
func (m *Mirror) hasExactManifest(ctx context.Context, id chain.StreamID) (bool, error) {
	index, err := stream.ReadIndex(ctx, m.target, id)
	if err != nil && !stream.IsIndexLost(err) {
		return false, err
	}
	var isFound atomic.Bool
	err = parallel.ForEach(ctx, slices.Collect(maps.Keys(index.Tenants)), tenantConcurrency, func(ctx context.Context, tenant chain.TenantID) error {
		stored, err := readStoredManifest(ctx, m.target, tenant)
		if err == nil && stored.hasState() && stored.Mirror == nil {
			isFound.Store(true)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.noteChange(tenant, time.Now())
		}
		return err
	})
	return isFound.Load(), err
}
