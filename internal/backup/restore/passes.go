package restore

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/store/patchlog"
)

// pass is one read of the history, for the ranges from firstRange up to endRange.
type pass struct {
	firstRange, endRange int
	// isStreamed makes the one range apply the history as it is read, so that no patch is held.
	isStreamed bool
}

func (p pass) containsRange(index int) bool { return p.firstRange <= index && index < p.endRange }

// runPasses makes one pass unless the disk refuses its spill file. It then covers fewer ranges at
// a time, because the proof that lets a full node delete a database must not need disk space.
func (e *execution) runPasses(ctx context.Context, rangeCount int, chunks [][]byte, write writeFunc) error {
	for first, width := 0, rangeCount; first < rangeCount; {
		e.pass = pass{firstRange: first, endRange: min(first+max(width, 1), rangeCount), isStreamed: width == 0}
		switch err := e.runPass(ctx, chunks, write); {
		case errors.Is(err, errSpillRefused) && width > 0:
			width = (e.pass.endRange - first) / 2
		case err != nil:
			return err
		default:
			// A few ranges may have most of the patches, so the width grows again.
			first, width = e.pass.endRange, width+width/2+1
		}
	}
	return nil
}

func (e *execution) runPass(ctx context.Context, chunks [][]byte, write writeFunc) error {
	e.patches = patchlog.New(e.rangePageCount, patchMemoryLimit, e.options.FS, e.options.TempDirectory)
	defer e.patches.Close()
	e.patchesLoaded, e.deferred, e.logObjects = make(chan struct{}), nil, nil
	e.nextRange.Store(int64(e.pass.firstRange))
	group, ctx := errgroup.WithContext(ctx)
	e.layersOpened = make(chan struct{})
	group.Go(func() error { return e.openLayers(ctx) })
	group.Go(func() error { return e.loadPatches(ctx) })
	for _, chunk := range chunks {
		group.Go(func() error { return e.runWorker(ctx, e.pass.endRange, chunk, write) })
	}
	return group.Wait()
}

var errSpillRefused = errors.New("the disk has no space for the spill file")

// IsSpaceError reports whether err is a full disk or a refused reservation.
func IsSpaceError(err error) bool {
	return errors.Is(err, resource.ErrExhausted) || errors.Is(err, syscall.ENOSPC)
}

// addPatch ignores a range outside the pass.
func (e *execution) addPatch(rangeIndex int, pagePatch chain.PagePatch) error {
	if !e.pass.containsRange(rangeIndex) {
		return nil
	}
	err := e.patches.Add(rangeIndex, pagePatch)
	if IsSpaceError(err) {
		return errSpillRefused
	}
	return err
}
