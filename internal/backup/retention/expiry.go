// Package retention decides what a tenant keeps, moves closed generations to
// archives, and deletes what a committed manifest lists as garbage.
package retention

import (
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ErrStale reports that the manifest changed in a way that invalidates a prepared change.
var ErrStale = errors.New("the inputs of the retention change are no longer current")

// findRolloverTime returns when the current generation must end so that its
// history can expire. ok is false if it has no history or no snapshot yet.
func findRolloverTime(m *manifest.Manifest, retention time.Duration) (rolloverAt chain.Time, ok bool) {
	current := m.GetReplayedGeneration()
	if current.Snapshot == nil || len(current.Segments) == 0 {
		return 0, false
	}
	var historyBytes int64
	for _, ref := range current.Segments {
		historyBytes += ref.StoredBytes()
	}
	// An early snapshot must cost less storage than the history whose expiry it allows.
	if historyBytes >= current.Snapshot.StoredBytes {
		retention /= 4
	}
	return current.Segments[0].FirstTime.Add(retention), true
}

// Expiry removes every generation before Oldest.
type Expiry struct {
	// Oldest is the generation from which the oldest retained point restores, or the target of a later rewind.
	Oldest manifest.Generation
	// Detached has the rewinds after Oldest that lose their targets. Each is old enough to be the oldest generation itself.
	Detached []manifest.Generation

	archives            []manifest.Archive
	removedArchiveCount int
	// remainder holds the retained generations of the last removed archive.
	remainder        []manifest.Generation
	remainderArchive []manifest.Archive
	// expired holds all expired generations, except those of a lost archive.
	expired []manifest.Generation
	// removedCount is how many of the last of expired are not in a wholly expired archive.
	removedCount int
}

// canBeOldest reports whether nothing before generation is needed by a point after cutoff, or by a pin that delays expiry.
func canBeOldest(m *manifest.Manifest, generation manifest.Generation, cutoff chain.Time) bool {
	return max(generation.Base.Time, generation.CreatedAt) < cutoff && generation.Base.Txid <= m.Compacted.Txid &&
		!slices.ContainsFunc(m.Pins, func(pin manifest.Pin) bool { return pin.Txid < generation.Base.Txid && delaysExpiry(m, pin) })
}

// delaysExpiry reports whether pin needs more than Manifest.Held, which lists only snapshots and segments that
// the expiry can name. A lost txid may also return through a lost archive, or through packs that no segment replaces.
func delaysExpiry(m *manifest.Manifest, pin manifest.Pin) bool {
	if _, isLost := m.FindLostRange(pin.Txid); !pin.IsShared || !isLost {
		return !pin.IsShared
	}
	return slices.ContainsFunc(m.ListRangesKeptInPacks(), func(kept chain.Range) bool { return kept.FromTxid <= pin.Txid }) ||
		slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool {
			return archive.Base.Txid <= pin.Txid && m.IsKeyDamaged(archive.Copies[0].Key)
		})
}

// PlanExpiry returns the removal of the generations that no point after cutoff needs, or nil.
func PlanExpiry(ctx context.Context, store objectstore.Store, m *manifest.Manifest, cutoff chain.Time) (*Expiry, error) {
	candidates, err := listExpiries(ctx, store, m, cutoff)
	for index, expiry := range slices.Backward(candidates) {
		bypassing := m.ListBypassingRewinds(expiry.Oldest.Base.Txid)
		for _, later := range candidates[index+1:] {
			if slices.ContainsFunc(bypassing, later.Oldest.IsGenerationOf) {
				expiry.Detached = append(expiry.Detached, later.Oldest)
			}
		}
		if len(expiry.Detached) == len(bypassing) {
			return expiry, nil
		}
	}
	return nil, err
}

