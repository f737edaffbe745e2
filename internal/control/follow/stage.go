package follow

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/patch"
)

// readBufferBytes is the size of one read of consecutive pages.
const readBufferBytes = 1 << 20

const (
	// chunkPageCount is the number of consecutive pages whose slots are allocated together.
	chunkPageCount = 256
	// chunkBytes is the memory of one element of stage.chunks.
	chunkBytes = 8*chunkPageCount + 64
)

// stage holds the pages of a resync or a large transaction until their commit.
// The commit's checksum covers them, so the file needs neither an fsync nor hashes.
type stage struct {
	file vfs.File
	base sourceapi.Base
	// chunks has the slot of each staged page. It is sparse, because the agent chooses the page numbers.
	chunks              map[uint32]*[chunkPageCount]slot
	memory              resource.Allowance
	pageCount, lastPage uint32
	hasRelativePages    bool
}

type slot struct {
	// index is the 1-based index of the page's image in stage.file, or 0.
	index uint32
	// isRelative is set if the image may have bytes of the committed page.
	isRelative bool
}

// countPages accepts a nil stage.
func (s *stage) countPages() int {
	if s == nil {
		return 0
	}
	return int(s.pageCount)
}

func (s *stage) getSlot(page uint32) slot {
	if chunk := s.chunks[page/chunkPageCount]; chunk != nil {
		return chunk[page%chunkPageCount]
	}
	return slot{}
}

func (s *stage) writePage(pagePatch chain.PagePatch, image []byte) error {
	page, isRelative := pagePatch.Page, !patch.IgnoresPrevious(pagePatch.Data)
	if s.chunks[page/chunkPageCount] == nil {
		if err := s.memory.Charge(chunkBytes); err != nil {
			return err
		}
		s.chunks[page/chunkPageCount] = new([chunkPageCount]slot)
	}
	written := &s.chunks[page/chunkPageCount][page%chunkPageCount]
	// A failed write may leave a part of image in the file.
	written.isRelative, s.hasRelativePages = written.isRelative || isRelative, s.hasRelativePages || isRelative
	index := cmp.Or(written.index, s.pageCount+1)
	if _, err := s.file.WriteAt(image, int64(index-1)*int64(len(image))); err != nil {
		return err
	}
	*written, s.pageCount, s.lastPage = slot{index, isRelative}, max(s.pageCount, index), max(s.lastPage, page)
	return nil
}

func (s *stage) readPage(page uint32, image []byte) error {
	_, err := s.file.ReadAt(image, int64(s.getSlot(page).index-1)*int64(len(image)))
	return err
}

// copyPages passes writer the staged pages that overrides lacks.
func (s *stage) copyPages(ctx context.Context, writer *pageWriter, overrides []chain.PagePatch) error {
	isOverridden := make(map[uint32]bool, len(overrides))
	for _, pagePatch := range overrides {
		isOverridden[pagePatch.Page] = true
	}
	for _, chunkIndex := range slices.Sorted(maps.Keys(s.chunks)) {
		for offset, staged := range s.chunks[chunkIndex] {
			page := chunkIndex*chunkPageCount + uint32(offset)
			if staged.index == 0 || isOverridden[page] {
				continue
			} else if err := s.readPage(page, writer.image); err != nil {
				return err
			} else if err = writer.writePage(ctx, page, writer.image); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// replaceHashes gives the staged pages their hashes, from firstPage. A relative one gets zero, which makes an agent send
// the page again: its hash would reveal the bytes that the patch has copied.
func (s *stage) replaceHashes(firstPage uint32, hashes []chain.Checksum, pageSize int) error {
	image := make([]byte, pageSize)
	for index := range hashes {
		page := firstPage + uint32(index)
		if staged := s.getSlot(page); staged.isRelative {
			hashes[index] = chain.Checksum{}
		} else if staged.index != 0 {
			if err := s.readPage(page, image); err != nil {
				return err
			}
			hashes[index] = chain.HashPage(page, image)
		}
	}
	return nil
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
		f.stage.memory.Release()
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
			f.stage = &stage{file: file, base: request.Base, chunks: map[uint32]*[chunkPageCount]slot{}, memory: f.tenant.NewAllowance()}
		}
		defer func() { f.setStagedBytes(int64(f.stage.countPages()) * int64(pages.PageSize())) }()
		return f.limitMismatches(hasRelativePatch(request.Pages), func() error {
			return decodePages(ctx, request.Pages, pages.PageSize(), pages, f.stage.writePage)
		})
	})
}

// decodePages passes write the image that each of patches makes of its page in base, which may be nil.
func decodePages(
	ctx context.Context, patches []chain.PagePatch, pageSize int, base chain.PageSource, write func(pagePatch chain.PagePatch, image []byte) error,
) error {
	image, buffer := make([]byte, pageSize), make([]byte, pageSize)
	for _, pagePatch := range patches {
		var previous []byte
		var err error
		if base != nil && !patch.IgnoresPrevious(pagePatch.Data) && pagePatch.Page <= base.Position().PageCount {
			previous, err = buffer, base.ReadPages(ctx, pagePatch.Page, buffer)
		}
		if err == nil {
			err = applyPatch(image, previous, pagePatch)
		}
		if err == nil {
			err = write(pagePatch, image)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadPageHashes returns the hashes of the tenant's pages, with the staged ones in their place. A page that is neither has zero.
func (f *Feed) ReadPageHashes(ctx context.Context, request sourceapi.HashRequest) (hashes []chain.Checksum, err error) {
	err = f.withBase(ctx, request.Session, request.Base, func(pages chain.PageSource) (err error) {
		staged, pageSize := f.selectStage(request.Base), pages.PageSize()
		hashes, err = hashPages(request, pageSize, pages.Position().PageCount, func(firstPage uint32, buffer []byte) error {
			return pages.ReadPages(ctx, firstPage, buffer)
		})
		if err != nil || staged == nil {
			return err
		}
		hashes = append(hashes, make([]chain.Checksum, max(0, countHashes(request, pageSize, staged.lastPage)-len(hashes)))...)
		return staged.replaceHashes(request.FirstPage, hashes, pageSize)
	})
	return hashes, err
}

// countHashes returns the length of the reply to request for a database that ends at lastPage.
func countHashes(request sourceapi.HashRequest, pageSize int, lastPage uint32) int {
	return int(max(0, min(int64(request.PageCount), int64(sourceapi.MaxHashedBytes/pageSize), int64(lastPage)-int64(request.FirstPage)+1)))
}

// hashPages answers request for a database that ends at lastPage, and whose consecutive pages read returns.
func hashPages(
	request sourceapi.HashRequest, pageSize int, lastPage uint32, read func(firstPage uint32, buffer []byte) error,
) (hashes []chain.Checksum, _ error) {
	count := countHashes(request, pageSize, lastPage)
	buffer := make([]byte, min(readBufferBytes, count*pageSize))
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
