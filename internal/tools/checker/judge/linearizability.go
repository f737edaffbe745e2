package judge

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

const (
	// partitionTxidCount bounds porcupine's memory, which is quadratic in a partition's length.
	partitionTxidCount     = 512
	linearizabilityTimeout = time.Minute
)

// access is a commit or a read of txid. checkContents ties each txid to its
// content, so the sequential specification needs only the txid.
type access struct {
	txid     int64
	isCommit bool
}

// checkLinearizability searches for a sequential order of all commits and reads.
func (t *tenant) checkLinearizability() {
	partitions := map[int64][]porcupine.Operation{}
	for _, operation := range slices.Concat(t.listCommits(), t.listReads()) {
		txid := operation.Input.(access).txid
		firstTxid := txid - txid%partitionTxidCount
		partitions[firstTxid] = append(partitions[firstTxid], operation)
	}
	for _, firstTxid := range slices.Sorted(maps.Keys(partitions)) {
		specification := newSpecification(max(t.baseTxid, firstTxid-1), partitions[firstTxid])
		if result := porcupine.CheckOperationsTimeout(specification, partitions[firstTxid], linearizabilityTimeout); result != porcupine.Ok {
			t.addViolation(CheckLinearizability, "porcupine's result for txids %d to %d is %s", firstTxid, firstTxid+partitionTxidCount-1, result)
		}
	}
}

// newSpecification accepts a commit only after all reads of the previous txid. That excludes
// no valid order, because txids never repeat, and it keeps the search from backtracking.
func newSpecification(initialTxid int64, operations []porcupine.Operation) porcupine.Model {
	type state struct {
		txid      int64
		readCount int
	}
	accessCounts := map[access]int{}
	for _, operation := range operations {
		accessCounts[operation.Input.(access)]++
	}
	return porcupine.Model{
		Init: func() any { return state{txid: initialTxid} },
		Step: func(previous, input, _ any) (bool, any) {
			current, next := previous.(state), input.(access)
			if next.isCommit {
				return next.txid == current.txid+1 && current.readCount == accessCounts[access{txid: current.txid}], state{txid: next.txid}
			}
			return next.txid == current.txid, state{current.txid, current.readCount + 1}
		},
	}
}

// listCommits lets a commit that was not acknowledged take effect at any time after its request.
func (t *tenant) listCommits() (commits []porcupine.Operation) {
	for txid, transaction := range t.transactions {
		commit := porcupine.Operation{Input: access{txid, true}, Return: math.MaxInt64}
		if request := transaction.request; request != nil {
			commit.Call = int64(request.Start)
			if request.IsAcknowledged() {
				commit.Return = int64(request.End)
			}
		}
		if txid > t.baseTxid {
			commits = append(commits, commit)
		}
	}
	return commits
}

// listReads returns, for each txid, the read that ended first and the one that started last.
// They imply the other reads, whose subsets porcupine would otherwise enumerate.
func (t *tenant) listReads() (reads []porcupine.Operation) {
	firstEnded, lastStarted := map[int64]*history.Event{}, map[int64]*history.Event{}
	for _, event := range t.events {
		_, isCommit := getCommittedTxid(event)
		if txid, ok := getLiveTxid(event); ok && !isCommit {
			lastStarted[txid] = event
			if firstEnded[txid] == nil || event.End < firstEnded[txid].End {
				firstEnded[txid] = event
			}
		}
	}
	for txid := range firstEnded {
		for _, event := range slices.Compact([]*history.Event{firstEnded[txid], lastStarted[txid]}) {
			reads = append(reads, porcupine.Operation{Input: access{txid: txid}, Call: int64(event.Start), Return: int64(event.End)})
		}
	}
	return reads
}
