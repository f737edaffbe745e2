package manifest

import (
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/segment"
)

// ObjectKind names the role of a stored object.
type ObjectKind string

// The kinds of stored objects.
const (
	KindSnapshot ObjectKind = "snapshot"
	KindSegment  ObjectKind = "segment"
	KindPack     ObjectKind = "pack"
	KindArchive  ObjectKind = "archive"
)

// Damage describes a missing or corrupt object.
type Damage struct {
	Key        string       `json:"key"`
	Kind       ObjectKind   `json:"kind"`
	Code       failure.Code `json:"code"`
	Generation string       `json:"generation,omitempty"`
	// Range holds the transactions that cannot be read from a segment or pack.
	Range chain.Range `json:"range,omitzero"`
	// Skippable is set if Range.ToTxid and later txids restore without the damaged blocks.
	Skippable bool `json:"skippable,omitempty"`
}

// GetRange returns the transactions that are lost with both copies of a.
func (a Archive) GetRange() chain.Range {
	return chain.Range{FromTxid: a.Base.Txid, FromTime: a.Base.Time, ToTxid: a.Last.Txid, ToTime: a.Last.Time}
}

// Finding is a damaged object as a verification reports it.
type Finding struct {
	Key     string       `json:"key"`
	Code    failure.Code `json:"code"`
	Message string       `json:"message"`
}

// LostRange is a range of unrestorable transactions and the object that caused the loss.
type LostRange struct {
	chain.Range
	Generation string       `json:"generation"`
	Key        string       `json:"key"`
	Code       failure.Code `json:"code"`
}

// Err returns the object error that a restore of the range reports.
func (r LostRange) Err() error {
	return failure.Errorf(r.Code, "txids %d to %d of generation %s are lost: %s: %s",
		r.FromTxid, r.ToTxid, r.Generation, r.Code, r.Key).WithKey(r.Key)
}

// FindLostRange returns the lost range that contains txid.
func (m *Manifest) FindLostRange(txid chain.Txid) (LostRange, bool) {
	for _, lost := range m.Lost {
		if lost.FromTxid <= txid && txid <= lost.ToTxid {
			return lost, true
		}
	}
	return LostRange{}, false
}

// IsSnapshotDamaged reports whether the snapshot of generationID is marked as damaged.
func (m *Manifest) IsSnapshotDamaged(generationID string) bool {
	return slices.ContainsFunc(m.Damaged, func(damage Damage) bool {
		return damage.Kind == KindSnapshot && damage.Generation == generationID
	})
}

// IsKeyDamaged reports whether Damaged lists key.
func (m *Manifest) IsKeyDamaged(key string) bool {
	return slices.ContainsFunc(m.Damaged, func(damage Damage) bool { return damage.Key == key })
}

// IsSegmentDamaged reports whether Damaged lists any object of ref.
func (m *Manifest) IsSegmentDamaged(ref segment.Ref) bool {
	return slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return m.IsKeyDamaged(object.Key) })
}

// IsTailLost reports whether the transaction after Compacted is marked as damaged, with no database to repair from.
func (m *Manifest) IsTailLost() bool {
	return m.Protection() == Unrepairable &&
		slices.ContainsFunc(m.Damaged, func(damage Damage) bool { return damage.Range.FromTxid == m.Compacted.Txid+1 })
}

// FindLatestSnapshotIndex returns the index of the one of Generations whose snapshot the latest point restores from, or else 0.
func (m *Manifest) FindLatestSnapshotIndex() int {
	index, _ := m.findLatestSnapshot()
	return index
}

// HasLatestSnapshot is false if the path to the latest point starts in an archive or in a fork's source.
func (m *Manifest) HasLatestSnapshot() bool {
	_, isFound := m.findLatestSnapshot()
	return isFound
}

func (m *Manifest) findLatestSnapshot() (index int, isFound bool) {
	through := chain.Txid(math.MaxUint64)
	for index, generation := range slices.Backward(m.Generations) {
		if generation.Base.Txid <= through && m.HasUsableSnapshot(generation) {
			return index, true
		}
		through = generation.LimitPath(through)
	}
	return 0, false
}

// HasUsableSnapshot reports whether generation has a committed snapshot without a damage mark.
func (m *Manifest) HasUsableSnapshot(generation Generation) bool {
	return generation.Snapshot != nil && !generation.Superseded && !m.IsSnapshotDamaged(generation.ID)
}
