// Package segment encodes runs of one tenant's transactions.
package segment

import "bilberry.dev/bilberry/internal/chain"

// Ref references a stored segment: the whole transactions FirstTxid to Last.Txid.
type Ref struct {
	Level     int            `json:"level"`
	FirstTxid chain.Txid     `json:"first_txid"`
	FirstTime chain.Time     `json:"first_time"`
	Last      chain.Position `json:"last"`
	// Objects hold the segment in order. A bulk transaction spans several.
	Objects []chain.ObjectRef `json:"objects"`
}
