package engine

import (
	"bytes"
	"encoding/binary"
)

// Offsets in the database header (https://sqlite.org/fileformat2.html).
const (
	pageSizeOffset          = 16
	formatVersionsOffset    = 18 // write and read version: 1 for a rollback journal, 2 for WAL
	reservedBytesOffset     = 20
	changeCounterOffset     = 24
	pageCountOffset         = 28
	schemaCookieOffset      = 40
	cacheSizeOffset         = 48
	textEncodingOffset      = 56
	incrementalVacuumOffset = 64
	versionValidForOffset   = 92
	headerSize              = 100
)

// cacheKeySize is the length of the header range at changeCounterOffset that
// SQLite compares after taking a shared lock, to validate its page cache.
const cacheKeySize = 16

// invalidCacheKey matches no database: its freelist is longer than its page count.
var invalidCacheKey = [cacheKeySize]byte{7: 1, 12: 0xfe}

var rollbackFormatVersions = [2]byte{1, 1}

// cachedHeader has the fields of the header that SQLite keeps with the schema of a connection.
type cachedHeader struct {
	// schemaFields are the schema cookie, the schema format, the default cache size and the auto-vacuum root page.
	schemaFields      [textEncodingOffset - schemaCookieOffset]byte
	textEncoding      uint32 // 0 until the first table is created
	incrementalVacuum uint32
}

func parseCachedHeader(header []byte) cachedHeader {
	return cachedHeader{
		schemaFields:      [textEncodingOffset - schemaCookieOffset]byte(header[schemaCookieOffset:]),
		textEncoding:      binary.BigEndian.Uint32(header[textEncodingOffset:]),
		incrementalVacuum: binary.BigEndian.Uint32(header[incrementalVacuumOffset:]),
	}
}

// isFirstPageUnchanged reports whether two images of page 1 differ only in
// the fields that SQLite rewrites at every commit.
func isFirstPageUnchanged(previous, current []byte) bool {
	return bytes.Equal(previous[:changeCounterOffset], current[:changeCounterOffset]) &&
		bytes.Equal(previous[pageCountOffset:versionValidForOffset], current[pageCountOffset:versionValidForOffset]) &&
		bytes.Equal(previous[headerSize:], current[headerSize:])
}

// pageChecksumBytes reserved bytes select SQLite's checksum VFS, which the binding applies above this package's files.
const pageChecksumBytes = 8

// setCacheSizeField changes the suggested cache size in firstPage, and keeps its checksum valid if it has one.
func setCacheSizeField(firstPage []byte, value uint32) {
	binary.BigEndian.PutUint32(firstPage[cacheSizeOffset:], value)
	if firstPage[reservedBytesOffset] != pageChecksumBytes {
		return
	}
	var first, second uint32
	rest := firstPage
	for ; len(rest) > pageChecksumBytes; rest = rest[8:] {
		first += binary.LittleEndian.Uint32(rest) + second
		second += binary.LittleEndian.Uint32(rest[4:]) + first
	}
	binary.LittleEndian.PutUint64(rest, uint64(second)<<32|uint64(first))
}
