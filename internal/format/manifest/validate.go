package manifest

import (
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Validate checks the structural invariants on which restore relies.
func (m *Manifest) Validate() error {
	if err := m.validateChain(); err != nil {
		return fmt.Errorf("invalid manifest of tenant %s: %w", m.Tenant, err)
	}
	return nil
}

func (m *Manifest) validateChain() error {
	if m.IsDormant() && (m.GetState() != Deleted || m.Owner.Stream != chain.StreamID{} || m.Owner.Start != m.Compacted) {
		return errors.New("a dormant tenant is not deleted, names a stream, or has uncompacted transactions")
	}
	if m.IsTombstone() {
		if len(m.Generations)+len(m.Archives) > 0 || m.HasUnsharedPin() {
			return errors.New("an expired tenant has generations or unshared pins")
		}
		return nil
	}
	if !chain.IsValidPageSize(m.PageSize) {
		return fmt.Errorf("page_size %d is not a power of two from 512 to 65536", m.PageSize)
	}
	if err := validateGenerations(m.Generations); err != nil {
		return err
	}
	for index, generation := range m.Generations {
		expectedEnd := max(m.Compacted.Txid, generation.Base.Txid)
		if index+1 < len(m.Generations) {
			next := m.Generations[index+1]
			if expectedEnd = min(expectedEnd, next.Base.Txid); next.Reason == ReasonRewind {
				expectedEnd = next.Base.Txid - 1
			}
		}
		end := generation.End().Txid
		if end > expectedEnd || end < expectedEnd && !m.isGapRecorded(end+1) {
			return fmt.Errorf("generation %s ends at txid %d, expected %d", generation.ID, end, expectedEnd)
		}
	}
	return nil
}

// isGapRecorded reports whether recorded damage explains why no segment holds txid.
func (m *Manifest) isGapRecorded(txid chain.Txid) bool {
	for _, damage := range m.Damaged {
		if damage.Range.FromTxid <= txid && txid <= damage.Range.ToTxid {
			return true
		}
	}
	_, isLost := m.FindLostRange(txid)
	_, isRetired := m.FindGap(txid-1, txid)
	return isLost || isRetired
}

func validateGenerations(generations []Generation) error {
	if len(generations) == 0 {
		return errors.New("the list of generations is empty")
	}
	for index, generation := range generations {
		if err := validateSegments(generation); err != nil {
			return err
		}
		if index == 0 {
			continue
		}
		end, base := generations[index-1].End(), generation.Base
		switch {
		case generation.Parent == nil:
			return fmt.Errorf("generation %s has no parent", generation.ID)
		case base.Txid < end.Txid, base.Txid == end.Txid && base.Checksum != end.Checksum:
			return fmt.Errorf("generation %s starts at txid %d (checksum %s), but its parent ends at txid %d (checksum %s)",
				generation.ID, base.Txid, base.Checksum, end.Txid, end.Checksum)
		}
	}
	return nil
}

func validateSegments(generation Generation) error {
	previous := generation.Base.Txid
	for _, ref := range generation.Segments {
		if ref.FirstTxid != previous+1 || ref.Last.Txid < ref.FirstTxid || len(ref.Objects) == 0 {
			return fmt.Errorf("generation %s: segment of txids %d to %d with %d objects does not continue txid %d",
				generation.ID, ref.FirstTxid, ref.Last.Txid, len(ref.Objects), previous)
		}
		previous = ref.Last.Txid
	}
	return nil
}
