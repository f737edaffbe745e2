package release

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ProvePosition restores position from the store alone, without an output file. It returns the damage
// that the restore bypassed. The error is failure.Conflict if the store has other content at that txid.
func ProvePosition(
	ctx context.Context, reader *restore.Reader, position chain.Position, options restore.Options,
) (bypassed []manifest.Damage, err error) {
	options.RequirePins = true
	result, err := reader.Verify(ctx, chain.AtTxid(position.Txid), options)
	if err != nil {
		return nil, err
	}
	if result.Position.Checksum != position.Checksum {
		return nil, failure.Errorf(failure.Conflict, "txid %d of tenant %q has checksum %s in the store, expected %s",
			position.Txid, reader.Manifest().Name, result.Position.Checksum, position.Checksum)
	}
	return result.Damaged, nil
}

// ProveRedundant returns nil if position has expired or restores from the store.
// It needs no ownership.
func ProveRedundant(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, position chain.Position, options restore.Options,
) error {
	prove := func(reader *restore.Reader) error {
		_, err := ProvePosition(ctx, reader, position, options)
		return err
	}
	err := proveUnlessExpired(ctx, store, tenant, position.Txid, prove)
	if failure.CodeOf(err) == failure.PointExpired {
		// The position may have expired during the proof. Only the tenant's own manifest is evidence of that.
		return proveUnlessExpired(ctx, store, tenant, position.Txid, prove)
	}
	return err
}

// ProveLogRedundant returns nil if the records of log up to through have expired or are in intact segments.
func ProveLogRedundant(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, log LogIndex, through chain.Txid,
) error {
	return proveUnlessExpired(ctx, store, tenant, through, func(reader *restore.Reader) error {
		return proveLogCovered(ctx, store, reader.Manifest(), log, through)
	})
}

func proveUnlessExpired(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, txid chain.Txid,
	prove func(*restore.Reader) error,
) error {
	reader, err := restore.OpenVerified(ctx, store, tenant)
	if err != nil {
		return err
	}
	if m := reader.Manifest(); m.GetState() == manifest.Expired || txid < m.OldestBase().Txid {
		return nil
	}
	return prove(reader)
}

func proveLogCovered(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, log LogIndex, through chain.Txid,
) error {
	if overlapsLog(log, m.Compacted.Txid+1, through, through) {
		return failure.Errorf(
			failure.NotBackedUp, "the segments of tenant %q reach txid %d, expected %d", m.Name, m.Compacted.Txid, through,
		)
	}
	for _, mark := range m.Damaged {
		if mark.Kind == manifest.KindPack && overlapsLog(log, mark.Range.FromTxid, mark.Range.ToTxid, through) {
			return manifest.LostRange{Range: mark.Range, Generation: mark.Generation, Key: mark.Key, Code: mark.Code}.Err()
		}
	}
	segments, isComplete, err := verify.ListSegments(ctx, store, m, func(first, last chain.Txid) bool {
		return overlapsLog(log, first, last, through)
	})
	if err == nil && !isComplete {
		// Without its marks, the manifest leads to the error of the lost archive.
		_, err = catalog.ReadGenerations(ctx, store, &manifest.Manifest{Archives: m.Archives})
		return cmp.Or[error](err, failure.Errorf(failure.NotBackedUp, "an archive of tenant %q is marked as damaged", m.Name))
	}
	if err != nil {
		return err
	}
	return verify.CheckSegments(ctx, store, segments...)
}
