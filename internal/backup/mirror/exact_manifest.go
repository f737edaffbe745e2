package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// copyManifest follows the copy of the data.
func (c *exactCopy) copyManifest(ctx context.Context, current *catalog.Stored) (err error) {
	attempt := &tenantSync{Mirror: c.mirror, id: current.Manifest.Tenant, original: current, damagedKeys: c.damagedKeys}
	for range maxAttemptCount {
		if err = c.tryCopyManifest(ctx, attempt); !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("write the target's manifest of tenant %s: %w", attempt.id, err)
	}
	return nil
}

func (c *exactCopy) tryCopyManifest(ctx context.Context, s *tenantSync) error {
	if err := s.readStored(ctx); err != nil {
		return err
	}
	data := s.original.Data
	if s.stored.hasState() && s.original.Manifest.GetState() == manifest.Fence {
		return nil // The source has lost the manifest, and the mirrored one stays restorable by its id.
	}
	merged, err := c.mergeMirroredHistory(ctx, s)
	if err == nil && merged != nil {
		data, err = manifest.Encode(merged)
	}
	if err == nil {
		_, err = register.Overwrite(ctx, c.target, catalog.ManifestKey(s.id), s.stored.value, s.original.Revision, data)
	}
	if err == nil {
		c.objectCount.Add(2)
		c.byteCount.Add(2 * int64(len(data)))
	}
	return err
}

// mergeMirroredHistory returns the source's manifest with the points that only the target has, or nil if there
// are none. Those are its substitutes of lost segments, its branches, and a new branch for any other point.
func (c *exactCopy) mergeMirroredHistory(ctx context.Context, s *tenantSync) (*manifest.Manifest, error) {
	original := s.original.Manifest
	if !s.stored.hasState() || original.IsTombstone() {
		return nil, nil
	}
	next := original.Clone()
	if err := s.substituteLostSegments(ctx, next); err != nil {
		return nil, err
	}
	branches, err := s.keepFormerHistory(ctx, next, func(tail stream.Tail) bool { return c.hasCommit(next, tail.Head) })
	if err != nil || len(branches) == 0 && len(next.Damaged) == len(original.Damaged) {
		return nil, err
	}
	next.Branches = append(next.Branches, branches...)
	return next, original.CheckNoUnknownFields()
}

// hasCommit reports whether m is compacted through head, or the intact pieces of the source's streams lead to it.
func (c *exactCopy) hasCommit(m *manifest.Manifest, head chain.Position) bool {
	end := m.Compacted.Txid
	if head.Txid <= end {
		return true
	}
	byFirstTxid := func(a, b inventoryPiece) int { return cmp.Compare(a.FirstTxid, b.FirstTxid) }
	for _, piece := range slices.SortedStableFunc(slices.Values(c.pieces[m.Tenant]), byFirstTxid) {
		if piece.FirstTxid > end+1 || slices.ContainsFunc(piece.keys, func(key string) bool { return c.damagedKeys[key] }) {
			continue
		}
		if end = max(end, piece.LastTxid); piece.LastTxid == head.Txid && piece.LastTime == head.Time {
			return true
		}
	}
	return false
}

// DeleteMirroredStreams follows the activation of store, a former mirror, so that an aborted move leaves
// them. It keeps them all while a manifest is a mirrored one, as is that of a tenant which the source had lost.
func DeleteMirroredStreams(ctx context.Context, store objectstore.Store) error {
	replaced, err := garbage.ProveMirroredStreamsReplaced(ctx, store, clusterrecord.StateActive, nil)
	if err != nil || len(replaced.ListKeys()) == 0 {
		return err
	}
	ids, err := catalog.ListTenantIDs(ctx, store)
	if err != nil {
		return err
	}
	var isNeeded atomic.Bool
	err = parallel.ForEach(ctx, ids, copyConcurrency, func(ctx context.Context, id chain.TenantID) error {
		stored, err := catalog.ReadManifest(ctx, store, id)
		if err == nil && stored.Manifest.Mirror != nil && !stored.Manifest.IsTombstone() {
			isNeeded.Store(true)
		}
		_, err = register.IgnoreLoss(register.Value{}, err)
		return err
	})
	if err != nil || isNeeded.Load() {
		return err
	}
	return deletion.Delete(ctx, store, replaced)
}
