package engine

import "bytes"

// Offsets in the database header (https://sqlite.org/fileformat2.html).
const (
	formatVersionsOffset  = 18 // write and read version: 1 for a rollback journal, 2 for WAL
	changeCounterOffset   = 24
	pageCountOffset       = 28
	versionValidForOffset = 92
	headerSize            = 100
)

// cacheKeySize is the length of the header range at changeCounterOffset that
// SQLite compares after taking a shared lock, to validate its page cache.
const cacheKeySize = 16

// invalidCacheKey matches no database: its freelist is longer than its page count.
var invalidCacheKey = [cacheKeySize]byte{7: 1, 12: 0xfe}

var rollbackFormatVersions = [2]byte{1, 1}

// isFirstPageUnchanged reports whether two images of page 1 differ only in
// the fields that SQLite rewrites at every commit.
func isFirstPageUnchanged(previous, current []byte) bool {
	return bytes.Equal(previous[:changeCounterOffset], current[:changeCounterOffset]) &&
		bytes.Equal(previous[pageCountOffset:versionValidForOffset], current[pageCountOffset:versionValidForOffset]) &&
		bytes.Equal(previous[headerSize:], current[headerSize:])
}
