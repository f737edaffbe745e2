package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// Protection says whether new commits have an intact path from a snapshot, as far as is known.
type Protection int

const (
	// Protected means that no damage to the latest point is recorded. It is no proof that there is none.
	Protected Protection = iota
	// Repairing means that damage was found, and that the snapshot of RepairGeneration is pending.
	Repairing
	// Unrepairable means that the latest point is damaged and that the owner has no database to repair it from.
	Unrepairable
)

func (p Protection) String() string { return [...]string{"protected", "repairing", "unrepairable"}[p] }

// Hold is the published position, frozen while the tenant is not Protected.
type Hold struct {
	Txid chain.Txid `json:"txid"`
	Time chain.Time `json:"time"`
	// Generation is the stored form of Protection and RepairGeneration. Use those instead.
	Generation string `json:"generation"`
	// ListedLossEnd is the txid after the last one that was listed as lost before the repair started, or zero.
	ListedLossEnd chain.Txid `json:"listed_loss_end,omitempty"`
}

// Protection returns the recorded state of the chain.
func (m *Manifest) Protection() Protection {
	switch {
	case m.Hold == nil:
		return Protected
	case m.Hold.Generation == "":
		return Unrepairable
	}
	return Repairing
}

// RepairGeneration returns the generation whose snapshot ends the repair. It is nil unless m is Repairing.
func (m *Manifest) RepairGeneration() *Generation {
	if m.Protection() != Repairing {
		return nil
	}
	return m.FindGeneration(m.Hold.Generation)
}

// MarkProtected lets the published position advance again.
func (m *Manifest) MarkProtected() {
	if pending := m.PendingDamage; pending != nil && m.Hold != nil {
		pending.Txid, pending.Time = max(pending.Txid, m.Hold.Txid), max(pending.Time, m.Hold.Time)
	}
	m.Hold = nil
}

// MarkRepairing freezes the published position at txid and time until generationID has its snapshot.
// Call it before m.Lost includes the damage that starts the repair.
func (m *Manifest) MarkRepairing(txid chain.Txid, time chain.Time, generationID string) {
	hold := &Hold{Txid: txid, Time: time, Generation: generationID}
	if m.Protection() == Repairing {
		hold.ListedLossEnd = m.Hold.ListedLossEnd
	} else if len(m.Lost) > 0 {
		hold.ListedLossEnd = m.Lost[len(m.Lost)-1].ToTxid + 1
	}
	m.Hold = hold
}

// MarkUnrepairable freezes the published position at txid and time until a repair becomes possible.
func (m *Manifest) MarkUnrepairable(txid chain.Txid, time chain.Time) {
	m.Hold = &Hold{Txid: txid, Time: time}
}
