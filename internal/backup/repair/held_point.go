package repair

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/release"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// RecoverHeldPoints gives snapshots to the lost txids from copyTxid on that only forks still need.
// openSource reads a copy that is at copyTxid. The caller holds RewriteLock.
func (r *Repairer) RecoverHeldPoints(
	ctx context.Context, copyTxid chain.Txid, openSource func(chain.Position) chain.PageSource,
) error {
	options, err := r.Tenant.BuildRestoreOptions(ctx)
	if err != nil {
		return err
	}
	// The copy is deleted once the first txid restores, so that goes last.
	for _, txid := range slices.Backward(r.Committer.Manifest().ListHeldTxids(copyTxid)) {
		err := release.ProveHeldTxid(ctx, r.Chain.NewReader(), txid, options)
		if failure.IsDamage(err) {
			var position chain.Position
			if position, err = r.findHeldPosition(ctx, txid); err == nil {
				err = r.recoverSinglePoint(ctx, position, openSource)
			}
		}
		if err != nil && !failure.IsDamage(err) {
			return err
		}
	}
	return nil
}

// findHeldPosition returns the position of txid. It takes that from a mark or a
// fork that pins txid, since the segment that has the position may be the damaged object.
func (r *Repairer) findHeldPosition(ctx context.Context, txid chain.Txid) (chain.Position, error) {
	for _, pin := range r.Committer.Manifest().Pins {
		if pin.Txid != txid {
			continue
		}
		if pin.IsMark() {
			return pin.Mark.Position, nil
		}
		fork, err := catalog.ReadManifest(ctx, r.Tenant.Store, pin.Fork)
		var generations []manifest.Generation
		if err == nil {
			generations, err = catalog.ReadGenerations(ctx, r.Tenant.DataStore, fork.Manifest)
			generations = slices.Concat(fork.Manifest.Held, generations)
		}
		if err != nil && !failure.IsDamage(err) {
			return chain.Position{}, err
		}
		for _, first := range generations {
			if first.IsForkBase(pin.Fork) && first.Parent.Tenant == r.Tenant.ID && first.Parent.Txid == txid {
				return first.Base, nil
			}
		}
	}
	return chain.Position{}, failure.Errorf(failure.ObjectMissing, "no fork that pins txid %d has its position", txid)
}
