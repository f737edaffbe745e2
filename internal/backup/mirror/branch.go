package mirror

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func formatBranchKey(id chain.TenantID, revision uint64) string {
	return layout.MirrorBranch.FormatKey(id, revision)
}

func readBranch(ctx context.Context, store objectstore.Store, id chain.TenantID, revision uint64) (former *catalog.Stored, err error) {
	_, err = objectstore.GetValidated(ctx, store, formatBranchKey(id, revision), func(data []byte) (err error) {
		former, err = catalog.DecodeManifestCopy(id, data)
		return err
	})
	return former, err
}

// keepFormerHistory gives next the branches that have not expired. The stored
// manifest becomes one, unless next has each of its points that has not expired.
func (s *tenantSync) keepFormerHistory(ctx context.Context, next *manifest.Manifest) error {
	if !s.stored.hasState() || next.IsTombstone() {
		return nil
	}
	next.Mirror.Branches = slices.DeleteFunc(slices.Clone(s.stored.listBranches()), func(branch manifest.Branch) bool {
		return branch.Last.Time < next.Horizon.Time && branch.Last.Txid < next.OldestBase().Txid
	})
	if isContinued, err := s.continuesStoredHistory(ctx, next); err != nil || isContinued {
		return err
	}
	branch := manifest.Branch{Revision: s.stored.value.Revision, Last: s.stored.Compacted}
	next.Mirror.Branches = append(next.Mirror.Branches, branch)
	return s.copier.putObject(ctx, formatBranchKey(s.id, branch.Revision), s.stored.value.EncodeCopy(), "")
}

func (s *tenantSync) continuesStoredHistory(ctx context.Context, next *manifest.Manifest) (bool, error) {
	stored, oldest := s.stored.Manifest, next.OldestBase()
	if stored.IsTombstone() {
		return true, nil
	}
	if oldest.Txid > stored.OldestBase().Txid && oldest.Time > next.Horizon.Time {
		return false, nil // No expiry explains the points that are gone.
	}
	for _, lost := range next.Lost {
		if known, isKnown := stored.FindLostRange(lost.FromTxid); lost.FromTxid <= stored.Compacted.Txid &&
			(!isKnown || known.ToTxid < min(lost.ToTxid, stored.Compacted.Txid)) {
			return false, nil
		}
	}
	if stored.Compacted.Txid < oldest.Txid {
		return true, nil
	}
	retained := *next
	retained.Horizon = manifest.Horizon{}
	position, err := restore.NewFixedReader(s.target, &retained, nil).Resolve(ctx, chain.AtTxid(stored.Compacted.Txid))
	if failure.IsDamage(err) {
		return false, nil
	}
	return position == stored.Compacted, err
}

// OpenBranch returns a view of store, for reading only, in which the branch with revision is the manifest of id.
func OpenBranch(ctx context.Context, store objectstore.Store, id chain.TenantID, revision uint64) (objectstore.Store, error) {
	former, err := readBranch(ctx, store, id, revision)
	if failure.CodeOf(err) == failure.ObjectMissing {
		return nil, failure.Errorf(failure.NotFound, "tenant %s has no branch %d; `bilberry store mirror --once` lists the branches", id, revision)
	} else if err != nil {
		return nil, err
	}
	return restore.OverlayManifest(store, id, former.EncodeCopy()), nil
}
