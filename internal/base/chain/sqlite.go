package chain

import "encoding/binary"

const (
	// SQLiteMagic starts every SQLite database file.
	SQLiteMagic = "SQLite format 3\x00"
	// PageSizeFieldEnd is the offset after the page size in a SQLite header.
	PageSizeFieldEnd = len(SQLiteMagic) + 2

	minPageSize = 512
	maxPageSize = 65536
)

// IsValidPageSize reports whether pageSize is a power of two from 512 to 65536.
func IsValidPageSize(pageSize int) bool {
	return pageSize >= minPageSize && pageSize <= maxPageSize && pageSize&(pageSize-1) == 0
}

// DecodePageSize returns the page size, valid or not, in the first PageSizeFieldEnd bytes of a SQLite header.
func DecodePageSize(header []byte) int {
	if pageSize := int(binary.BigEndian.Uint16(header[len(SQLiteMagic):])); pageSize != 1 {
		return pageSize
	}
	return maxPageSize
}
