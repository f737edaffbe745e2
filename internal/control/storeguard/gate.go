package storeguard

import (
	"context"
	"iter"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Gate is a store whose requests wait until the node knows that its data directory belongs to that
// store. Replication runs before then, and removes a log copy if the store says that the log is sealed.
type Gate struct {
	store  objectstore.Store
	opened chan struct{}
}

// NewGate returns a closed gate before store.
func NewGate(store objectstore.Store) *Gate {
	return &Gate{store: store, opened: make(chan struct{})}
}

// Open lets all requests pass. It is called once.
func (g *Gate) Open() { close(g.opened) }

// IsOpen reports whether Open was called.
func (g *Gate) IsOpen() bool {
	select {
	case <-g.opened:
		return true
	default:
		return false
	}
}

// WaitUntilOpen fails only if ctx ends first.
func (g *Gate) WaitUntilOpen(ctx context.Context) error {
	select {
	case <-g.opened:
		return nil
	case <-ctx.Done():
		return failure.Errorf(failure.Unavailable, "the node has not checked its store yet: %w", ctx.Err())
	}
}

// Put implements objectstore.Store.
func (g *Gate) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return "", err
	}
	return g.store.Put(ctx, key, data, options)
}

// Get implements objectstore.Store.
func (g *Gate) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return objectstore.Object{}, err
	}
	return g.store.Get(ctx, key)
}

// ReadRange implements objectstore.Store.
func (g *Gate) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return err
	}
	return g.store.ReadRange(ctx, key, offset, buffer)
}

// Head implements objectstore.Store.
func (g *Gate) Head(ctx context.Context, key string) (objectstore.ObjectInfo, error) {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return objectstore.ObjectInfo{}, err
	}
	return g.store.Head(ctx, key)
}

// List implements objectstore.Store.
func (g *Gate) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return func(yield func(objectstore.ObjectInfo, error) bool) { yield(objectstore.ObjectInfo{}, err) }
	}
	return g.store.List(ctx, prefix, startAfter)
}

// Delete implements objectstore.Store.
func (g *Gate) Delete(ctx context.Context, keys ...string) error {
	if err := g.WaitUntilOpen(ctx); err != nil {
		return err
	}
	return g.store.Delete(ctx, keys...)
}

// BucketKey implements objectstore.Store.
func (g *Gate) BucketKey(key string) string { return g.store.BucketKey(key) }

// CheckChecksums implements objectstore.Store.
func (g *Gate) CheckChecksums(ctx context.Context) (isValidated bool, _ error) {
	return g.store.CheckChecksums(ctx)
}
