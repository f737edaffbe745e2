package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// StreamEnd is where a stream's published transactions of one tenant end. The zero value stands for none.
type StreamEnd struct {
	OwnershipEpoch uint64
	Head           chain.Position
	// ClosedTime is exceeded by the commit time of every transaction after Head.
	ClosedTime chain.Time
}

// Head is the end of a tenant's chain in the store, whether or not the objects that lead to it are intact.
type Head struct {
	Position chain.Position
	// ClosedTime is a time at or before which every commit is in the store.
	ClosedTime chain.Time
	// IsAheadOfStream is set if segments or a snapshot end after the owner's stream does, which lost
	// packs can cause. The stream cannot continue the chain in the same ownership epoch then.
	IsAheadOfStream bool
}

// FindHead returns the latest position that m and the stream of m.Owner record.
// It ignores an end that belongs to another ownership epoch.
func (m *Manifest) FindHead(end StreamEnd) Head {
	if end.OwnershipEpoch != m.Owner.Epoch {
		end = StreamEnd{}
	}
	head := Head{Position: m.Owner.Start}
	if end.Head.Txid > head.Position.Txid {
		head.Position = end.Head
	}
	if m.Compacted.Txid > head.Position.Txid {
		head.Position, head.IsAheadOfStream = m.Compacted, true
	}
	for index := range m.Generations {
		if generation := &m.Generations[index]; generation.Snapshot != nil && generation.Base.Txid > head.Position.Txid {
			head.Position, head.IsAheadOfStream = generation.Base, true
		}
	}
	// Commit times never decrease, but the next commit may have the same time as the head.
	head.ClosedTime = max(m.Owner.ClosedTime, end.ClosedTime, head.Position.Time-1)
	return head
}
