package segmentstore

import (
	"bytes"
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/objectstore"
)

const (
	defaultObjectSize = 32 << 20
	maxUploadCount    = 4
)

// objectWriter groups whole blocks into objects and uploads them concurrently.
type objectWriter struct {
	store      objectstore.Store
	objectSize int
	onError    func(error)
	newKey     func() string

	blocks  [][]byte
	size    int
	objects []chain.ObjectRef
	uploads errgroup.Group
}

func newObjectWriter(store objectstore.Store, objectSize int, onError func(error), newKey func() string) *objectWriter {
	writer := &objectWriter{store: store, objectSize: cmp.Or(objectSize, defaultObjectSize), onError: onError, newKey: newKey}
	writer.uploads.SetLimit(maxUploadCount)
	return writer
}

func (w *objectWriter) writeBlock(ctx context.Context, data []byte) {
	if w.size >= w.objectSize {
		w.flushObject(ctx)
	}
	w.blocks, w.size = append(w.blocks, data), w.size+len(data)
}

func (w *objectWriter) flushObject(ctx context.Context) {
	key, data := w.newKey(), bytes.Join(w.blocks, nil)
	w.blocks, w.size = nil, 0
	w.objects = append(w.objects, chain.NewObjectRef(key, data))
	w.uploads.Go(func() error {
		if _, err := w.store.Put(ctx, key, data, objectstore.PutOptions{}); err != nil {
			w.onError(err)
		}
		return nil
	})
}

// waitForObjects returns the objects once no upload is in flight.
func (w *objectWriter) waitForObjects() []chain.ObjectRef {
	_ = w.uploads.Wait() // Uploads report to onError.
	return w.objects
}
