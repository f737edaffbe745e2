package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Layer is a stored layer whose index is loaded. It is immutable. Its reads fail with a *SpanError,
// whose txids are those that the failed blocks hold.
//
// Blocks are numbered in their stored order: those of Index.Blocks, then those of Index.Table.
type Layer struct {
	Ref    segment.Ref
	Index  *layer.Index
	tenant chain.TenantID
	// blockOffsets and objectOffsets hold each start in the concatenation of Ref.Objects, and the last end.
	blockOffsets, objectOffsets []int64
	// recoveredBlocks replace the stored ones at their indexes.
	recoveredBlocks map[int][]byte
}

// OpenLayer reads the index of ref. If only that is corrupt, it reads the whole layer and derives the index again.
func OpenLayer(ctx context.Context, store objectstore.Store, ref segment.Ref) (*Layer, error) {
	opened, err := OpenReplacedLayer(ctx, store, ref)
	if err != nil {
		return nil, err
	}
	if opened.Index.GetLast() != ref.Last || opened.Index.Table[0].BaseChecksum != ref.Layer.BaseChecksum {
		span := getIndexSpan(ref)
		return nil, &SpanError{Span: span, Err: failure.NewCorrupt(span.Key,
			fmt.Errorf("the layer does not lead from checksum %016x to position %+v",
				ref.Layer.BaseChecksum, ref.Last))}
	}
	return opened, nil
}

// OpenReplacedLayer is OpenLayer for a reference from the manifest's garbage, which has txids but no positions.
func OpenReplacedLayer(ctx context.Context, store objectstore.Store, ref segment.Ref) (*Layer, error) {
	opened, err := readIndex(ctx, store, ref)
	// The index shares its object with other blocks, so nothing can be derived if the whole object is gone.
	if failure.CodeOf(err) != failure.ObjectCorrupt || errors.Is(err, objectstore.ErrUnreadable) {
		return opened, err
	}
	if derived, deriveErr := deriveIndex(ctx, store, ref); !failure.IsDamage(deriveErr) {
		return derived, deriveErr
	}
	return nil, err
}

func getIndexSpan(ref segment.Ref) Span {
	object := ref.Objects[len(ref.Objects)-1]
	return Span{
		Entry: segment.Entry{Size: ref.Layer.IndexSize, FirstTxid: ref.FirstTxid, LastTxid: ref.Last.Txid},
		Kind:  block.LayerIndex, Key: object.Key, Offset: object.Size - ref.Layer.IndexSize,
	}
}

func readIndex(ctx context.Context, store objectstore.Store, ref segment.Ref) (opened *Layer, err error) {
	span := getIndexSpan(ref)
	decode := func(data []byte) (err error) {
		opened, err = decodeLayer(ref, data)
		return err
	}
	err = objectstore.ReadRangeVerified(ctx, store, span.Key, span.Offset, make([]byte, span.Size), decode)
	if err != nil {
		return nil, &SpanError{Span: span, Err: err}
	}
	return opened, nil
}

// decodeLayer returns the layer of ref, given its stored index.
func decodeLayer(ref segment.Ref, encodedIndex []byte) (*Layer, error) {
	index, tenant, err := layer.DecodeIndex(encodedIndex, ref.Layer.IndexChecksum)
	if err != nil {
		return nil, err
	}
	if first, last := index.Table[0].FirstTxid, index.GetLast().Txid; first != ref.FirstTxid || last != ref.Last.Txid {
		return nil, fmt.Errorf("the layer has txids %d to %d, expected %d to %d",
			first, last, ref.FirstTxid, ref.Last.Txid)
	}
	l := &Layer{
		Ref: ref, Index: index, tenant: tenant,
		blockOffsets:  make([]int64, 1+len(index.Blocks)+len(index.Table)),
		objectOffsets: make([]int64, 1+len(ref.Objects)),
	}
	for objectIndex, object := range ref.Objects {
		l.objectOffsets[objectIndex+1] = l.objectOffsets[objectIndex] + object.Size
	}
	for blockIndex := range l.countBlocks() {
		l.blockOffsets[blockIndex+1] = l.blockOffsets[blockIndex] + l.describeBlock(blockIndex).Size
	}
	if size := l.blockOffsets[l.countBlocks()] + ref.Layer.IndexSize; size != ref.StoredBytes() {
		return nil, fmt.Errorf("the layer has %d bytes, expected %d", size, ref.StoredBytes())
	}
	return l, nil
}

// MemorySize returns the approximate size of l in bytes.
func (l *Layer) MemorySize() int { return l.Index.MemorySize() + 8*len(l.blockOffsets) }

// LocateBlock returns the object that holds a block, and the block's offset in it.
func (l *Layer) LocateBlock(blockIndex int) (key string, offset int64) {
	offset = l.blockOffsets[blockIndex]
	objectIndex := sort.Search(len(l.Ref.Objects), func(index int) bool { return l.objectOffsets[index+1] > offset })
	return l.Ref.Objects[objectIndex].Key, offset - l.objectOffsets[objectIndex]
}

func (l *Layer) countBlocks() int { return len(l.blockOffsets) - 1 }

// describeBlock returns the span of a block, without its location.
func (l *Layer) describeBlock(blockIndex int) Span {
	if blockIndex < len(l.Index.Blocks) {
		entry := &l.Index.Blocks[blockIndex]
		return Span{Kind: block.Runs, Entry: segment.Entry{
			Size: int64(entry.Size), FirstTxid: entry.MinTxid, LastTxid: entry.MaxTxid,
		}}
	}
	entry := &l.Index.Table[blockIndex-len(l.Index.Blocks)]
	return Span{Kind: block.Transactions, Entry: segment.Entry{
		Size: int64(entry.Size), FirstTxid: entry.FirstTxid, LastTxid: entry.Last.Txid,
	}}
}

func (l *Layer) getBlockSpan(blockIndex int) Span {
	span := l.describeBlock(blockIndex)
	span.Key, span.Offset = l.LocateBlock(blockIndex)
	return span
}

// parseBlock validates the checksum and the header of the block that starts data.
func (l *Layer) parseBlock(blockIndex int, data []byte) (block.Block, error) {
	if recovered, isRecovered := l.recoveredBlocks[blockIndex]; isRecovered {
		data = recovered
	}
	span := l.describeBlock(blockIndex)
	blocks, err := block.ParseAll(data[:min(int(span.Size), len(data))], span.Kind, l.tenant)
	if err != nil {
		return block.Block{}, err
	}
	return blocks[0], nil
}

// decodeRuns checks that the block has the tag sum and the page set that the index records.
func (l *Layer) decodeRuns(blockIndex int, encoded block.Block) ([]layer.Run, error) {
	runs, err := layer.DecodeRuns(encoded)
	if err == nil && !l.Index.Blocks[blockIndex].Equal(layer.DescribeRuns(encoded, runs)) {
		return nil, fmt.Errorf("the block of pages %d to %d differs from the layer's index",
			encoded.First, encoded.Last)
	}
	return runs, err
}

func (l *Layer) decodeTransactions(blockIndex int, encoded block.Block) ([]layer.Transaction, error) {
	transactions, err := layer.DecodeTransactions(encoded)
	expected := l.Index.Table[blockIndex-len(l.Index.Blocks)]
	if err == nil && expected != layer.DescribeTransactions(encoded, transactions) {
		return nil, fmt.Errorf("the table of txids %d to %d differs from the layer's index",
			encoded.First, encoded.Last)
	}
	return transactions, err
}
