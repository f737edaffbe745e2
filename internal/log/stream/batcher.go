package stream

import (
	"fmt"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// Limits on the uncompressed records that wait in memory for a pack. What
// exceeds them stays in the log and is uploaded as a segment of its own.
const (
	// defaultTenantInlineBytes bounds what one tenant adds to the upload time of a pack.
	defaultTenantInlineBytes = 4 << 20
	// maxInlineBytes bounds memory, and the size of a pack or seal.
	maxInlineBytes = 48 << 20
	// reducedTenantInlineBytes applies above half of maxInlineBytes. It keeps
	// the other half for small tenants, for which a segment each costs most.
	reducedTenantInlineBytes = 16 << 10
)

// maxTenantInlineBytes is a variable so that tests reach the bulk path with little data.
var maxTenantInlineBytes = defaultTenantInlineBytes

// maxPooledEncoderBytes keeps every pooled encoder from growing to the size of the busiest tenant.
const maxPooledEncoderBytes = 32 << 10

var encoderPool = sync.Pool{New: func() any { return new(segment.InlineEncoder) }}

// batcher validates log entries and turns them into the events of packs. It
// does no I/O: the writer or sealer runs the uploads that it asks for.
type batcher struct {
	queues map[chain.TenantID]*tenantQueue
	// active holds the queues that may have unshipped entries.
	active      map[chain.TenantID]*tenantQueue
	inlineBytes int
	// dropOffsets has the first entry of each tenant that a seal with a loss has left out.
	dropOffsets map[chain.TenantID]uint64
}

func newBatcher(index *pack.Index) *batcher {
	b := &batcher{
		queues: map[chain.TenantID]*tenantQueue{}, active: map[chain.TenantID]*tenantQueue{}, dropOffsets: map[chain.TenantID]uint64{},
	}
	for id, tenant := range index.Tenants {
		b.queues[id] = &tenantQueue{
			id: id, ownershipEpoch: tenant.OwnershipEpoch, attached: tenant.Attached,
			hasCommits: len(tenant.Pieces) > 0, head: tenant.Head,
		}
	}
	return b
}

func newEntryError(entry *nodelog.Entry, cause error) error {
	return fmt.Errorf("%w of tenant %s at offset %d: %w", ErrInvalidLog, entry.Tenant, entry.Offset, cause)
}

// endsOpenTransaction reports whether entry makes its tenant's unfinished transaction void.
func endsOpenTransaction(entry *nodelog.Entry) bool {
	return entry.Kind != nodelog.KindRecord || entry.Record.Part == 0
}

// addEntry queues the next log entry, or returns ErrInvalidLog.
func (b *batcher) addEntry(entry *nodelog.Entry) error {
	if entry.Kind == nodelog.KindTimeError {
		return nil
	}
	queue := b.activateQueue(entry.Tenant)
	if err := queue.checkEntry(entry); err != nil {
		return newEntryError(entry, err)
	}
	if queue.open != nil && endsOpenTransaction(entry) {
		b.abortTransaction(queue)
	}
	switch {
	case entry.Kind != nodelog.KindRecord:
		queue.changeAttachment(entry)
	case entry.Record.Final:
		b.addFinalPart(queue, entry)
	default:
		b.addPart(queue, entry)
	}
	return nil
}

// isStaleAttachment reports whether entry, which addEntry has refused, is an attach or detach entry
// at a txid that its tenant has passed. A commit that continues from it is refused too.
func (b *batcher) isStaleAttachment(entry *nodelog.Entry) bool {
	return entry.Kind != nodelog.KindRecord && entry.Head.Txid < b.queues[entry.Tenant].head.Txid
}

func (b *batcher) activateQueue(id chain.TenantID) *tenantQueue {
	if queue, ok := b.active[id]; ok {
		return queue
	}
	if b.queues[id] == nil {
		b.queues[id] = &tenantQueue{id: id}
	}
	b.active[id] = b.queues[id]
	return b.queues[id]
}

func (b *batcher) addInlineBytes(queue *tenantQueue, delta int) {
	queue.inlineBytes += delta
	b.inlineBytes += delta
}

// reservePart accounts for keeping record in memory, or makes its transaction a bulk one.
func (b *batcher) reservePart(queue *tenantQueue, open *openTransaction, record *chain.Record) {
	size, tenantLimit := estimateSize(record), maxTenantInlineBytes
	if b.inlineBytes > maxInlineBytes/2 {
		tenantLimit = reducedTenantInlineBytes
	}
	if open.isBulk || queue.inlineBytes+size > tenantLimit || b.inlineBytes+size > maxInlineBytes {
		b.addInlineBytes(queue, -open.inlineBytes)
		open.isBulk, open.parts, open.inlineBytes = true, nil, 0
		return
	}
	b.addInlineBytes(queue, size)
	open.inlineBytes += size
}

func (b *batcher) addPart(queue *tenantQueue, entry *nodelog.Entry) {
	if queue.open == nil {
		queue.open = &openTransaction{offset: entry.Offset}
	}
	open := queue.open
	open.nextPart++
	open.extents.addRange(entry.Offset, entry.End)
	if b.reservePart(queue, open, &entry.Record); !open.isBulk {
		open.parts = append(open.parts, cloneRecord(entry.Record))
	}
}

func (b *batcher) addFinalPart(queue *tenantQueue, entry *nodelog.Entry) {
	open := openTransaction{offset: entry.Offset}
	if queue.open != nil {
		open, queue.open = *queue.open, nil
	}
	// Joining a waiting upload avoids alternating items, each of which would need an upload in turn.
	if last := queue.findExtensiblePiece(); last != nil && last.needsUpload() {
		open.isBulk = true
	}
	b.reservePart(queue, &open, &entry.Record)
	// An open transaction is uploaded only from an empty queue, so it gets an item of its own.
	piece := queue.addTransaction(open.offset, entry, !open.isBulk)
	if open.isBulk {
		piece.upload = open.upload
		for from, to := range open.extents.listRanges() {
			piece.extents.addRange(from, to)
		}
		piece.extents.addRange(entry.Offset, entry.End)
		return
	}
	for _, part := range open.parts {
		piece.encoder.Add(part)
	}
	piece.encoder.Add(entry.Record)
	piece.inlineBytes += open.inlineBytes
}

func (b *batcher) abortTransaction(queue *tenantQueue) {
	if queue.open.upload != nil {
		queue.open.upload.cancel()
	}
	b.addInlineBytes(queue, -queue.open.inlineBytes)
	queue.open = nil
	// The extents of an item must not include void parts.
	queue.closeLastItem()
}

// fillPack moves every ready item into directory, sets its exceptions, and returns the pack's body.
func (b *batcher) fillPack(directory *pack.Pack) []byte {
	body := pack.NewBody()
	directory.Lagging = map[chain.TenantID]pack.Lag{}
	for _, id := range pack.SortTenants(b.active) {
		queue := b.active[id]
		for queue.hasReadyItem() {
			body = b.finishItem(queue, queue.items[0], body)
			directory.Events = append(directory.Events, queue.items[0].event)
			queue.items[0], queue.items = nil, queue.items[1:]
		}
		if lag, ok := queue.getLag(); ok {
			directory.Lagging[id] = lag
		} else {
			delete(b.active, id)
		}
	}
	return body
}

// finishItem sets the location of a piece, appending it to body if it is inline.
func (b *batcher) finishItem(queue *tenantQueue, ready *item, body []byte) []byte {
	switch {
	case ready.upload != nil:
		ready.event.Segment = ready.upload.result.Load()
	case ready.encoder != nil:
		offset := len(body)
		body = ready.encoder.Finish(body)
		ready.event.Offset, ready.event.Length = int64(offset), int64(len(body)-offset)
		if ready.inlineBytes <= maxPooledEncoderBytes {
			encoderPool.Put(ready.encoder)
		}
		b.addInlineBytes(queue, -ready.inlineBytes)
	}
	return body
}

// hasReadyItem reports whether fillPack would produce an event.
func (b *batcher) hasReadyItem() bool {
	for _, queue := range b.active {
		if queue.hasReadyItem() {
			return true
		}
	}
	return false
}
