package importer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// Offsets and values in the database header (https://sqlite.org/fileformat2.html).
const (
	writeVersionOffset    = 18
	readVersionOffset     = 19
	changeCounterOffset   = 24
	pageCountOffset       = 28
	versionValidForOffset = 92

	rollbackVersion = 1
	walVersion      = 2
	mvccVersion     = 255 // written by Turso
)

// HeaderSize is the length of a database's header in bytes.
const HeaderSize = 100

// IsWALMode reports whether prefix starts a database whose latest transactions may be in a -wal file.
func IsWALMode(prefix []byte) bool {
	return len(prefix) >= HeaderSize && bytes.HasPrefix(prefix, []byte(chain.SQLiteMagic)) &&
		prefix[readVersionOffset] == walVersion
}

// prefixSize covers the header of a database and that of a tar archive.
const prefixSize = 512

// readPrefix returns the first prefixSize bytes of file, or all of a shorter one.
func readPrefix(file io.ReaderAt) ([]byte, error) {
	prefix := make([]byte, prefixSize)
	count, err := file.ReadAt(prefix, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return prefix[:count], err
}

// checkHeader sets the page size of report, and removes the part of a page that follows the database.
func checkHeader(file vfs.File, options Options, report *adminapi.ImportReport) error {
	header, readError := readPrefix(file)
	size, sizeError := file.Size()
	if err := errors.Join(readError, sizeError); err != nil {
		return err
	}
	if err := validateHeader(header); err != nil {
		return err
	}
	report.PageSize = chain.DecodePageSize(header)
	if IsWALMode(header) {
		err := options.refuseUnlessAllowed(adminapi.AllowMissingWAL, "the database is in WAL mode, so its latest transactions may be in a -wal file, "+
			"which the upload lacks; upload a copy made with VACUUM INTO")
		if err != nil {
			return err
		}
		report.Differences = append(report.Differences, newNote("wal_not_imported",
			"the file is in WAL mode; if it had a -wal file when it was copied, those transactions are absent"))
	}
	excessBytes := size % int64(report.PageSize)
	expectedBytes := decodePageCount(header) * int64(report.PageSize)
	switch {
	case size < expectedBytes, excessBytes > 0 && expectedBytes == 0:
		return newRefusal("the file is truncated: its %d bytes end before its last page of %d bytes does; copy it again",
			size, report.PageSize)
	case excessBytes > 0:
		report.Changes = append(report.Changes, newNote("trailing_bytes_removed",
			"%d bytes after the last page, which SQLite ignores, are removed", excessBytes))
		return file.Truncate(size - excessBytes)
	}
	return nil
}

func validateHeader(header []byte) error {
	switch {
	case len(header) < HeaderSize || !bytes.HasPrefix(header, []byte(chain.SQLiteMagic)):
		return newUnknownFormatError(header)
	case !chain.IsValidPageSize(chain.DecodePageSize(header)):
		return newInvalidError("its page size is %d", chain.DecodePageSize(header))
	case header[readVersionOffset] == mvccVersion:
		return newRefusal("the file is in Turso's MVCC mode, which keeps transactions in a log beside it; " +
			"switch a copy to WAL mode with the program that wrote it, and close that")
	case header[readVersionOffset] > walVersion:
		return newInvalidError("its read version is %d; if it is in WAL2 mode, run PRAGMA journal_mode=DELETE on it",
			header[readVersionOffset])
	case header[writeVersionOffset] > walVersion:
		return newRefusal("the file has write version %d, which makes it read-only; %s", header[writeVersionOffset], dumpRemedy)
	}
	return nil
}

// decodePageCount returns 0 if the last writer was too old to maintain the count.
func decodePageCount(header []byte) int64 {
	if !bytes.Equal(header[changeCounterOffset:][:4], header[versionValidForOffset:][:4]) {
		return 0
	}
	return int64(binary.BigEndian.Uint32(header[pageCountOffset:]))
}
