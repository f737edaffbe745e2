package pagestore

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Commit appends t's changes to the Log, makes them visible and releases the
// write lock, without waiting for durability. If no byte changed it takes no
// txid and returns Base and false. After an error nothing was committed. In
// every case the transaction has ended. ctx applies only to absent pages.
func (t *Transaction) Commit(ctx context.Context) (position chain.Position, committed bool, err error) {
	return t.commitChanges(ctx, nil)
}

// SetChanges gives the commit a chain.Summary with the encoded changes, unless they are empty. That needs format 5.
func (t *Transaction) SetChanges(changes string) { t.changes = changes }

// commitChanges with an expected checksum commits exactly that state, even if it is the current one.
func (t *Transaction) commitChanges(ctx context.Context, expected *chain.Checksum) (chain.Position, bool, error) {
	defer t.Rollback()
	s, base := t.store, t.Base()
	if t.work == nil {
		return base, false, ErrClosed
	}
	if t.trial != nil {
		return base, false, errors.New("cannot commit: the transaction is a trial")
	}
	if s.options.Log == nil {
		return base, false, errors.New("cannot commit: the page store was opened without a log")
	}
	if err := runSteps(t.fillHoles, func() error { return t.fetchChangedPages(ctx) }); err != nil {
		return base, false, err
	}
	records := &t.work.records
	records.startTransaction(s.options.Log, chain.Position{Txid: base.Txid + 1, PageCount: t.pageCount})
	records.changes, records.capturedTime = t.changes, t.capturedTime
	checksum, err := t.encodeChanges(s.lifetime)
	if fatalErr := s.getFatalError(); fatalErr != nil {
		err = fatalErr
	}
	if err == nil && expected != nil && checksum != *expected {
		err = fmt.Errorf("%w: it gives the database checksum %s, expected %s", ErrUnexpectedChecksum, checksum, expected)
	}
	isEmpty := records.patchCount == 0 && t.pageCount == base.PageCount
	if err != nil || (isEmpty && expected == nil) {
		return base, false, err
	}
	s.visibilityLock.Lock()
	position, err := records.finishTransaction(checksum)
	if err != nil {
		s.visibilityLock.Unlock()
		return base, false, err
	}
	// The Final part is in the log, so nothing below may fail.
	t.endTransaction(func() {
		s.publishLocked(position, &t.work.overlay)
		s.visibilityLock.Unlock()
	})
	return position, true, nil
}

// encodeChanges passes a patch for each changed page to the record writer,
// and returns the new database checksum.
func (t *Transaction) encodeChanges(ctx context.Context) (chain.Checksum, error) {
	checksum, err := t.sealOverlay(ctx)
	if err != nil {
		return chain.Checksum{}, err
	}
	t.work.records.truncatedHash = t.Base().Checksum.Sub(checksum).Lo
	if t.work.overlay.spill != nil {
		err = t.encodeSpilledPages(ctx)
	} else {
		err = t.encodeMemoryPages(ctx)
	}
	return checksum.Add(t.work.records.checksumDelta), err
}

// fillHoles writes zeros to the pages that exist without having been written.
func (t *Transaction) fillHoles() error {
	changes := &t.work.overlay
	for page := t.retainedCount + 1; page <= t.pageCount; page++ {
		if !changes.spilledPages.hasPage(page) && changes.pages[page] == nil {
			if err := t.WritePage(page, zeroPage[:t.store.pageSize]); err != nil {
				return err
			}
		}
	}
	return nil
}

// sealOverlay leaves the overlay wholly in memory or wholly spilled, and returns
// the base checksum without the truncated pages. It reads those pages instead
// of only their stored hashes, so that a damaged hash cannot enter the log.
func (t *Transaction) sealOverlay(ctx context.Context) (chain.Checksum, error) {
	base := t.Base()
	if t.work.overlay.spill != nil {
		if err := t.spillPages(); err != nil {
			return chain.Checksum{}, err
		}
	}
	if t.pageCount >= base.PageCount {
		return base.Checksum, nil
	}
	truncated, err := sumRuns(ctx, iterateRange(t.pageCount, base.PageCount, t.store.pageSize), t.store.pageSize,
		t.base.readBlock)
	return base.Checksum.Sub(truncated), err
}

func (t *Transaction) encodeMemoryPages(ctx context.Context) error {
	changes, encoder := &t.work.overlay, &t.work.encoder
	encoder.resetOutput()
	for _, page := range changes.sortPages() {
		previous, err := t.readBasePage(ctx, page)
		if err != nil {
			return err
		}
		written := changes.pages[page]
		isChanged, err := encoder.encodePage(t.Base().Txid+1, page, previous,
			pageImage{data: written.data, hash: written.hash})
		if err != nil {
			return err
		}
		if !isChanged {
			changes.dropMemoryPage(page)
		}
	}
	return t.work.records.addPatches(encoder)
}
