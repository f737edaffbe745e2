package agent

import (
	"encoding/binary"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
)

// The undo log starts with the number of its records. Each has a page and the hash that a change has replaced.
const (
	undoHeaderSize = 4
	undoRecordSize = 4 + chain.ChecksumSize
)

// pageHashes holds chain.HashPage of every page as the tenant will have it. It is a mapped file, so that it takes
// no heap and outlasts the process. It is never synced: its sum shows whether it matches the spool.
type pageHashes struct {
	table mappedFile
	// undoLog leads back to the spool's flushed state, which the table is ahead of while a commit is captured.
	undoLog mappedFile
	// getFlushedSum returns the sum of that state.
	getFlushedSum func() chain.Checksum
	count         uint32
	sum           chain.Checksum
}

// load uses the first count hashes of the file, and undoes changes until their sum is expected.
func (h *pageHashes) load(count uint32, expected chain.Checksum) error {
	if err := errors.Join(h.table.reserve(int(count)*chain.ChecksumSize), h.undoLog.reserve(undoHeaderSize)); err != nil {
		return err
	}
	h.count, h.sum = count, chain.Checksum{}
	for page := range count {
		h.sum = h.sum.Add(h.get(page + 1))
	}
	for recordCount := h.countUndoRecords(); recordCount > 0 && h.sum != expected; recordCount-- {
		record := h.undoLog.data[undoHeaderSize+(recordCount-1)*undoRecordSize:]
		if page := binary.LittleEndian.Uint32(record); page >= 1 && page <= count {
			h.store(page, chain.DecodeChecksum(record[4:]))
		}
	}
	h.setUndoRecordCount(0)
	return nil
}

func (h *pageHashes) close() error {
	h.count, h.sum = 0, chain.Checksum{}
	return errors.Join(h.table.close(), h.undoLog.close())
}

// reserve allocates the hashes of count pages. It precedes each series of changes.
func (h *pageHashes) reserve(count uint32) error {
	if h.countUndoRecords() > 0 && h.sum == h.getFlushedSum() {
		h.setUndoRecordCount(0)
	}
	return h.table.reserve(int(count) * chain.ChecksumSize)
}

func (h *pageHashes) countUndoRecords() int {
	return min(int(binary.LittleEndian.Uint32(h.undoLog.data)), (len(h.undoLog.data)-undoHeaderSize)/undoRecordSize)
}

func (h *pageHashes) setUndoRecordCount(count int) {
	binary.LittleEndian.PutUint32(h.undoLog.data, uint32(count))
}

// addUndoRecord omits the record on a full disk. A crash then costs a download of the hashes.
func (h *pageHashes) addUndoRecord(page uint32) {
	count := h.countUndoRecords()
	if offset := undoHeaderSize + count*undoRecordSize; h.undoLog.reserve(offset+undoRecordSize) == nil {
		binary.LittleEndian.PutUint32(h.undoLog.data[offset:], page)
		copy(h.undoLog.data[offset+4:], h.getSlot(page))
		h.setUndoRecordCount(count + 1)
	}
}

func (h *pageHashes) getSlot(page uint32) []byte {
	return h.table.data[int(page-1)*chain.ChecksumSize:][:chain.ChecksumSize]
}

// get returns zero beyond the last page.
func (h *pageHashes) get(page uint32) chain.Checksum {
	if page > h.count {
		return chain.Checksum{}
	}
	return chain.DecodeChecksum(h.getSlot(page))
}

// set needs a reserved page.
func (h *pageHashes) set(page uint32, hash chain.Checksum) {
	for h.count+1 < page {
		h.set(h.count+1, chain.Checksum{})
	}
	h.addUndoRecord(page)
	h.store(page, hash)
}

// store is set without an undo record, for a page that is at most one beyond the last.
func (h *pageHashes) store(page uint32, hash chain.Checksum) {
	h.sum, h.count = h.sum.Sub(h.get(page)).Add(hash), max(h.count, page)
	hash.Append(h.getSlot(page)[:0])
}

func (h *pageHashes) truncate(count uint32) {
	for ; h.count > count; h.count-- {
		h.sum = h.sum.Sub(h.get(h.count))
	}
}
