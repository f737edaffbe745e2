package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// layerInput is the content of one layer. transactions is read after runs has ended.
type layerInput struct {
	firstTxid    chain.Txid
	runs         iter.Seq2[layer.Run, error]
	transactions iter.Seq2[layer.Transaction, error]
	// isMerge gives a large layer a parity, since each of its run blocks is needed from nearly its first txid on.
	isMerge bool
}

// layerWriter stores layers. It builds each index from the decoded output, never from the input.
type layerWriter struct {
	store   objectstore.Store
	tenant  chain.TenantID
	options UploadOptions
	// outputDigest covers the decoded blocks of every layer so far.
	outputDigest layer.Digest
}

func (w *layerWriter) writeLayer(ctx context.Context, input layerInput) (ref segment.Ref, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	newKey := func() string { return w.options.newKey(w.tenant, input.firstTxid) }
	objects := newObjectWriter(w.store, w.options, cancel, newKey)
	ref, err := w.writeBlocks(ctx, objects, input)
	if err != nil {
		cancel(err)
	}
	ref.Objects = objects.waitForObjects()
	if err := context.Cause(ctx); err != nil {
		return segment.Ref{}, fmt.Errorf("upload layer of tenant %s: %w", w.tenant, err)
	}
	return ref, nil
}

func (w *layerWriter) writeBlocks(ctx context.Context, objects *objectWriter, input layerInput) (segment.Ref, error) {
	type output struct {
		data    []byte
		content blockContent
	}
	window := parallel.Window[func() []byte]{Capacity: min(maxEncoderCount, runtime.GOMAXPROCS(0))}
	encode := func(ctx context.Context, encodeBlock func() []byte) (result output, err error) {
		err = parallel.RunThrottled(ctx, w.options.Throttle, w.getBlockSize(), func() (err error) {
			result.data = encodeBlock()
			if result.content, err = decodeContent(result.data); err != nil {
				return fmt.Errorf("%w: %w", ErrNotEquivalent, err)
			}
			return nil
		})
		return result, err
	}
	var content blockContent
	var parity layer.Parity
	blockCount := 0
	for encoded, err := range parallel.Map(ctx, w.listEncoders(input), window, encode) {
		if err != nil {
			return segment.Ref{}, err
		}
		content.extend(encoded.content)
		objects.writeBlock(ctx, encoded.data)
		if input.isMerge {
			parity.AddBlock(blockCount, encoded.data)
			blockCount++
		}
	}
	index := &content.index
	if err := index.Check(); err != nil {
		return segment.Ref{}, fmt.Errorf("%w: %w", ErrNotEquivalent, err)
	}
	encodedIndex, checksum := index.Encode(w.tenant)
	if blockCount >= minParityBlockCount {
		encodedIndex = parity.Append(encodedIndex, w.tenant)
	}
	if decoded, _, err := layer.DecodeIndex(encodedIndex, checksum); err != nil || !decoded.Equal(index) {
		return segment.Ref{}, errors.Join(fmt.Errorf("%w: the index decodes to other entries", ErrNotEquivalent), err)
	}
	objects.extendObject(encodedIndex)
	objects.flushObject(ctx)
	w.outputDigest += content.digest

	return content.describeLayer(w.options.Level, layer.Summary{IndexSize: int64(len(encodedIndex)), IndexChecksum: checksum}), nil
}

func (w *layerWriter) getBlockSize() int { return cmp.Or(w.options.BlockSize, layer.DefaultBlockSize) }

// listEncoders yields a function that encodes each block of input but the index.
func (w *layerWriter) listEncoders(input layerInput) iter.Seq2[func() []byte, error] {
	return func(yield func(func() []byte, error) bool) {
		for runs, err := range layer.GroupRuns(input.runs, w.getBlockSize()) {
			if !yield(func() []byte { return layer.EncodeRuns(w.tenant, runs) }, err) || err != nil {
				return
			}
		}
		for transactions, err := range layer.GroupTransactions(input.transactions, w.getBlockSize()) {
			if !yield(func() []byte { return layer.EncodeTransactions(w.tenant, transactions) }, err) {
				return
			}
		}
	}
}

func (w *layerWriter) checkDigest(inputDigest layer.Digest) error {
	if w.outputDigest != inputDigest {
		return fmt.Errorf("%w: the layers of tenant %s decode to digest %016x, expected %016x",
			ErrNotEquivalent, w.tenant, w.outputDigest, inputDigest)
	}
	return nil
}
