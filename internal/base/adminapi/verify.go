package adminapi

import "bilberry.dev/bilberry/internal/base/chain"

// VerifyRequest selects what a verification checks. The zero value checks every retained object.
type VerifyRequest struct {
	// FromTxid and ToTxid limit the check to what those txids, and the latest one, restore from.
	FromTxid *chain.Txid `json:"from_txid,omitempty"`
	ToTxid   *chain.Txid `json:"to_txid,omitempty"`
	// Manifest is a stored copy of the tenant's manifest, whose segments may hold txids that accept-loss has retired.
	Manifest []byte `json:"manifest,omitempty"`
}
