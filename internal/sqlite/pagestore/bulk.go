package pagestore

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// patchOverhead is what the patch of an incompressible page adds to its size.
const patchOverhead = 4

// encodeBatch is about runBytes of a spilled transaction, encoded by one goroutine.
type encodeBatch struct {
	runs              []pageRun
	pageCount         int
	previous, current block
	encoder           pageEncoder
	worker            errgroup.Group
}

// encodeSpilledPages encodes the spill file through a ring of parallel batches,
// logs them in page order, and drops unchanged pages from the overlay.
func (t *Transaction) encodeSpilledPages(ctx context.Context) error {
	changes := &t.work.overlay
	batches := make([]encodeBatch, getWorkerCount()+1)
	defer func() {
		for index := range batches {
			_ = batches[index].worker.Wait() // running only if an earlier error is being returned
		}
	}()
	var changedPages pageSet
	index := 0
	// rotateBatches starts the current batch, then logs the oldest, which becomes current.
	rotateBatches := func() error {
		started := &batches[index]
		started.worker.Go(func() error { return t.encodeRuns(ctx, started) })
		index = (index + 1) % len(batches)
		oldest := &batches[index]
		if err := runSteps(oldest.worker.Wait, ctx.Err); err != nil {
			return t.store.reportDamage(err)
		}
		for _, pagePatch := range oldest.encoder.patches {
			changedPages.addPage(pagePatch.Page)
		}
		defer oldest.encoder.resetOutput()
		oldest.runs, oldest.pageCount = oldest.runs[:0], 0
		defer t.store.space.writer.AddWritten(int64(len(oldest.encoder.data)))
		return t.work.records.addPatches(&oldest.encoder)
	}
	for run := range changes.spilledPages.iterateRuns(t.store.pageSize) {
		batch := &batches[index]
		batch.runs = append(batch.runs, run)
		if batch.pageCount += run.count; batch.pageCount*t.store.pageSize >= runBytes {
			if err := rotateBatches(); err != nil {
				return err
			}
		}
	}
	for range batches {
		if err := rotateBatches(); err != nil {
			return err
		}
	}
	changes.spilledPages = changedPages
	return nil
}

func (t *Transaction) encodeRuns(ctx context.Context, batch *encodeBatch) error {
	// Patches reference every array that append outgrows, so size it once.
	batch.encoder.data = slices.Grow(batch.encoder.data, batch.pageCount*(t.store.pageSize+patchOverhead))
	for _, run := range batch.runs {
		batch.current.resetRun(run, t.store.pageSize)
		if err := t.work.overlay.spill.readBlock(batch.current); err != nil {
			return err
		}
		if err := t.base.readRun(ctx, run, &batch.previous); err != nil {
			return err
		}
		for index := range run.count {
			previous, current := batch.previous.getImage(index), batch.current.getImage(index)
			if _, err := batch.encoder.encodePage(t.Base().Txid+1, batch.current.getNumber(index), previous,
				current); err != nil {
				return err
			}
		}
	}
	return nil
}
