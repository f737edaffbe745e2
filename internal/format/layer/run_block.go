package layer

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/patch"
)

// DefaultBlockSize is the uncompressed size in bytes at which a run block is full.
const DefaultBlockSize = 128 << 10

// The columns of a run block. Each is compressed with its own entropy tables.
const (
	columnRuns = iota
	columnTxids
	columnSizes
	columnTags
	columnPatches
	runColumnCount
)

// GroupRuns yields the runs of each block of blockSize bytes. It fails unless runs ascend by page and txid.
func GroupRuns(runs iter.Seq2[Run, error], blockSize int) iter.Seq2[[]Run, error] {
	return func(yield func([]Run, error) bool) {
		var group []Run
		var previous Run
		size := 0
		for run, err := range runs {
			if err == nil && previous.Page != 0 && !previous.precedes(run) {
				err = fmt.Errorf("page %d at txid %d follows page %d at txid %d",
					run.Page, run.GetFirstTxid(), previous.Page, previous.GetLastTxid())
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if group, size, previous = append(group, run), size+run.estimateSize(), run; size >= blockSize {
				if !yield(group, nil) {
					return
				}
				group, size = make([]Run, 0, len(group)), 0
			}
		}
		if len(group) > 0 {
			yield(group, nil)
		}
	}
}

var columnsPool = sync.Pool{New: func() any { return new([runColumnCount][]byte) }}

// EncodeRuns returns the block of one element of GroupRuns.
func EncodeRuns(tenant chain.TenantID, runs []Run) []byte {
	columns := columnsPool.Get().(*[runColumnCount][]byte)
	defer columnsPool.Put(columns)
	for index := range columns {
		columns[index] = columns[index][:0]
	}
	page, txid := runs[0].Page, chain.Txid(0)
	for _, run := range runs {
		countAndFlag := uint64(len(run.Patches)) << 1
		columns[columnTags] = binary.BigEndian.AppendUint64(columns[columnTags], run.Tag)
		if run.PreviousHash != 0 {
			countAndFlag |= 1
			columns[columnTags] = binary.BigEndian.AppendUint64(columns[columnTags], run.PreviousHash)
		}
		columns[columnRuns] = chain.AppendUvarints(columns[columnRuns], uint64(run.Page-page), countAndFlag)
		for index, change := range run.Patches {
			if index == 0 {
				columns[columnTxids] = binary.AppendVarint(columns[columnTxids], int64(change.Txid-txid))
			} else {
				columns[columnTxids] = binary.AppendUvarint(columns[columnTxids], uint64(change.Txid-txid))
			}
			columns[columnSizes] = binary.AppendUvarint(columns[columnSizes], uint64(len(change.Data)))
			columns[columnPatches], txid = append(columns[columnPatches], change.Data...), change.Txid
		}
		page = run.Page
	}
	header := block.Header{Kind: block.Runs, Tenant: tenant, First: uint64(runs[0].Page), Last: uint64(page)}
	return block.AppendColumns(nil, header, columns[:]...)
}

// DecodeRuns returns the runs of a block, in new memory.
func DecodeRuns(encoded block.Block) ([]Run, error) {
	columns, err := encoded.DecodeColumns(runColumnCount)
	if err != nil {
		return nil, err
	}
	runs, isValid := decodeRuns(columns, encoded.First)
	for _, column := range columns {
		isValid = isValid && column.IsComplete()
	}
	if !isValid || uint64(runs[0].Page) != encoded.First || uint64(runs[len(runs)-1].Page) != encoded.Last {
		return nil, fmt.Errorf("block of pages %d to %d: %w", encoded.First, encoded.Last, chain.ErrMalformed)
	}
	return runs, nil
}

func decodeRuns(columns []*chain.Decoder, page uint64) (runs []Run, ok bool) {
	runs = make([]Run, 0, columns[columnTags].Len()/8)
	patches, txid := make([]Patch, columns[columnSizes].Len()), chain.Txid(0)
	for columns[columnRuns].Len() > 0 {
		page += uint64(columns[columnRuns].ReadUvarint32())
		countAndFlag := columns[columnRuns].ReadUvarint()
		count := countAndFlag >> 1
		if count == 0 || count > uint64(len(patches)) || page == 0 || page > math.MaxUint32 {
			return nil, false
		}
		run := Run{Page: uint32(page), Tag: columns[columnTags].ReadUint64(), Patches: patches[:count:count]}
		if countAndFlag&1 != 0 {
			run.PreviousHash = columns[columnTags].ReadUint64()
		}
		if !decodePatches(columns, txid, run.Patches) || (len(runs) > 0 && !runs[len(runs)-1].precedes(run)) {
			return nil, false
		}
		runs, patches, txid = append(runs, run), patches[count:], run.GetLastTxid()
	}
	return runs, len(runs) > 0
}

// decodePatches fills the patches of the run that follows one ending at txid.
func decodePatches(columns []*chain.Decoder, txid chain.Txid, patches []Patch) (ok bool) {
	txid += chain.Txid(columns[columnTxids].ReadVarint())
	for index := range patches {
		data := columns[columnPatches].ReadBytes(int(columns[columnSizes].ReadUvarint32()))
		if index > 0 {
			txid += chain.Txid(columns[columnTxids].ReadUvarint())
			if txid <= patches[index-1].Txid || patch.IgnoresPrevious(data) {
				return false
			}
		}
		patches[index] = Patch{Txid: txid, Data: data}
	}
	return true
}
