package manifest

import (
	"path"
	"reflect"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

// Pin keeps Txid restorable for as long as the tenant Fork depends on it, or until its Mark expires.
type Pin struct {
	Fork      chain.TenantID `json:"fork,omitzero"`
	Txid      chain.Txid     `json:"txid"`
	CreatedAt chain.Time     `json:"created_at"`
	// IsForkCreated is set once the fork's manifest has been seen. Its absence is damage from then on.
	IsForkCreated bool `json:"fork_created,omitempty"`
	// ForkLostAt, if not zero, is since when the fork's manifest has had no intact copy.
	ForkLostAt chain.Time `json:"fork_lost_at,omitempty"`
	// IsShared is set if the fork takes no snapshot. Other pins are brief, and delay expiry.
	// This one lasts for days, so expiry goes on and moves what it needs to Manifest.Held.
	IsShared bool `json:"shared,omitempty"`
	// IsPathDamaged is set once Manifest.Held, or the source below it, is known to be damaged. The fork is then notified.
	// For a mark it stands only for damage in the source, and is cleared once the mark restores again.
	IsPathDamaged bool `json:"path_damaged,omitempty"`
	Mark          Mark `json:"mark,omitzero"`
}

// HasPin reports whether txid is pinned for fork.
func (m *Manifest) HasPin(fork chain.TenantID, txid chain.Txid) bool {
	return slices.ContainsFunc(m.Pins, func(pin Pin) bool { return pin.Fork == fork && pin.Txid == txid })
}

// HasUnsharedPin reports whether a pin delays the expiry of the tenant.
func (m *Manifest) HasUnsharedPin() bool {
	return slices.ContainsFunc(m.Pins, func(pin Pin) bool { return !pin.IsShared })
}

// IsBeforeHistory reports whether the generations of txid have expired, so that only Held can lead to it.
func (m *Manifest) IsBeforeHistory(txid chain.Txid) bool {
	return m.IsTombstone() || txid < m.OldestBase().Txid
}

// SelectHistoryOf returns the manifest through which a fork or a mark reads the pinned txid.
func (m *Manifest) SelectHistoryOf(txid chain.Txid) *Manifest {
	if len(m.Held) == 0 || !m.IsBeforeHistory(txid) {
		return m
	}
	return &Manifest{
		Tenant: m.Tenant, Name: m.Name, PageSize: m.PageSize, Owner: m.Owner, Compacted: m.Compacted, Generations: m.Held,
		Recovered: m.Recovered,
	}
}

// GetPrecedingTxid returns the txid under which earlier generations hold the base of g.
func (g Generation) GetPrecedingTxid() chain.Txid {
	if g.Reason == ReasonAcceptedLoss || g.Reason == ReasonRewind {
		return g.Parent.Txid
	}
	return g.Base.Txid
}

// HoldPinnedObjects adds to Held what pins need of expired, the generations that have just been
// removed from m. Call it before their damage marks are dropped.
func (m *Manifest) HoldPinnedObjects(expired []Generation) {
	m.Held = m.selectPinnedObjects(slices.Concat(m.Held, expired))
	m.pruneRecovered()
}

// ReleaseHeldObjects follows the removal of pins. The collector skips what stays in Held.
func (m *Manifest) ReleaseHeldObjects(now chain.Time) {
	m.pruneRecovered()
	if held := m.selectPinnedObjects(m.Held); !reflect.DeepEqual(held, m.Held) {
		m.AddGarbage(Garbage{Generations: m.Held}, now)
		m.Held = held
	}
}

// ListHeldWithoutPath returns the held generations whose snapshot is the only path to their
// base, and would not be with the generations of earlier, which include those of Held.
func (m *Manifest) ListHeldWithoutPath(earlier []Generation) []Generation {
	return slices.DeleteFunc(slices.Clone(m.Held), func(held Generation) bool {
		return !m.HasUsableSnapshot(held) || !reachesBase(earlier, held) || reachesBase(m.Held, held)
	})
}

// ListHeldSegments returns the segments of Held for whose first and last txid isSelected is true.
func (m *Manifest) ListHeldSegments(isSelected func(first, last chain.Txid) bool) (segments []segment.Ref) {
	for _, generation := range m.Held {
		for _, ref := range generation.Segments {
			if isSelected(ref.FirstTxid, ref.Last.Txid) {
				segments = append(segments, ref)
			}
		}
	}
	return segments
}

// IsHeldSegmentDamaged reports whether DamagedHeldKeys has an object of ref.
func (m *Manifest) IsHeldSegmentDamaged(ref segment.Ref) bool {
	return slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return slices.Contains(m.DamagedHeldKeys, object.Key) })
}

