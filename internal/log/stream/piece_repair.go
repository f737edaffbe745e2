package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// pieceReadConcurrency bounds the packs that RepairPieces reads at once.
const pieceReadConcurrency = 8

// TenantPiece is a piece with its tenant.
type TenantPiece struct {
	Tenant chain.TenantID
	pack.Piece
}

// ListPieces returns the pieces of index that the log of epoch may hold: those in its
// packs, and those with objects of their own, whose epoch the index does not record.
func ListPieces(index *pack.Index, epoch uint64) (pieces []TenantPiece) {
	for _, id := range pack.SortTenants(index.Tenants) {
		tenant := index.Tenants[id]
		for _, attachment := range append(slices.Clip(tenant.Former), tenant.Attachment) {
			for _, piece := range attachment.Pieces {
				if piece.Pack.Epoch == epoch || piece.Segment != nil {
					pieces = append(pieces, TenantPiece{id, piece})
				}
			}
		}
	}
	return pieces
}

// DropCompactedPieces removes from pieces those that end at or below their tenant's compacted txid.
func DropCompactedPieces(ctx context.Context, pieces []TenantPiece, getCompactedTxid CompactedTxidFunc) []TenantPiece {
	txids := map[chain.TenantID]chain.Txid{}
	return slices.DeleteFunc(pieces, func(piece TenantPiece) bool {
		if _, isKnown := txids[piece.Tenant]; !isKnown {
			// After an error the txid is 0, so the pieces count as uncompacted.
			txids[piece.Tenant], _ = getCompactedTxid(ctx, piece.Tenant)
		}
		return piece.LastTxid <= txids[piece.Tenant]
	})
}

// RepairPieces reads the objects of pieces, and writes each damaged piece again from entries, which are those of
// its epoch's log and may have gaps. The piece gets its former byte range, so no index changes. A pack that has lost
// its directory does not get one: nothing reads it below the mark, and above a rolled-back mark it still counts as lost.
// After nil, the store has every one of pieces that entries reproduces.
func RepairPieces(ctx context.Context, store objectstore.Store, id chain.StreamID, pieces []TenantPiece, entries nodelog.Entries) error {
	objects := storage{store, id}
	hasSegment := func(piece TenantPiece) bool { return piece.Segment != nil }
	err := objects.repairPacks(ctx, slices.DeleteFunc(slices.Clone(pieces), hasSegment), entries)
	for _, piece := range pieces {
		if hasSegment(piece) {
			err = errors.Join(err, objects.repairSegment(ctx, piece, entries))
		}
	}
	return err
}

func (s storage) repairPacks(ctx context.Context, pieces []TenantPiece, entries nodelog.Entries) error {
	damaged, err := s.findDamagedPieces(ctx, pieces)
	if err != nil || len(damaged) == 0 {
		return err
	}
	encoded, err := encodePieces(damaged, entries)
	for slotID, repaired := range groupByPack(damaged) {
		putErr := s.rewritePieces(ctx, slotID, repaired, encoded)
		if errors.Is(putErr, objectstore.ErrPreconditionFailed) {
			putErr = s.rewritePieces(ctx, slotID, repaired, encoded) // The other replica has written the pack.
		}
		err = errors.Join(err, putErr)
	}
	return err
}

func (p TenantPiece) logFailedRepair(key string) {
	slog.Warn("a log copy does not reproduce a damaged piece", "tenant_id", p.Tenant, "first_txid", p.FirstTxid, "last_txid", p.LastTxid, "key", key)
}

func groupByPack(pieces []TenantPiece) map[pack.ID][]TenantPiece {
	groups := map[pack.ID][]TenantPiece{}
	for _, piece := range pieces {
		groups[piece.Pack] = append(groups[piece.Pack], piece)
	}
	return groups
}

func (s storage) findDamagedPieces(ctx context.Context, pieces []TenantPiece) (damaged []TenantPiece, _ error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pieceReadConcurrency)
	for slotID, held := range groupByPack(pieces) {
		group.Go(func() error {
			content, object, err := s.readSlot(ctx, slotID)
			if err != nil || content.damage == nil || content.isUnreadable {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			damaged = append(damaged, slices.DeleteFunc(held, func(piece TenantPiece) bool { return piece.isIntactIn(object.Data) })...)
			return nil
		})
	}
	err := group.Wait()
	return damaged, err
}

