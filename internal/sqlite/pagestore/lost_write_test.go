package pagestore

import (
	"context"
	"io/fs"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// captureFiles returns a function that puts the current content of paths back, as lost writes would.
func (f *fixture) captureFiles(paths ...string) (rollBack func()) {
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path] = f.files.readFile(path)
	}
	return func() {
		for path, content := range contents {
			f.files.writeFile(path, content)
		}
	}
}

func captureOpenFiles(t *testing.T, files ...vfs.File) (rollBack func()) {
	contents := make([][]byte, len(files))
	for index, file := range files {
		size, err := file.Size()
		require.NoError(t, err)
		contents[index] = make([]byte, size)
		require.NoError(t, readStored(file, contents[index], 0))
	}
	return func() {
		for index, file := range files {
			_, err := file.WriteAt(contents[index], 0)
			require.NoError(t, err)
		}
	}
}

// loseCheckpoint checkpoints a change of page 8, and then reverts the page and its hash but not the header.
func (f *fixture) loseCheckpoint() {
	rollBack := f.captureFiles(databasePath, hashesPath)
	f.commitPages(8, 8, 8)
	f.runCheckpoint()
	header := f.files.readFile(hashesPath)[:headerSize]
	rollBack()
	f.files.writeFile(hashesPath, append(header, f.files.readFile(hashesPath)[headerSize:]...))
}

func TestConsistentButWrongFilesReachNeitherReaderNorLog(t *testing.T) {
	damages := map[string]func(*fixture){
		"lost page and hash": (*fixture).loseCheckpoint,
		"older files": func(f *fixture) {
			defer f.captureFiles(databasePath, hashesPath)()
			f.commitPages(8, 8, 8)
			f.runCheckpoint()
		},
		"files of another database": func(f *fixture) {
			f.commitPages(8, 8, 8)
			f.runCheckpoint()
			other := newFixture(f.t.(testingT), func(other *fixture) { other.random.Uint64() })
			f.files.writeFile(databasePath, other.files.readFile(databasePath))
			f.files.writeFile(hashesPath, other.files.readFile(hashesPath))
		},
	}
	for damageName, damage := range damages {
		for operationName, operation := range operationsOnPageEight {
			t.Run(damageName+"/"+operationName, func(t *testing.T) {
				f := newFixture(t, spillAfterFourPages)
				damage(f)
				require.ErrorIs(t, operation(f), ErrDamaged)
				require.ErrorContains(t, <-f.damage, hashesPath)
				require.Len(t, f.log.records, 1)
			})
		}
	}
}

func TestCheckpointDoesNotAdoptLostWrites(t *testing.T) {
	f := newFixture(t)
	rollBack := f.captureFiles(databasePath, hashesPath)
	f.commitPages(8, 8, 8)
	f.runCheckpoint()
	f.commitPages(2, 2, 8)
	rollBack()
	require.ErrorIs(t, f.store.Checkpoint(context.Background()), ErrDamaged)
	require.ErrorIs(t, <-f.damage, ErrDamaged)
}

func TestOpenDetectsLostWrites(t *testing.T) {
	f := newFixture(t)
	f.loseCheckpoint()
	f.closeStore()
	require.ErrorIs(t, f.openStore(), ErrDamaged)
	require.Zero(t, f.files.openCount)
}

func TestLostWriteToASpillFileFailsTheCommit(t *testing.T) {
	f := newFixture(t, spillAfterFourPages)
	transaction := f.beginWrite()
	require.NoError(t, transaction.writeRandomPages(1, 5))
	spill := transaction.work.overlay.spill
	rollBack := captureOpenFiles(t, spill.data, spill.hashes)
	require.NoError(t, transaction.writeRandomPages(1, 4))
	rollBack()
	require.ErrorIs(t, transaction.ReadPage(context.Background(), 1, make([]byte, f.pageSize)), ErrDamaged)
	require.ErrorIs(t, transaction.commitAndRecord(), ErrDamaged)
	require.Empty(t, f.log.records)
}

func TestUndoImagesOfAnotherStateAreNeverRead(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"older", "newer"} {
		_, err := f.createSnapshotView(name)
		require.NoError(t, err)
		f.commitPages(2, 4, 8)
	}
	f.runCheckpoint()
	for index, source := range listSnapshotFiles("older")[1:] {
		f.files.writeFile(storePath+"/"+listSnapshotFiles("newer")[1+index], f.files.readFile(storePath+"/"+source))
	}
	view, err := f.store.OpenSnapshotView("newer")
	require.NoError(t, err)
	_, err = readDatabase(view)
	require.ErrorIs(t, err, ErrDamaged)

	f.restartStore()
	_, err = f.store.OpenSnapshotView("newer")
	require.ErrorIs(t, err, fs.ErrNotExist)
	f.checkSnapshotView("older", 0)
}

// The reader has its digest from before a checkpoint, and gets the hashes from after it.
func TestCheckpointDuringAReadOfTheSameGroupIsNotDamage(t *testing.T) {
	f := newFixture(t)
	f.commitPages(2, 2, 6)
	view := f.store.BeginRead()
	defer view.Close()
	var once sync.Once
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	f.store.database.hashes = pausingFile{f.store.database.hashes, func() {
		isFirst := false
		if once.Do(func() { isFirst = true }); isFirst {
			close(isPaused)
			<-isResumed
		}
	}}
	var reader sync.WaitGroup
	reader.Go(func() { assert.NoError(t, view.ReadPages(context.Background(), 3, make([]byte, f.pageSize))) })
	<-isPaused
	f.runCheckpoint()
	close(isResumed)
	reader.Wait()
}

type pausingFile struct {
	vfs.File
	beforeRead func()
}

func (f pausingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.beforeRead()
	return f.File.ReadAt(buffer, offset)
}

func TestDigestsSpanSeveralGroupsAndScans(t *testing.T) {
	const pageCount = groupsPerScan*groupSize + groupSize + 1
	f := newFixture(t, func(f *fixture) { f.pageSize = 512 })
	f.commitPages(pageCount-2*groupSize, pageCount, pageCount)
	f.runCheckpoint()
	f.restartStore()
	f.commitPages(groupSize-1, 2*groupSize, 3*groupSize-1)
	f.runCheckpoint()
	f.checkCurrentState()
	f.restartStore()
}
