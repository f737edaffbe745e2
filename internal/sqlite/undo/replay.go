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

// pageOverlay is a state, with what later commits have written to its pages, and a cache of the others.
type pageOverlay struct {
	base chain.PageSource
	// basePageCount is the number of pages of base that no commit has truncated.
	basePageCount uint32

	mutex sync.Mutex
	pages map[uint32]overlayPage
	// sizeBytes is the memory of pages. Beyond overlayBytes no page of base is added to them.
	sizeBytes int
}

// overlayPage is an image, or that of the base if it is nil, and the patches that are applied to it once it is read.
type overlayPage struct {
	image   []byte
	patches [][]byte
}

// overlayEntryBytes is the memory of an image or patch, without its content.
const overlayEntryBytes = 96

func newPageOverlay(base chain.PageSource) *pageOverlay {
	return &pageOverlay{base: base, basePageCount: base.Position().PageCount, pages: map[uint32]overlayPage{}}
}

func (o *pageOverlay) findPage(number uint32) (page overlayPage, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	page, found = o.pages[number]
	return page, found
}

// setImage requires o.mutex.
func (o *pageOverlay) setImage(number uint32, image []byte) {
	if o.pages[number].image == nil {
		o.sizeBytes += len(image) + overlayEntryBytes
	}
	o.pages[number] = overlayPage{image: image}
}

// readImage returns an image that the caller must not change. A page beyond base that no commit has written has zeros.
func (o *pageOverlay) readImage(ctx context.Context, number uint32) (_ []byte, err error) {
	page, _ := o.findPage(number)
	if page.image != nil && page.patches == nil {
		return page.image, nil
	}
	if page.image == nil {
		if page.image = make([]byte, o.base.PageSize()); number <= o.basePageCount {
			err = o.base.ReadPages(ctx, number, page.image)
		}
	}
	for index := 0; index < len(page.patches) && err == nil; index++ {
		page.image, err = applyPatch(page.image, page.patches[index])
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err == nil && o.sizeBytes < overlayBytes {
		o.setImage(number, page.image)
	}
	return page.image, err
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
		page := o.pages[pagePatch.Page]
		page.patches = append(page.patches, pagePatch.Data)
		o.pages[pagePatch.Page], o.sizeBytes = page, o.sizeBytes+len(pagePatch.Data)+overlayEntryBytes
	}
	o.truncate(s.position.PageCount, commit.position.PageCount)
	return &replayedState{overlay: o, position: commit.position}
}

// truncate requires o.mutex.
func (o *pageOverlay) truncate(previousCount, pageCount uint32) {
	if pageCount < previousCount {
		o.basePageCount = min(o.basePageCount, pageCount)
		maps.DeleteFunc(o.pages, func(number uint32, _ overlayPage) bool { return number > pageCount })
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

// absorb makes next, which applyCommit has returned, the state of the overlay.
func (s *replayedState) absorb(next *replayedState) {
	s.overlay.mutex.Lock()
	defer s.overlay.mutex.Unlock()
	for _, page := range next.changed {
		s.overlay.setImage(page.Number, page.After)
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
		if _, found := s.overlay.findPage(number); !found {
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
		} else if _, found := s.overlay.findPage(number); found || !isRun {
			image, err = s.overlay.readImage(ctx, number)
		}
		copy(buffer[int(number-firstPage)*pageSize:], image)
	}
	return err
}
