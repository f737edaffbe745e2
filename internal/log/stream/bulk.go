package stream

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const (
	// maxRangeUploads bounds the concurrent uploads of committed transactions.
	maxRangeUploads = 6
	// maxOpenUploads bounds those of transactions that may never commit.
	maxOpenUploads = 2
)

var (
	errTransactionAborted = errors.New("transaction was aborted")
	errLogRead            = errors.New("read the log")
)

// upload is the transfer of a tenant's log range to a segment of its own.
type upload struct {
	cancel context.CancelFunc
	// result is nil until the segment is confirmed.
	result atomic.Pointer[segment.Ref]
	// hasYielded is set once a failing upload has ended, to free its slot or change its prefix. It must then be started again.
	hasYielded atomic.Bool
	// isUnderStream is set if the keys have the stream's prefix instead of the tenant's.
	isUnderStream bool
}

// readRange yields the entries of [from, to), and fails if read returns any other range.
func readRange(read func(from, to uint64) nodelog.Entries, from, to uint64) nodelog.Entries {
	return func(yield func(nodelog.Entry, error) bool) {
		if from >= to {
			return
		}
		offset, cause := from, errors.New("entry is missing")
		for entry, err := range read(from, to) {
			if err != nil {
				cause = err
			}
			if err != nil || entry.Offset != offset {
				break
			}
			if offset = entry.End; !yield(entry, nil) {
				return
			}
		}
		if offset != to {
			yield(nodelog.Entry{}, fmt.Errorf("%w from offset %d to %d: at %d: %w", errLogRead, from, to, offset, cause))
		}
	}
}

// readRecords yields the transactions of a piece that needs an upload.
func (i *item) readRecords(read func(from, to uint64) nodelog.Entries) chain.Records {
	tenant, ranges := i.event.Tenant, i.extents.listRanges()
	return func(yield func(chain.Record, error) bool) {
		for from, to := range ranges {
			for entry, err := range readRange(read, from, to) {
				isRecord := entry.Tenant == tenant && entry.Kind == nodelog.KindRecord
				if (err != nil || isRecord) && (!yield(entry.Record, err) || err != nil) {
					return
				}
			}
		}
	}
}

// followTransaction yields the parts of the transaction at start as they become durable.
func followTransaction(ctx context.Context, log Log, tenant chain.TenantID, start uint64) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for from := start; ; {
			if err := log.WaitDurable(ctx, from+1); err != nil {
				yield(chain.Record{}, err)
				return
			}
			to := log.DurableOffset()
			for entry, err := range readRange(log.ReadEntries, from, to) {
				if err == nil && entry.Tenant != tenant {
					continue
				}
				if err == nil && entry.Offset > start && endsOpenTransaction(&entry) {
					err = errTransactionAborted
				}
				if !yield(entry.Record, err) || err != nil || entry.Record.Final {
					return
				}
			}
			from = to
		}
	}
}

func uploadSegment(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, records chain.Records,
	options segmentstore.UploadOptions,
) (*segment.Ref, error) {
	ref, err := segmentstore.Upload(ctx, store, tenant, records, options)
	if err != nil {
		return nil, fmt.Errorf("upload a segment of tenant %s: %w", tenant, err)
	}
	return &ref, nil
}

// uploadTransaction is uploadSegment for one transaction. That is in page order already, so
// it becomes a layer at no cost, and compaction does not upload it again.
func uploadTransaction(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, records chain.Records,
	options segmentstore.UploadOptions,
) (*segment.Ref, error) {
	switch refs, err := segmentstore.UploadLayers(ctx, store, tenant, records, options); {
	case errors.Is(err, layer.ErrNoHashes):
		return uploadSegment(ctx, store, tenant, records, options)
	case err != nil:
		return nil, err
	default:
		return &refs[0], nil
	}
}

// bulkUploader runs a writer's uploads beside its packs. Each reads the log by itself.
type bulkUploader struct {
	writer                *Writer
	store                 objectstore.Store
	log                   Log
	group                 *errgroup.Group
	rangeLimit, openLimit *semaphore.Weighted
	// hasWaiter is set while an upload waits for rangeLimit.
	hasWaiter atomic.Bool
	// restarted is the last yielded upload that was started before the new ones. Only startUploads uses it.
	restarted *upload
}

func newBulkUploader(writer *Writer, log Log, group *errgroup.Group) *bulkUploader {
	return &bulkUploader{
		writer: writer, store: retryingStore{writer.store}, log: log, group: group,
		rangeLimit: semaphore.NewWeighted(maxRangeUploads), openLimit: semaphore.NewWeighted(maxOpenUploads),
	}
}

