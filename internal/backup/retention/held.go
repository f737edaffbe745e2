package retention

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// The live database cannot repair an object of Manifest.Held. So each is read when it becomes
// held, and again before another path to its txids is released or deleted.

// maxBypassCount bounds the snapshots that one call of BypassDamagedHeldSnapshots bypasses.
const maxBypassCount = 16

// checkNewlyHeldObjects reads the objects that held adds to m.Held, except those that m marks as damaged.
func checkNewlyHeldObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest, held []manifest.Generation) error {
	for _, generation := range listUncheckedObjects(held, m.Held) {
		generation.Segments = slices.DeleteFunc(generation.Segments, m.IsSegmentDamaged)
		if err := verify.CheckSnapshot(ctx, store, generation); err != nil {
			return err
		}
		if err := verify.CheckSegments(ctx, store, generation.Segments...); err != nil {
			return err
		}
	}
	return nil
}

// listUncheckedObjects returns the generations of held with only those usable snapshots and segments
// that checked lacks. It omits a generation that has none.
func listUncheckedObjects(held, checked []manifest.Generation) (unchecked []manifest.Generation) {
	for _, generation := range held {
		var known manifest.Generation
		if index := slices.IndexFunc(checked, func(other manifest.Generation) bool { return other.ID == generation.ID }); index >= 0 {
			known = checked[index]
		}
		if generation.Superseded || reflect.DeepEqual(generation.Snapshot, known.Snapshot) {
			generation.Snapshot = nil
		}
		generation.Segments = slices.DeleteFunc(slices.Clone(generation.Segments), func(ref segment.Ref) bool {
			return slices.ContainsFunc(known.Segments, func(other segment.Ref) bool { return slices.Equal(other.Objects, ref.Objects) })
		})
		if generation.Snapshot != nil || len(generation.Segments) > 0 {
			unchecked = append(unchecked, generation)
		}
	}
	return unchecked
}

// RemovePins commits editPins, and releases the held objects that the remaining pins do not need.
func RemovePins(
	ctx context.Context, tenant *resources.Tenant, committer *commit.Committer, editPins func(*manifest.Manifest),
) error {
	applyChange := func(m *manifest.Manifest) (withoutPath []manifest.Generation) {
		earlier := m.Held
		editPins(m)
		m.ReleaseHeldObjects(tenant.Clock.Now())
		return m.ListHeldWithoutPath(earlier)
	}
	var checked []manifest.Generation
	if planned := committer.Manifest(); len(planned.Held) > 0 {
		trial := planned.Clone()
		checked = applyChange(trial)
		if damagedID, err := findDamagedSnapshot(ctx, tenant, checked); err != nil {
			return err
		} else if damagedID != "" {
			return bypassSnapshot(ctx, committer, damagedID, planned, planned.Held)
		}
		if err := checkSnapshotAfterHeld(ctx, tenant.DataStore, planned, trial.Held); err != nil {
			return err
		}
	}
	return committer.Update(ctx, func(m *manifest.Manifest) error {
		if len(listUncheckedObjects(applyChange(m), checked)) > 0 {
			return ErrStale
		}
		return nil
	})
}

// checkSnapshotAfterHeld reads the oldest retained snapshot if m.Held leads to its base and remaining does not.
// Once that snapshot is marked, the Collector keeps the released objects for its repair.
func checkSnapshotAfterHeld(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, remaining []manifest.Generation,
) error {
	if reflect.DeepEqual(m.Held, remaining) {
		return nil
	}
	oldest, err := verify.ReadOldestGeneration(ctx, store, m)
	if err != nil || oldest == nil || !m.HasUsableSnapshot(*oldest) ||
		!manifest.EndsAtBaseOf(m.Held, *oldest) || manifest.EndsAtBaseOf(remaining, *oldest) {
		return err
	}
	return verify.CheckSnapshot(ctx, store, *oldest)
}

// BypassDamagedHeldSnapshots holds the garbage that leads to the base of a damaged held snapshot, before it is due.
func (c *Collector) BypassDamagedHeldSnapshots(ctx context.Context) error {
	for range maxBypassCount {
		m := c.Committer.Manifest()
		if err := c.proveHeldSnapshots(ctx, m, m.Garbage); !errors.Is(err, ErrStale) {
			return err
		}
	}
	return ErrStale
}

