package agent

import (
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/server/agent/spool"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

var errChangedWithoutCommit = errors.New("was changed without a commit")

// pageEncoder turns page images into patches, and keeps the page hashes in step.
type pageEncoder struct {
	hashes          *pageHashes
	encoder         patch.Encoder
	image, previous []byte
	// data holds the bytes of patches.
	data    []byte
	patches []chain.PagePatch
	undo    []pageHash
}

type pageHash struct {
	page uint32
	hash chain.Checksum
}

func (e *pageEncoder) reserve(pageSize int, pageCount uint32) error {
	if e.image == nil {
		e.image, e.previous = make([]byte, pageSize), make([]byte, pageSize)
	}
	return markSpoolFull(e.hashes.reserve(pageCount))
}

// addPage adds a patch that ignores the previous image if previous is nil.
func (e *pageEncoder) addPage(page uint32, hash chain.Checksum, previous, image []byte) {
	start := len(e.data)
	e.data = e.encoder.Encode(e.data, previous, image)
	e.patches = append(e.patches, chain.PagePatch{Page: page, Data: e.data[start:]})
	e.hashes.set(page, hash)
}

// addImage adds image unless the tenant will have it anyway.
func (e *pageEncoder) addImage(page uint32, image []byte) {
	if hash := chain.HashPage(page, image); hash != e.hashes.get(page) {
		e.addPage(page, hash, nil, image)
	}
}

func (e *pageEncoder) isFull() bool { return len(e.data) >= spool.EntryBytes }

// takePatches returns the patches since the last call. They are valid until the next page is added.
func (e *pageEncoder) takePatches() []chain.PagePatch {
	patches := e.patches
	e.data, e.patches = e.data[:0], e.patches[:0]
	return patches
}

// encodeTransaction passes the patches of a large transaction to storePart, and leaves the last ones to takePatches.
// After an error the hashes are unchanged.
func (e *pageEncoder) encodeTransaction(
	reader *walreader.Reader, transaction *walreader.Transaction, storePart func([]chain.PagePatch) error,
) (err error) {
	if err = e.reserve(reader.PageSize(), transaction.Cursor.PageCount); err != nil {
		return err
	}
	previousCount := e.hashes.count
	e.undo = e.undo[:0]
	for _, page := range transaction.Pages {
		if err = e.encodePage(reader, transaction, page); err == nil && e.isFull() {
			err = storePart(e.takePatches())
		}
		if err != nil {
			for _, earlier := range e.undo {
				e.hashes.set(earlier.page, earlier.hash)
			}
			e.hashes.truncate(previousCount)
			e.takePatches()
			return err
		}
	}
	e.hashes.truncate(transaction.Cursor.PageCount)
	return nil
}

func (e *pageEncoder) encodePage(reader *walreader.Reader, transaction *walreader.Transaction, page uint32) error {
	if err := reader.ReadNewPage(transaction, page, e.image); err != nil {
		return err
	}
	hash, previousHash := chain.HashPage(page, e.image), e.hashes.get(page)
	if hash == previousHash {
		return nil
	}
	var previous []byte
	if page <= e.hashes.count {
		if err := reader.ReadPages(page, e.previous); err != nil {
			return err
		}
		// A checkpoint may have replaced the previous image in the database file.
		if chain.HashPage(page, e.previous) == previousHash {
			previous = e.previous
		} else if isExplained, err := reader.MayBeAheadOfCursor(); err != nil {
			return err
		} else if !isExplained {
			return fmt.Errorf("page %d %w", page, errChangedWithoutCommit)
		}
		e.undo = append(e.undo, pageHash{page, previousHash})
	}
	e.addPage(page, hash, previous, e.image)
	return nil
}
