package spool

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

var segmentFormat = chain.Format{Name: "spool segment", Magic: "BBSP", Version: 1}

const (
	segmentHeaderSize = chain.FormatHeaderSize + chain.ChecksumSize
	// An entry starts with the size and the xxh3-64 of its body.
	entryPrefixSize = 12
)

// Kind says what an Entry adds.
type Kind uint8

// The values are stored.
const (
	// StateOnly changes nothing in the tenant.
	StateOnly Kind = iota
	// ScannedPages are staged for a resync or the initial copy.
	ScannedPages
	// Part is staged for the Commit that follows. Without that it is dropped.
	Part
	Commit
	Resync
)

// State is what capture needs to continue after an Entry.
type State struct {
	// Base is the tenant's state once the entries so far are delivered.
	Base sourceapi.Base
	// HashCount and HashSum describe the page hashes, which include staged pages if IsStaging is set.
	HashCount uint32
	HashSum   chain.Checksum
	IsStaging bool
	// Cursor is zero until a scan has ended.
	Cursor walreader.Cursor
	// Watermark precedes every commit after Cursor, or is zero.
	Watermark chain.Time
	// ScanTime is the end of the last scan or audit.
	ScanTime chain.Time
}

// Header is the fixed-size part of an Entry.
type Header struct {
	Kind Kind
	// Base is the state to which the entry applies.
	Base sourceapi.Base
	// FollowsStaged is set if the entry continues or commits pages that were staged before it.
	FollowsStaged       bool
	NotBefore, NotAfter chain.Time
	State               State
}

// Entry is one record of a Spool.
type Entry struct {
	Header
	Pages []chain.PagePatch
	// End is the position after the entry. Only Read sets it.
	End Position
}

var headerSize = binary.Size(Header{})

func appendEntry(buffer []byte, entry Entry) []byte {
	start := len(buffer)
	buffer, _ = binary.Append(append(buffer, make([]byte, entryPrefixSize)...), binary.LittleEndian, &entry.Header) // Its size is fixed.
	for _, page := range entry.Pages {
		buffer = append(chain.AppendUvarints(buffer, uint64(page.Page), uint64(len(page.Data))), page.Data...)
	}
	body := buffer[start+entryPrefixSize:]
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(body)))
	binary.LittleEndian.PutUint64(buffer[start+4:], xxh3.Hash(body))
	return buffer
}

// decodeEntry returns the size 0 unless data starts with an intact entry, whose patches alias data.
func decodeEntry(data []byte) (entry Entry, size int) {
	if len(data) < entryPrefixSize {
		return entry, 0
	}
	size = entryPrefixSize + int(binary.LittleEndian.Uint32(data))
	if size > len(data) || xxh3.Hash(data[entryPrefixSize:size]) != binary.LittleEndian.Uint64(data[4:]) {
		return entry, 0
	}
	if _, err := binary.Decode(data[entryPrefixSize:size], binary.LittleEndian, &entry.Header); err != nil {
		return entry, 0
	}
	decoder := chain.NewDecoder(data[entryPrefixSize+headerSize : size])
	for decoder.Len() > 0 && decoder.Err() == nil {
		entry.Pages = append(entry.Pages, chain.PagePatch{Page: decoder.ReadUvarint32(), Data: decoder.ReadBytes(decoder.ReadCount(1))})
	}
	if !decoder.IsComplete() {
		return entry, 0
	}
	return entry, size
}
