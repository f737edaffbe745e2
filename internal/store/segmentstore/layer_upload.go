package segmentstore

import (
	"context"
	"iter"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// UploadLayers is Upload in page order. It starts another layer whenever the records fill its memory,
// and streams a transaction that fills it alone. At level 0 it streams every transaction, to a layer of its own.
// It returns layer.ErrNoHashes or layer.ErrUnbalanced for records that only Upload can store.
func UploadLayers(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, records chain.Records, options UploadOptions,
) (refs []segment.Ref, _ error) {
	readRecord, stop := iter.Pull2(records)
	defer stop()
	splitter := &layerSplitter{readRecord: readRecord, memoryLimit: maxTransposeBytes}
	if options.Level == 0 {
		splitter.memoryLimit = 1
	}
	writer := &layerWriter{store: store, tenant: tenant, options: options}
	for {
		input, ok, err := splitter.readLayer()
		if err != nil {
			return nil, err
		}
		if !ok {
			return refs, writer.checkDigest(splitter.digest)
		}
		ref, err := writer.writeLayer(ctx, input)
		if err != nil {
			return nil, err
		}
		refs = append(refs, ref)
	}
}

// layerSplitter divides records into layers that can be transposed in bounded memory.
type layerSplitter struct {
	readRecord  func() (chain.Record, error, bool)
	memoryLimit int

	checker    segment.SequenceChecker
	transposer layer.Transposer
	digest     layer.Digest
}

// addRecord passes the next record to the transposer. ok is false at the end.
func (s *layerSplitter) addRecord() (ok bool, err error) {
	record, err, ok := s.readRecord()
	if !ok {
		return false, s.checker.CheckEnd()
	}
	if err == nil {
		err = s.checker.CheckRecord(record)
	}
	if err != nil {
		return false, err
	}
	s.digest.AddRecord(record)
	return true, s.transposer.Add(record)
}

// readLayer returns the next layer, which must be read before the next call. ok is false at the end.
func (s *layerSplitter) readLayer() (_ layerInput, ok bool, err error) {
	for hasMore := true; hasMore && s.transposer.Size() < s.memoryLimit; {
		if hasMore, err = s.addRecord(); err != nil {
			return layerInput{}, false, err
		}
	}
	if len(s.transposer.Transactions()) == 0 {
		txid, nextPart := s.checker.GetNextRecord()
		return layerInput{firstTxid: txid, runs: s.streamRuns, transactions: s.takeTransactions}, nextPart > 0, nil
	}
	finished := s.transposer.TakeFinished()
	return layerInput{
		firstTxid: finished.Transactions()[0].Txid, transactions: parallel.FromSlice(finished.Transactions()),
		runs: func(yield func(layer.Run, error) bool) { yieldRuns(finished, yield) },
	}, true, nil
}

// streamRuns yields the runs of the unfinished transaction, one part at a time.
func (s *layerSplitter) streamRuns(yield func(layer.Run, error) bool) {
	for yieldRuns(&s.transposer, yield) {
		if s.transposer.DropPatches(); len(s.transposer.Transactions()) > 0 {
			return
		}
		if _, err := s.addRecord(); err != nil {
			yield(layer.Run{}, err)
			return
		}
	}
}

func (s *layerSplitter) takeTransactions(yield func(layer.Transaction, error) bool) {
	parallel.FromSlice(s.transposer.TakeFinished().Transactions())(yield)
}

func yieldRuns(transposer *layer.Transposer, yield func(layer.Run, error) bool) (isComplete bool) {
	for run := range transposer.Runs() {
		if !yield(run, nil) {
			return false
		}
	}
	return true
}
