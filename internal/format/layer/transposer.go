package layer

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

// Patch data is kept in buffers that double up to maxBufferSize, so that it is copied once.
const maxBufferSize = 1 << 20

// ErrNoHashes reports a record of which no tag can be computed.
var ErrNoHashes = errors.New("the record has no page hashes")

type heldPatch struct {
	Patch
	tag, previousHash uint64
}

// Transposer turns records into runs, in memory. The zero value is empty.
type Transposer struct {
	patches []heldPatch
	// keys holds the page of each patch in its high half, and the index in patches in its low half.
	keys         []uint64
	buffer       []byte
	dataSize     int
	transactions []Transaction
	summarySize  int
	// openPatchCount and openHashChange describe the transaction whose final part was not added yet.
	openPatchCount int
	openHashChange uint64
}

// Add copies record, which follows the previous one. After an error the Transposer is unusable.
func (t *Transposer) Add(record chain.Record) error {
	if !record.HasHashes {
		return fmt.Errorf("txid %d: %w", record.Txid, ErrNoHashes)
	}
	for _, change := range record.Patches {
		t.addPatch(change.Page, heldPatch{
			Patch: Patch{Txid: record.Txid, Data: t.copyData(change.Data)},
			tag:   computeTag(record.Txid, change.HashDelta), previousHash: change.PreviousHash,
		})
		t.openHashChange += change.HashDelta
	}
	if !record.Final {
		return nil
	}
	previousChecksum := record.Checksum.Lo - t.openHashChange + record.TruncatedHash
	if count := len(t.transactions); count > 0 && previousChecksum != t.transactions[count-1].Checksum.Lo {
		return fmt.Errorf("txid %d: %w", record.Txid, ErrUnbalanced)
	}
	t.transactions = append(t.transactions, Transaction{
		Position: record.Position, PreviousChecksum: previousChecksum, TruncatedHash: record.TruncatedHash,
		Summary: record.Summary,
	})
	t.summarySize += len(record.Summary.Changes)
	t.openPatchCount, t.openHashChange = 0, 0
	return nil
}

func (t *Transposer) addPatch(page uint32, held heldPatch) {
	t.keys, t.patches = append(t.keys, uint64(page)<<32|uint64(len(t.patches))), append(t.patches, held)
	t.dataSize += len(held.Data)
	t.openPatchCount++
}

func (t *Transposer) copyData(data []byte) []byte {
	if cap(t.buffer)-len(t.buffer) < len(data) {
		t.buffer = make([]byte, 0, len(data)+min(2*cap(t.buffer), maxBufferSize))
	}
	t.buffer = append(t.buffer, data...)
	return slices.Clip(t.buffer[len(t.buffer)-len(data):])
}

// Size returns the approximate memory of t and of its runs in bytes.
func (t *Transposer) Size() int {
	const patchSize = int(unsafe.Sizeof(heldPatch{}) + unsafe.Sizeof(t.keys[0]) + unsafe.Sizeof(Patch{}))
	return t.dataSize + t.summarySize + patchSize*len(t.patches) + int(unsafe.Sizeof(Transaction{}))*len(t.transactions)
}

// Transactions returns the transactions whose final part was added.
func (t *Transposer) Transactions() []Transaction { return t.transactions }

// BaseChecksum returns the database checksum that the first transaction implies before it. There must be one.
func (t *Transposer) BaseChecksum() uint64 { return t.transactions[0].PreviousChecksum }

// Runs yields the runs of the added patches by page and txid. They stay valid whatever happens to t.
func (t *Transposer) Runs() iter.Seq[Run] {
	return func(yield func(Run) bool) {
		slices.Sort(t.keys)
		sorted := make([]Patch, len(t.keys))
		var run Run
		start, size := 0, 0
		for index, key := range t.keys {
			page, held := uint32(key>>32), &t.patches[uint32(key)]
			size += patchOverhead + len(held.Data)
			if index == 0 || page != run.Page || size > maxRunSize || patch.IgnoresPrevious(held.Data) {
				if index > 0 && !yield(run) {
					return
				}
				run, start, size = Run{Page: page, PreviousHash: held.previousHash}, index, len(held.Data)
			}
			sorted[index] = held.Patch
			run.Tag, run.Patches = run.Tag+held.tag, sorted[start:index+1:index+1]
		}
		if len(sorted) > 0 {
			yield(run)
		}
	}
}

// TakeFinished moves the finished transactions to a new Transposer, and keeps the parts of an unfinished one.
func (t *Transposer) TakeFinished() *Transposer {
	finished, openStart := *t, uint32(len(t.patches)-t.openPatchCount)
	*t = Transposer{openHashChange: finished.openHashChange}
	finished.keys = slices.DeleteFunc(finished.keys, func(key uint64) bool {
		isOpen := uint32(key) >= openStart
		if isOpen {
			t.addPatch(uint32(key>>32), finished.patches[uint32(key)])
		}
		return isOpen
	})
	finished.patches, finished.dataSize = finished.patches[:openStart], finished.dataSize-t.dataSize
	finished.openPatchCount, finished.openHashChange = 0, 0
	return &finished
}

// DropPatches forgets the added patches, and keeps the transactions. The parts of one
// transaction ascend by page, so Runs and DropPatches after each part transpose it in constant memory.
func (t *Transposer) DropPatches() {
	t.patches, t.keys, t.dataSize, t.openPatchCount = nil, nil, 0, 0
}
