package generation

import (
	"bytes"
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The range of SQLITE_VERSION_NUMBER in which the version that created a tenant is searched.
const (
	minSQLiteVersion  = 3_045_000
	maxSQLiteVersion  = 3_099_000
	maxSQLitePatch    = 9
	sqliteMinorFactor = 1000
)

// RegenerateEmptyBase returns the base of a created tenant's first generation, or nil for any other generation.
// The manifest records neither auto_vacuum nor the SQLite version, so the base's checksum selects them.
func RegenerateEmptyBase(first manifest.Generation, pageSize int) chain.PageSource {
	if first.Reason != manifest.ReasonCreate || first.Base.PageCount != 1 {
		return nil
	}
	page := buildEmptyPage(pageSize)
	for minor := uint32(minSQLiteVersion); minor <= maxSQLiteVersion; minor += sqliteMinorFactor {
		for version := minor; version <= minor+maxSQLitePatch; version++ {
			binary.BigEndian.PutUint32(page[96:], version)
			for autoVacuum := range uint32(3) {
				binary.BigEndian.PutUint32(page[52:], min(autoVacuum, 1)) // largest root page
				binary.BigEndian.PutUint32(page[64:], autoVacuum/2)       // incremental mode
				changeCount := 1 + min(autoVacuum, 1)                     // Setting auto_vacuum is a transaction.
				binary.BigEndian.PutUint32(page[24:], changeCount)
				binary.BigEndian.PutUint32(page[92:], changeCount)
				if chain.SumPages(1, page, pageSize) == first.Base.Checksum {
					return fileSource{file: bytes.NewReader(page), position: first.Base, pageSize: pageSize}
				}
			}
		}
	}
	return nil
}

// buildEmptyPage returns the constant fields of the only page of a SQLite database without a schema.
func buildEmptyPage(pageSize int) []byte {
	page := make([]byte, pageSize)
	copy(page, "SQLite format 3\x00")
	page[16], page[17] = byte(pageSize>>8), byte(pageSize>>16)
	copy(page[18:], []byte{1, 1, 0, 64, 32, 32})             // file format versions, reserved bytes, payload fractions
	page[31] = 1                                             // page count
	page[100] = 13                                           // table leaf
	binary.BigEndian.PutUint16(page[105:], uint16(pageSize)) // start of the cell content
	return page
}
