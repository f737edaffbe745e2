package segmentstore

import (
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// CheckLayerObject reads one object of the layer ref, and returns damage unless it matches its reference
// and the tag sums and page sets of its decoded blocks are those of the index, whose tags balance.
func CheckLayerObject(
	ctx context.Context, store objectstore.Store, ref segment.Ref, object chain.ObjectRef, throttle parallel.Throttle,
) error {
	data, err := objectstore.GetVerified(ctx, store, object)
	if err != nil {
		return err
	}
	var opened *Layer
	if span := getIndexSpan(ref); span.Key == object.Key {
		if opened, err = decodeLayer(ref, data[max(span.Offset, 0):]); err != nil {
			return failure.NewCorrupt(object.Key, err)
		}
	} else if opened, err = readIndex(ctx, store, ref); failure.IsDamage(err) {
		return nil // That is the finding of the last object, which may be recorded already.
	} else if err != nil {
		return err
	}
	return parallel.RunThrottled(ctx, throttle, len(data), func() error {
		for _, err := range opened.FindDamagedBlocks(object, data) {
			return failure.NewCorrupt(object.Key, err)
		}
		return nil
	})
}

// FindDamagedBlocks yields the number and the fault of each block of object that data, its content, lacks.
func (l *Layer) FindDamagedBlocks(object chain.ObjectRef, data []byte) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		for index, stored := range l.splitObject(slices.Index(l.Ref.Objects, object), data) {
			parsed, err := l.parseBlock(index, stored)
			if err == nil && parsed.Kind == block.Runs {
				_, err = l.decodeRuns(index, parsed)
			} else if err == nil {
				_, err = l.decodeTransactions(index, parsed)
			}
			if err != nil && !yield(index, err) {
				return
			}
		}
	}
}

// splitObject yields the number of each block of an object, and the part of it that data, the object's content, has.
func (l *Layer) splitObject(objectIndex int, data []byte) iter.Seq2[int, []byte] {
	startOffset, endOffset := l.objectOffsets[objectIndex], l.objectOffsets[objectIndex+1]
	locate := func(index int) int { return min(int(l.blockOffsets[index]-startOffset), len(data)) }
	return func(yield func(int, []byte) bool) {
		index, _ := slices.BinarySearch(l.blockOffsets, startOffset)
		for index < l.countBlocks() && l.blockOffsets[index] < endOffset && yield(index, data[locate(index):locate(index+1)]) {
			index++
		}
	}
}

// deriveIndex returns the layer of ref without reading its index. The manifest's checksum proves the result.
func deriveIndex(ctx context.Context, store objectstore.Store, ref segment.Ref) (*Layer, error) {
	indexSpan := getIndexSpan(ref)
	var whole blockContent
	for _, object := range ref.Objects {
		if object.Key == indexSpan.Key {
			object.Size = max(indexSpan.Offset, 0)
		}
		var part blockContent
		decode := func(data []byte) (err error) {
			part, err = decodeContent(data)
			return err
		}
		err := objectstore.ReadRangeVerified(ctx, store, object.Key, 0, make([]byte, object.Size), decode)
		if err != nil {
			return nil, err
		}
		whole.extend(part)
	}
	if err := whole.index.Check(); err != nil {
		return nil, failure.NewCorrupt(indexSpan.Key, err)
	}
	encodedIndex, _ := whole.index.Encode(whole.tenant)
	derived, err := decodeLayer(ref, encodedIndex)
	if err != nil {
		return nil, failure.NewCorrupt(indexSpan.Key, err)
	}
	return derived, nil
}
