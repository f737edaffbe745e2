package follow

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/patch"
)

// readBufferBytes is the size of one read of consecutive pages.
const readBufferBytes = 1 << 20

// stage holds the pages of a resync or a large transaction until their commit. A nil stage has none.
// The commit's checksum covers them, so the file needs neither an fsync nor hashes.
type stage struct {
	file vfs.File
	base sourceapi.Base
	// slots has, for each page number, 0 or the 1-based index of its image in file.
	slots     []uint32
	pageCount uint32
}

func (s *stage) getLastPage() uint32 {
	if s == nil || len(s.slots) == 0 {
		return 0
	}
	return uint32(len(s.slots) - 1)
}

func (s *stage) writePage(page uint32, image []byte) error {
	if missingCount := int(page) + 1 - len(s.slots); missingCount > 0 {
		s.slots = append(s.slots, make([]uint32, missingCount)...)
	}
	slot := s.slots[page]
	if slot == 0 {
		slot = s.pageCount + 1
	}
	if _, err := s.file.WriteAt(image, int64(slot-1)*int64(len(image))); err != nil {
		return err
	}
	s.slots[page], s.pageCount = slot, max(s.pageCount, slot)
	return nil
}

// readPage leaves image unchanged unless page is staged.
func (s *stage) readPage(page uint32, image []byte) (isStaged bool, err error) {
	if page > s.getLastPage() || s.slots[page] == 0 {
		return false, nil
	}
	_, err = s.file.ReadAt(image, int64(s.slots[page]-1)*int64(len(image)))
	return true, err
}

// copyPages passes writer the staged pages that overrides lacks.
func (s *stage) copyPages(ctx context.Context, writer *pageWriter, overrides []chain.PagePatch) error {
	isOverridden := make(map[uint32]bool, len(overrides))
	for _, pagePatch := range overrides {
		isOverridden[pagePatch.Page] = true
	}
	for page := uint32(1); page <= min(s.getLastPage(), writer.pageCount); page++ {
		isStaged, err := s.readPage(page, writer.image)
		if isStaged && err == nil && !isOverridden[page] {
			err = writer.writePage(ctx, page, writer.image)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// selectStage returns the staged pages that apply to base. It needs writerLock, as do the other uses of Feed.stage.
func (f *Feed) selectStage(base sourceapi.Base) *stage {
	if f.stage != nil && f.stage.base != base {
		f.discardStage()
	}
	return f.stage
}

func (f *Feed) discardStage() {
	if f.stage != nil {
		_ = f.stage.file.Close() // Its content is no longer needed.
		f.stage = nil
		f.setStagedBytes(0)
	}
}

func (f *Feed) setStagedBytes(stagedBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stagedBytes = stagedBytes
}

// withBase calls use with writerLock and the tenant's pages, if session is current and the tenant is at base.
func (f *Feed) withBase(ctx context.Context, session sourceapi.Session, base sourceapi.Base, use func(chain.PageSource) error) error {
	if err := f.lockWriter(ctx); err != nil {
		return err
	}
	defer f.writerLock.Unlock()
	m, err := f.checkSession(session)
	if err != nil {
		return err
	}
	return f.tenant.ReadPages(ctx, func(pages chain.PageSource) error {
		if sourceapi.GetBase(pages.Position()) != base {
			return newDivergedError(m.Name, pages.Position(), base)
		}
		return use(pages)
	})
}

// StagePages keeps request's pages for the next staged transaction.
func (f *Feed) StagePages(ctx context.Context, request sourceapi.StagedPages) error {
	return f.withBase(ctx, request.Session, request.Base, func(pages chain.PageSource) error {
		if request.DiscardsEarlier {
			f.discardStage()
		}
		if f.selectStage(request.Base) == nil {
			file, err := f.tenant.CreateScratchFile()
			if err != nil {
				return err
			}
			f.stage = &stage{file: file, base: request.Base}
		}
		defer func() { f.setStagedBytes(int64(f.stage.pageCount) * int64(pages.PageSize())) }()
		return f.service.decodePages(ctx, request.Pages, pages.PageSize(), pages, f.stage.writePage)
	})
}

// decodePages passes write the image that each of patches makes of its page in base, which may be nil.
func (s *Service) decodePages(
	ctx context.Context, patches []chain.PagePatch, pageSize int, base chain.PageSource, write func(page uint32, image []byte) error,
) error {
	image, buffer := make([]byte, pageSize), make([]byte, pageSize)
	for _, pagePatch := range patches {
		var previous []byte
		err := s.checkPageNumber(pagePatch.Page, pageSize)
		if err == nil && base != nil && !patch.IgnoresPrevious(pagePatch.Data) && pagePatch.Page <= base.Position().PageCount {
			previous, err = buffer, base.ReadPages(ctx, pagePatch.Page, buffer)
		}
		if err == nil {
			err = applyPatch(image, previous, pagePatch)
		}
		if err == nil {
			err = write(pagePatch.Page, image)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadPageHashes returns the hashes of the tenant's pages, with the staged ones in their place.
func (f *Feed) ReadPageHashes(ctx context.Context, request sourceapi.HashRequest) (hashes []chain.Checksum, err error) {
	err = f.withBase(ctx, request.Session, request.Base, func(pages chain.PageSource) (err error) {
		staged, pageSize, pageCount := f.selectStage(request.Base), pages.PageSize(), pages.Position().PageCount
		hashes, err = hashPages(request, pageSize, max(pageCount, staged.getLastPage()), func(firstPage uint32, buffer []byte) (err error) {
			committed := buffer[:min(int64(len(buffer)), max(0, int64(pageCount)-int64(firstPage)+1)*int64(pageSize))]
			if clear(buffer[len(committed):]); len(committed) > 0 {
				err = pages.ReadPages(ctx, firstPage, committed)
			}
			for offset := 0; err == nil && offset < len(buffer); offset += pageSize {
				_, err = staged.readPage(firstPage+uint32(offset/pageSize), buffer[offset:][:pageSize])
			}
			return err
		})
		return err
	})
	return hashes, err
}

// hashPages answers request for a database that ends at lastPage, and whose consecutive pages read returns.
func hashPages(
	request sourceapi.HashRequest, pageSize int, lastPage uint32, read func(firstPage uint32, buffer []byte) error,
) (hashes []chain.Checksum, _ error) {
	count := int(min(int64(request.PageCount), int64(sourceapi.MaxHashedBytes/pageSize), int64(lastPage)-int64(request.FirstPage)+1))
	buffer := make([]byte, min(readBufferBytes, max(0, count)*pageSize))
	for len(hashes) < count {
		firstPage, run := request.FirstPage+uint32(len(hashes)), buffer[:min(len(buffer), (count-len(hashes))*pageSize)]
		if err := read(firstPage, run); err != nil {
			return nil, err
		}
		for offset := 0; offset < len(run); offset += pageSize {
			hashes = append(hashes, chain.HashPage(firstPage+uint32(offset/pageSize), run[offset:][:pageSize]))
		}
	}
	return hashes, nil
}
