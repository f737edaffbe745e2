package segmentstore

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	defaultObjectSize = 32 << 20
	// Publication waits for a level-0 segment, and bandwidth is limited per connection,
	// so its first objects are smaller. Later ones are not, which bounds the size of its Ref.
	urgentObjectSize  = 4 << 20
	urgentObjectCount = 64
	// maxUploadBytes bounds the objects in flight. It admits four of defaultObjectSize and their last blocks.
	maxUploadBytes = 136 << 20
)

// ChooseFastestObjectSize returns the UploadOptions.ObjectSize that spreads up to byteCount bytes
// over the most connections, while the Ref stays small enough for a stream index.
func ChooseFastestObjectSize(byteCount uint64) int {
	const targetObjectCount = 512
	return int(min(max(byteCount/targetObjectCount, urgentObjectSize), defaultObjectSize))
}

// objectWriter groups whole blocks into objects and uploads them concurrently.
type objectWriter struct {
	store   objectstore.Store
	options UploadOptions
	onError func(error)
	newKey  func() string

	blocks      [][]byte
	size        int
	objects     []chain.ObjectRef
	uploads     sync.WaitGroup
	uploadBytes *semaphore.Weighted
}

func newObjectWriter(store objectstore.Store, options UploadOptions, onError func(error), newKey func() string) *objectWriter {
	return &objectWriter{store: store, options: options, onError: onError, newKey: newKey, uploadBytes: semaphore.NewWeighted(maxUploadBytes)}
}

func (w *objectWriter) chooseObjectSize() int {
	if w.options.Level == 0 && len(w.objects) < urgentObjectCount {
		return cmp.Or(w.options.ObjectSize, urgentObjectSize)
	}
	return cmp.Or(w.options.ObjectSize, defaultObjectSize)
}

func (w *objectWriter) writeBlock(ctx context.Context, data []byte) {
	if w.size >= w.chooseObjectSize() {
		w.flushObject(ctx)
	}
	w.extendObject(data)
}

// extendObject adds data to the current object, whatever its size.
func (w *objectWriter) extendObject(data []byte) {
	w.blocks, w.size = append(w.blocks, data), w.size+len(data)
}

func (w *objectWriter) flushObject(ctx context.Context) {
	blocks, weight := w.blocks, int64(min(w.size, maxUploadBytes))
	w.blocks, w.size = nil, 0
	if err := w.uploadBytes.Acquire(ctx, weight); err != nil {
		w.onError(err)
		return
	}
	key, data := w.newKey(), bytes.Join(blocks, nil)
	w.objects = append(w.objects, chain.NewObjectRef(key, data))
	w.uploads.Go(func() {
		defer w.uploadBytes.Release(weight)
		if _, err := w.store.Put(ctx, key, data, objectstore.PutOptions{}); err != nil {
			w.onError(err)
		}
	})
}

// waitForObjects returns the objects once no upload is in flight.
func (w *objectWriter) waitForObjects() []chain.ObjectRef {
	w.uploads.Wait()
	return w.objects
}
