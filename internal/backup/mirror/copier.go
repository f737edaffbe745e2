package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxBufferedBytes bounds the objects that a process holds in memory.
	maxBufferedBytes = 512 << 20
	// minObjectWeight makes that a bound on the number of concurrent copies too.
	minObjectWeight = maxBufferedBytes / copyConcurrency
	copyConcurrency = 256
	maxPutAttempts  = 8
)

// CopyReport counts the objects that were uploaded.
type CopyReport struct {
	CopiedObjectCount int64 `json:"copied_object_count"`
	CopiedBytes       int64 `json:"copied_bytes"`
}

// copier copies single objects. Every write is conditional, so one that arrives late replaces nothing newer.
type copier struct {
	source, target         objectstore.Store
	memory                 *semaphore.Weighted
	objectCount, byteCount atomic.Int64
}

func newCopier(source, target objectstore.Store) *copier {
	return &copier{source: source, target: target, memory: semaphore.NewWeighted(maxBufferedBytes)}
}

func (c *copier) getReport() CopyReport {
	return CopyReport{CopiedObjectCount: c.objectCount.Load(), CopiedBytes: c.byteCount.Load()}
}

func (c *copier) withMemory(ctx context.Context, size int64, work func() error) error {
	weight := min(max(size, minObjectWeight), maxBufferedBytes)
	if err := c.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.memory.Release(weight)
	return work()
}

// copyReferenced returns once the target has the content of ref. It returns damage if neither store has.
func (c *copier) copyReferenced(ctx context.Context, ref chain.ObjectRef) error {
	return c.withMemory(ctx, ref.Size, func() error {
		// An interrupted attempt may have uploaded it.
		existing, err := objectstore.GetValidated(ctx, c.target, ref.Key, ref.CheckContent)
		if !failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable) {
			return err
		}
		data, err := objectstore.GetVerified(ctx, c.source, ref)
		if err != nil {
			return fmt.Errorf("source: %w", err)
		}
		return c.putObject(ctx, ref.Key, data, existing.ETag)
	})
}

// putObject stores data at key, where the target is expected to have etag, or no object if that is empty.
func (c *copier) putObject(ctx context.Context, key string, data []byte, etag string) (err error) {
	for range maxPutAttempts {
		_, err = c.target.Put(ctx, key, data, objectstore.PutOptions{IfAbsent: etag == "", IfMatch: etag})
		if err == nil {
			c.objectCount.Add(1)
			c.byteCount.Add(int64(len(data)))
			return nil
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
			break
		}
		existing, readErr := c.target.Get(ctx, key)
		if readErr == nil && bytes.Equal(existing.Data, data) {
			return nil
		}
		if etag, readErr = objectstore.ReadETag(ctx, c.target, key); readErr != nil {
			return readErr
		}
	}
	return fmt.Errorf("write %s to the target: %w", c.target.BucketKey(key), err)
}
