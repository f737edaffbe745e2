package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// A database of up to smallDatabaseSize bytes has smaller chunks, because its
	// restore time is the transfer time of one chunk.
	smallDatabaseSize = 32 << 20
	smallChunkSize    = 4 << 20
	maxChunkSize      = 8 << 20
	// maxInlineChunkCount is the most chunks that the manifest lists itself.
	maxInlineChunkCount = 8
	// maxChunkCount keeps the chunk list within one block. It limits a database to 1 TiB.
	maxChunkCount      = 1 << 17
	defaultConcurrency = 40
)

// ErrSourceDamaged reports that the source's pages do not sum to its position's checksum.
var ErrSourceDamaged = errors.New("snapshot source does not match its database checksum")

// Options configures Upload.
type Options struct {
	// ProgressPath, if not empty, is a local file that records confirmed chunks, so
	// that a later Upload of the same snapshot skips them. The caller removes it
	// once the snapshot is committed.
	ProgressPath string
	// FS holds ProgressPath. The default is vfs.OS.
	FS vfs.FS
	// Concurrency is the number of chunks in flight, each with up to 8 MiB of memory. The default is 40.
	Concurrency int
	Throttle    parallel.Throttle
	// ChunkSize, if positive, lowers the uncompressed size of a chunk in bytes.
	ChunkSize int
}

type upload struct {
	store          objectstore.Store
	tenant         chain.TenantID
	keyPrefix      string
	source         chain.PageSource
	options        Options
	chunkPageCount uint32
	chunks         []confirmedChunk
	progress       *progressFile
	completedBytes atomic.Int64
}

// Upload stores source as the snapshot of a generation. It retries store
// requests until ctx ends, and returns only once every chunk is confirmed and
// the decoded pages sum to the checksum of the source's position.
func Upload(ctx context.Context, store objectstore.Store, tenant chain.TenantID, generationID string, source chain.PageSource, options Options) (manifest.Snapshot, error) {
	position, pageSize := source.Position(), source.PageSize()
	if !chain.IsValidPageSize(pageSize) {
		return manifest.Snapshot{}, fmt.Errorf("snapshot source has invalid page size %d", pageSize)
	}
	u := &upload{store: store, tenant: tenant, keyPrefix: KeyPrefix(tenant) + generationID + "/", source: source, options: options}
	u.chunkPageCount = chooseChunkPageCount(position.PageCount, pageSize, options.ChunkSize)
	chunkCount := CountChunks(position.PageCount, u.chunkPageCount)
	if chunkCount > maxChunkCount {
		return manifest.Snapshot{}, fmt.Errorf("database of %d pages needs %d snapshot chunks, more than the limit of %d", position.PageCount, chunkCount, maxChunkCount)
	}
	u.chunks = make([]confirmedChunk, chunkCount)

	var recorded []confirmedChunk
	u.progress, recorded = openProgress(vfs.OrOS(options.FS), options.ProgressPath, computeIdentity(u.keyPrefix, position, pageSize, u.chunkPageCount))
	defer u.progress.closeFile()
	for _, chunk := range recorded {
		u.chunks[chunk.index] = chunk
	}
	if err := u.storeChunks(ctx); err != nil {
		return manifest.Snapshot{}, fmt.Errorf("upload snapshot of generation %s: %w", generationID, err)
	}
	return u.finishSnapshot(ctx)
}

// KeyPrefix returns the prefix of the keys of all snapshots of tenant. The generation id follows it.
func KeyPrefix(tenant chain.TenantID) string { return layout.Snapshot.FormatKey(tenant) }

// CountChunks returns the number of chunks of chunkPageCount pages that hold pageCount pages.
func CountChunks(pageCount, chunkPageCount uint32) int {
	return int((uint64(pageCount) + uint64(chunkPageCount) - 1) / uint64(chunkPageCount))
}

func chooseChunkPageCount(pageCount uint32, pageSize, requestedSize int) uint32 {
	chunkSize := maxChunkSize
	if int64(pageCount)*int64(pageSize) <= smallDatabaseSize {
		chunkSize = smallChunkSize
	}
	if requestedSize > 0 {
		chunkSize = min(chunkSize, requestedSize)
	}
	return uint32(max(1, chunkSize/pageSize))
}

