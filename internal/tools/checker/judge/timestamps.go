package judge

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// listReceipts returns the known receipts from baseTxid on, in txid order.
func (t *tenant) listReceipts() (receipts []history.Receipt) {
	for _, txid := range slices.Compact(append([]int64{t.baseTxid}, slices.Sorted(maps.Keys(t.transactions))...)) {
		if event := t.getTransaction(txid).receiptEvent; event != nil {
			receipts = append(receipts, event.Reply.Receipt)
		}
	}
	return receipts
}

// checkTimestamps compares only times that the cluster reported, so it needs no synchronized
// clocks. Two different answers to one timestamp cannot both pass.
func (t *tenant) checkTimestamps() {
	receipts := t.listReceipts()
	for index := 1; index < len(receipts); index++ {
		if previous, next := receipts[index-1], receipts[index]; next.Timestamp.Before(previous.Timestamp) {
			t.addViolation(CheckTimestamp, "commit time decreases from %v at txid %d to %v at txid %d", previous.Timestamp, previous.Txid, next.Timestamp, next.Txid)
		}
	}
	for _, event := range t.selectEvents((*history.Event).IsAcknowledged) {
		if event.Point.Timestamp == nil {
			continue
		}
		// A query has only the txid of its answer.
		answer := cmp.Or(t.getTransaction(event.Reply.Txid).receiptEvent, event).Reply.Receipt
		timestamp := *event.Point.Timestamp
		later := receipts[sort.Search(len(receipts), func(index int) bool { return receipts[index].Txid > answer.Txid }):]
		switch {
		case answer.Timestamp.After(timestamp):
			t.addViolation(CheckTimestamp, "%s resolved %v to txid %d, which committed later, at %v", event, timestamp, answer.Txid, answer.Timestamp)
		case len(later) > 0 && !later[0].Timestamp.After(timestamp):
			t.addViolation(CheckTimestamp, "%s resolved %v to txid %d, but txid %d committed at %v", event, timestamp, answer.Txid, later[0].Txid, later[0].Timestamp)
		case answer.Txid == t.lastTxid || len(later) > 0 && later[0].Txid == answer.Txid+1:
			t.report.TimestampCount++
		}
	}
}
