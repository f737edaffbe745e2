package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// remoteBase reads the state from which a sparse or read-only Store started.
type remoteBase struct {
	position chain.Position
	pageSize int
	open     func(context.Context, chain.Position) (chain.PageSource, error)

	lifetime       context.Context // cancelled by close
	cancelLifetime context.CancelFunc
	// sourceLock guards source. Only readers of absent pages wait for it.
	sourceLock *semaphore.Weighted
	source     chain.PageSource
}

func newRemoteBase(position chain.Position, pageSize int, options Options) *remoteBase {
	b := &remoteBase{position: position, pageSize: pageSize, open: options.OpenBase,
		sourceLock: semaphore.NewWeighted(1)}
	b.lifetime, b.cancelLifetime = context.WithCancel(context.Background())
	return b
}

// readPages fills the data of pages. The caller holds no lock that a checkpoint or another reader needs.
func (b *remoteBase) readPages(ctx context.Context, pages block) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.lifetime, cancel)()
	source, err := b.obtainSource(ctx)
	if err == nil {
		err = source.ReadPages(ctx, pages.first, pages.data)
	}
	if err == nil {
		return nil
	}
	// The base may be another Store, whose errors must not be taken for damage to these files.
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrClosed) {
		cause := failure.From(err)
		err = &failure.Error{Code: cause.Code, Message: cause.Message, Key: cause.Key}
	}
	err = fmt.Errorf("page %d is not on this node, and cannot be read from the backup at txid %d: %w",
		pages.first, b.position.Txid, err)
	if failure.IsDamage(err) {
		return err
	}
	return failure.Errorf(failure.Unavailable, "%w", err).WithKey(failure.From(err).Key)
}

func (b *remoteBase) obtainSource(ctx context.Context) (chain.PageSource, error) {
	if err := b.sourceLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.sourceLock.Release(1)
	switch {
	case b.lifetime.Err() != nil:
		return nil, ErrClosed
	case b.source != nil:
		return b.source, nil
	case b.open == nil:
		return nil, errors.New("the page store was opened without Options.OpenBase")
	}
	source, err := b.open(ctx, b.position)
	if err != nil {
		return nil, err
	}
	// A fork or an accepted loss gives the same content another txid or time.
	actual := source.Position()
	if actual.Checksum != b.position.Checksum || actual.PageCount != b.position.PageCount ||
		source.PageSize() != b.pageSize {
		closeSource(source)
		return nil, fmt.Errorf("the base has position %+v and page size %d, expected %+v and %d",
			actual, source.PageSize(), b.position, b.pageSize)
	}
	b.source = source
	return source, nil
}

// close cancels the running reads. It is idempotent and accepts a nil b.
func (b *remoteBase) close() {
	if b == nil {
		return
	}
	b.cancelLifetime()
	_ = b.sourceLock.Acquire(context.Background(), 1) // fails only if its context ends
	defer b.sourceLock.Release(1)
	closeSource(b.source)
	b.source = nil
}

func closeSource(source chain.PageSource) {
	if closer, ok := source.(io.Closer); ok {
		_ = closer.Close() // Nothing was written.
	}
}

// OpenReadOnly returns a Store without files or a Log that reads every page from base.
// Close also closes base, if that is an io.Closer.
func OpenReadOnly(base chain.PageSource) *Store {
	stored := header{pageSize: base.PageSize(), position: base.Position()}
	s := newStore(directory{}, Options{DiscardsFetchedPages: true}, defaultLimits, stored)
	s.base = newRemoteBase(s.position, s.pageSize, s.options)
	s.base.source = base
	s.sparse.base, s.sparse.absentCount = s.position, int(s.position.PageCount)
	s.isSparse.Store(true)
	return s
}

func (s *Store) isReadOnly() bool { return s.database == nil }