func (u *upload) storeChunks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(cmp.Or(u.options.Concurrency, defaultConcurrency), len(u.chunks)) {
		group.Go(func() error {
			var encoder chunkEncoder
			for {
				index := int(nextIndex.Add(1) - 1)
				if index >= len(u.chunks) {
					return nil
				}
				if err := u.storeChunk(ctx, &encoder, index); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (u *upload) storeChunk(ctx context.Context, encoder *chunkEncoder, index int) error {
	totalPageCount, pageSize := u.source.Position().PageCount, int64(u.source.PageSize())
	firstPage := uint32(index)*u.chunkPageCount + 1
	pageCount := min(u.chunkPageCount, totalPageCount-firstPage+1)
	stored, err := u.readRecordedObject(ctx, u.chunks[index].object)
	if err != nil {
		return err
	}
	if stored != nil {
		if u.chunks[index].blocks, _, err = splitChunk(stored, u.tenant, firstPage, pageCount,
			int(pageSize)); err != nil {
			return err
		}
	} else {
		data, pageSum, err := encoder.encodeChunk(ctx, u, firstPage, pageCount)
		if err != nil {
			return err
		}
		object, err := u.putObject(ctx, fmt.Sprintf("%06d", index), data)
		if err != nil {
			return err
		}
		u.chunks[index] = confirmedChunk{index: index, object: object, pageSum: pageSum, blocks: encoder.blocks}
		u.progress.recordChunk(u.chunks[index])
	}
	progress.Report(ctx, "snapshot", u.completedBytes.Add(int64(pageCount)*pageSize), int64(totalPageCount)*pageSize)
	return nil
}

// readRecordedObject returns nil unless an object from the progress file is still intact. It may have been collected
// or damaged since an earlier process recorded it, and the snapshot's commit removes the local view.
func (u *upload) readRecordedObject(ctx context.Context, object chain.ObjectRef) ([]byte, error) {
	if object.Key == "" {
		return nil, nil
	}
	return retryRequest(ctx, object.Key, func() ([]byte, error) {
		data, err := objectstore.GetVerified(ctx, u.store, object)
		if failure.IsDamage(err) {
			return nil, nil
		}
		return data, err
	})
}

// putObject stores data under a key that contains its checksum. Every request
// for a key therefore carries the same bytes, and may overwrite a torn attempt.
func (u *upload) putObject(ctx context.Context, name string, data []byte) (chain.ObjectRef, error) {
	object := chain.NewObjectRef("", data)
	object.Key = u.keyPrefix + name + "-" + object.Checksum.String()
	_, err := retryRequest(ctx, object.Key, func() (string, error) {
		return u.store.Put(ctx, object.Key, data, objectstore.PutOptions{})
	})
	return object, err
}

func (u *upload) finishSnapshot(ctx context.Context) (manifest.Snapshot, error) {
	snapshot := manifest.Snapshot{ChunkPageCount: u.chunkPageCount}
	var pageSum chain.Checksum
	for _, chunk := range u.chunks {
		snapshot.Chunks = append(snapshot.Chunks, chunk.object)
		snapshot.StoredBytes += chunk.object.Size
		pageSum = pageSum.Add(chunk.pageSum)
	}
	position := u.source.Position()
	if pageSum != position.Checksum {
		u.progress.discardEntries()
		return manifest.Snapshot{}, fmt.Errorf("%w: pages at txid %d sum to %s, expected %s", ErrSourceDamaged, position.Txid, pageSum, position.Checksum)
	}
	if len(snapshot.Chunks) > maxInlineChunkCount {
		// Earlier releases read only the first block of this object.
		data := encodeChunkList(u.tenant, position.PageCount, snapshot.Chunks)
		list, err := u.putObject(ctx, indexedListName,
			appendIndex(data, u.tenant, listTopPages(ctx, u.source), u.chunks))
		if err != nil {
			return manifest.Snapshot{}, err
		}
		snapshot.Chunks, snapshot.ChunkList = nil, &list
	}
	return snapshot, nil
}

// retryRequest repeats request until it succeeds or ctx ends.
func retryRequest[T any](ctx context.Context, key string, request func() (T, error)) (T, error) {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = 50*time.Millisecond, 5*time.Second
	startedAt := time.Now()
	return backoff.Retry(ctx, request, backoff.WithBackOff(policy), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, delay time.Duration) {
			progress.RecordWriteFailure(ctx, startedAt, err)
			slog.WarnContext(ctx, "snapshot request failed and will be retried", "key", key, "delay", delay, "error", err)
		}))
}
