package undo

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// pageOverlay is a state, with what later commits have written to its pages. It keeps their
// patches, which are much smaller than their images, so that it seldom needs a new base.
type pageOverlay struct {
	base chain.PageSource
	// basePageCount is the number of pages of base that no commit has truncated.
	basePageCount uint32

	mutex sync.Mutex
	pages map[uint32]overlayPage
	// sizeBytes is the memory of pages.
	sizeBytes int
	// cache has current images.
	cache map[uint32][]byte
}

// overlayPage is an image, or that of the base if it is nil, and the patches that follow it.
type overlayPage struct {
	image   []byte
	patches [][]byte
	// patchBytes is the memory of patches.
	patchBytes int
}

// patchOverheadBytes is the memory of a patch in an overlay, without its content.
const patchOverheadBytes = 64

func newPageOverlay(base chain.PageSource) *pageOverlay {
	return &pageOverlay{base: base, basePageCount: base.Position().PageCount, pages: map[uint32]overlayPage{}, cache: map[uint32][]byte{}}
}

func (o *pageOverlay) findPage(number uint32) (cached []byte, page overlayPage, isWritten bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	page, isWritten = o.pages[number]
	return o.cache[number], page, isWritten
}

// isInBase reports whether the base has the current image of a page, and the cache does not.
func (o *pageOverlay) isInBase(number uint32) bool {
	cached, _, isWritten := o.findPage(number)
	return cached == nil && !isWritten
}

// trimCache makes space for the pages of one window. It requires that no page is being read.
func (o *pageOverlay) trimCache() {
	if len(o.cache)*o.base.PageSize() > cacheBytes-2*windowBytes {
		clear(o.cache)
	}
}

// addPatch requires o.mutex. image is the result of data, or nil if that is unknown.
func (o *pageOverlay) addPatch(number uint32, data, image []byte) {
	page := o.pages[number]
	o.sizeBytes -= len(page.image) + page.patchBytes
	page.patches, page.patchBytes = append(page.patches, data), page.patchBytes+len(data)+patchOverheadBytes
	if delete(o.cache, number); image != nil {
		if o.cache[number] = image; page.patchBytes > len(image) {
			page = overlayPage{image: image}
		}
	}
	o.pages[number], o.sizeBytes = page, o.sizeBytes+len(page.image)+page.patchBytes
}

// readImage returns an image that the caller must not change. A page beyond base that no commit has written has zeros.
func (o *pageOverlay) readImage(ctx context.Context, number uint32) (image []byte, err error) {
	image, page, _ := o.findPage(number)
	if image != nil {
		return image, nil
	}
	if image = page.image; image == nil {
		if image = make([]byte, o.base.PageSize()); number <= o.basePageCount {
			err = o.base.ReadPages(ctx, number, image)
		}
	} else if len(page.patches) > 0 {
		image = slices.Clone(image)
	}
	for index := 0; index < len(page.patches) && err == nil; index++ {
		err = patch.Apply(image, image, page.patches[index])
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err == nil && len(o.cache)*len(image) < cacheBytes {
		o.cache[number] = image
	}
	return image, err
}

func applyPatch(previous, data []byte) ([]byte, error) {
	image := make([]byte, len(previous))
	return image, patch.Apply(image, previous, data)
}

// skipCommit returns the state after commit, without reading a page.
func (s *replayedState) skipCommit(commit loggedCommit) *replayedState {
	o := s.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, pagePatch := range commit.patches {
		o.addPatch(pagePatch.Page, pagePatch.Data, nil)
	}
	o.truncate(s.position.PageCount, commit.position.PageCount)
	return &replayedState{overlay: o, position: commit.position}
}

// truncate requires o.mutex.
func (o *pageOverlay) truncate(previousCount, pageCount uint32) {
	if pageCount < previousCount {
		o.basePageCount = min(o.basePageCount, pageCount)
		maps.DeleteFunc(o.pages, func(number uint32, _ overlayPage) bool { return number > pageCount })
		maps.DeleteFunc(o.cache, func(number uint32, _ []byte) bool { return number > pageCount })
	}
}

// replayedState is a chain.PageSource with the pages of changed, or else those of overlay.
// It is valid until the overlay receives a later state.
type replayedState struct {
	overlay  *pageOverlay
	position chain.Position
	// changed is in ascending order.
	changed []rowdiff.PageChange
}

// applyCommit returns the state after commit. s stays valid until absorb.
func (s *replayedState) applyCommit(ctx context.Context, commit loggedCommit) (_ *replayedState, err error) {
	next := &replayedState{overlay: s.overlay, position: commit.position, changed: make([]rowdiff.PageChange, len(commit.patches))}
	for index, pagePatch := range commit.patches {
		page := &next.changed[index]
		page.Number = pagePatch.Page
		if page.Before, err = s.overlay.readImage(ctx, page.Number); err == nil {
			page.After, err = applyPatch(page.Before, pagePatch.Data)
		}
		if err != nil {
			return nil, err
		}
	}
	return next, nil
}

// absorb makes next, which applyCommit has returned for commit, the state of the overlay.
func (s *replayedState) absorb(next *replayedState, commit loggedCommit) {
	s.overlay.mutex.Lock()
	defer s.overlay.mutex.Unlock()
	for index, page := range next.changed {
		s.overlay.addPatch(page.Number, commit.patches[index].Data, page.After)
	}
	next.changed = nil
	s.overlay.truncate(s.position.PageCount, next.position.PageCount)
}

func (s *replayedState) Position() chain.Position { return s.position }

func (s *replayedState) PageSize() int { return s.overlay.base.PageSize() }

// ReadPages reads a run from the base at once. It caches only single pages, such as interior ones.
func (s *replayedState) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) (err error) {
	pageSize, absentCount := s.PageSize(), 0
	endPage := firstPage + uint32(len(buffer)/pageSize)
	for number := firstPage; number < endPage; number++ {
		if s.overlay.isInBase(number) {
			absentCount++
		}
	}
	isRun := absentCount > 1 && endPage-1 <= s.overlay.basePageCount
	if isRun {
		err = s.overlay.base.ReadPages(ctx, firstPage, buffer)
	}
	for number := firstPage; number < endPage && err == nil; number++ {
		var image []byte
		index, isChanged := slices.BinarySearchFunc(s.changed, number, func(page rowdiff.PageChange, number uint32) int {
			return cmp.Compare(page.Number, number)
		})
		if isChanged {
			image = s.changed[index].After
		} else if !isRun || !s.overlay.isInBase(number) {
			image, err = s.overlay.readImage(ctx, number)
		}
		copy(buffer[int(number-firstPage)*pageSize:], image)
	}
	return err
}
