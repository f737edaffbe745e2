package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
)

// sweepInterval is the time between two searches for the abandoned uploads of a stream.
const sweepInterval = time.Hour

// dropCompacted removes from the index what the mirrored manifests have. It reads
// only those of the tenants of which the index has more than the source's.
func (s *streamSync) dropCompacted(ctx context.Context) error {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(s.index.Tenants)), func(id chain.TenantID) bool { return !s.mayBeCompacted(id) })
	err := parallel.ForEach(ctx, ids, tenantConcurrency, func(ctx context.Context, id chain.TenantID) error {
		stored, err := readStoredManifest(ctx, s.target, id)
		if err == nil && stored.hasState() {
			dropCovered(s.index.Tenants[id], stored.Manifest)
		}
		return err
	})
	for id, tenant := range s.index.Tenants {
		original, isListed := s.original.Tenants[id]
		current := tenant.FindLatestRun(original.OwnershipEpoch)
		tenant.Runs = slices.DeleteFunc(tenant.Runs, func(run *mirrorindex.Run) bool { return len(run.Pieces) == 0 && (!isListed || run != current) })
		if len(tenant.Runs)+len(tenant.UncertainTimes)+len(tenant.SkippedTxids) == 0 {
			delete(s.index.Tenants, id)
		}
	}
	return err
}

func (s *streamSync) mayBeCompacted(id chain.TenantID) bool {
	tenant, firstListedTxid := s.index.Tenants[id], chain.Txid(0)
	for _, attachment := range slices.Backward(listAttachments(s.original.Tenants[id])) {
		if len(attachment.Pieces) > 0 {
			firstListedTxid = attachment.Pieces[0].FirstTxid
		}
	}
	return len(tenant.SkippedTxids) > 0 ||
		len(clock.OmitCovered(tenant.UncertainTimes, s.original.Times.GetTenants()[id])) > 0 ||
		slices.ContainsFunc(tenant.Runs, func(run *mirrorindex.Run) bool {
			return len(run.Pieces) > 0 && (firstListedTxid == 0 || run.Pieces[0].LastTxid < firstListedTxid)
		})
}

func dropCovered(tenant *mirrorindex.Tenant, m *manifest.Manifest) {
	if !m.LacksUncertainTimes(tenant.UncertainTimes) {
		tenant.UncertainTimes = nil
	}
	isCovered := func(txid chain.Txid) bool { return m.IsTombstone() || txid <= m.Compacted.Txid }
	tenant.SkippedTxids = slices.DeleteFunc(tenant.SkippedTxids, isCovered)
	for _, run := range tenant.Runs {
		run.Pieces = slices.DeleteFunc(run.Pieces, func(piece mirrorindex.Piece) bool { return isCovered(piece.LastTxid) })
	}
}

// updateStreamGarbage deletes what the stored index has had as garbage for Options.Grace, and adds what the next one
// no longer references. A sweep adds abandoned uploads too: the swap of this index fails that of a process that made them.
func (s *streamSync) updateStreamGarbage(ctx context.Context, formerKeys map[string]bool, stored []mirrorindex.Garbage) error {
	now, referenced := time.Now(), s.index.ListKeys()
	if now.Sub(s.sweptAt) >= sweepInterval {
		for object, err := range s.target.List(ctx, layout.MirrorData.FormatKey(s.id.Node, s.id.Number), "") {
			if err != nil {
				return fmt.Errorf("list the target: %w", err)
			}
			formerKeys[object.Key] = true
		}
		s.sweptAt = now
	}
	cutoff := chain.TimeOf(now.Add(-s.options.Grace))
	isReferenced := func(key string) bool { return referenced[key] }
	s.index.Garbage = nil
	for _, entry := range stored {
		for _, key := range entry.Keys {
			delete(formerKeys, key)
		}
		if entry.RemovedAt > cutoff {
			s.index.Garbage = append(s.index.Garbage, entry)
		}
	}
	if keys := slices.DeleteFunc(slices.Sorted(maps.Keys(formerKeys)), isReferenced); len(keys) > 0 {
		s.index.Garbage = append(s.index.Garbage, mirrorindex.Garbage{RemovedAt: chain.TimeOf(now), Keys: keys})
	}
	return deletion.Delete(ctx, s.target, garbage.ProveMirroredPiecesUnreferenced(stored, cutoff, isReferenced))
}

// copyMirroredData copies an object of a mirror's stream. No reference has its checksum, so two reads must agree.
func (s *streamSync) copyMirroredData(ctx context.Context, key string) error {
	var previous chain.Checksum
	for range maxAttemptCount {
		object, err := s.source.Get(ctx, key)
		if err != nil {
			return fmt.Errorf("source: %w", err)
		}
		checksum := chain.HashBytes(object.Data)
		if checksum == previous {
			return s.copier.putObject(ctx, key, object.Data, "")
		}
		previous = checksum
	}
	return failure.Errorf(failure.Unavailable, "%d consecutive reads of %s from the source differ", maxAttemptCount, key)
}
