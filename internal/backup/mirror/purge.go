package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A purged tenant's own objects go with its tombstone. Its pieces share bundles with those of other tenants,
// so each stream copies the others' pieces to new bundles, and records in its index that it has done so.

// erasePurgedObjects follows each read or swap of the stored manifest. An interrupted deletion is thus repeated.
func (s *tenantSync) erasePurgedObjects(ctx context.Context) error {
	if !s.stored.hasState() || !s.stored.IsPurged() {
		return nil
	}
	if s.swapCount > 0 {
		s.mutex.Lock()
		s.purges[s.id] = true
		s.mutex.Unlock()
	}
	return deletion.DeleteAll(ctx, s.target, garbage.ProvePurged(ctx, s.target, s.stored.Manifest))
}

// listPurges tells the streams of the recent purges, whichever shard their tenants belong to.
func (m *Mirror) listPurges(ctx context.Context) error {
	ids, err := catalog.ListPurgeNotices(ctx, m.source, layout.MirrorPurgeNotice.FormatKey())
	if err != nil {
		return fmt.Errorf("list the source's purges: %w", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.purges)
	for _, id := range ids {
		m.purges[id] = true
	}
	m.arePurgesListed = true
	return nil
}

// selectPurges returns the purges that the stream still has to apply. applied is the list of its stored index.
func (s *streamSync) selectPurges(ctx context.Context, applied []chain.TenantID) (due []chain.TenantID, _ error) {
	candidates := s.index.Purged // A mirror's index has them, and its bucket has no notices.
	s.mutex.Lock()
	if !s.isSourceMirror && s.arePurgesListed {
		candidates = slices.SortedFunc(maps.Keys(s.purges), func(a, b chain.TenantID) int { return bytes.Compare(a[:], b[:]) })
	}
	s.mutex.Unlock()
	s.index.Purged = nil
	for _, id := range candidates {
		if slices.Contains(applied, id) {
			s.index.Purged = append(s.index.Purged, id)
			continue
		}
		// The target's tombstone is the proof. It follows the copy of each fork that has read the tenant's pieces.
		if stored, err := readStoredManifest(ctx, s.target, id); err != nil {
			return nil, err
		} else if stored.hasState() && stored.IsPurged() {
			due = append(due, id)
		} else {
			s.isPurgeWaiting.Store(true)
		}
	}
	return due, nil
}

// applyPurges removes the purged tenants from the index, and returns the objects with their data, which no piece
// references any more. A failure only postpones that, since the other tenants' commits must still be mirrored.
func (s *streamSync) applyPurges(ctx context.Context, applied []chain.TenantID) (obsoleteKeys []string) {
	due, err := s.selectPurges(ctx, applied)
	if err != nil {
		s.index.Purged = applied
	}
	for _, id := range slices.Concat(s.index.Purged, due) {
		delete(s.index.Tenants, id)
	}
	if err == nil && len(due) > 0 {
		if obsoleteKeys, err = s.replaceObjectsOf(ctx, due); err == nil {
			s.index.Purged = append(s.index.Purged, due...)
		}
	}
	if err != nil {
		s.purgeErr = fmt.Errorf("erase the data of a purged tenant: %w", err)
	}
	return obsoleteKeys
}

// replaceObjectsOf reads each of the stream's objects, since the index forgets the tenants in one when their pieces are compacted.
func (s *streamSync) replaceObjectsOf(ctx context.Context, purged []chain.TenantID) (obsoleteKeys []string, _ error) {
	isPurged := func(id chain.TenantID) bool { return slices.Contains(purged, id) }
	for listed, err := range s.target.List(ctx, layout.MirrorData.FormatKey(s.id.Node, s.id.Number), "") {
		if tenants, isKnown := s.bundleTenants[listed.Key]; err == nil && isKnown && !slices.ContainsFunc(tenants, isPurged) {
			continue
		}
		if err == nil {
			err = s.copier.withMemory(ctx, listed.Size, func() error {
				object, err := s.target.Get(ctx, listed.Key)
				// Each block states its tenant.
				if err != nil || !slices.ContainsFunc(purged, func(id chain.TenantID) bool { return bytes.Contains(object.Data, id[:]) }) {
					return err
				}
				if err = s.movePieces(ctx, listed.Key, object.Data); err == nil && !s.index.ListKeys()[listed.Key] {
					obsoleteKeys = append(obsoleteKeys, listed.Key)
				}
				return err
			})
		}
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return obsoleteKeys, err
		}
	}
	return obsoleteKeys, nil
}

// movePieces copies the pieces that the index has in the bundle at key, whose bytes are content, to a new bundle.
func (s *streamSync) movePieces(ctx context.Context, key string, content []byte) error {
	var moved []*mirrorindex.Piece
	var data []byte
	for id, tenant := range s.index.Tenants {
		for _, run := range tenant.Runs {
			for index, piece := range run.Pieces {
				if piece.Key != key {
					continue
				}
				stored := content[min(piece.Offset, int64(len(content))):min(piece.Offset+piece.Length, int64(len(content)))]
				if _, _, err := describeRecords(segment.DecodeInline(id, stored), piece.FirstTxid, piece.LastTxid); err != nil {
					return fmt.Errorf("txids %d to %d of tenant %s in %s: %w", piece.FirstTxid, piece.LastTxid, id, key, err)
				}
				moved, data = append(moved, &run.Pieces[index]), append(data, stored...)
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	replacement, offset := s.newDataKey(), int64(0)
	if err := s.copier.putObject(ctx, replacement, data, ""); err != nil {
		return err
	}
	for _, piece := range moved {
		piece.Key, piece.Offset, offset = replacement, offset, offset+piece.Length
	}
	return nil
}

// expediteGarbage makes the garbage at keys due in the round that follows the swap of the index.
func (s *streamSync) expediteGarbage(keys []string) {
	if s.hasDueGarbage = len(keys) > 0; !s.hasDueGarbage {
		return
	}
	remaining := []mirrorindex.Garbage{{Keys: keys}}
	for _, entry := range s.index.Garbage {
		if entry.Keys = slices.DeleteFunc(slices.Clone(entry.Keys), func(key string) bool { return slices.Contains(keys, key) }); len(entry.Keys) > 0 {
			remaining = append(remaining, entry)
		}
	}
	s.index.Garbage = remaining
}

// forgetDeletedBundles follows a round.
func (s *streamSync) forgetDeletedBundles() {
	present := s.index.ListKeys()
	for _, entry := range s.index.Garbage {
		for _, key := range entry.Keys {
			present[key] = true
		}
	}
	maps.DeleteFunc(s.bundleTenants, func(key string, _ []chain.TenantID) bool { return !present[key] })
}

// undoIfPurged deletes what the repair has copied back of a tenant that was purged after the read of its manifest.
func (r Repair) undoIfPurged(ctx context.Context, id chain.TenantID) (isPurged bool, _ error) {
	stored, err := catalog.ReadManifest(ctx, r.Store, id)
	if err != nil || !stored.Manifest.IsPurged() {
		return false, err
	}
	if r.IsDryRun {
		return true, nil
	}
	return true, deletion.DeleteAll(ctx, r.Store, garbage.ProvePurged(ctx, r.Store, stored.Manifest))
}
