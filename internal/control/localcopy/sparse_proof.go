package localcopy

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

const (
	pageProofConcurrency = 32
	pageProofCacheBytes  = 256 << 20
)

// provePresentPages reads only what sparse files hold, which for a shared fork is a tiny part of a huge database.
func (c *collection) provePresentPages(ctx context.Context, held state) error {
	if stored, err := c.reader.Resolve(ctx, chain.AtTxid(held.position.Txid)); err != nil || stored != held.position {
		return restore.ErrNeedsFullRestore // That tells an expired point from a diverged one, or repeats err.
	}
	pages, _, err := c.openStateFiles(held)
	if err != nil {
		return err
	}
	defer pages.Close()
	options := c.buildPageOptions()
	options.Cache = blockcache.New(pageProofCacheBytes) // A block in the node's cache is no evidence of its object.
	options.RequirePins = true
	source, err := c.reader.OpenPages(ctx, held.position, options)
	if err != nil {
		return err
	}
	defer source.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pageProofConcurrency)
	for first := uint32(1); first <= held.position.PageCount && groupCtx.Err() == nil; {
		count := countPresentPages(pages, first, held.position.PageCount)
		if start := first; count > 0 {
			group.Go(func() error { return source.ReadPages(groupCtx, start, make([]byte, int(count)*pages.PageSize())) })
		}
		first += max(count, 1)
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// countPresentPages returns how many consecutive pages from first up to last are present and fit in one buffer.
func countPresentPages(pages *pagestore.Store, first, last uint32) (count uint32) {
	for count < uint32(copyBufferBytes/pages.PageSize()) && first+count <= last && !pages.IsAbsent(first+count) {
		count++
	}
	return count
}
