package pagestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// journalRunHeaderSize covers a run's first page number and page count.
const journalRunHeaderSize = 8

// writeJournal durably stores the pages of plan and sets the journal fields of its header.
func writeJournal(ctx context.Context, location directory, plan *checkpoint, space *resource.Reservation) error {
	journal, err := location.openFile(journalFileName, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer journal.Close()

	var pacer writebackPacer
	buffer := journalFormat.EncodeHeader()
	flushBuffer := func() error {
		byteCount, err := journal.WriteAt(buffer, plan.header.journalSize)
		if err != nil {
			return err
		}
		plan.header.journalSize += int64(byteCount)
		space.AddWritten(int64(byteCount))
		buffer = buffer[:0]
		return pacer.recordWrite(journal, byteCount)
	}
	err = plan.copyPages(ctx, func(pages block) error {
		plan.header.journalSum = plan.header.journalSum.Add(pages.sumHashes())
		buffer = binary.BigEndian.AppendUint32(buffer, pages.first)
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(pages.count))
		if buffer = append(buffer, pages.data...); len(buffer) < runBytes {
			return nil
		}
		return flushBuffer()
	})
	if err != nil {
		return err
	}
	return runSteps(flushBuffer, journal.Sync, location.syncEntries)
}

// recoverCheckpoint finishes an interrupted checkpoint, after which the journal
// may be removed. If the journal is damaged, the header keeps naming it, so
// every Open fails.
func recoverCheckpoint(location directory, database *pageFile, stored header) error {
	journal, err := openRequiredFile(location, journalFileName)
	if stored.journalSize == 0 && errors.Is(err, ErrDamaged) {
		return nil // no journal exists and none is needed
	}
	if err != nil {
		return err
	}
	defer journal.Close()
	if stored.journalSize == 0 {
		// After a process crash this header may exist only in the kernel's cache,
		// while the one on disk still names the journal.
		return writeHeader(database.hashes, stored)
	}
	// No page is obsolete, because the digests are loaded afterwards.
	return applyCheckpoint(database, stored, nil, func(write func(block) error) error {
		return readJournal(journal, stored, write)
	})
}

// readJournal passes each run of journal to visit. The runs are proven intact
// only once it returns nil.
func readJournal(journal vfs.File, stored header, visit func(block) error) error {
	errMismatch := fmt.Errorf("%w: %s is not the journal of txid %d", ErrDamaged, journal.Name(), stored.position.Txid)
	expectedPrefix := journalFormat.EncodeHeader()
	prefix := make([]byte, len(expectedPrefix))
	if err := readStored(journal, prefix, 0); err != nil {
		return err
	}
	if !bytes.Equal(prefix, expectedPrefix) {
		return errMismatch
	}
	var pages block
	var sum chain.Checksum
	runHeader := make([]byte, journalRunHeaderSize)
	for offset := int64(len(prefix)); offset < stored.journalSize; offset += journalRunHeaderSize + int64(len(pages.data)) {
		if err := readStored(journal, runHeader, offset); err != nil {
			return err
		}
		first, count := int64(binary.BigEndian.Uint32(runHeader)), int64(binary.BigEndian.Uint32(runHeader[4:]))
		if first == 0 || count == 0 || count > int64(runBytes/stored.pageSize) || first+count-1 > int64(stored.position.PageCount) {
			return errMismatch
		}
		pages.resetRun(pageRun{first: uint32(first), count: int(count)}, stored.pageSize)
		if err := readStored(journal, pages.data, offset+journalRunHeaderSize); err != nil {
			return err
		}
		pages.computeHashes()
		sum = sum.Add(pages.sumHashes())
		if err := visit(pages); err != nil {
			return err
		}
	}
	if sum != stored.journalSum {
		return errMismatch
	}
	return nil
}