// proveHeldSnapshots returns nil if entries have no path that a pin of m needs.
func (c *Collector) proveHeldSnapshots(ctx context.Context, m *manifest.Manifest, entries []manifest.Garbage) error {
	if len(m.Held) == 0 {
		return nil
	}
	expired, err := ReadExpiredGenerations(ctx, c.Tenant.DataStore, entries, m.Held)
	if err != nil {
		return err
	}
	damagedID, err := findDamagedSnapshot(ctx, c.Tenant, m.ListHeldWithoutPath(expired))
	if damagedID == "" {
		return err
	}
	// The path may continue in entries that are not due yet.
	if expired, err = ReadExpiredGenerations(ctx, c.Tenant.DataStore, m.Garbage, m.Held); err != nil {
		return err
	}
	return bypassSnapshot(ctx, c.Committer, damagedID, m, expired)
}

// findDamagedSnapshot returns the id of the first of held whose snapshot is damaged, or "".
func findDamagedSnapshot(ctx context.Context, tenant *resources.Tenant, held []manifest.Generation) (string, error) {
	for _, generation := range held {
		if err := verify.CheckSnapshot(ctx, tenant.DataStore, generation); failure.IsDamage(err) {
			tenant.NewLogger().Error("a snapshot that forks share is damaged, so the path to its base is kept",
				"generation", generation.ID, "error", err)
			tenant.Counters.DamagedObjects.Add(1)
			return generation.ID, nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

// bypassSnapshot holds the path to the base of damagedID, among expired, which includes inspected.Held.
// It then returns ErrStale, since the caller's next attempt must read the snapshot at which that path starts.
func bypassSnapshot(
	ctx context.Context, committer *commit.Committer, damagedID string, inspected *manifest.Manifest,
	expired []manifest.Generation,
) error {
	err := committer.Update(ctx, func(m *manifest.Manifest) error {
		if !reflect.DeepEqual(m.Held, inspected.Held) {
			return ErrStale
		}
		m.BypassHeldSnapshot(damagedID, expired)
		return nil
	})
	if err != nil {
		return err
	}
	return ErrStale
}

// ReadExpiredGenerations returns each generation of garbage and held once, oldest first, with all segments
// that either lists. It leaves out those of a damaged archive.
func ReadExpiredGenerations(
	ctx context.Context, store objectstore.Store, garbage []manifest.Garbage, held []manifest.Generation,
) ([]manifest.Generation, error) {
	var listed []manifest.Generation
	for _, entry := range garbage {
		for _, archive := range entry.Archives {
			generations, err := catalog.ReadArchive(ctx, store, archive)
			if err != nil && !failure.IsDamage(err) {
				return nil, err
			}
			listed = append(listed, generations...)
		}
		listed = append(listed, entry.Generations...)
	}
	return mergeGenerations(append(listed, held...)), nil
}

// mergeGenerations relies on each later version of a generation having a prefix of its txids. It prefers
// the segments of that version, which a repair may have replaced.
func mergeGenerations(versions []manifest.Generation) (merged []manifest.Generation) {
	indexes := map[string]int{}
	for _, version := range versions {
		index, isListed := indexes[version.ID]
		if !isListed {
			indexes[version.ID], merged = len(merged), append(merged, version)
			continue
		}
		later := slices.DeleteFunc(slices.Clone(merged[index].Segments), func(ref segment.Ref) bool {
			return ref.FirstTxid <= version.End().Txid
		})
		merged[index].Segments = slices.Concat(version.Segments, later)
		merged[index].Superseded = merged[index].Superseded || version.Superseded
	}
	// Generations that were held for forks become garbage after later ones. Of two with one base, the earlier is empty.
	slices.SortStableFunc(merged, func(a, b manifest.Generation) int {
		return cmp.Or(
			cmp.Compare(a.Base.Txid, b.Base.Txid), cmp.Compare(a.End().Txid, b.End().Txid), cmp.Compare(a.CreatedAt, b.CreatedAt))
	})
	return merged
}