// startUploads starts the upload that each tenant's queue waits for, within the
// limits. The random order of the map keeps any tenant from starving, and uploads that have yielded come last,
// except for one at a time.
func (u *bulkUploader) startUploads(ctx context.Context, queues map[chain.TenantID]*tenantQueue) {
	var unstarted, yielded []*item
	for tenant, queue := range queues {
		if len(queue.items) > 0 {
			if first := queue.items[0]; first.needsUpload() && first.upload == nil {
				unstarted = append(unstarted, first)
			} else if first.needsUpload() && first.upload.hasYielded.Load() {
				yielded = append(yielded, first)
			}
		} else if open := queue.open; open != nil && open.isBulk && open.upload == nil && u.openLimit.TryAcquire(1) {
			open.upload = u.startUpload(ctx, u.openLimit, func(ctx context.Context) (*segment.Ref, error) {
				return u.runUpload(ctx, tenant, followTransaction(ctx, u.log, tenant, open.offset), true, "")
			})
		}
	}
	isRestartDue := u.restarted == nil || u.restarted.result.Load() != nil || u.restarted.hasYielded.Load()
	if len(yielded) > 0 && isRestartDue && u.startRangeUploads(ctx, yielded[:1]) {
		u.restarted, yielded = yielded[0].upload, yielded[1:]
	}
	u.hasWaiter.Store(!u.startRangeUploads(ctx, unstarted) || !u.startRangeUploads(ctx, yielded))
}

// startRangeUploads reports whether rangeLimit admitted the uploads of all pieces.
func (u *bulkUploader) startRangeUploads(ctx context.Context, pieces []*item) bool {
	for _, piece := range pieces {
		if !u.rangeLimit.TryAcquire(1) {
			return false
		}
		tenant, records := piece.event.Tenant, piece.readRecords(u.log.ReadEntries)
		isOneTransaction := piece.event.FirstTxid == piece.event.Head.Txid
		// The attempts alternate between the prefixes, since the store may refuse either.
		isUnderStream := piece.upload != nil && !piece.upload.isUnderStream && u.writer.isInFormat5()
		var keyPrefix string
		if isUnderStream {
			keyPrefix = u.writer.formatSegmentPrefix(u.writer.epoch, piece.from)
		}
		piece.upload = u.startUpload(ctx, u.rangeLimit, func(ctx context.Context) (*segment.Ref, error) {
			if isUnderStream {
				defer u.writer.mayHaveSegments.Store(true)
			}
			return u.runUpload(ctx, tenant, records, isOneTransaction, keyPrefix)
		})
		piece.upload.isUnderStream = isUnderStream
	}
	return true
}

// startUpload releases one unit of limit when the upload ends.
func (u *bulkUploader) startUpload(
	ctx context.Context, limit *semaphore.Weighted, run func(context.Context) (*segment.Ref, error),
) *upload {
	ctx, cancel := progress.WithYield(progress.WithStepFunc(ctx, u.writer.recordSegmentStep),
		func() bool { return limit == u.rangeLimit && u.hasWaiter.Load() || u.writer.acceptsOwnSegments() })
	started := &upload{cancel: cancel}
	u.group.Go(func() error {
		defer cancel()
		ref, err := run(ctx)
		limit.Release(1)
		if errors.Is(err, errLogRead) && ctx.Err() == nil {
			return err
		}
		// Any other error means that the transaction was aborted, the upload has yielded or the writer is stopping.
		started.result.Store(ref)
		started.hasYielded.Store(ref == nil && progress.HasYielded(ctx))
		u.writer.builderSignal.Notify()
		return nil
	})
	return started
}

func (u *bulkUploader) runUpload(
	ctx context.Context, tenant chain.TenantID, records chain.Records, isOneTransaction bool, keyPrefix string,
) (*segment.Ref, error) {
	uploadRecords := uploadSegment
	if isOneTransaction {
		uploadRecords = uploadTransaction
	}
	return retryForever(ctx, tenant.KeyPrefix(), func() (*segment.Ref, error) {
		ref, err := uploadRecords(ctx, u.store, tenant, records, segmentstore.UploadOptions{KeyPrefix: keyPrefix})
		if errors.Is(err, errTransactionAborted) || errors.Is(err, errLogRead) {
			return nil, backoff.Permanent(err)
		}
		return ref, err
	})
}

// retryingStore repeats each PUT through an outage, so that a large upload keeps its progress.
type retryingStore struct{ objectstore.Store }

func (s retryingStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	startedAt := time.Now()
	return retryForever(ctx, key, func() (string, error) {
		etag, err := s.Store.Put(ctx, key, data, options)
		if errors.Is(err, objectstore.ErrPreconditionFailed) {
			return "", backoff.Permanent(err)
		}
		if err != nil {
			progress.RecordWriteFailure(ctx, startedAt, err)
		}
		return etag, err
	})
}
