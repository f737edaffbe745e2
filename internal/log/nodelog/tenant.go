package nodelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// bulkWindow limits how far a multi-part transaction runs ahead of the durable
// offset, and so how many of its bytes another tenant's commit waits for.
const bulkWindow = 1 << 20

// extent locates one record.
type extent struct {
	txid   chain.Txid
	file   *logfile.Log
	offset uint64
	size   uint32
	part   uint32
}

func (e extent) end() uint64 { return e.offset + uint64(e.size) }

// TenantLog appends and finds one tenant's records.
type TenantLog struct {
	totalSize atomic.Int64
	log       *Log
	id        chain.TenantID
	size      atomic.Int64

	// The remaining fields are guarded by log.mutex.

	// extents is ordered by txid and part. Those above head belong to an unfinished transaction. Txids may be
	// missing between them, but all are of one history: if a record is on the chain, so is every earlier one.
	extents        []extent
	head           chain.Position
	ownershipEpoch uint64
	attached       bool
	attachCount    int
	// minTime is exceeded by the next commit time.
	minTime chain.Time
	// mediaErrors is nil unless KeepUnreadable is set.
	mediaErrors *mediaErrorPeriod
}

// Size returns the number of bytes that the tenant's retained records occupy.
func (t *TenantLog) Size() int64 { return t.size.Load() }

// TotalSize is Size, but includes the records that have been released.
func (t *TenantLog) TotalSize() int64 { return t.totalSize.Load() }

// Head returns the position of the tenant's last transaction, which may not be durable yet.
func (t *TenantLog) Head() chain.Position {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	return t.head
}

// OwnershipEpoch returns the ownership epoch of the last Attach in this stream epoch, or zero.
func (t *TenantLog) OwnershipEpoch() uint64 {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	return t.ownershipEpoch
}

// IsAttached reports whether the tenant is attached under ownershipEpoch in this stream epoch.
func (t *TenantLog) IsAttached(ownershipEpoch uint64) bool {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	return t.attached && t.ownershipEpoch == ownershipEpoch
}

// HasUnfinishedParts reports whether the tenant's last record is not Final.
func (t *TenantLog) HasUnfinishedParts() bool {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	return t.attached && len(t.extents) > 0 && t.extents[len(t.extents)-1].txid > t.head.Txid
}

// VoidUnfinishedParts tells the log's readers not to wait for the rest of an
// aborted transaction. The caller holds the tenant's write lock.
func (t *TenantLog) VoidUnfinishedParts() error {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if !t.attached {
		return nil
	}
	_, err := t.appendAttachLocked(t.ownershipEpoch, t.head)
	return err
}

// appendAttachLocked logs an attach entry, and forgets the records that it makes void.
func (t *TenantLog) appendAttachLocked(ownershipEpoch uint64, head chain.Position) (end uint64, err error) {
	entry := Entry{Kind: KindAttach, Tenant: t.id, OwnershipEpoch: ownershipEpoch, Head: head}
	if len(t.extents) > 0 && t.head.Txid <= head.Txid {
		entry.RetainedTime = t.head.Time
	}
	if _, end, err = t.log.appendLocked(&entry); err == nil {
		t.truncateLocked(min(t.head.Txid, head.Txid) + 1)
	}
	return end, err
}

// Attach directs the tenant's transactions after head to this stream, with
// commit times above closedTime. It returns once that is durable.
func (t *TenantLog) Attach(ctx context.Context, ownershipEpoch uint64, head chain.Position, closedTime chain.Time) error {
	t.log.mutex.Lock()
	end, err := t.appendAttachLocked(ownershipEpoch, head)
	if err == nil && t.attachCount == 0 && len(t.extents) > 0 {
		// Only this entry links the records of earlier epochs to the next ones, so one damaged frame must not hide it.
		end, err = t.appendAttachLocked(ownershipEpoch, head)
	}
	if err == nil {
		t.attached, t.ownershipEpoch, t.head, t.minTime = true, ownershipEpoch, head, max(closedTime, head.Time)
		t.attachCount++
		if observer := t.log.TimeObserver; observer != nil {
			now := t.log.clock.Now()
			observer.ObserveAttach(t.id, head.Time, now)
			if nextTime := max(t.minTime, t.log.closedTime) + 1; nextTime > now.Add(clock.Resolution) {
				// The next commit gets nextTime but really precedes it, so no timestamp until then has a final answer.
				observer.ObserveCommit(t.id, nextTime, now)
			}
		}
	}
	t.log.mutex.Unlock()
	if err != nil {
		return describeAppendError(err)
	}
	return t.log.WaitDurable(ctx, end)
}

// Detach ends the tenant's transactions in this stream at head, and returns the
// closed time that the next owner's commit times must exceed. If Attach was
// called in this stream epoch, the tenant's last transaction replaces head.
func (t *TenantLog) Detach(ownershipEpoch uint64, head chain.Position) (chain.Time, error) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if t.attached {
		head = t.head
	}
	closedTime := max(t.log.closedTime, t.minTime, head.Time, t.log.clock.Now())
	entry := Entry{Kind: KindDetach, Tenant: t.id, OwnershipEpoch: ownershipEpoch, Head: head, ClosedTime: closedTime}
	if _, _, err := t.log.appendLocked(&entry); err != nil {
		return 0, describeAppendError(err)
	}
	t.attached = false
	if observer := t.log.TimeObserver; observer != nil {
		observer.ObserveCommit(t.id, closedTime, t.log.clock.Now()) // A deleted tenant's retention starts here.
	}
	return closedTime, nil
}

