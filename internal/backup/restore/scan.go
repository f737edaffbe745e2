package restore

import (
	"context"

	"bilberry.dev/bilberry/internal/store/blockcache"
)

// ReadCachedPage implements chain.PageCache.
func (p *Pages) ReadCachedPage(number uint32, page []byte) bool {
	if number == 0 || number > p.position.PageCount || len(page) != p.PageSize() {
		return false
	}
	extent := p.readahead.findExtent(number)
	pages, ok := blockcache.Find[[]byte](p.options.Cache, p.getExtentKey(extent))
	if ok {
		copy(page, pages[int(number-extent.first)*len(page):])
		p.prefetchAfter(number, page)
	}
	return ok
}

// readAndPrefetch reads one page, and starts to load those that its reader will probably need next.
func (p *Pages) readAndPrefetch(ctx context.Context, number uint32, page []byte) error {
	extent := p.readahead.findExtent(number)
	if pages, ok := blockcache.Await[[]byte](ctx, p.options.Cache, p.getExtentKey(extent)); ok {
		copy(page, pages[int(number-extent.first)*len(page):])
	} else if err := p.buildPages(ctx, pageInterval{number, number}, page); err != nil {
		return err
	} else {
		p.readahead.recordMiss(number)
	}
	p.prefetchAfter(number, page)
	return nil
}

// prefetchAfter follows the read of the page with number.
func (p *Pages) prefetchAfter(number uint32, page []byte) {
	extents, siblings := p.readahead.predictReads(number, page)
	for _, extent := range extents {
		p.tasks.Go(func(ctx context.Context) { p.prefetchExtent(ctx, extent) })
	}
	if len(siblings) > 0 {
		p.tasks.Go(func(ctx context.Context) { p.path.Load().prefetchPages(ctx, siblings) })
	}
}

func (p *Pages) getExtentKey(extent pageInterval) blockcache.Key {
	return blockcache.Key{Kind: blockcache.Block, Object: p.stateName, Part: int64(extent.first)}
}

// prefetchExtent caches finished pages, so that a scan replays on several cores.
func (p *Pages) prefetchExtent(ctx context.Context, extent pageInterval) {
	// The blocks from which it is built take about as much again.
	release, err := p.options.Cache.ReservePrefetch(ctx, 2*extentBytes)
	if err != nil {
		return
	}
	defer release()
	// After an error each page is read alone, and only those that it concerns fail.
	_, _ = blockcache.Load(ctx, p.options.Cache, p.getExtentKey(extent), func() ([]byte, int64, error) {
		pages := make([]byte, extent.countPages()*p.PageSize())
		return pages, int64(len(pages)), p.buildPages(ctx, extent, pages)
	})
}
