package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// PendingDamage is damage that the owner has met, and that no verification has repaired or marked yet.
type PendingDamage struct {
	// Txid and Time are the published position, which holds until that verification ends.
	Txid chain.Txid `json:"txid"`
	Time chain.Time `json:"time"`
	// Keys, ascending, are the damaged objects. Those of a fork may be an ancestor's.
	Keys []string `json:"keys"`
	// Affected lists the transactions that may need those objects.
	Affected []LostRange `json:"affected,omitempty"`
	// IsHistoryOnly is set if the latest point needs none of Keys. The position then does not hold. It needs format 5.
	IsHistoryOnly bool `json:"history_only,omitempty"`
}
