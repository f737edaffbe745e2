package restore

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

// ErrNeedsFullRestore reports stored data that cannot be read page by page, such as that of an earlier release.
var ErrNeedsFullRestore = errors.New("the point can only be restored as a whole")

// PageOptions configures OpenPages.
type PageOptions struct {
	Cache *blockcache.Cache
	// MayRestoreFully replaces ErrNeedsFullRestore by a restore into an unlinked file, which uses Options.
	MayRestoreFully bool
	Options
	// OnDamage, if not nil, is called after a read has met a referenced object that is missing or corrupt.
	OnDamage func()
}

// Pages reads one state of a tenant from the store. It is safe for concurrent use.
type Pages struct {
	position chain.Position
	file     *restoredFile
}

// OpenPages returns the pages of at, whatever the retention horizon. ctx covers only the call.
func (r *Reader) OpenPages(ctx context.Context, at chain.Position, options PageOptions) (*Pages, error) {
	if !options.MayRestoreFully {
		return nil, ErrNeedsFullRestore
	}
	file, err := r.restoreUnlinked(ctx, at, options)
	if err != nil {
		return nil, err
	}
	return &Pages{position: at, file: file}, nil
}

// PrefetchPoint loads the metadata that resolves point.
func (r *Reader) PrefetchPoint(ctx context.Context, point chain.Point, _ *blockcache.Cache) {
	_, _ = r.Resolve(ctx, point) // OpenPages reports the error.
}

// Position implements chain.PageSource.
func (p *Pages) Position() chain.Position { return p.position }

// PageSize implements chain.PageSource.
func (p *Pages) PageSize() int { return p.file.pageSize }

// ReadPages implements chain.PageSource.
func (p *Pages) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	return p.file.readPages(firstPage, buffer)
}

// Close releases the temporary file.
func (p *Pages) Close() error { return p.file.Close() }
