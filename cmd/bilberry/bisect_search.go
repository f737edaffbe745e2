package main

import (
	"reflect"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

// minSampleCount bounds the step of the backward scan, which sees every answer that lasts 1/16 of the range.
const minSampleCount = 16

// queryAnswer is a query's result at one txid: its columns and rows, or the message of its SQL error.
type queryAnswer struct {
	result   client.Result
	sqlError string
}

func (a queryAnswer) isEqual(other queryAnswer) bool { return reflect.DeepEqual(a, other) }

// txidRanges are ascending, disjoint ranges, indexed as one sequence so that a search skips the txids between them.
type txidRanges []adminapi.Range

func (r txidRanges) clipRanges(from, to chain.Txid) (clipped txidRanges) {
	for _, part := range r {
		if first, last := max(part.FromTxid, from), min(part.ToTxid, to); first <= last {
			clipped = append(clipped, adminapi.Range{FromTxid: first, ToTxid: last})
		}
	}
	return clipped
}

func (r txidRanges) countTxids() (count int) {
	for _, part := range r {
		count += int(part.ToTxid-part.FromTxid) + 1
	}
	return count
}

// getTxid requires index to be below countTxids.
func (r txidRanges) getTxid(index int) chain.Txid {
	if count := r[:1].countTxids(); index >= count {
		return r[1:].getTxid(index - count)
	}
	return r[0].FromTxid + chain.Txid(index)
}

// findChange returns an index that differs from the last of count indexes while its successor does not, or -1.
// It scans backward in growing steps before it bisects, because the two ends are often equal: a dropped table
// did not exist at txid 0 either. That also prefers a recent change.
func findChange(count int, isDifferent func(index int) (bool, error)) (int, error) {
	low, high := -1, count-1
	for step := 1; high-low > 1; step = min(2*step, max(count/minSampleCount, 1)) {
		index := max(high-step, 0)
		if low >= 0 {
			index = low + (high-low)/2
		}
		switch differs, err := isDifferent(index); {
		case err != nil:
			return -1, err
		case differs:
			low = index
		default:
			high = index
		}
	}
	return low, nil
}
