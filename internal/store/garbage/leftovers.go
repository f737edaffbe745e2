package garbage

import (
	"context"
	"fmt"
	"math/rand/v2"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// SweepLeftovers deletes the objects of one catalog.Leftovers and then that record, if the recovery precedes cutoff
// and the horizon of each of its tenants. It picks the record at random, so that nodes need no agreement.
func SweepLeftovers(ctx context.Context, store objectstore.Store, cutoff chain.Time) error {
	for keys, err := range ListKeys(ctx, store, layout.RecoveryLeftovers.FormatKey(), batchSize) {
		if err != nil {
			return err
		}
		var leftovers catalog.Leftovers
		_, err = objectstore.GetValidated(ctx, store, keys[rand.N(len(keys))], func(data []byte) (err error) {
			leftovers, err = catalog.DecodeLeftovers(data)
			return err
		})
		if err != nil || leftovers.RecoveredAt >= cutoff {
			return err
		}
		if hasExpired, err := haveLeftoversExpired(ctx, store, leftovers); err != nil || !hasExpired {
			return err
		}
		return deleteLeftovers(ctx, store, leftovers)
	}
	return nil
}

func haveLeftoversExpired(ctx context.Context, store objectstore.Store, leftovers catalog.Leftovers) (bool, error) {
	for _, id := range leftovers.Tenants {
		stored, err := catalog.ReadManifest(ctx, store, id)
		if err != nil {
			// The recovery lists only tenants that have a manifest, so an absent one is lost, and proves nothing.
			return false, fmt.Errorf("check the expiry of %s: %w", leftovers.GetKey(), err)
		}
		if m := stored.Manifest; !m.IsTombstone() && m.Horizon.Time <= leftovers.RecoveredAt {
			return false, nil
		}
	}
	return true, nil
}

// deleteLeftovers keeps a former stream's index, which makes its node continue in the next stream.
func deleteLeftovers(ctx context.Context, store objectstore.Store, leftovers catalog.Leftovers) error {
	prefix := layout.MirrorIndex.FormatKey()
	if leftovers.Stream != (chain.StreamID{}) {
		if err := checkReplaced(ctx, store, leftovers.Stream); err != nil {
			return err
		}
		prefix = leftovers.Stream.KeyPrefix()
	}
	for keys, err := range ListKeys(ctx, store, prefix, batchSize) {
		if err == nil {
			err = deletion.Delete(ctx, store, proof.New(layout.DeleteLeftover, keys...))
		}
		if err != nil {
			return err
		}
	}
	return deletion.Delete(ctx, store, proof.New(layout.DeleteLeftover, leftovers.GetKey()))
}

// checkReplaced requires the index that only a recovery writes.
// In an incomplete copy, a record can name a stream in use.
func checkReplaced(ctx context.Context, store objectstore.Store, id chain.StreamID) error {
	stored, err := register.Read(ctx, store, pack.IndexKey(id))
	if err != nil {
		return err
	}
	index, err := pack.DecodeIndex(stored.Data)
	if err == nil && (index.State != pack.StateAbandoned || index.Epoch != 0) {
		return fmt.Errorf("stream %s has epoch %d, expected the abandoned epoch 0 of a recovery", id, index.Epoch)
	}
	return err
}
