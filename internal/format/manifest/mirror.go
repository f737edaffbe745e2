package manifest

import (
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
)

// MirrorState marks a manifest that `store mirror` has written. Only mirrored pieces continue such a manifest.
type MirrorState struct {
	// StoreEpoch is that of the source's cluster record. A process of an earlier epoch does not replace the manifest.
	StoreEpoch uint64 `json:"store_epoch"`
	// Source is the version of the source's manifest. It is zero in a fence, which precedes a tenant's first copy.
	Source Version `json:"source,omitzero"`
	// Streams, oldest owner first, are those whose mirrored pieces may continue the manifest.
	Streams []chain.StreamID `json:"streams,omitempty"`
	// Branches, oldest first, are former mirrored manifests with points that the source has lost.
	Branches []Branch `json:"branches,omitempty"`
	// Scrub is the last complete read of the tenant's objects in the mirror, or else their first copy.
	Scrub MirrorScrub `json:"scrub,omitzero"`
	// HasMissedAnnouncement is set for a followed tenant until a later manifest, which the source has announced, is readable.
	HasMissedAnnouncement bool `json:"missed_announcement,omitempty"`
	// Unreached is set only in the branch that `cluster recover` has made of a shortened tenant. No process rewrites that.
	Unreached *Unreached `json:"unreached,omitempty"`
}

// Unreached marks the branch from which a Gap behind an unusable object is filled.
// The SkippedData of the branch has the uncompacted transactions that the recovery could read.
type Unreached struct {
	// Recovery is the stream in Gap.FormerStreams.
	Recovery chain.StreamID `json:"recovery"`
	// Pieces locates the uncompacted transactions that it could not read.
	Pieces []mirrorindex.Piece `json:"pieces,omitempty"`
}

// MayLackPeriods reports whether the mirrored commits after m.Compacted may follow a SourcePeriod that m does not have.
func (m *Manifest) MayLackPeriods() bool {
	return m.IsFollowing() && m.Mirror != nil && m.Mirror.HasMissedAnnouncement
}

// MirrorScrub is the result of a scrub of a mirrored tenant.
type MirrorScrub struct {
	StartedAt chain.Time `json:"started_at"`
	// DamagedObjectCount counts the objects that the source could not replace.
	DamagedObjectCount int `json:"damaged_object_count,omitempty"`
}

// Branch identifies a former mirrored manifest, whose objects stay until Last has expired.
type Branch struct {
	Revision uint64         `json:"revision"`
	Last     chain.Position `json:"last"`
}

// HasExpired reports whether the horizon and the generations of m have passed each point of b, and each gap that b may fill.
func (b Branch) HasExpired(m *Manifest) bool {
	mayFillGap := slices.ContainsFunc(m.Gaps, func(gap Gap) bool {
		_, isIncomplete := gap.FindUnrecoveredRange()
		return isIncomplete && gap.IsBehindUnusableObject() && b.Last.Txid < gap.Base.Txid && m.Horizon.Time <= gap.Base.Time
	})
	return m.IsTombstone() || !mayFillGap && b.Last.Time < m.Horizon.Time && b.Last.Txid < max(m.OldestBase().Txid, m.Horizon.Txid)
}

// ListBranches returns the branches that m has inherited, and then those of its mirror.
func (m *Manifest) ListBranches() []Branch {
	if m.Mirror == nil {
		return m.Branches
	}
	return slices.Concat(m.Branches, m.Mirror.Branches)
}

// RestrictsAccessOf reports whether m has other revocations than previous, or a deletion or a change of its source that previous lacks.
func (m *Manifest) RestrictsAccessOf(previous *Manifest) bool {
	return m.IsDeleted() && !previous.IsDeleted() || m.HasLaterSourceThan(previous) ||
		m.Tokens.Epoch != previous.Tokens.Epoch || !maps.Equal(m.Tokens.Revoked, previous.Tokens.Revoked)
}

// CopyRestrictions gives m what RestrictsAccessOf compares, and every field that explains a deletion.
func (m *Manifest) CopyRestrictions(later *Manifest) {
	if later.HasLaterSourceThan(m) {
		m.Source = later.Source
	}
	if m.Tokens = later.Tokens; later.IsDeleted() && !m.IsDeleted() {
		// A tombstone may not state that the tenant has held its name, which a live one without PendingName does.
		m.HasHeldName = later.HasHeldName || later.IsTombstone() && m.PendingName == nil
		m.DeletedAt, m.PendingName, m.Retention = later.DeletedAt, later.PendingName, later.Retention
		m.IsCreationAborted = later.IsCreationAborted
	}
}

// GetReplayedGeneration returns the current generation. One that shares the snapshot of
// its predecessor is joined with that, so that the result has all that its end replays.
func (m *Manifest) GetReplayedGeneration() Generation {
	index := len(m.Generations) - 1
	joined := m.Generations[index]
	for ; index > 0 && joined.IsShared; index-- {
		laterSegments := joined.Segments
		joined = m.Generations[index-1]
		joined.Segments = slices.Concat(joined.Segments, laterSegments)
	}
	return joined
}

// EndHistoryAt makes m end at last, which is the base of a generation or the end of a segment, and
// independent of every stream. closedTime is exceeded by the commit time of every later transaction.
func (m *Manifest) EndHistoryAt(last chain.Position, closedTime chain.Time) {
	var removedIDs []string
	m.Generations = slices.DeleteFunc(m.Generations, func(generation Generation) bool {
		if generation.Base.Txid > last.Txid {
			removedIDs = append(removedIDs, generation.ID)
		}
		return generation.Base.Txid > last.Txid
	})
	if current := m.CurrentGeneration(); current != nil {
		for len(current.Segments) > 0 && current.End().Txid > last.Txid {
			current.Segments = current.Segments[:len(current.Segments)-1]
		}
	}
	if m.Lineage != nil {
		m.Lineage.truncate(last.Txid)
	}
	m.Gaps = slices.DeleteFunc(m.Gaps, func(gap Gap) bool { return gap.Base.Txid > last.Txid })
	m.Rewinds = slices.DeleteFunc(m.Rewinds, func(rewind Rewind) bool { return rewind.Base.Txid > last.Txid })
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage Damage) bool {
		return damage.Range.FromTxid > last.Txid || slices.Contains(removedIDs, damage.Generation)
	})
	m.Lost = slices.DeleteFunc(m.Lost, func(lost LostRange) bool { return lost.FromTxid > last.Txid })
	m.Compacted, m.Owner.Start, m.Owner.ClosedTime = last, last, closedTime
	m.FormerOwners, m.SkippedData.Owners, m.Standby, m.PlacedUntil = nil, nil, "", 0
	m.Hold, m.PendingDamage = nil, nil
}

// FindNeededParent returns the point of another tenant that m, or one of its own forks, still reads.
func (m *Manifest) FindNeededParent() (Parent, bool) {
	switch {
	case m.HoldsForkBase():
		return *m.Held[0].Parent, true
	case m.DependsOnSource():
		index := slices.IndexFunc(m.Generations, func(g Generation) bool { return g.IsForkBase(m.Tenant) })
		return *m.Generations[index].Parent, true
	}
	return Parent{}, false
}
