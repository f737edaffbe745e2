package published

import (
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Status is the state of a tenant's backup.
type Status struct {
	// BackupTxid is the published position, and BackupTime the latest restorable time.
	BackupTxid chain.Txid
	BackupTime chain.Time
	Generation string
	// Restorable and Lost do not overlap. A txid whose repair is under way is in neither, unless it was lost before.
	Restorable []chain.Range
	Lost       []chain.Range
	// VerifiedAt is zero before the first restore verification.
	VerifiedAt chain.Time
	// Protected is false from the discovery of damage until the repair's snapshot is committed.
	Protected bool
	// SnapshotPendingSince is the creation time of the oldest generation whose snapshot is pending, or zero.
	SnapshotPendingSince chain.Time
}

// GetStatus returns the state of the backup.
func (p *Position) GetStatus() Status {
	state, m := p.advance()
	_, isLost := m.FindLostRange(state.txid)
	status := Status{
		BackupTxid: state.txid, BackupTime: state.time, VerifiedAt: m.Verification.VerifiedAt,
		Protected:  m.Protection() == manifest.Protected && !state.isStopped() && !isLost,
		Restorable: listRestorable(m, state), Lost: listLost(m, state, p.Chain.FindHead(m)),
	}
	for _, generation := range m.Generations {
		if status.Generation = generation.ID; generation.IsPending() && status.SnapshotPendingSince == 0 {
			status.SnapshotPendingSince = generation.CreatedAt
		}
	}
	return status
}

// IsRestorable reports whether the published position has reached txid, and has no known damage on its path.
// If it is lost and no repair is possible, the error names the damaged object.
func (p *Position) IsRestorable(txid chain.Txid) (bool, error) {
	state, m := p.advance()
	if state.txid < txid || (state.isSuspended() && !m.IsTombstone()) {
		return false, nil
	}
	if lost, ok := m.FindLostRange(state.txid); ok && m.Protection() == manifest.Unrepairable {
		return false, lost.Err()
	}
	ranges := listRestorable(m, state)
	return m.IsTombstone() || (!state.hasPendingDamage && len(ranges) > 0 && ranges[len(ranges)-1].ToTxid == state.txid), nil
}

// ListRecordedRanges is Status.Restorable with the points that unrecorded damage may affect. A verification restores those.
func (p *Position) ListRecordedRanges() []chain.Range {
	state, m := p.advance()
	state.suspect, state.affected, state.affectedHistory = nil, nil, nil
	return listRestorable(m, state)
}

func listRestorable(m *manifest.Manifest, state positionState) []chain.Range {
	excluded := slices.Concat(m.Lost, state.suspect, state.affected)
	for _, affected := range state.affectedHistory {
		// A range that was computed during a repair extends to the head of that time.
		if m.Protection() == manifest.Protected && !m.IsTombstone() {
			if first := m.Generations[m.FindLatestPathIndex()]; m.HasLatestSnapshot() && affected.ToTxid >= first.Base.Txid {
				if affected.FromTxid >= first.Base.Txid {
					continue
				}
				affected.ToTxid, affected.ToTime = first.Base.Txid-1, max(affected.FromTime, first.Base.Time-1)
			}
		}
		excluded = append(excluded, affected)
	}
	if _, isListed := m.FindLostRange(state.txid); m.Protection() == manifest.Unrepairable && !isListed {
		// The latest point failed to restore, and no verification has located the damage yet.
		base := m.Generations[m.FindLatestSnapshotIndex()].Base
		excluded = append(excluded, manifest.LostRange{Range: chain.Range{
			FromTxid: base.Txid, FromTime: base.Time, ToTxid: state.txid, ToTime: state.time,
		}})
	}
	if m.IsBaseUnderRepair() {
		excluded = append(excluded, findRangeThroughSource(m, state)...)
	}
	return verify.ListRestorableRanges(m, excluded, state.txid, state.time)
}

// findRangeThroughSource returns the points of the fork m that precede its first usable snapshot, if there are any.
func findRangeThroughSource(m *manifest.Manifest, state positionState) []manifest.LostRange {
	base, next := m.Generations[0].Base, chain.Position{Txid: state.txid + 1, Time: state.time + 1}
	if index := slices.IndexFunc(m.Generations, m.HasUsableSnapshot); index >= 0 {
		next = m.Generations[index].Base
	}
	if next.Txid <= base.Txid {
		return nil
	}
	return []manifest.LostRange{{Range: chain.Range{
		FromTxid: base.Txid, FromTime: base.Time, ToTxid: next.Txid - 1, ToTime: next.Time - 1,
	}}}
}

// listLost leaves out what the pending snapshot of a repair will make restorable. A txid that was
// listed before the repair started stays listed until that snapshot is committed, since the repair can fail.
func listLost(m *manifest.Manifest, state positionState, head manifest.Head) (ranges []chain.Range) {
	repair := m.RepairGeneration()
	for _, lost := range m.Lost {
		if repair != nil && lost.ToTxid >= max(repair.Base.Txid, m.Hold.ListedLossEnd) {
			end := repair.Base
			if m.Hold.ListedLossEnd > end.Txid {
				end.Txid, end.Time = m.Hold.ListedLossEnd, end.Time+1
			}
			if lost.FromTxid >= end.Txid {
				continue
			}
			lost.ToTxid, lost.ToTime = end.Txid-1, max(lost.FromTime, end.Time-1)
		}
		if lost.ToTxid >= head.Position.Txid {
			// Every time after the last commit selects that commit.
			lost.ToTime = max(lost.ToTime, head.ClosedTime, state.time)
		}
		if lost.ToTxid >= m.Horizon.Txid {
			ranges = append(ranges, lost.Range)
		}
	}
	return ranges
}
