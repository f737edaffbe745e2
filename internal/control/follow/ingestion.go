package follow

import (
	"context"
	"encoding/binary"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const schemaCookieOffset = 40

func decodeSchemaCookie(firstPage []byte) uint32 {
	return binary.BigEndian.Uint32(firstPage[schemaCookieOffset:])
}

// CommitBatch commits the transactions of batch that the tenant lacks.
func (f *Feed) CommitBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error) {
	isCommitted, err := f.applyBatch(ctx, batch)
	if err != nil && isCommitted && failure.CodeOf(err) == failure.NotOwner {
		err = failure.Errorf(failure.OutcomeUnknown, "a part of the batch is committed: %s", err.Error())
	}
	if err != nil {
		return sourceapi.State{}, err
	}
	return f.confirmState(ctx, batch.Session.Epoch, isCommitted)
}

func (f *Feed) applyBatch(ctx context.Context, batch sourceapi.Batch) (isCommitted bool, _ error) {
	if err := f.lockWriter(ctx); err != nil {
		return false, err
	}
	defer f.writerLock.Unlock()
	m, err := f.checkSession(batch.Session)
	if err != nil || len(batch.Transactions) == 0 {
		return false, err
	}
	head := f.tenant.GetHead()
	transactions, isKnown := omitCommitted(batch, head)
	if !isKnown {
		return false, newDivergedError(m.Name, head, batch.Base)
	} else if len(transactions) == 0 {
		return false, nil
	}
	times, err := f.assignTimes(ctx, head, transactions)
	if err != nil {
		return false, err
	}
	if !changesNothing(transactions[0], head) {
		err = f.tenant.WritePages(ctx, f.measureSize(transactions), func(pages *pagestore.Store) error {
			return f.commitTransactions(ctx, pages, m, transactions, times)
		})
	}
	isCommitted = f.tenant.GetHead() != head
	if isCommitted || err == nil {
		f.discardStage()
		f.setResyncing(false)
	}
	f.recordContact()
	return isCommitted, err
}

// omitCommitted returns the transactions of batch that follow head, and whether head is a state of batch.
func omitCommitted(batch sourceapi.Batch, head chain.Position) (_ []sourceapi.Transaction, isKnown bool) {
	count := head.Txid - batch.Base.Txid
	switch {
	case head.Txid < batch.Base.Txid || count > chain.Txid(len(batch.Transactions)):
		return nil, false
	case count == 0:
		return batch.Transactions, batch.Base.Checksum == head.Checksum
	}
	return batch.Transactions[count:], batch.Transactions[count-1].Checksum == head.Checksum
}

// changesNothing reports whether transaction is a resync that takes no txid.
func changesNothing(transaction sourceapi.Transaction, head chain.Position) bool {
	return transaction.IsResync && transaction.Checksum == head.Checksum && transaction.PageCount == head.PageCount
}

// measureSize returns the size of the pages of the largest of transactions.
func (f *Feed) measureSize(transactions []sourceapi.Transaction) (sizeBytes int64) {
	for _, transaction := range transactions {
		pageCount := len(transaction.Pages)
		if transaction.IsStaged {
			pageCount += f.stage.countPages()
		}
		sizeBytes = max(sizeBytes, int64(pageCount)*int64(f.tenant.GetManifest().PageSize))
	}
	return sizeBytes
}

func (f *Feed) commitTransactions(
	ctx context.Context, pages *pagestore.Store, m *manifest.Manifest, transactions []sourceapi.Transaction, times []chain.Time,
) error {
	buffer := make([]byte, 2*m.PageSize)
	for index, captured := range transactions {
		var staged *stage
		if captured.IsStaged {
			staged = f.selectStage(sourceapi.GetBase(pages.Position()))
		}
		// An agent sends every new page, so the memory and disk space of a commit are proportional to what it has sent.
		if growth, sentCount := int64(captured.PageCount)-int64(pages.Position().PageCount), len(captured.Pages)+staged.countPages(); growth > int64(sentCount) {
			return failure.Errorf(failure.SourceDiverged, "txid %d of tenant %q adds %d pages, but has only %d", pages.Position().Txid+1, m.Name, growth, sentCount)
		}
		if err := f.limitMismatches(hasRelativePatch(captured.Pages) || staged != nil && staged.hasRelativePages, func() error {
			transaction, err := pages.BeginWrite(ctx)
			if err != nil {
				return err
			}
			defer transaction.Rollback()
			writer := pageWriter{transaction: transaction, pageCount: captured.PageCount, previous: buffer[:m.PageSize], image: buffer[m.PageSize:]}
			if err = writer.writePatches(ctx, captured.Pages); err == nil && staged != nil {
				err = staged.copyPages(ctx, &writer, captured.Pages)
			}
			if err == nil {
				err = writer.commit(ctx, captured.Checksum, times[index])
			}
			if errors.Is(err, pagestore.ErrUnexpectedChecksum) {
				// The actual checksum would reveal the bytes that a patch has copied.
				return failure.Errorf(failure.SourceDiverged, "txid %d of tenant %q does not have the checksum %s",
					transaction.Base().Txid+1, m.Name, captured.Checksum)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// pageWriter fills one transaction, which ends with pageCount pages.
type pageWriter struct {
	transaction     *pagestore.Transaction
	pageCount       uint32
	previous, image []byte
	isSchemaChanged bool
}

func (w *pageWriter) writePatches(ctx context.Context, patches []chain.PagePatch) error {
	for _, pagePatch := range patches {
		var previous []byte
		if !patch.IgnoresPrevious(pagePatch.Data) && pagePatch.Page <= w.transaction.Base().PageCount {
			if err := w.transaction.ReadPage(ctx, pagePatch.Page, w.previous); err != nil {
				return err
			}
			previous = w.previous
		}
		if err := applyPatch(w.image, previous, pagePatch); err != nil {
			return err
		}
		if err := w.writePage(ctx, pagePatch.Page, w.image); err != nil {
			return err
		}
	}
	return nil
}

// applyPatch refuses a first page of another size than that of image.
func applyPatch(image, previous []byte, pagePatch chain.PagePatch) error {
	if err := patch.Apply(image, previous, pagePatch.Data); err != nil {
		return failure.Errorf(failure.InvalidRequest, "page %d: %w", pagePatch.Page, err)
	}
	if pagePatch.Page == 1 && (string(image[:len(chain.SQLiteMagic)]) != chain.SQLiteMagic || chain.DecodePageSize(image) != len(image)) {
		return failure.Errorf(failure.InvalidRequest, "page 1 is not the header of a SQLite database with page size %d", len(image))
	}
	return nil
}

func (w *pageWriter) writePage(ctx context.Context, page uint32, image []byte) error {
	if page > w.pageCount {
		return nil
	}
	if page == 1 {
		if err := w.transaction.ReadPage(ctx, 1, w.previous); err != nil {
			return err
		}
		w.isSchemaChanged = w.isSchemaChanged || decodeSchemaCookie(w.previous) != decodeSchemaCookie(image)
	}
	return w.transaction.WritePage(page, image)
}

func (w *pageWriter) commit(ctx context.Context, expected chain.Checksum, commitTime chain.Time) error {
	err := w.transaction.Truncate(w.pageCount)
	if err == nil {
		w.transaction.SetChanges(commitlog.Changes{IsSchemaChanged: w.isSchemaChanged}.Encode())
		_, err = w.transaction.CommitCaptured(ctx, expected, commitTime)
	}
	return err
}
