package catalog

import (
	"context"
	"encoding/json"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

var leftoversFormat = chain.Format{Name: "recovery leftovers", Magic: layout.RecoveryLeftovers.Envelope, Version: 1}

// Leftovers records objects that `cluster recover` has found and no manifest of the new cluster references.
// They may hold the only copy of transactions that the recovery could not reach, so they stay until those have expired.
type Leftovers struct {
	// Stream is the former stream whose packs and segments these are. It is zero for the streams of a mirror.
	Stream chain.StreamID `json:"stream,omitzero"`
	// RecoveredAt follows the commit time of each of those transactions.
	RecoveredAt chain.Time       `json:"recovered_at"`
	Tenants     []chain.TenantID `json:"tenants,omitempty"`
}

// GetKey returns the key of the record.
func (l Leftovers) GetKey() string {
	if l.Stream == (chain.StreamID{}) {
		return layout.RecoveryLeftovers.FormatKey("mirror")
	}
	return layout.RecoveryLeftovers.FormatKey(fmt.Sprintf("%s.%d", l.Stream.Node, l.Stream.Number))
}

// WriteLeftovers replaces the record of an earlier attempt or recovery.
func WriteLeftovers(ctx context.Context, store objectstore.Store, leftovers Leftovers) error {
	text, err := json.Marshal(leftovers)
	if err == nil {
		data := chain.AppendChecksum(append(leftoversFormat.EncodeHeader(), text...))
		_, err = store.Put(ctx, leftovers.GetKey(), data, objectstore.PutOptions{})
	}
	return err
}

// DecodeLeftovers decodes an object of layout.RecoveryLeftovers.
func DecodeLeftovers(data []byte) (leftovers Leftovers, _ error) {
	text, err := leftoversFormat.DecodeEnvelope(data)
	if err == nil {
		err = json.Unmarshal(text, &leftovers)
	}
	return leftovers, err
}
