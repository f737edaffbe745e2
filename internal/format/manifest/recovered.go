package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ListHeldTxids returns, in order, the pinned txids from first on that precede the history of m.
func (m *Manifest) ListHeldTxids(first chain.Txid) (txids []chain.Txid) {
	for _, pin := range m.Pins {
		if pin.Txid >= first && m.IsBeforeHistory(pin.Txid) {
			txids = append(txids, pin.Txid)
		}
	}
	slices.Sort(txids)
	return slices.Compact(txids)
}

// FindRecovered returns the element of Recovered that has a usable snapshot of txid.
func (m *Manifest) FindRecovered(txid chain.Txid) (Generation, bool) {
	for _, recovered := range slices.Backward(m.Recovered) {
		if recovered.Base.Txid == txid && m.HasUsableSnapshot(recovered) {
			return recovered, true
		}
	}
	return Generation{}, false
}

// AddRecovered is idempotent. It ignores a point that has expired and has no pin.
func (m *Manifest) AddRecovered(recovered Generation) {
	if !slices.ContainsFunc(m.Recovered, func(other Generation) bool { return other.ID == recovered.ID }) {
		m.Recovered = append(m.Recovered, recovered)
		m.pruneRecovered()
	}
}

// pruneRecovered follows an expiry or the removal of a pin. The orphan sweep finds the objects.
func (m *Manifest) pruneRecovered() {
	m.Recovered = slices.DeleteFunc(slices.Clone(m.Recovered), func(recovered Generation) bool {
		return m.IsBeforeHistory(recovered.Base.Txid) && !slices.Contains(m.ListHeldTxids(0), recovered.Base.Txid)
	})
}
