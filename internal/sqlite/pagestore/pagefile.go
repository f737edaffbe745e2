package pagestore

import (
	"errors"
	"fmt"
	"os"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// hashesOffset is where page 1's hash starts in a hash file. The block before
// it holds the header in the database's hash file, and is a hole in others.
const hashesOffset = 4096

// pageFile is a file of pages at their database offsets, with a file of their
// hashes. The database is dense; spill and undo files are sparse.
type pageFile struct {
	data, hashes vfs.File
	digests      digestTable
}

func openPageFile(location directory, name string, flag int) (*pageFile, error) {
	data, err := location.openFile(name, flag)
	if err != nil {
		return nil, err
	}
	hashes, err := location.openFile(name+hashSuffix, flag)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	return &pageFile{data: data, hashes: hashes}, nil
}

// createTemporaryPageFile returns a pageFile that disappears when it is closed.
func createTemporaryPageFile(location directory) (*pageFile, error) {
	name := generateTemporaryName()
	created, err := openPageFile(location, name, os.O_CREATE|os.O_EXCL)
	if err = errors.Join(err, location.removeFile(name), location.removeFile(name+hashSuffix)); err != nil {
		created.closeFiles()
		return nil, err
	}
	return created, nil
}

func computeDataSize(pageCount uint32, pageSize int) int64 { return int64(pageCount) * int64(pageSize) }

func computeHashesSize(pageCount uint32) int64 {
	return hashesOffset + int64(pageCount)*chain.ChecksumSize
}

// readBlock fills pages and returns ErrDamaged unless each page matches its hash, and the hashes their digests.
func (f *pageFile) readBlock(pages block) error {
	if err := readStored(f.data, pages.data, computeDataSize(pages.first-1, pages.pageSize)); err != nil {
		return err
	}
	if err := f.readHashes(pages); err != nil {
		return err
	}
	for index := range pages.count {
		if number := pages.getNumber(index); chain.HashPage(number, pages.getPage(index)) != pages.getHash(index) {
			return fmt.Errorf("%w: page %d of %s does not match its hash", ErrDamaged, number, f.data.Name())
		}
	}
	return nil
}

// readStored reads bytes that source must hold, so a short read or an I/O error is damage.
func readStored(source vfs.File, buffer []byte, offset int64) error {
	switch _, err := source.ReadAt(buffer, offset); {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrClosed):
		return ErrClosed
	default:
		return fmt.Errorf("%w: read %d bytes at offset %d of %s: %s", ErrDamaged, len(buffer), offset, source.Name(), err.Error())
	}
}

// rewritePages gives up obsoletePages and calls write, which stores some of them again in ascending
// order. Those become readable if it succeeds. All other pages stay readable throughout.
func (f *pageFile) rewritePages(obsoletePages pageSet, pacer *writebackPacer, write func(writeBlock func(block) error) error) error {
	if err := f.uncoverPages(obsoletePages); err != nil {
		return err
	}
	var additions digestAdditions
	err := write(func(pages block) error {
		additions.addBlock(pages)
		return f.writeBlock(pages, pacer)
	})
	if err == nil {
		// Not earlier: after a failed write or fsync the file may hold either hash of a page.
		f.digests.addPages(additions)
	}
	return err
}

// fillHole writes pages that f does not hold. Without a pacer, which would make concurrent callers wait for each
// other, a large write waits for its own writeback. Both bound what the node log's fsync may wait behind.
func (f *pageFile) fillHole(pages block, pacer *writebackPacer) error {
	return f.rewritePages(nil, pacer, func(writeBlock func(block) error) error {
		for start := 0; start < pages.count; start += writebackBytes / pages.pageSize {
			part := pages.slicePages(start, min(pages.count, start+writebackBytes/pages.pageSize))
			err := writeBlock(part)
			if err == nil && pacer == nil && len(part.data) >= minWritebackBytes {
				offset := computeDataSize(part.first-1, part.pageSize)
				err = vfs.IgnoreUnsupported(f.data.Writeback(vfs.WaitAfter, offset, int64(len(part.data))))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// writeBlock writes pages and their hashes. A nil pacer leaves writeback to the kernel.
func (f *pageFile) writeBlock(pages block, pacer *writebackPacer) error {
	if _, err := f.data.WriteAt(pages.data, computeDataSize(pages.first-1, pages.pageSize)); err != nil {
		return err
	}
	if _, err := f.hashes.WriteAt(pages.hashes, computeHashesSize(pages.first-1)); err != nil || pacer == nil {
		return err
	}
	return pacer.recordWrite(f.data, len(pages.data))
}

// allocatePages reserves disk space for the pages in (afterPage, lastPage].
func (f *pageFile) allocatePages(afterPage, lastPage uint32, pageSize int) error {
	if lastPage <= afterPage {
		return nil
	}
	count := lastPage - afterPage
	if err := vfs.IgnoreUnsupported(f.data.Allocate(vfs.KeepSize, computeDataSize(afterPage, pageSize), computeDataSize(count, pageSize))); err != nil {
		return err
	}
	return vfs.IgnoreUnsupported(f.hashes.Allocate(vfs.KeepSize, computeHashesSize(afterPage), int64(count)*chain.ChecksumSize))
}

func (f *pageFile) truncatePages(pageCount uint32, pageSize int) error {
	return errors.Join(f.data.Truncate(computeDataSize(pageCount, pageSize)), f.hashes.Truncate(computeHashesSize(pageCount)))
}

func (f *pageFile) syncFiles() error { return errors.Join(f.data.Sync(), f.hashes.Sync()) }

// closeFiles accepts a nil f. It ignores errors because durability comes from syncFiles.
func (f *pageFile) closeFiles() {
	if f != nil {
		_ = f.data.Close()
		_ = f.hashes.Close()
	}
}
