package wal

import (
	"bytes"
	"encoding/binary"
)

// Offsets of the lock bytes in the -shm file.
const (
	WriteLockOffset = 120
	// ReadLockOffset is that of reader slot 0. Slots 1 to ReaderSlotCount-1 follow it.
	ReadLockOffset  = 123
	ReaderSlotCount = 5
	// LivenessLockOffset is SQLite's DMS lock, which every process with a connection shares.
	LivenessLockOffset = 128
)

// The layout of the -shm file, whose integers have the machine's byte order.
const (
	IndexHeaderSize = 48
	// IndexPrefixSize covers two copies of the header, the checkpoint's progress and the lock bytes.
	IndexPrefixSize = 136
	// IndexBlockSize is the size of one array of page numbers with its hash table.
	IndexBlockSize = 32768
	// UnusedReadMark is the read mark of a slot that limits no checkpoint.
	UnusedReadMark = 0xffffffff

	backfillOffset          = 96
	readMarkOffset          = 100
	attemptedBackfillOffset = 128
	blockFrameCount         = 4096
	hashSlotCount           = 8192
	hashMultiplier          = 383
)

var (
	nativeOrder       = binary.NativeEndian
	isNativeBigEndian = nativeOrder.Uint16([]byte{0, 1}) == 1
)

// IndexHeader says which frames of the WAL are committed.
type IndexHeader struct {
	// ChangeCount counts commits since the last recovery.
	ChangeCount uint32
	IsBigEndian bool
	PageSize    int
	// MaxFrame is the number of the last committed frame, and Checksum its checksum.
	MaxFrame uint32
	Checksum Checksum
	// PageCount is 0 after the recovery of an empty WAL.
	PageCount uint32
	Salt      uint64
}

// IndexState is the content of the first IndexPrefixSize bytes of the -shm file.
type IndexState struct {
	IndexHeader
	// BackfillCount frames are in the database file. A running checkpoint ends at AttemptedBackfillCount.
	BackfillCount, AttemptedBackfillCount uint32
	ReadMarks                             [ReaderSlotCount]uint32
}

// DecodeIndexState reports false while the header is being written, and before a recovery has written it.
func DecodeIndexState(data *[IndexPrefixSize]byte) (state IndexState, isValid bool) {
	if !bytes.Equal(data[:IndexHeaderSize], data[IndexHeaderSize:2*IndexHeaderSize]) ||
		nativeOrder.Uint32(data[:]) != formatVersion || data[12] == 0 ||
		(Checksum{}).Extend(data[:40], isNativeBigEndian) != decodeChecksum(data[40:], nativeOrder) {
		return state, false
	}
	encodedPageSize := int(nativeOrder.Uint16(data[14:]))
	state.IndexHeader = IndexHeader{
		ChangeCount: nativeOrder.Uint32(data[8:]), IsBigEndian: data[13] != 0,
		PageSize: encodedPageSize&^1 | encodedPageSize&1<<16,
		MaxFrame: nativeOrder.Uint32(data[16:]), PageCount: nativeOrder.Uint32(data[20:]),
		Checksum: decodeChecksum(data[24:], nativeOrder), Salt: binary.BigEndian.Uint64(data[32:]),
	}
	state.BackfillCount = nativeOrder.Uint32(data[backfillOffset:])
	state.AttemptedBackfillCount = nativeOrder.Uint32(data[attemptedBackfillOffset:])
	for slot := range state.ReadMarks {
		state.ReadMarks[slot] = nativeOrder.Uint32(data[readMarkOffset+4*slot:])
	}
	return state, true
}

// Encode returns one copy of the header.
func (h IndexHeader) Encode() []byte {
	data := make([]byte, 24, IndexHeaderSize)
	nativeOrder.PutUint32(data, formatVersion)
	nativeOrder.PutUint32(data[8:], h.ChangeCount)
	data[12] = 1
	if h.IsBigEndian {
		data[13] = 1
	}
	nativeOrder.PutUint16(data[14:], uint16(h.PageSize&0xff00|h.PageSize>>16))
	nativeOrder.PutUint32(data[16:], h.MaxFrame)
	nativeOrder.PutUint32(data[20:], h.PageCount)
	data = binary.BigEndian.AppendUint64(h.Checksum.appendTo(data, nativeOrder), h.Salt)
	return Checksum{}.Extend(data, isNativeBigEndian).appendTo(data, nativeOrder)
}

// LocateIndexBlock returns the range of the -shm file that indexes frame, and the frame's 1-based entry in it.
// The first block is shorter by the prefix.
func LocateIndexBlock(frame uint32) (offset int64, size, entry int) {
	const firstBlockFrameCount = blockFrameCount - IndexPrefixSize/4
	if frame <= firstBlockFrameCount {
		return IndexPrefixSize, IndexBlockSize - IndexPrefixSize, int(frame)
	}
	index := int64(frame - firstBlockFrameCount - 1)
	return (index/blockFrameCount + 1) * IndexBlockSize, IndexBlockSize, int(index%blockFrameCount) + 1
}

// AppendIndexEntry makes page the last entry of block, which removes those of a rolled-back transaction
// or an earlier WAL. It leaves every byte of the earlier entries unchanged, since readers use them.
func AppendIndexEntry(block []byte, entry int, page uint32) {
	pages, slots := block[:len(block)-2*hashSlotCount], block[len(block)-2*hashSlotCount:]
	clear(pages[4*(entry-1):])
	for slot := range hashSlotCount {
		if int(nativeOrder.Uint16(slots[2*slot:])) >= entry {
			nativeOrder.PutUint16(slots[2*slot:], 0)
		}
	}
	nativeOrder.PutUint32(pages[4*(entry-1):], page)
	for probe := range uint32(hashSlotCount) {
		if slot := slots[2*((page*hashMultiplier+probe)%hashSlotCount):]; nativeOrder.Uint16(slot) == 0 {
			nativeOrder.PutUint16(slot, uint16(entry))
			return
		}
	}
}
