package manifest

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// ReasonAcceptedLoss is the reason of the generation that follows a Gap.
const ReasonAcceptedLoss = "accepted_loss"

// GapTxidCount is how far the txid after an accepted loss exceeds the last one in the store.
//
// An owner keeps every transaction above Manifest.Compacted in its log, where each takes more than
// 32 bytes, so a lost txid could reach this distance only with over 32 TB of log. Txids stay below
// 2^53, which JSON numbers represent exactly, for 9,000 losses.
const GapTxidCount chain.Txid = 1e12

// SuccessorGapTxidCount is that distance if Ownership.HasUnknownSuccessor is set. The successor may have
// accepted up to 9 losses, of which the store shows none.
const SuccessorGapTxidCount chain.Txid = 1e13

// RecoveryGapTxidCount is that distance after `cluster recover`. The original cluster may have accepted
// up to 99 losses of which the copy shows none.
const RecoveryGapTxidCount chain.Txid = 1e14

// Gap is the txids and times that an accepted loss retires. They never identify another state.
type Gap struct {
	// Parent is the last surviving state. Base is the same database under the first txid and time after the gap.
	Parent chain.Position `json:"parent"`
	Base   chain.Position `json:"base"`
	// FromTime is the first time at which a commit may be lost.
	FromTime chain.Time `json:"from_time"`
	// Generation is the one that holds Parent.
	Generation string `json:"generation"`
	// Key is the first pack that the lost log lacks. After `cluster recover` it is the unusable object
	// before which the tenant ends, or else the manifest's own key.
	Key string `json:"key"`
	// Distance, if not zero, replaces GapTxidCount. It is SuccessorGapTxidCount, or that of `cluster recover`.
	Distance chain.Txid `json:"distance,omitempty"`
	// Recovered, if set, is the last of the published transactions after Parent that segments hold again.
	// They restore, but Base does not follow from them.
	Recovered chain.Position `json:"recovered,omitzero"`
	// FormerStreams, besides the stream of Key, have packs with the published transactions after Parent.
	// After `cluster recover` it has only the recovery's stream, which identifies their branch. See Unreached.
	FormerStreams []chain.StreamID `json:"former_streams,omitempty"`
	// ClosedTime is that of the last of those transactions.
	ClosedTime chain.Time `json:"closed_time,omitzero"`
}

// NewGap returns the gap after lastIntact, in a chain that ends at head and of whose lost commits none is after endTime.
func NewGap(lastIntact chain.Position, head Head, endTime chain.Time, key string) Gap {
	gap := Gap{Parent: lastIntact, Base: lastIntact, FromTime: lastIntact.Time + 1, Key: key}
	if lastIntact.Txid == head.Position.Txid {
		gap.FromTime = max(gap.FromTime, head.ClosedTime+1)
	}
	gap.Base.Txid = head.Position.Txid + GapTxidCount
	gap.Base.Time = max(endTime, gap.FromTime, head.ClosedTime, head.Position.Time) + 1
	return gap
}

// SkipSuccessorTxids extends a result of NewGap beyond the txids of an unknown successor.
func (g *Gap) SkipSuccessorTxids() {
	g.Base.Txid, g.Distance = g.Base.Txid-GapTxidCount+SuccessorGapTxidCount, SuccessorGapTxidCount
}

// RecordPublication stores what the recovery of the gap's published txids needs from m, whose chain ends at head.
func (g *Gap) RecordPublication(m *Manifest, head Head) {
	if g.Parent.Txid == head.Position.Txid {
		return
	}
	g.ClosedTime = head.ClosedTime
	for _, owner := range m.FormerOwners {
		if owner.Stream != m.Owner.Stream && !slices.Contains(g.FormerStreams, owner.Stream) {
			g.FormerStreams = append(g.FormerStreams, owner.Stream)
		}
	}
}

// ContainsTxid reports whether txid is retired.
func (g Gap) ContainsTxid(txid chain.Txid) bool { return g.Parent.Txid < txid && txid < g.Base.Txid }

// IsOfRecovery reports whether `cluster recover` has made the gap.
func (g Gap) IsOfRecovery() bool { return g.Distance != 0 && g.Distance != SuccessorGapTxidCount }

// IsBehindUnusableObject reports whether `cluster recover` has ended the tenant before the object at Key.
func (g Gap) IsBehindUnusableObject() bool { return g.IsOfRecovery() && len(g.FormerStreams) > 0 }

// GetLastRestorable returns the last position before the gap's lost txids.
func (g Gap) GetLastRestorable() chain.Position { return cmp.Or(g.Recovered, g.Parent) }

// FindUnrecoveredRange returns the lost txids that a stream had published, and bounds of their times.
func (g Gap) FindUnrecoveredRange() (unrecovered chain.Range, exists bool) {
	unrecovered = g.ToLostRange().Range
	unrecovered.ToTxid = g.Base.Txid - cmp.Or(g.Distance, GapTxidCount)
	return unrecovered, unrecovered.FromTxid <= unrecovered.ToTxid
}

// RecoverGap records that segments hold the transactions of a gap through last.
func (m *Manifest) RecoverGap(last chain.Position) {
	for index := range m.Gaps {
		if gap := &m.Gaps[index]; gap.ContainsTxid(last.Txid) {
			gap.Recovered, gap.FromTime = last, last.Time+1
			if _, isIncomplete := gap.FindUnrecoveredRange(); !isIncomplete {
				gap.FromTime = max(gap.FromTime, min(gap.ClosedTime+1, gap.Base.Time-1))
			}
		}
	}
}

