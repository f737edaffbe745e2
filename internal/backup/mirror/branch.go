package mirror

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// copyInheritedBranches copies those of a recovered source. It skips what the source has lost, since a branch has no repair.
func (s *tenantSync) copyInheritedBranches(ctx context.Context, next *manifest.Manifest) error {
	var copied []manifest.Branch
	for _, branch := range next.Branches {
		var err error
		if !slices.Contains(s.stored.listBranches(), branch) {
			err = s.copyBranch(ctx, branch)
		}
		if err == nil {
			copied = append(copied, branch)
		} else if !failure.IsDamage(err) {
			return err
		}
	}
	next.Branches = copied
	return nil
}

func (s *tenantSync) copyBranch(ctx context.Context, branch manifest.Branch) error {
	former, err := catalog.ReadBranch(ctx, s.source, s.id, branch.Revision)
	objects := objectSet{}
	if err == nil {
		err = objects.addObjects(ctx, s.source, former.Manifest, nil)
	}
	if err == nil {
		err = parallel.ForEach(ctx, slices.Collect(maps.Values(objects)), objectConcurrency, func(ctx context.Context, object verify.Object) error {
			if err := s.copier.copyReferenced(ctx, object.ObjectRef); !failure.IsDamage(err) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return s.copier.putObject(ctx, catalog.BranchKey(s.id, branch.Revision), former.EncodeCopy(), "")
}

// keepFormerHistory returns the unexpired branches of the stored manifest that next lacks. That manifest becomes a further one,
// unless next has each of its points that has not expired, and hasTail confirms those of its tail that next does not span.
func (s *tenantSync) keepFormerHistory(
	ctx context.Context, next *manifest.Manifest, hasTail func(stream.Tail) bool,
) ([]manifest.Branch, error) {
	if !s.stored.hasState() || next.IsTombstone() {
		return nil, nil
	}
	branches := slices.DeleteFunc(slices.Clone(s.stored.listBranches()), func(branch manifest.Branch) bool {
		return branch.HasExpired(next) || slices.Contains(next.Branches, branch)
	})
	tails := s.getTails()
	if len(next.Lost) > 0 {
		tails = restore.NewMirrorTails(s.target) // The latest pieces may be the only copy of what the source has lost.
	}
	tail, err := tails.ReadTail(ctx, s.stored.Manifest)
	if err != nil {
		return nil, err
	}
	if isContinued, err := s.continuesStoredHistory(ctx, next, &tail); err != nil || isContinued && (s.stored.IsTombstone() || hasTail(tail)) {
		return branches, err
	}
	former, err := s.compactTail(ctx, tail)
	if err != nil {
		return nil, err
	}
	value := s.stored.value
	if value.Data, err = manifest.Encode(former); err != nil {
		return nil, err
	}
	branches = append(branches, manifest.Branch{Revision: value.Revision, Last: former.Compacted})
	return branches, s.copier.putObject(ctx, catalog.BranchKey(s.id, value.Revision), value.EncodeCopy(), "")
}

// compactTail returns the stored manifest with the readable part of tail in segments, since the streams will drop its pieces.
func (s *tenantSync) compactTail(ctx context.Context, tail stream.Tail) (*manifest.Manifest, error) {
	former := s.stored.Clone()
	reader := restore.NewPieceReader(s.target, s.id, former.Compacted, tail.Pieces)
	last, err := reader.FindLastReadable(ctx, tail.Head)
	if err != nil {
		return nil, err
	}
	if after := former.Compacted.Txid; last.Txid > after {
		refs, err := compaction.Writer{Store: s.target, Tenant: s.id}.WriteSegments(ctx, 1, reader.ReadRecords(ctx, after, last.Txid), last.Txid)
		if err != nil {
			return nil, err
		}
		former.CurrentGeneration().Segments = append(former.CurrentGeneration().Segments, refs...)
	}
	if last != tail.Head {
		tail.ClosedTime = min(tail.ClosedTime, last.Time-1)
	}
	former.EndHistoryAt(last, tail.ClosedTime)
	former.AddUncertainTimes(tail.UncertainTimes)
	former.Branches = nil
	former.Mirror = &manifest.MirrorState{StoreEpoch: s.record.StoreEpoch}
	return former, nil
}

// continuesStoredHistory reports whether next has each unexpired point of the stored manifest and its tail that it spans.
func (s *tenantSync) continuesStoredHistory(ctx context.Context, next *manifest.Manifest, tail *stream.Tail) (bool, error) {
	stored, oldest := s.stored.Manifest, next.OldestBase()
	if stored.IsTombstone() {
		return true, nil
	}
	if oldest.Txid > stored.OldestBase().Txid && oldest.Time > next.Horizon.Time {
		return false, nil // No expiry explains the points that are gone.
	}
	lastTxid := min(tail.Head.Txid, next.Compacted.Txid)
	for _, lost := range next.Lost {
		if known, isKnown := stored.FindLostRange(lost.FromTxid); lost.FromTxid <= lastTxid && (!isKnown || known.ToTxid < min(lost.ToTxid, lastTxid)) {
			return false, nil
		}
	}
	if lastTxid < oldest.Txid {
		return true, nil
	}
	// A later history has the txid under another time.
	if slices.ContainsFunc(tail.Pieces, func(piece stream.Piece) bool {
		return piece.LastTxid == next.Compacted.Txid && piece.LastTime == next.Compacted.Time
	}) {
		return true, nil
	}
	expected, err := s.resolveTxid(ctx, stored, tail, lastTxid)
	var position chain.Position
	if err == nil {
		position, err = s.resolveTxid(ctx, next, nil, lastTxid)
	}
	if failure.IsDamage(err) {
		return false, nil
	}
	return position == expected, err
}

// resolveTxid ignores the horizon of m.
func (s *tenantSync) resolveTxid(ctx context.Context, m *manifest.Manifest, tail *stream.Tail, txid chain.Txid) (chain.Position, error) {
	retained := *m
	retained.Horizon = manifest.Horizon{}
	return restore.NewFixedReader(s.target, &retained, tail).Resolve(ctx, chain.AtTxid(txid))
}

// OpenBranch returns a view of store, for reading only, in which the branch with revision is the manifest of id.
func OpenBranch(ctx context.Context, store objectstore.Store, id chain.TenantID, revision uint64) (objectstore.Store, error) {
	former, err := catalog.ReadBranch(ctx, store, id, revision)
	if failure.CodeOf(err) == failure.ObjectMissing {
		return nil, failure.Errorf(failure.NotFound, "tenant %s has no branch %d; `bilberry store mirror --once` lists the branches", id, revision)
	} else if err != nil {
		return nil, err
	}
	return restore.OverlayManifest(store, id, former.EncodeCopy()), nil
}
