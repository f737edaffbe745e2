package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// RegisterRemovedNode gives the abandoned stream id a node that has no
// address. Its predecessor in the ring then finds owners for the stream's tenants.
func RegisterRemovedNode(ctx context.Context, store objectstore.Store, id chain.StreamID) error {
	_, err := writeRecord(ctx, store, Record{
		Address: peer.Address{Node: id.Node}, StreamNumber: id.Number, CreatedStreamNumber: id.Number,
		MaxFormat: formatgate.CurrentFormat, Removed: true,
	}, func(Record) error { return nil })
	return err
}