// Append logs record. For a Final record it returns the commit time, which it assigns unless the record has one.
func (t *TenantLog) Append(record chain.Record) (chain.Time, error) {
	// The log is a sequence, so a part that no replica can store would stop the commits of every tenant.
	if !record.Final && t.log.AreReplicasFull() {
		return 0, failure.Errorf(failure.BacklogFull, "no log replica has disk space for part %d of the transaction", record.Part)
	}
	entry := Entry{Kind: KindRecord, Tenant: t.id, Record: record, IsCaptured: record.Final && record.Time != 0}
	end, err := t.appendEntry(&entry)
	if err == nil && !record.Final && end > bulkWindow {
		// Closing the leader ends this wait.
		err = t.log.WaitDurable(context.Background(), end-bulkWindow)
	}
	if err != nil {
		return 0, describeAppendError(err)
	}
	return entry.Record.Time, nil
}

func (t *TenantLog) appendEntry(entry *Entry) (end uint64, err error) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	record := &entry.Record
	if !t.attached || record.Txid != t.head.Txid+1 {
		return 0, failure.Errorf(failure.Unavailable,
			"tenant %s cannot log txid %d: attached is %t and the last txid is %d", t.id, record.Txid, t.attached, t.head.Txid)
	}
	if entry.IsCaptured && record.Time <= t.head.Time {
		return 0, fmt.Errorf("txid %d of tenant %s has the commit time %s, expected one after %s", record.Txid, t.id, record.Time, t.head.Time)
	}
	if record.Part == 0 {
		t.truncateLocked(record.Txid)
	}
	if record.Final {
		t.assignCommitTimeLocked(entry)
	}
	if entry.Offset, entry.End, err = t.log.appendLocked(entry); err != nil {
		return 0, err
	}
	t.indexLocked(t.log.File(), entry)
	return entry.End, nil
}

func (t *TenantLog) indexLocked(file *logfile.Log, entry *Entry) {
	record := &entry.Record
	size := entry.End - entry.Offset
	t.extents = append(t.extents, extent{record.Txid, file, entry.Offset, uint32(size), record.Part})
	t.size.Add(int64(size))
	t.totalSize.Add(int64(size))
	if record.Final {
		t.head, t.minTime = record.Position, max(t.minTime, record.Time)
	}
}

func describeAppendError(err error) error {
	if errors.Is(err, logfile.ErrAllocation) && logfile.IsNoSpace(err) {
		return failure.Errorf(failure.BacklogFull, "the node's disk is full: %w", err)
	}
	return failure.Errorf(failure.Unavailable, "the node log refused the entry: %w", err)
}

// WaitDurable returns once the tenant's transactions through txid are durable.
func (t *TenantLog) WaitDurable(ctx context.Context, txid chain.Txid) error {
	var end uint64
	t.log.mutex.Lock()
	// A released, relocated or recovered record is durable already.
	if index := t.searchLocked(txid+1, 0); index > 0 && t.extents[index-1].file == t.log.File() {
		end = t.extents[index-1].end()
	}
	t.log.mutex.Unlock()
	if end == 0 {
		return nil
	}
	if end > t.log.DurableOffset() {
		if err := t.log.WaitDurable(ctx, end); err != nil {
			return err
		}
	}
	return t.log.waitForTimeError(ctx)
}

// DurableTxid returns the tenant's last durable transaction.
func (t *TenantLog) DurableTxid() chain.Txid {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if index := t.searchOffsetLocked(t.log.DurableOffset()); index < len(t.extents) {
		return t.extents[index].txid - 1
	}
	return t.head.Txid
}

// Release allows the log to discard the tenant's durable records through txid.
func (t *TenantLog) Release(txid chain.Txid) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	count := t.searchLocked(min(txid, t.head.Txid)+1, 0)
	t.size.Add(-sumSizes(t.extents[:count]))
	if t.extents = t.extents[count:]; len(t.extents) == 0 {
		t.extents = nil
	}
}

// truncateLocked forgets the records from firstTxid on.
func (t *TenantLog) truncateLocked(firstTxid chain.Txid) {
	if len(t.extents) == 0 || t.extents[len(t.extents)-1].txid < firstTxid {
		return
	}
	t.removeExtentsLocked(t.searchLocked(firstTxid, 0), len(t.extents))
}

func (t *TenantLog) removeExtentsLocked(startIndex, endIndex int) {
	t.size.Add(-sumSizes(t.extents[startIndex:endIndex]))
	t.extents = slices.Delete(t.extents, startIndex, endIndex)
}

// searchLocked returns the index of the first extent at or after part of txid.
func (t *TenantLog) searchLocked(txid chain.Txid, part uint32) int {
	return sort.Search(len(t.extents), func(i int) bool {
		candidate := &t.extents[i]
		return candidate.txid > txid || candidate.txid == txid && candidate.part >= part
	})
}

// searchOffsetLocked returns the index of the first extent that ends above offset in the current epoch.
func (t *TenantLog) searchOffsetLocked(offset uint64) int {
	current := t.log.File()
	return sort.Search(len(t.extents), func(i int) bool {
		return t.extents[i].file == current && t.extents[i].end() > offset
	})
}

func sumSizes(extents []extent) (total int64) {
	for i := range extents {
		total += int64(extents[i].size)
	}
	return total
}
