package segmentstore

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReproduceObjects encodes records, the transactions of the level-0 segment ref, again. It stores only those
// objects that have the checksum of one of damaged, under that key, and reports whether it has stored them all.
func ReproduceObjects(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, ref segment.Ref, records chain.Records, damaged []chain.ObjectRef,
) (isComplete bool, err error) {
	// ref does not record its UploadOptions.ObjectSize. If one was set, the smallest full object gives the same boundaries.
	smallestSize := math.MaxInt32
	for _, object := range ref.Objects[:len(ref.Objects)-1] {
		smallestSize = min(smallestSize, int(object.Size))
	}
	for _, objectSize := range []int{0, smallestSize} {
		output, options := &matchingStore{Store: store, expected: damaged}, UploadOptions{ObjectSize: objectSize}
		if ref.IsLayer() {
			_, err = UploadLayers(ctx, output, tenant, records, options)
		} else {
			_, err = Upload(ctx, output, tenant, records, options)
		}
		if err != nil || int(output.storedCount.Load()) == len(damaged) {
			return err == nil, err
		}
	}
	return false, nil
}

// matchingStore discards each PUT that does not have the content of one of expected.
type matchingStore struct {
	objectstore.Store
	expected    []chain.ObjectRef
	storedCount atomic.Int64
}

func (s *matchingStore) Put(ctx context.Context, _ string, data []byte, options objectstore.PutOptions) (string, error) {
	checksum := chain.HashBytes(data)
	index := slices.IndexFunc(s.expected, func(object chain.ObjectRef) bool { return object.Checksum == checksum })
	if index < 0 {
		return "", nil
	}
	s.storedCount.Add(1)
	return s.Store.Put(ctx, s.expected[index].Key, data, options)
}
