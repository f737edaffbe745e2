package pagestore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

func TestManyViewsReadTheirOwnUndoImages(t *testing.T) {
	for seed := range uint64(12) {
		f := newFixture(t, spillAfterFourPages, func(f *fixture) {
			if f.random = rand.New(rand.NewPCG(seed, 0)); seed%3 == 0 {
				startSparse(30)(f)
			}
		})
		if seed%2 == 0 {
			f.disableAutomaticCheckpoints()
		}
		var views []*View
		for range 150 {
			f.runRandomTransaction(80)
			if views = append(views, f.store.BeginRead()); len(views) > 12 {
				index := f.random.IntN(len(views))
				require.NoError(t, views[index].Close())
				views = slices.Delete(views, index, index+1)
			}
			if f.random.IntN(6) == 0 {
				f.runCheckpoint()
			}
			for _, view := range views {
				f.checkView(view)
			}
		}
		if f.runCheckpoint(); seed%4 == 0 {
			f.closeStore()
		}
		for _, view := range views {
			require.NoError(t, view.Close())
		}
		require.Nil(t, f.store.sharedUndo.file)
	}
}

// openViewsBeforeRewrite returns views that differ in page 2, and then rewrites pages 2 to 20.
func (f *fixture) openViewsBeforeRewrite(viewCount int) (views []*View) {
	f.disableAutomaticCheckpoints()
	f.commitPages(2, 20, 20)
	for range viewCount {
		f.commitPages(2, 2, 20)
		views = append(views, f.store.BeginRead())
	}
	f.commitPages(2, 20, 20)
	return views
}

func TestSharedUndoImagesAreStoredOnceAndVerified(t *testing.T) {
	const sharedViewCount = 10
	f := newFixture(t)
	views := f.openViewsBeforeRewrite(maxPrivateUndoFiles + sharedViewCount)
	f.runCheckpoint()
	require.EqualValues(t, 18+sharedViewCount, f.store.sharedUndo.slotCount)
	f.checkView(views[0])

	_, err := f.store.sharedUndo.file.WriteAt(make([]byte, f.pageSize), int64(5*f.pageSize))
	require.NoError(t, err)
	_, err = readDatabase(views[0])
	require.ErrorIs(t, err, ErrDamaged)
}

// failingWriteFile fails the write that follows remainingCount successful ones.
type failingWriteFile struct {
	vfs.File
	remainingCount int
}

func (f *failingWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.remainingCount--; f.remainingCount == -1 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestCheckpointIsRetriedAfterAFailedWriteOfSharedUndoImages(t *testing.T) {
	for successCount := range 21 {
		f := newFixture(t)
		views := f.openViewsBeforeRewrite(5)
		f.runCheckpoint()
		f.store.sharedUndo.file = &failingWriteFile{f.store.sharedUndo.file, successCount}
		views = append(views, f.openViewsBeforeRewrite(3)...)
		require.ErrorIs(t, f.store.Checkpoint(t.Context()), syscall.ENOSPC)
		f.runCheckpoint()
		for _, view := range slices.Backward(views) {
			f.checkView(view)
			require.NoError(t, view.Close())
		}
		require.Nil(t, f.store.sharedUndo.file)
	}
}

func TestCheckpointShrinksTheSharedUndoFile(t *testing.T) {
	for successCount := range 5 {
		f := newFixture(t)
		var views []*View
		for range 12 {
			views = append(views, f.openViewsBeforeRewrite(1)...)
		}
		f.runCheckpoint()
		for _, view := range views[1:] {
			require.NoError(t, view.Close())
		}
		f.store.sharedUndo.file = &failingWriteFile{f.store.sharedUndo.file, successCount}
		for range 2 {
			f.runCheckpoint()
			f.checkView(views[0])
		}
		size, err := f.store.sharedUndo.file.Size()
		require.NoError(t, err)
		require.EqualValues(t, 19*f.pageSize, size)
	}
}

func TestViewsAreReadAndClosedWhileTheSharedUndoFileShrinks(t *testing.T) {
	f := newFixture(t)
	var views []*View
	for range 24 {
		views = append(views, f.openViewsBeforeRewrite(1)...)
	}
	f.runCheckpoint()
	results := make(chan error, len(views))
	for index, view := range views {
		go func() {
			var err error
			for remainingCount := len(views) - index; remainingCount > 0 && err == nil; remainingCount-- {
				_, err = readDatabase(view) // Each image is checked against its hash.
				err = errors.Join(err, f.store.Checkpoint(t.Context()))
			}
			results <- errors.Join(err, view.Close())
		}()
	}
	for range views {
		require.NoError(t, <-results)
	}
	require.Nil(t, f.store.sharedUndo.file)
}
