package generation

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// RebuildOldestSnapshot replaces the first snapshot of verify.ReadRootGenerations that is marked as damaged and whose base has
// another path: through the source of a fork, or through expired generations that are not deleted yet. Neither path lasts.
// An empty base is regenerated. The caller excludes the orphan sweep and the jobs that write archives.
func (s *Snapshotter) RebuildOldestSnapshot(ctx context.Context) error {
	m := s.Committer.Manifest()
	oldest, expired, err := s.findRebuildInputs(ctx, m)
	if oldest == nil {
		return err
	}
	if empty := RegenerateEmptyBase(*oldest, m.PageSize); empty != nil {
		return s.AddSnapshot(ctx, *oldest, empty)
	}
	path := manifest.Manifest{
		Tenant: m.Tenant, Name: m.Name, PageSize: m.PageSize, Owner: m.Owner, Compacted: m.Compacted,
		Generations: append(expired, manifest.Generation{ID: oldest.ID, Parent: oldest.Parent, Reason: oldest.Reason, Base: oldest.Base}),
	}
	// A key is never reused.
	name := oldest.ID + "-" + newRandomSuffix()
	reader := restore.NewReader(s.Tenant.DataStore, &path, nil)
	uploaded, err := s.uploadFromBackup(ctx, reader, oldest.Base, rebuildDirectory, name)
	if restore.IsSpaceError(err) {
		err = cmp.Or(s.verifyBase(ctx, reader, oldest.Base.Txid), err)
	}
	s.removeScratchPath(s.getProgressPath(name))
	if code := failure.CodeOf(err); failure.IsDamage(err) || code == failure.PointExpired || code == failure.NotBackedUp {
		s.Tenant.NewLogger().Warn("the oldest snapshot cannot be rebuilt", "generation", oldest.ID, "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	return s.replaceSnapshot(ctx, *oldest, uploaded)
}

// RegenerateHeldSnapshot replaces a damaged empty snapshot that has expired and that forks still read.
// The caller excludes the orphan sweep.
func (s *Snapshotter) RegenerateHeldSnapshot(ctx context.Context) error {
	m := s.Committer.Manifest()
	if len(m.Held) == 0 {
		return nil
	}
	first := m.Held[0]
	empty := RegenerateEmptyBase(first, m.PageSize)
	if empty == nil {
		return nil
	}
	if err := verify.CheckSnapshot(ctx, s.Tenant.DataStore, first); !failure.IsDamage(err) {
		return err
	}
	uploaded, err := Upload(ctx, s.Tenant, first.ID+"-"+newRandomSuffix(), first.Base, empty, "")
	if err != nil {
		return err
	}
	return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if len(m.Held) > 0 && m.Held[0].ID == first.ID {
			m.Held[0].Snapshot, m.Held[0].Superseded = &uploaded, false
		}
		return nil
	})
}

// AddSnapshot gives a generation without a usable snapshot that of source, which is at its base.
// The caller excludes the same jobs as for RebuildOldestSnapshot.
func (s *Snapshotter) AddSnapshot(ctx context.Context, generation manifest.Generation, source chain.PageSource) error {
	uploaded, err := Upload(ctx, s.Tenant, generation.ID+"-"+newRandomSuffix(), generation.Base, source, "")
	if err != nil {
		return err
	}
	return s.replaceSnapshot(ctx, generation, uploaded)
}

// MayRebuildOldestSnapshot is false if RebuildOldestSnapshot would do nothing. It needs no lock.
func (s *Snapshotter) MayRebuildOldestSnapshot(ctx context.Context) bool {
	oldest, _, err := s.findRebuildInputs(ctx, s.Committer.Manifest())
	return oldest != nil || err != nil
}

// findRebuildInputs returns a nil generation unless a root generation has a damaged snapshot and another path to its base.
func (s *Snapshotter) findRebuildInputs(
	ctx context.Context, m *manifest.Manifest,
) (*manifest.Generation, []manifest.Generation, error) {
	if !slices.ContainsFunc(m.Damaged, func(mark manifest.Damage) bool { return mark.Kind == manifest.KindSnapshot }) {
		return nil, nil, nil
	}
	roots, _, err := verify.ReadRootGenerations(ctx, s.Tenant.DataStore, m)
	if err != nil {
		return nil, nil, err
	}
	for _, root := range roots {
		if root.IsPending() || !m.IsSnapshotDamaged(root.ID) {
			continue
		}
		if RegenerateEmptyBase(root, m.PageSize) != nil {
			return &root, nil, nil
		}
		expired, err := retention.ReadExpiredGenerations(ctx, s.Tenant.DataStore, m.Garbage, m.Held)
		if err != nil {
			return nil, nil, err
		}
		if manifest.EndsAtBaseOf(expired, root) || root.IsForkBase(m.Tenant) {
			return &root, expired, nil
		}
	}
	return nil, nil, nil
}

func (s *Snapshotter) replaceSnapshot(ctx context.Context, damaged manifest.Generation, uploaded manifest.Snapshot) error {
	setSnapshot := func(generation *manifest.Generation) error {
		generation.Snapshot, generation.Superseded = &uploaded, false
		return nil
	}
	edit, err := retention.EditGeneration(ctx, s.Tenant, s.Committer.Manifest(), damaged.ID, setSnapshot)
	if err != nil {
		return err
	}
	// The orphan sweep finds what remains of the damaged snapshot.
	return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if err := edit(m); err != nil {
			return err
		}
		m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
			return mark.Kind == manifest.KindSnapshot && mark.Generation == damaged.ID
		})
		return s.Chain.RecordDamage(ctx, m, nil)
	})
}
