package scrub

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

const (
	sampledPageCount = 256
	sampleCacheBytes = 64 << 20
)

// verifySample restores txid from the store alone. In the background, a shared fork reads
// only pages that it has changed, unless isSuspect is set: its source verifies the others once for all its forks.
func verifySample(
	ctx context.Context, reader *restore.Reader, txid chain.Txid, options restore.Options, isSuspect bool,
) (restore.Result, adminapi.VerificationCheck, error) {
	// Only a repair makes a point outlast an ancestor that nothing pins. A fork without its name may still await its pin.
	options.RequirePins = reader.Manifest().PendingName == nil
	if reader.Manifest().IsShared() && !isSuspect && !scheduler.IsExplicit(ctx) {
		position, err := reader.Resolve(ctx, chain.AtTxid(txid))
		if err == nil {
			err = readChangedPages(ctx, reader, position, options.RequirePins)
		}
		if !errors.Is(err, restore.ErrNeedsFullRestore) {
			return restore.Result{Position: position}, adminapi.CheckPageSample, err
		}
	}
	result, err := reader.Verify(ctx, chain.AtTxid(txid), options)
	return result, adminapi.CheckRestore, err
}

func readChangedPages(ctx context.Context, reader *restore.Reader, position chain.Position, requiresPins bool) error {
	changed, err := reader.ListChangedPages(ctx, reader.Manifest().OldestBase().Txid, position.Txid)
	if err != nil {
		return err
	}
	// A block in the node's cache is no evidence that its object is intact.
	pages, err := reader.OpenPages(ctx, position, restore.PageOptions{
		Cache: blockcache.New(sampleCacheBytes), Options: restore.Options{RequirePins: requiresPins},
	})
	if err != nil {
		return err
	}
	defer pages.Close()
	numbers := slices.DeleteFunc(slices.Collect(changed), func(page uint32) bool { return page > position.PageCount })
	rand.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	buffer := make([]byte, pages.PageSize())
	for _, page := range numbers[:min(len(numbers), sampledPageCount)] {
		if err := pages.ReadPages(ctx, page, buffer); err != nil {
			return err
		}
	}
	return nil
}
