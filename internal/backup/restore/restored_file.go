package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// restoredFile is an unlinked file that holds a whole database, and then the hash of each page.
type restoredFile struct {
	vfs.File
	pageSize     int
	hashesOffset int64
}

func (r *Reader) restoreUnlinked(ctx context.Context, at chain.Position, options PageOptions) (*restoredFile, error) {
	file, err := vfs.CreateUnlinkedFile(vfs.OrOS(options.FS), options.TempDirectory, ".bilberry-pages-")
	if err != nil {
		return nil, err
	}
	pageSize := r.Manifest().PageSize
	restored := &restoredFile{File: file, pageSize: pageSize, hashesOffset: int64(at.PageCount) * int64(pageSize)}
	options.IgnoreRetention = true
	result, err := r.restorePoint(ctx, chain.AtTxid(at.Txid), options.Options, func(current *execution) error {
		if err := checkSameState(current.target, at); err != nil {
			return current.describeMismatch(err)
		}
		return current.producePages(ctx, restored.writePages)
	})
	if options.OnDamage != nil && (failure.IsDamage(err) || len(result.Damaged) > 0) {
		options.OnDamage(err, result.Damaged...)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return restored, nil
}

func checkSameState(stored, expected chain.Position) error {
	if stored.Checksum != expected.Checksum || stored.PageCount != expected.PageCount {
		return fmt.Errorf("txid %d has %d pages with checksum %s, expected %d with %s",
			stored.Txid, stored.PageCount, stored.Checksum, expected.PageCount, expected.Checksum)
	}
	return nil
}

// encodeHashes returns the hashes of pages, and their offset in the file.
func (f *restoredFile) encodeHashes(firstPage uint32, pages []byte) (hashes []byte, offset int64) {
	for page := range slices.Chunk(pages, f.pageSize) {
		hashes = chain.HashPage(firstPage+uint32(len(hashes)/chain.ChecksumSize), page).Append(hashes)
	}
	return hashes, f.hashesOffset + int64(firstPage-1)*chain.ChecksumSize
}

func (f *restoredFile) writePages(pages []byte, offset int64) error {
	if _, err := f.WriteAt(f.encodeHashes(uint32(offset/int64(f.pageSize))+1, pages)); err != nil {
		return err
	}
	_, err := f.WriteAt(pages, offset)
	return err
}

func (f *restoredFile) readPages(firstPage uint32, buffer []byte) error {
	if _, err := f.ReadAt(buffer, int64(firstPage-1)*int64(f.pageSize)); err != nil {
		return err
	}
	actual, offset := f.encodeHashes(firstPage, buffer)
	expected := make([]byte, len(actual))
	if _, err := f.ReadAt(expected, offset); err != nil || bytes.Equal(actual, expected) {
		return err
	}
	return failure.Errorf(failure.Unavailable, "pages from %d are damaged in the temporary file %s", firstPage,
		f.Name())
}

// IsRestoredFully reports whether p reads a restored file, because no plan can be read by page.
func (p *Pages) IsRestoredFully() bool { return p.file.Load() != nil }