// AddDamagedHeldKeys adds to DamagedHeldKeys the keys of marks that belong to a segment of Held.
func (m *Manifest) AddDamagedHeldKeys(marks []Damage) {
	keys := slices.Clone(m.DamagedHeldKeys)
	for _, ref := range m.ListHeldSegments(func(_, _ chain.Txid) bool { return true }) {
		for _, object := range ref.Objects {
			if slices.ContainsFunc(marks, func(mark Damage) bool { return mark.Key == object.Key }) {
				keys = append(keys, object.Key)
			}
		}
	}
	slices.Sort(keys)
	m.DamagedHeldKeys = slices.Compact(keys)
}

// isHeldSnapshotDamaged reports whether DamagedHeldKeys has an object of the snapshot of generation.
func (m *Manifest) isHeldSnapshotDamaged(generation Generation) bool {
	directory := generation.GetSnapshotDirectory()
	return slices.ContainsFunc(m.DamagedHeldKeys, func(key string) bool { return path.Dir(key) == directory })
}

// HasHeldPath reports whether m lists a path without known damage to txid, which is pinned and before its history.
// It trusts a snapshot that only DamagedHeldKeys lists, because a mirror may have that intact. IsPinDamaged does not.
func (m *Manifest) HasHeldPath(txid chain.Txid) bool {
	_, hasPath := m.findHeldPathStart(txid, func(Generation) bool { return false })
	return hasPath
}

// IsHeldThroughSource reports whether the held path to txid starts in the source of the fork m.
func (m *Manifest) IsHeldThroughSource(txid chain.Txid) bool {
	start, hasPath := m.findHeldPathStart(txid, m.isHeldSnapshotDamaged)
	return hasPath && start.Snapshot == nil
}

// findHeldPathStart returns the generation from whose snapshot or source txid restores without known damage.
func (m *Manifest) findHeldPathStart(txid chain.Txid, isSnapshotDamaged func(Generation) bool) (start Generation, hasPath bool) {
	if recovered, isRecovered := m.FindRecovered(txid); isRecovered && !isSnapshotDamaged(recovered) {
		return recovered, true
	}
	through := txid
	isNeededAndDamaged := func(ref segment.Ref) bool { return ref.FirstTxid <= through && m.IsHeldSegmentDamaged(ref) }
	for _, generation := range slices.Backward(m.Held) {
		switch {
		case generation.Base.Txid > through:
			continue
		case generation.End().Txid < through || slices.ContainsFunc(generation.Segments, isNeededAndDamaged):
			return Generation{}, false
		case m.HasUsableSnapshot(generation) && !isSnapshotDamaged(generation),
			generation.IsForkBase(m.Tenant) && generation.Snapshot == nil && !generation.Superseded:
			return generation, true
		}
		through = generation.GetPrecedingTxid()
	}
	return Generation{}, false
}

// EndsAtBaseOf reports whether the segments of generations lead to the base of next.
func EndsAtBaseOf(generations []Generation, next Generation) bool {
	txid := next.GetPrecedingTxid()
	for _, generation := range slices.Backward(generations) {
		if generation.Base.Txid <= txid {
			return generation.End().Txid >= txid
		}
	}
	return false
}

func reachesBase(generations []Generation, next Generation) bool {
	index := slices.IndexFunc(generations, func(g Generation) bool { return g.ID == next.ID })
	return index > 0 && EndsAtBaseOf(generations[:index], next)
}

// BypassHeldSnapshot stops relying on the snapshot of generationID, and holds the path to its base
// that earlier has. earlier includes the generations of Held, and none of its objects is deleted yet.
func (m *Manifest) BypassHeldSnapshot(generationID string, earlier []Generation) {
	earlier = slices.Clone(earlier)
	for index := range earlier {
		earlier[index].Superseded = earlier[index].Superseded || earlier[index].ID == generationID
	}
	m.Held = m.selectPinnedObjects(earlier)
}

// selectPinnedObjects returns, for each pin before the history of m, the nearest usable
// snapshot among generations and the segments that lead from it to the pin.
func (m *Manifest) selectPinnedObjects(generations []Generation) (selected []Generation) {
	lastNeededTxids := map[int]chain.Txid{}
	for _, pin := range m.Pins {
		if !m.IsBeforeHistory(pin.Txid) {
			continue
		}
		through := pin.Txid
		for index, generation := range slices.Backward(generations) {
			if generation.Base.Txid > through {
				continue
			}
			lastNeededTxids[index], through = max(lastNeededTxids[index], through), generation.GetPrecedingTxid()
			if m.HasUsableSnapshot(generation) {
				break
			}
		}
	}
	for index, generation := range generations {
		if through, isNeeded := lastNeededTxids[index]; isNeeded {
			selected = append(selected, m.trimGeneration(generation, through))
		}
	}
	return selected
}

func (m *Manifest) trimGeneration(generation Generation, through chain.Txid) Generation {
	var segments []segment.Ref
	for _, ref := range generation.Segments {
		if ref.FirstTxid <= through {
			segments = append(segments, ref)
		}
	}
	// A damaged snapshot stays, because its other chunks may have the only copies of a fork's pages.
	generation.Segments, generation.Superseded = segments, generation.Superseded || m.IsSnapshotDamaged(generation.ID)
	return generation
}
