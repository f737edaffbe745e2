package undo

import (
	"context"
	"maps"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
)

// pageOverlay is a stored state, with the images that later commits have given its pages, and a cache of the others.
type pageOverlay struct {
	base chain.PageSource
	// basePageCount is the number of pages of base that no commit has truncated.
	basePageCount uint32

	mutex  sync.Mutex
	images map[uint32][]byte
	// cacheLimit is the number of images beyond which no page of base is added.
	cacheLimit int
}

func newPageOverlay(base chain.PageSource, limitBytes int) *pageOverlay {
	return &pageOverlay{base: base, basePageCount: base.Position().PageCount, images: map[uint32][]byte{}, cacheLimit: limitBytes / base.PageSize()}
}

func (o *pageOverlay) findImage(number uint32) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.images[number]
}

// readImage returns an image that the caller must not change. A page beyond base that no commit has written has zeros.
func (o *pageOverlay) readImage(ctx context.Context, number uint32) ([]byte, error) {
	if image := o.findImage(number); image != nil {
		return image, nil
	}
	image := make([]byte, o.base.PageSize())
	if number <= o.basePageCount {
		if err := o.base.ReadPages(ctx, number, image); err != nil {
			return nil, err
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.images) < o.cacheLimit {
		o.images[number] = image
	}
	return image, nil
}

func (o *pageOverlay) countImages() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.images)
}

// replayedState is a chain.PageSource with the pages of changed, or else those of overlay.
// It is valid until the overlay absorbs a later state.
type replayedState struct {
	overlay  *pageOverlay
	position chain.Position
	changed  map[uint32][]byte
}

// applyPatches returns the state that a commit makes of the one in o.
func (o *pageOverlay) applyPatches(ctx context.Context, position chain.Position, patches []chain.PagePatch) (*replayedState, error) {
	next := &replayedState{overlay: o, position: position, changed: make(map[uint32][]byte, len(patches))}
	for _, pagePatch := range patches {
		previous, err := o.readImage(ctx, pagePatch.Page)
		if err != nil {
			return nil, err
		}
		image := make([]byte, len(previous))
		if err := patch.Apply(image, previous, pagePatch.Data); err != nil {
			return nil, err
		}
		next.changed[pagePatch.Page] = image
	}
	return next, nil
}

// absorb makes next the state of o, in place of previous.
func (o *pageOverlay) absorb(previous, next *replayedState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.Copy(o.images, next.changed)
	if pageCount := next.position.PageCount; pageCount < previous.position.PageCount {
		o.basePageCount = min(o.basePageCount, pageCount)
		maps.DeleteFunc(o.images, func(number uint32, _ []byte) bool { return number > pageCount })
	}
}

func (s *replayedState) Position() chain.Position { return s.position }

func (s *replayedState) PageSize() int { return s.overlay.base.PageSize() }

func (s *replayedState) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	pageSize := s.PageSize()
	pageCount, baseCount := len(buffer)/pageSize, int(s.overlay.basePageCount)-int(firstPage)+1
	// A run is read from the base at once. Only single pages, such as interior ones, are cached.
	isRun := pageCount > 1 && s.countAbsent(firstPage, pageCount) > 1 && baseCount >= pageCount
	if isRun {
		if err := s.overlay.base.ReadPages(ctx, firstPage, buffer); err != nil {
			return err
		}
	}
	for index := range pageCount {
		number := firstPage + uint32(index)
		image := s.findImage(number)
		if image == nil && !isRun {
			var err error
			if image, err = s.overlay.readImage(ctx, number); err != nil {
				return err
			}
		}
		copy(buffer[index*pageSize:], image)
	}
	return nil
}

func (s *replayedState) findImage(number uint32) []byte {
	if image := s.changed[number]; image != nil {
		return image
	}
	return s.overlay.findImage(number)
}

func (s *replayedState) countAbsent(firstPage uint32, pageCount int) (absentCount int) {
	for index := range pageCount {
		if s.findImage(firstPage+uint32(index)) == nil {
			absentCount++
		}
	}
	return absentCount
}
