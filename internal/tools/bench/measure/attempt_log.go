package measure

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

const attemptsPerBlock = 1024

// AttemptLog holds attempts in the order of their scheduled times. It packs them to
// about 15 bytes each, because an hour of load has millions. The zero value is empty.
type AttemptLog struct {
	blocks []attemptBlock
	count  int
}

// attemptBlock has open until all of its attempts are set, and packed from then on.
type attemptBlock struct {
	open     []Attempt
	setCount int
	packed   []byte
}

// NewAttemptLog returns a log of attempts, which may be in any order.
func NewAttemptLog(attempts []Attempt) (log AttemptLog) {
	compare := func(a, b Attempt) int { return cmp.Compare(a.Scheduled, b.Scheduled) }
	for _, attempt := range slices.SortedStableFunc(slices.Values(attempts), compare) {
		log.Append(attempt)
	}
	return log
}

// Len returns the number of attempts.
func (l *AttemptLog) Len() int { return l.count }

// Append sets the next attempt.
func (l *AttemptLog) Append(attempt Attempt) { l.SetAttempt(l.count, attempt) }

// SetAttempt must be called once for each index from zero, in any order, before the log is read.
func (l *AttemptLog) SetAttempt(index int, attempt Attempt) {
	blockIndex, offset := index/attemptsPerBlock, index%attemptsPerBlock
	l.blocks = append(l.blocks, make([]attemptBlock, max(0, blockIndex+1-len(l.blocks)))...)
	block := &l.blocks[blockIndex]
	block.open = append(block.open, make([]Attempt, max(0, offset+1-len(block.open)))...)
	block.open[offset] = attempt
	l.count++
	if block.setCount++; block.setCount == attemptsPerBlock {
		block.open, block.packed = nil, packAttempts(block.open)
	}
}

// All yields the attempts in order.
func (l *AttemptLog) All() iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		for _, block := range l.blocks {
			for _, attempt := range block.listAttempts() {
				if !yield(attempt) {
					return
				}
			}
		}
	}
}

// Backward yields the attempts in reverse order.
func (l *AttemptLog) Backward() iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		for _, block := range slices.Backward(l.blocks) {
			for _, attempt := range slices.Backward(block.listAttempts()) {
				if !yield(attempt) {
					return
				}
			}
		}
	}
}

func packAttempts(attempts []Attempt) (packed []byte) {
	var previous Attempt
	for _, next := range attempts {
		for _, difference := range []int64{
			next.Sequence - previous.Sequence, int64(next.Txid - previous.Txid), int64(next.Scheduled - previous.Scheduled),
			int64(next.Dispatched - next.Scheduled), int64(next.Finished - next.Dispatched), int64(len(next.ErrorCode)),
		} {
			packed = binary.AppendVarint(packed, difference)
		}
		packed, previous = append(packed, next.ErrorCode...), next
	}
	return slices.Clone(packed)
}

func (b attemptBlock) listAttempts() []Attempt {
	attempts, rest := b.open, b.packed
	readNext := func() int64 {
		value, length := binary.Varint(rest)
		rest = rest[length:]
		return value
	}
	for next := (Attempt{}); len(rest) > 0; attempts = append(attempts, next) {
		next.Sequence += readNext()
		next.Txid += uint64(readNext())
		next.Scheduled += time.Duration(readNext())
		next.Dispatched = next.Scheduled + time.Duration(readNext())
		next.Finished = next.Dispatched + time.Duration(readNext())
		codeLength := readNext()
		next.ErrorCode, rest = string(rest[:codeLength]), rest[codeLength:]
	}
	return attempts
}
