package localcopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// replay applies a tenant's transactions: from the local log as far as it has them, then from the backup.
type replay struct {
	// log may be nil.
	log        *nodelog.TenantLog
	openReader readerFunc
	// maxStoredCount bounds the transactions that are read from the backup.
	maxStoredCount chain.Txid
}

// advancePages brings pages to exactly head.
func (r replay) advancePages(ctx context.Context, pages *pagestore.Store, head chain.Position) error {
	err := r.crossGaps(ctx, pages, head)
	if err == nil {
		err = r.applyRecords(ctx, pages, head.Txid)
	}
	if err == nil && pages.Position() != head {
		err = fmt.Errorf("%w: found %+v, expected %+v", errStaleFiles, pages.Position(), head)
	}
	return err
}

// crossGaps replays pages to the parent of each gap before head, and renumbers them as its base.
func (r replay) crossGaps(ctx context.Context, pages *pagestore.Store, head chain.Position) error {
	if head.Txid < pages.Position().Txid+manifest.GapTxidCount {
		return nil
	}
	reader, err := r.openReader(ctx, head.Txid)
	if err != nil {
		return err
	}
	for _, gap := range reader.Manifest().Gaps {
		if pages.Position().Txid > gap.Parent.Txid || gap.Base.Txid > head.Txid {
			continue
		}
		if err := r.applyRecords(ctx, pages, gap.Parent.Txid); err != nil {
			return err
		}
		if err := pages.Renumber(ctx, gap.Base); err != nil {
			return err
		}
	}
	return nil
}

func (r replay) applyRecords(ctx context.Context, pages *pagestore.Store, through chain.Txid) error {
	if r.log != nil {
		last, _, err := r.log.ReadLastPosition(through)
		if err != nil {
			return err
		}
		if records, ok := r.log.ReadRecords(pages.Position().Txid, last.Txid); ok {
			if err := pages.Replay(ctx, records); failure.CodeOf(err) == failure.Unavailable || errors.Is(err, nodelog.ErrTemporary) {
				return err // An absent page or the log will be readable again, and the backup may lack these records.
			} else if err != nil {
				slog.Warn("replaying the local log failed", "error", err)
			}
		}
	}
	after := pages.Position().Txid
	if after >= through {
		return nil
	}
	if through-after > r.maxStoredCount {
		return fmt.Errorf("%w: found txid %d, expected %d", errStaleFiles, after, through)
	}
	reader, err := r.openReader(ctx, through)
	if err != nil {
		return err
	}
	return pages.Replay(ctx, reader.ReadRecords(ctx, after, through))
}