func (p TenantPiece) isIntactIn(packData []byte) bool {
	if p.Offset+p.Length > int64(len(packData)) {
		return false
	}
	for _, err := range segment.DecodeInline(p.Tenant, packData[p.Offset:p.Offset+p.Length]) {
		return err == nil // Every checksum is validated before the first record.
	}
	return false
}

// pieceEncoder collects the transactions of one piece.
type pieceEncoder struct {
	TenantPiece
	segment.InlineEncoder
	nextTxid chain.Txid
}

// encodePieces returns the bytes of those of pieces whose transactions entries has, up to its first error.
func encodePieces(pieces []TenantPiece, entries nodelog.Entries) (map[TenantPiece][]byte, error) {
	// pending has each tenant's unfinished encoders in txid order, and openParts the parts of its current transaction.
	pending, openParts := map[chain.TenantID][]*pieceEncoder{}, map[chain.TenantID][]chain.Record{}
	for _, piece := range slices.SortedFunc(slices.Values(pieces), func(a, b TenantPiece) int { return cmp.Compare(a.FirstTxid, b.FirstTxid) }) {
		encoder := &pieceEncoder{TenantPiece: piece, nextTxid: piece.FirstTxid}
		encoder.Reset(piece.Tenant)
		pending[piece.Tenant] = append(pending[piece.Tenant], encoder)
	}
	encoded := map[TenantPiece][]byte{}
	var previousEnd uint64
	for entry, err := range entries {
		if err != nil {
			return encoded, err
		}
		if entry.Offset != previousEnd {
			clear(openParts) // The parts after a gap may be those of another transaction with the same txid.
		}
		previousEnd = entry.End
		id, record := entry.Tenant, entry.Record
		for len(pending[id]) > 0 && pending[id][0].nextTxid < record.Txid {
			pending[id] = pending[id][1:] // The log starts too late for this piece.
		}
		if endsOpenTransaction(&entry) {
			openParts[id] = nil
		}
		if entry.Kind != nodelog.KindRecord || len(pending[id]) == 0 ||
			record.Txid != pending[id][0].nextTxid || int(record.Part) != len(openParts[id]) {
			continue
		}
		if openParts[id] = append(openParts[id], cloneRecord(record)); !record.Final {
			continue
		}
		encoder := pending[id][0]
		for _, part := range openParts[id] {
			encoder.Add(part)
		}
		if encoder.nextTxid++; record.Txid == encoder.LastTxid {
			if pending[id] = pending[id][1:]; record.Time == encoder.LastTime {
				encoded[encoder.TenantPiece] = encoder.Finish(nil)
			}
		}
	}
	return encoded, nil
}

// rewritePieces puts the bytes in encoded of pieces into the object in slotID, and keeps its other bytes.
func (s storage) rewritePieces(ctx context.Context, slotID pack.ID, pieces []TenantPiece, encoded map[TenantPiece][]byte) error {
	key := slotID.Key(s.id)
	content, object, readErr := s.readSlot(ctx, slotID)
	if readErr != nil || content.damage == nil || content.isUnreadable {
		return readErr
	}
	data, _ := pack.CutRepairTrailer(slices.Clone(object.Data))
	repairedCount := 0
	if len(data) < chain.FormatHeaderSize {
		data = pack.NewBody()
	}
	for _, piece := range pieces {
		if piece.isIntactIn(data) {
			continue // The other replica was first.
		}
		if int64(len(encoded[piece])) != piece.Length {
			piece.logFailedRepair(key)
			continue
		}
		data = append(data, make([]byte, max(0, piece.Offset+piece.Length-int64(len(data))))...)
		copy(data[piece.Offset:], encoded[piece])
		repairedCount++
	}
	if repairedCount == 0 {
		return nil
	}
	if content.directory == nil {
		data = pack.AppendRepairTrailer(data)
	}
	options := objectstore.PutOptions{IfAbsent: failure.CodeOf(content.damage) == failure.ObjectMissing, IfMatch: object.ETag}
	if _, err := s.store.Put(ctx, key, data, options); err != nil {
		return fmt.Errorf("write the pieces of %s again: %w", key, err)
	}
	slog.Error("pieces of a damaged pack are written again from a log replica", "piece_count", repairedCount, "error", content.damage)
	return nil
}
