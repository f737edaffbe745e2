package pins

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// reviewHeldDamage removes the records of damage that a scrub of the held objects does not recompute, once their objects
// are back: Generation.Superseded of a damaged snapshot, and Pin.IsPathDamaged of a mark that reads a fork's source.
func (m *Monitor) reviewHeldDamage(ctx context.Context) error {
	inspected := m.Committer.Manifest()
	var returnedDirectories []string
	for _, held := range inspected.Held {
		if !held.Superseded || held.Snapshot == nil {
			continue
		}
		if err := m.verifyHeldSnapshot(ctx, inspected, held); err == nil {
			returnedDirectories = append(returnedDirectories, held.GetSnapshotDirectory())
		} else if !failure.IsDamage(err) {
			return err
		}
	}
	var restoredTxids []chain.Txid
	for _, pin := range inspected.ListMarks() {
		if !pin.IsPathDamaged || !inspected.IsHeldThroughSource(pin.Txid) || slices.Contains(restoredTxids, pin.Txid) {
			continue
		}
		if err := m.verifyTxid(ctx, inspected, pin.Txid); err == nil {
			restoredTxids = append(restoredTxids, pin.Txid)
		} else if !failure.IsDamage(err) {
			return err
		}
	}
	if len(returnedDirectories)+len(restoredTxids) == 0 {
		return nil
	}
	return m.Committer.Update(ctx, func(current *manifest.Manifest) error {
		for index, held := range current.Held {
			current.Held[index].Superseded = held.Superseded && !slices.Contains(returnedDirectories, held.GetSnapshotDirectory())
		}
		for index, pin := range current.Pins {
			current.Pins[index].IsPathDamaged = pin.IsPathDamaged && (!pin.IsMark() || !slices.Contains(restoredTxids, pin.Txid))
		}
		return nil
	})
}

// verifyHeldSnapshot also restores the base of held from its snapshot alone, because intact objects may have wrong content.
func (m *Monitor) verifyHeldSnapshot(ctx context.Context, current *manifest.Manifest, held manifest.Generation) error {
	if err := verify.CheckSnapshot(ctx, m.Tenant.DataStore, held); err != nil {
		return err
	}
	return m.verifyTxid(ctx, &manifest.Manifest{
		Tenant: current.Tenant, Name: current.Name, PageSize: current.PageSize, Owner: current.Owner, Compacted: held.Base,
		Generations: []manifest.Generation{{ID: held.ID, Base: held.Base, Snapshot: held.Snapshot}},
	}, held.Base.Txid)
}

func (m *Monitor) verifyTxid(ctx context.Context, current *manifest.Manifest, txid chain.Txid) error {
	options, err := m.Tenant.BuildRestoreOptions(ctx)
	if err == nil {
		_, err = restore.NewFixedReader(m.Tenant.DataStore, current, nil).Verify(ctx, chain.AtTxid(txid), options)
	}
	return err
}
