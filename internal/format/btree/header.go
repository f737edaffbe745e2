package btree

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"bilberry.dev/bilberry/internal/base/chain"
)

// The database header (https://sqlite.org/fileformat2.html#the_database_header).
const (
	// HeaderSize is the number of bytes that precede the b-tree header in page 1.
	HeaderSize = 100

	reservedSizeOffset  = 20
	firstTrunkOffset    = 32
	largestRootOffset   = 52
	textEncodingOffset  = 56
	lockByteOffset      = 1 << 30
	pointerMapEntrySize = 5
	trunkHeaderSize     = 8
)

// Encoding is the text encoding of a database.
type Encoding uint8

// The encodings, with their numbers in the header.
const (
	UTF8 Encoding = 1 + iota
	UTF16LittleEndian
	UTF16BigEndian
)

// Header has the fields of the database header that the decoding of pages needs.
type Header struct {
	// UsableSize is PageSize without the reserved bytes.
	PageSize, UsableSize int
	Encoding             Encoding
	// FirstTrunkPage starts the freelist, or is 0.
	FirstTrunkPage uint32
	HasPointerMap  bool
}

// ParseHeader decodes the first HeaderSize bytes of a database.
func ParseHeader(data []byte) Header {
	pageSize := chain.DecodePageSize(data)
	return Header{
		PageSize: pageSize, UsableSize: pageSize - int(data[reservedSizeOffset]),
		Encoding:       max(Encoding(binary.BigEndian.Uint32(data[textEncodingOffset:])&3), UTF8),
		FirstTrunkPage: binary.BigEndian.Uint32(data[firstTrunkOffset:]),
		HasPointerMap:  binary.BigEndian.Uint32(data[largestRootOffset:]) != 0,
	}
}

// IsFixedPage reports whether the page is the lock-byte page or part of the pointer map, and so never holds rows.
func (h Header) IsFixedPage(pageNumber uint32) bool {
	lockBytePage, interval := uint32(lockByteOffset/h.PageSize+1), uint32(h.UsableSize/pointerMapEntrySize+1)
	if !h.HasPointerMap || pageNumber < 2 {
		return pageNumber == lockBytePage
	}
	mapPage := (pageNumber-2)/interval*interval + 2
	if mapPage == lockBytePage {
		mapPage++
	}
	return pageNumber == lockBytePage || pageNumber == mapPage
}

// ParseTrunkPage returns the next trunk of the freelist, or 0, and the free pages that a trunk lists.
func ParseTrunkPage(data []byte) (nextPage uint32, freePages []uint32) {
	count := min(uint64(binary.BigEndian.Uint32(data[PageNumberSize:])), uint64(len(data)-trunkHeaderSize)/PageNumberSize)
	for index := range count {
		freePages = append(freePages, binary.BigEndian.Uint32(data[trunkHeaderSize+PageNumberSize*index:]))
	}
	return binary.BigEndian.Uint32(data), freePages
}

// ConvertToUTF8 returns stored text as SQLite returns it, which does not validate surrogates.
func (e Encoding) ConvertToUTF8(text []byte) []byte {
	if e == UTF8 {
		return text
	}
	var order binary.ByteOrder = binary.LittleEndian
	if e == UTF16BigEndian {
		order = binary.BigEndian
	}
	converted := make([]byte, 0, len(text))
	for ; len(text) >= 2; text = text[2:] {
		switch unit := rune(order.Uint16(text)); {
		case utf8.ValidRune(unit):
			converted = utf8.AppendRune(converted, unit)
		case len(text) >= 4:
			text = text[2:]
			converted = utf8.AppendRune(converted, 0x10000+unit&0x3ff<<10+rune(order.Uint16(text))&0x3ff)
		default:
			converted = append(converted, 0xe0|byte(unit>>12), 0x80|byte(unit>>6)&0x3f, 0x80|byte(unit)&0x3f)
		}
	}
	return converted
}

// ConvertFromUTF8 is the inverse of ConvertToUTF8.
func (e Encoding) ConvertFromUTF8(text []byte) (converted []byte) {
	if e == UTF8 {
		return text
	}
	var order binary.AppendByteOrder = binary.LittleEndian
	if e == UTF16BigEndian {
		order = binary.BigEndian
	}
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		units := utf16.AppendRune(nil, character)
		if isSurrogate := size == 1 && len(text) >= 3 && text[0] == 0xed; isSurrogate {
			units, size = []uint16{0xd000 | uint16(text[1]&0x3f)<<6 | uint16(text[2]&0x3f)}, 3
		}
		for _, unit := range units {
			converted = order.AppendUint16(converted, unit)
		}
		text = text[size:]
	}
	return converted
}
