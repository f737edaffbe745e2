package node

import (
	"context"
	"iter"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// storeGate is a store whose requests wait until the node knows that its data directory belongs to that
// store. Replication runs before then, and removes a log copy if the store says that the log is sealed.
type storeGate struct {
	store  objectstore.Store
	opened chan struct{}
}

func newStoreGate(store objectstore.Store) *storeGate {
	return &storeGate{store: store, opened: make(chan struct{})}
}

func (g *storeGate) open() { close(g.opened) }

func (g *storeGate) isOpen() bool {
	select {
	case <-g.opened:
		return true
	default:
		return false
	}
}

func (g *storeGate) waitUntilOpen(ctx context.Context) error {
	select {
	case <-g.opened:
		return nil
	case <-ctx.Done():
		return failure.Errorf(failure.Unavailable, "the node has not checked its store yet: %w", ctx.Err())
	}
}

func (g *storeGate) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if err := g.waitUntilOpen(ctx); err != nil {
		return "", err
	}
	return g.store.Put(ctx, key, data, options)
}

func (g *storeGate) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if err := g.waitUntilOpen(ctx); err != nil {
		return objectstore.Object{}, err
	}
	return g.store.Get(ctx, key)
}

func (g *storeGate) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if err := g.waitUntilOpen(ctx); err != nil {
		return err
	}
	return g.store.ReadRange(ctx, key, offset, buffer)
}

func (g *storeGate) Head(ctx context.Context, key string) (objectstore.ObjectInfo, error) {
	if err := g.waitUntilOpen(ctx); err != nil {
		return objectstore.ObjectInfo{}, err
	}
	return g.store.Head(ctx, key)
}

func (g *storeGate) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	if err := g.waitUntilOpen(ctx); err != nil {
		return func(yield func(objectstore.ObjectInfo, error) bool) { yield(objectstore.ObjectInfo{}, err) }
	}
	return g.store.List(ctx, prefix, startAfter)
}

func (g *storeGate) Delete(ctx context.Context, keys ...string) error {
	if err := g.waitUntilOpen(ctx); err != nil {
		return err
	}
	return g.store.Delete(ctx, keys...)
}

func (g *storeGate) BucketKey(key string) string { return g.store.BucketKey(key) }

func (g *storeGate) CheckChecksums(ctx context.Context) (isValidated bool, _ error) {
	return g.store.CheckChecksums(ctx)
}