// ToLostRange returns the gap as Manifest.Lost lists it.
func (g Gap) ToLostRange() LostRange {
	return LostRange{
		Range:      chain.Range{FromTxid: g.GetLastRestorable().Txid + 1, ToTxid: g.Base.Txid - 1, FromTime: g.FromTime, ToTime: g.Base.Time - 1},
		Generation: g.Generation, Key: g.Key, Code: failure.ObjectMissing,
	}
}

// Err returns the error that a restore of a point in the gap reports.
func (g Gap) Err() error {
	lost, cause := g.ToLostRange(), "the loss of the log from pack "+g.Key+" on was accepted"
	if _, isIncomplete := g.FindUnrecoveredRange(); isIncomplete && g.IsBehindUnusableObject() {
		cause = "the cluster was recovered while " + g.Key + " was missing, corrupt or unreadable; put it back, and verify the tenant"
	} else if g.IsOfRecovery() {
		cause = "the cluster was recovered from a mirror or copy that lacks them"
	}
	return failure.Errorf(lost.Code, "txids %d to %d of generation %s, and the times from %s to %s, are lost: "+
		"%s; txid %d is the last that survived, and continues as txid %d",
		lost.FromTxid, lost.ToTxid, g.Generation, lost.FromTime, lost.ToTime, cause, g.Parent.Txid, g.Base.Txid).WithKey(g.Key)
}

// ExpireGaps removes the gaps whose base is at or before oldestTxid. The lineage keeps their links for marks.
func (m *Manifest) ExpireGaps(oldestTxid chain.Txid) {
	if m.Lineage != nil {
		m.Lineage.AdvanceTo(m.Compacted.Txid, m.Gaps)
	}
	m.Gaps = slices.DeleteFunc(m.Gaps, func(gap Gap) bool { return gap.Base.Txid <= oldestTxid })
}

// FindGap returns the first gap that has a txid above after and at or below through.
func (m *Manifest) FindGap(after, through chain.Txid) (Gap, bool) {
	for _, gap := range m.Gaps {
		if max(after, gap.Parent.Txid) < min(through, gap.Base.Txid-1) {
			return gap, true
		}
	}
	return Gap{}, false
}

// FindCrossedGap is FindGap, except for a gap in which through has been recovered.
func (m *Manifest) FindCrossedGap(after, through chain.Txid) (Gap, bool) {
	gap, ok := m.FindGap(after, through)
	return gap, ok && through > gap.Recovered.Txid
}

// SkipGaps returns position, or the base after the gaps that directly follow or contain it.
func (m *Manifest) SkipGaps(position chain.Position) chain.Position {
	for _, gap := range m.Gaps {
		if position.Txid == gap.Parent.Txid || gap.ContainsTxid(position.Txid) {
			position = gap.Base
		}
	}
	return position
}

// IsWrittenAfter reports whether the owner has changed m in a later epoch of its stream than streamEpoch.
// An owner adds the gap of a loss before any other change, so that loss then needs none.
func (m *Manifest) IsWrittenAfter(streamEpoch uint64) bool {
	return m.Writer.OwnershipEpoch == m.Owner.Epoch && m.Writer.StreamEpoch > streamEpoch
}

// AddGap continues the chain after gap, which the loss of streamEpoch of the owner's stream caused,
// in a new generation and ownership epoch. The caller recomputes m.Lost.
func (m *Manifest) AddGap(gap Gap, streamEpoch uint64, generationID string, now chain.Time) {
	lastIntact := gap.Parent
	for index := range m.Generations {
		if generation := &m.Generations[index]; generation.Base.Txid <= lastIntact.Txid {
			gap.Generation = generation.ID
		} else {
			generation.Superseded = true
		}
	}
	m.Gaps = append(m.Gaps, gap)
	m.Damaged = slices.DeleteFunc(m.Damaged, func(damage Damage) bool { return damage.Range.FromTxid > lastIntact.Txid })
	m.Generations = append(m.Generations, Generation{
		ID: generationID, Parent: new(m.NewParent(gap.Generation, lastIntact)), Reason: ReasonAcceptedLoss, CreatedAt: now, Base: gap.Base,
	})
	if m.Compacted = m.SkipGaps(m.Compacted); m.Compacted == gap.Base {
		m.FormerOwners = nil
	} else {
		m.FormerOwners = append(m.FormerOwners, m.Owner)
	}
	m.Owner = Ownership{Stream: m.Owner.Stream, Epoch: m.Owner.Epoch + 1, Start: gap.Base, ClosedTime: gap.Base.Time}
	m.Writer = Incarnation{OwnershipEpoch: m.Owner.Epoch, StreamEpoch: streamEpoch + 1}
	if m.PendingName != nil && m.PendingName.Txid >= lastIntact.Txid {
		m.PendingName.Txid = gap.Base.Txid
	}
	switch m.Protection() {
	case Protected:
	case Repairing:
		if !m.IsSnapshotPending(m.Hold.Generation) {
			m.MarkRepairing(m.Hold.Txid, m.Hold.Time, generationID)
		}
	case Unrepairable:
		m.MarkUnrepairable(gap.Base.Txid, gap.Base.Time)
	}
}
