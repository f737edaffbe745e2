package pagestore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

// Replay applies durable transactions without appending them to the Log. It
// skips those that the Store already has. A gap, an incomplete transaction or
// a checksum that differs from the record's is ErrDamaged. After an error the
// Store is at the last transaction that was applied whole.
func (s *Store) Replay(ctx context.Context, records chain.Records) error {
	r := replayer{store: s, page: make([]byte, s.pageSize)}
	defer func() {
		if r.transaction != nil {
			r.transaction.Rollback()
		}
	}()
	for record, err := range records {
		if err != nil {
			return err
		}
		if err := r.applyRecord(ctx, record); err != nil {
			return s.reportDamage(fmt.Errorf("replay txid %d in %s: %w", record.Txid, s.directory.path, err))
		}
	}
	if r.transaction != nil {
		return s.reportDamage(fmt.Errorf("%w: replayed txid %d has no final part", ErrDamaged, r.transaction.Base().Txid+1))
	}
	return nil
}

type replayer struct {
	store *Store
	page  []byte

	transaction   *Transaction // nil between transactions
	nextPart      uint32
	lastPage      uint32
	growthCount   uint32
	checksumDelta chain.Checksum
}

func (r *replayer) applyRecord(ctx context.Context, record chain.Record) error {
	if r.transaction == nil {
		position := r.store.Position()
		if record.Txid == position.Txid && record.Final {
			return compareChecksums(position.Checksum, record.Checksum)
		}
		if record.Txid <= position.Txid {
			return nil
		}
		transaction, err := r.store.BeginWrite(ctx)
		if err != nil {
			return err
		}
		transaction.isReplay = true
		*r = replayer{store: r.store, page: r.page, transaction: transaction}
		if err := transaction.Truncate(record.PageCount); err != nil {
			return err
		}
	}
	expectedTxid := r.transaction.Base().Txid + 1
	if record.Txid != expectedTxid || record.Part != r.nextPart || record.PageCount != r.transaction.pageCount {
		return fmt.Errorf("%w: got part %d with %d pages, expected txid %d part %d with %d pages",
			ErrDamaged, record.Part, record.PageCount, expectedTxid, r.nextPart, r.transaction.pageCount)
	}
	r.nextPart++
	if err := r.fetchPatchedPages(ctx, record.Patches); err != nil {
		return err
	}
	for _, pagePatch := range record.Patches {
		if err := r.applyPatch(ctx, pagePatch); err != nil {
			return err
		}
	}
	if record.Final {
		return r.publishTransaction(ctx, record.Position)
	}
	return nil
}

// fetchPatchedPages fetches in parallel what applyPatch would fetch one by one.
func (r *replayer) fetchPatchedPages(ctx context.Context, patches []chain.PagePatch) error {
	if r.store.IsHydrated() {
		return nil
	}
	pages := make([]uint32, len(patches))
	for index, pagePatch := range patches {
		pages[index] = pagePatch.Page
	}
	return r.transaction.fetchRuns(ctx, slices.Collect(groupRuns(slices.Values(pages), runBytes/r.store.pageSize)))
}

func (r *replayer) applyPatch(ctx context.Context, pagePatch chain.PagePatch) error {
	t, page := r.transaction, pagePatch.Page
	if page <= r.lastPage || page > t.pageCount {
		return fmt.Errorf("%w: patch of page %d, expected a page from %d to %d", ErrDamaged, page, r.lastPage+1, t.pageCount)
	}
	r.lastPage = page
	if page > t.Base().PageCount {
		r.growthCount++
	}
	previous, err := t.readBasePage(ctx, page)
	if err != nil {
		return err
	}
	if err := patch.Apply(r.page, previous.data, pagePatch.Data); err != nil {
		return fmt.Errorf("%w: page %d: %w", ErrDamaged, page, err)
	}
	if err := t.WritePage(page, r.page); err != nil {
		return err
	}
	r.checksumDelta = r.checksumDelta.Add(t.work.overlay.pages[page].hash).Sub(previous.hash)
	return nil
}

func (r *replayer) publishTransaction(ctx context.Context, position chain.Position) error {
	t := r.transaction
	if expectedCount := t.pageCount - t.retainedCount; r.growthCount != expectedCount {
		return fmt.Errorf("%w: the database grows by %d pages, but %d of them have a patch", ErrDamaged, expectedCount, r.growthCount)
	}
	if err := t.fetchChangedPages(ctx); err != nil {
		return err
	}
	checksum, err := t.sealOverlay(ctx)
	if err != nil {
		return err
	}
	if err := compareChecksums(checksum.Add(r.checksumDelta), position.Checksum); err != nil {
		return err
	}
	t.endTransaction(func() {
		r.store.durableTxid = position.Txid
		r.store.publishLocked(position, &t.work.overlay)
	})
	r.transaction = nil
	return nil
}

func compareChecksums(local, logged chain.Checksum) error {
	if local != logged {
		return fmt.Errorf("%w: database checksum is %s, but the log has %s", ErrDamaged, local, logged)
	}
	return nil
}
