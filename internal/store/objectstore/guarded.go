package objectstore

import (
	"context"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// GuardedStore runs a check before each write. A conditional write follows the read of its ETag, so one
// that passes was prepared before whatever fails the check. Whoever causes that and then rewrites the object fences it.
type GuardedStore struct {
	Store
	check func(context.Context) error

	// mutex makes concurrent writes share a check that started after their calls.
	mutex            contextutil.Mutex
	startedCount     atomic.Uint64
	lastPassedNumber uint64
}

// GuardWrites returns store with check before each Put and Delete.
func GuardWrites(store Store, check func(context.Context) error) *GuardedStore {
	return &GuardedStore{Store: store, check: check}
}

// CheckWritable returns the result of a check that starts after the call.
func (s *GuardedStore) CheckWritable(ctx context.Context) error {
	earlierCount := s.startedCount.Load()
	if !s.mutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer s.mutex.Unlock()
	if s.lastPassedNumber > earlierCount {
		return nil
	}
	checkNumber := s.startedCount.Add(1)
	err := s.check(ctx)
	if err == nil {
		s.lastPassedNumber = checkNumber
	}
	return err
}

// Put implements Store.
func (s *GuardedStore) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if err := s.CheckWritable(ctx); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, options)
}

// Delete implements Store.
func (s *GuardedStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	if err := s.CheckWritable(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys...)
}
