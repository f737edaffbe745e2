package stream

import (
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// tenantQueue is one tenant's state after the scanned log entries, and those
// of them that are in no pack yet.
type tenantQueue struct {
	id             chain.TenantID
	ownershipEpoch uint64
	attached       bool
	// hasCommits is set if the stream holds transactions under ownershipEpoch.
	hasCommits bool
	head       chain.Position

	items []*item
	// open is the multi-part transaction whose final part is not scanned yet.
	open *openTransaction
	// inlineBytes is the size of the records that items and open hold in memory.
	inlineBytes int
}

// item is a future event. The records of a piece are in encoder, or else in the log at extents.
type item struct {
	event     pack.Event
	from      uint64
	extents   extentList
	firstTime chain.Time

	encoder     *segment.InlineEncoder
	inlineBytes int
	upload      *upload
	// closed is set if no further transaction may join the item.
	closed bool
}

// openTransaction is a transaction of which some parts are scanned.
type openTransaction struct {
	offset   uint64
	extents  extentList
	nextPart uint32
	// parts holds copies of the parts unless isBulk.
	parts       []chain.Record
	inlineBytes int
	isBulk      bool
	upload      *upload
}

// needsUpload reports whether the item is a piece whose records are only in the log.
func (i *item) needsUpload() bool { return i.event.Kind == pack.EventPiece && i.encoder == nil }

func (i *item) isReady() bool {
	return !i.needsUpload() || i.upload != nil && i.upload.result.Load() != nil
}

func (q *tenantQueue) hasReadyItem() bool { return len(q.items) > 0 && q.items[0].isReady() }

// checkEntry returns an error unless entry continues the tenant's history.
func (q *tenantQueue) checkEntry(entry *nodelog.Entry) error {
	if entry.Kind != nodelog.KindRecord {
		// The attachment of a failed move has no commits, so a later move may replace it.
		isGap := q.hasCommits && entry.Head.Txid != q.head.Txid ||
			entry.Kind == nodelog.KindDetach && q.attached && entry.Head.Txid > q.head.Txid
		if entry.OwnershipEpoch == q.ownershipEpoch && isGap {
			return fmt.Errorf("head txid is %d under ownership epoch %d, expected %d", entry.Head.Txid, q.ownershipEpoch, q.head.Txid)
		}
		return nil
	}
	record := &entry.Record
	switch {
	case !q.attached:
		return errors.New("the tenant is not attached")
	case record.Txid != q.head.Txid+1:
		return fmt.Errorf("txid is %d, expected %d", record.Txid, q.head.Txid+1)
	case record.Part != 0 && (q.open == nil || record.Part != q.open.nextPart):
		return fmt.Errorf("part %d of txid %d does not follow part %d", record.Part, record.Txid, record.Part-1)
	}
	return nil
}

func (q *tenantQueue) addItem(kind pack.EventKind, offset uint64) *item {
	added := &item{from: offset, event: pack.Event{Kind: kind, Tenant: q.id, OwnershipEpoch: q.ownershipEpoch, Head: q.head}}
	q.items = append(q.items, added)
	return added
}

// changeAttachment queues an attach or detach entry.
func (q *tenantQueue) changeAttachment(entry *nodelog.Entry) {
	sameEpoch := entry.OwnershipEpoch == q.ownershipEpoch
	if entry.Kind == nodelog.KindAttach {
		if !sameEpoch || !q.hasCommits {
			q.ownershipEpoch, q.head, q.hasCommits = entry.OwnershipEpoch, entry.Head, false
		}
		q.attached = true
		q.addItem(pack.EventAttach, entry.Offset)
	} else if sameEpoch && q.attached {
		q.attached = false
		q.addItem(pack.EventDetach, entry.Offset).event.ClosedTime = entry.ClosedTime
	}
}

// addTransaction advances the head to the transaction that starts at offset and
// ends with final, and returns the piece that it joined.
func (q *tenantQueue) addTransaction(offset uint64, final *nodelog.Entry, inline bool) *item {
	piece := q.findExtensiblePiece()
	if piece == nil || piece.needsUpload() == inline {
		piece = q.addItem(pack.EventPiece, offset)
		piece.event.FirstTxid, piece.firstTime = final.Record.Txid, final.Record.Time
		if inline {
			piece.encoder = encoderPool.Get().(*segment.InlineEncoder)
			piece.encoder.Reset(q.id)
		}
	}
	q.head, q.hasCommits = final.Record.Position, true
	piece.event.Head = q.head
	return piece
}

// findExtensiblePiece returns the last item if the next transaction may join it, or nil.
func (q *tenantQueue) findExtensiblePiece() *item {
	if len(q.items) == 0 {
		return nil
	}
	last := q.items[len(q.items)-1]
	if last.event.Kind != pack.EventPiece || last.closed || last.upload != nil {
		return nil
	}
	return last
}

func (q *tenantQueue) closeLastItem() {
	if len(q.items) > 0 {
		q.items[len(q.items)-1].closed = true
	}
}

// getLag returns the exception for a tenant whose ready items were all taken.
func (q *tenantQueue) getLag() (lag pack.Lag, ok bool) {
	switch {
	case len(q.items) > 0:
		return pack.Lag{Offset: q.items[0].from, ClosedTime: q.items[0].firstTime - 1}, true
	case q.open != nil:
		return pack.Lag{Offset: q.open.offset, ClosedTime: pack.NoException}, true
	}
	return pack.Lag{}, false
}

// estimateSize returns the approximate uncompressed size of record in bytes.
func estimateSize(record *chain.Record) int {
	const recordOverhead, patchOverhead = 32, 4
	size := recordOverhead
	for _, pagePatch := range record.Patches {
		size += patchOverhead + len(pagePatch.Data)
	}
	return size
}

func cloneRecord(record chain.Record) chain.Record {
	record.Patches = slices.Clone(record.Patches)
	for patchIndex := range record.Patches {
		record.Patches[patchIndex].Data = slices.Clone(record.Patches[patchIndex].Data)
	}
	return record
}