// listExpiries returns, oldest first, an Expiry for each generation that could be the oldest if there were no rewinds.
func listExpiries(ctx context.Context, store objectstore.Store, m *manifest.Manifest, cutoff chain.Time) (expiries []*Expiry, _ error) {
	var visited []manifest.Generation
	for listIndex := range len(m.Archives) + 1 {
		generations, isArchived := m.Generations, listIndex < len(m.Archives)
		if isArchived {
			var err error
			if generations, err = catalog.ReadUnlessLost(ctx, store, m, m.Archives[listIndex]); err != nil {
				return nil, err
			}
			if manifest.CheckNoUnknownFields(generations) != nil {
				// Only what precedes the archive may expire.
				break
			}
		}
		for index, generation := range generations {
			if !canBeOldest(m, generation, cutoff) || generation.IsPending() {
				return expiries, nil
			}
			if listIndex+index > 0 && m.HasUsableSnapshot(generation) {
				expiry := &Expiry{
					Oldest: generation, archives: m.Archives, removedArchiveCount: listIndex,
					expired: visited, removedCount: index,
				}
				if isArchived && index > 0 {
					expiry.remainder = generations[index:]
				}
				expiries = append(expiries, expiry)
			}
			visited = append(visited, generation)
		}
	}
	return expiries, nil
}

// listRoots returns the generations whose snapshot becomes the only path to their base.
func (e *Expiry) listRoots() []manifest.Generation {
	return append([]manifest.Generation{e.Oldest}, e.Detached...)
}

func (e *Expiry) checkRootSnapshots(ctx context.Context, store objectstore.Store) error {
	for _, root := range e.listRoots() {
		if err := verify.CheckSnapshot(ctx, store, root); err != nil {
			return err
		}
	}
	return nil
}

// WriteRemainder stores the retained part of a partly expired archive. It must precede ApplyTo.
func (e *Expiry) WriteRemainder(ctx context.Context, tenant *resources.Tenant) error {
	if e.remainder == nil {
		return nil
	}
	archive, err := storeGenerations(ctx, tenant, e.remainder)
	e.remainderArchive = []manifest.Archive{archive}
	return err
}

// ApplyTo moves the expired generations of m to its garbage list, unless a pin
// or a damage mark that was added since PlanExpiry needs them. The caller recomputes m.Lost.
func (e *Expiry) ApplyTo(m *manifest.Manifest, cutoff, now chain.Time) error {
	isStale := func(root manifest.Generation) bool {
		return !canBeOldest(m, root, cutoff) || !m.HasUsableSnapshot(root)
	}
	if m.IsTombstone() || !slices.Equal(m.Archives, e.archives) || slices.ContainsFunc(e.listRoots(), isStale) ||
		len(m.ListBypassingRewinds(e.Oldest.Base.Txid)) != len(e.Detached) {
		return ErrStale
	}
	// A merge or a repair may have replaced objects since PlanExpiry. In an archive, that makes the plan stale.
	expired := slices.Clone(e.expired)
	for index, planned := range expired {
		if current := m.FindGeneration(planned.ID); current != nil {
			expired[index] = *current
		}
	}
	garbage := manifest.Garbage{
		Generations: expired[len(expired)-e.removedCount:], Archives: m.Archives[:e.removedArchiveCount],
	}
	m.Archives = m.Archives[e.removedArchiveCount:]
	if e.remainder != nil {
		garbage.Keys = listCopyKeys(m.Archives[0])
		m.Archives = slices.Concat(e.remainderArchive, m.Archives[1:])
	}
	m.AddGarbage(garbage, now)
	m.Generations = slices.DeleteFunc(m.Generations, func(g manifest.Generation) bool { return e.isExpired(g.ID) })
	m.HoldPinnedObjects(expired)
	m.ExpireGaps(e.Oldest.Base.Txid)
	m.Rewinds = slices.DeleteFunc(m.Rewinds, func(rewind manifest.Rewind) bool { return rewind.Base.Txid <= e.Oldest.Base.Txid })
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage manifest.Damage) bool {
		return e.isExpired(damage.Generation) ||
			slices.ContainsFunc(garbage.Archives, func(archive manifest.Archive) bool {
				return slices.Contains(listCopyKeys(archive), damage.Key)
			})
	})
	AdvanceHorizon(m, manifest.Horizon{Time: e.Oldest.Base.Time, Txid: e.Oldest.Base.Txid})
	return nil
}

func (e *Expiry) isExpired(generationID string) bool {
	return slices.ContainsFunc(e.expired, func(g manifest.Generation) bool { return g.ID == generationID })
}

// AdvanceHorizon raises m.Horizon to horizon. It never lowers it.
func AdvanceHorizon(m *manifest.Manifest, horizon manifest.Horizon) {
	m.Horizon = manifest.Horizon{Time: max(m.Horizon.Time, horizon.Time), Txid: max(m.Horizon.Txid, horizon.Txid)}
}
