package objectstore

import (
	"context"
	"sync"
	"time"
)

// LimitReads returns store with at most count concurrent reads, each of which needs a connection. The limit ends
// for good once a read has waited for maxWait, which shows that more connections are needed.
func LimitReads(store Store, count int, maxWait time.Duration) Store {
	ended := make(chan struct{})
	return &readLimit{
		Store: store, maxWait: maxWait, slots: make(chan struct{}, count),
		ended: ended, endLimit: sync.OnceFunc(func() { close(ended) }),
	}
}

type readLimit struct {
	Store
	maxWait  time.Duration
	slots    chan struct{}
	ended    <-chan struct{}
	endLimit func()
}

// acquireSlot also returns when ctx ends, since the read then fails by itself.
func (l *readLimit) acquireSlot(ctx context.Context) (release func()) {
	select {
	case l.slots <- struct{}{}:
		return func() { <-l.slots }
	case <-time.After(l.maxWait):
		l.endLimit()
	case <-l.ended:
	case <-ctx.Done():
	}
	return func() {}
}

func (l *readLimit) Get(ctx context.Context, key string) (Object, error) {
	defer l.acquireSlot(ctx)()
	return l.Store.Get(ctx, key)
}

func (l *readLimit) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	defer l.acquireSlot(ctx)()
	return l.Store.ReadRange(ctx, key, offset, buffer)
}
