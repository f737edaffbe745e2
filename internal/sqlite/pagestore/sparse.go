package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// A sparse database file lacks some pages, which are absent: they still have their image of the base.
//
// A transaction makes the previous image of each page present before it changes or truncates that page. So checkpoints
// and undo images only ever touch present pages, and every view reads the base's image of an absent page. A page never
// becomes absent again, except by a restart before saveSparseState.

const (
	// sparseSaveDelay bounds the age of the kept pages that a replay after a crash must fetch again.
	sparseSaveDelay = 2 * time.Second
	// keepLockCount is the number of locks over which the fetch ranges are spread.
	keepLockCount = 32
)

// sparseFile is what a Store knows about its absent pages. It is guarded by Store.mutex.
type sparseFile struct {
	sparseState
	absentCount int
	// savedAbsentCount is the absentCount of the sparse state file.
	savedAbsentCount int
	isSaveScheduled  bool
}

// Hydration describes what a database file lacks.
type Hydration struct {
	// Base is the state that provides the absent pages. It is zero if there are none.
	Base        chain.Position
	AbsentCount int
}

// ReadHydration returns what the database in directoryPath would lack after Open.
func ReadHydration(files vfs.FS, directoryPath string) (Hydration, error) {
	stored, err := readSparseState(directory{vfs.OrOS(files), directoryPath})
	return Hydration{Base: stored.base, AbsentCount: stored.absentPages.countPages()}, err
}

// readSparseState returns the zero sparseState if there is no such file.
// If that file was lost, the stored hashes do not sum to the database checksum.
func readSparseState(location directory) (sparseState, error) {
	data, err := location.readFile(sparseFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return sparseState{}, nil
	} else if err != nil {
		return sparseState{}, err
	}
	return decodeSparseState(data)
}

func (s *Store) loadSparseState() error {
	stored, err := readSparseState(s.directory)
	if absentCount := stored.absentPages.countPages(); absentCount > 0 {
		s.sparse = sparseFile{sparseState: stored, absentCount: absentCount, savedAbsentCount: absentCount}
		s.base, s.keepLocks = newRemoteBase(stored.base, s.pageSize, s.options), new([keepLockCount]contextutil.Mutex)
		s.isSparse.Store(true)
	}
	return err
}

// IsHydrated reports whether the database file durably has every page, and has passed the whole-database check.
func (s *Store) IsHydrated() bool { return !s.isSparse.Load() }

// GetHydration returns what the database file lacks now.
func (s *Store) GetHydration() Hydration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return Hydration{Base: s.sparse.base, AbsentCount: s.sparse.absentCount}
}

// IsAbsent reports whether a read of page may wait for the base. Once false, it stays false.
func (s *Store) IsAbsent(page uint32) bool {
	if s.IsHydrated() {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isAbsentLocked(page)
}

func (s *Store) isAbsentLocked(page uint32) bool {
	return s.isReadOnly() || s.sparse.absentPages.hasPage(page)
}

// listPresentPages returns the pages up to pageCount that are not absent, and the sum of the others' hashes.
func (s *Store) listPresentPages(pageCount uint32) (pages pageSet, absentSum chain.Checksum) {
	pages = newDenseSet(pageCount)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	pages.removeSet(s.sparse.absentPages)
	return pages, s.sparse.absentSum
}

// listAbsentRuns returns the absent parts of run.
func (s *Store) listAbsentRuns(run pageRun) (runs []pageRun) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for page := run.first; page < run.getEnd(); page++ {
		switch {
		case !s.sparse.absentPages.hasPage(page):
		case len(runs) > 0 && runs[len(runs)-1].getEnd() == page:
			runs[len(runs)-1].count++
		default:
			runs = append(runs, pageRun{first: page, count: 1})
		}
	}
	return runs
}

// keepPages writes those of the base's pages that are still absent. They lie in one fetch range.
func (s *Store) keepPages(pages block, pacer *writebackPacer) error {
	// Without the lock, a slow write could follow another goroutine's, a commit and its checkpoint.
	lock := &s.keepLocks[s.findFetchRange(pages.first)%keepLockCount]
	lock.Lock()
	defer lock.Unlock()
	for _, run := range s.listAbsentRuns(pages.pageRun) {
		start := int(run.first - pages.first)
		kept := pages.slicePages(start, start+run.count)
		if err := s.database.fillHole(kept, pacer); err != nil {
			return s.checkKeptPages(err)
		}
		if err := s.markPresent(kept); err != nil {
			return s.reportDamage(err)
		}
	}
	return nil
}

// markPresent makes the whole-database check when no page is absent any more.
func (s *Store) markPresent(kept block) error {
	sum := kept.sumHashes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sparse := &s.sparse
	for index := range kept.count {
		sparse.absentPages.removePage(kept.getNumber(index))
	}
	sparse.absentCount, sparse.absentSum = sparse.absentCount-kept.count, sparse.absentSum.Sub(sum)
	if s.fatalErr == nil && sparse.absentCount == 0 && sparse.absentSum != (chain.Checksum{}) {
		s.fatalErr = fmt.Errorf("%w: the pages that %s took from txid %d differ from its checksum by %s",
			ErrDamaged, s.directory.path, sparse.base.Txid, sparse.absentSum)
	}
	if s.fatalErr == nil && !sparse.isSaveScheduled {
		sparse.isSaveScheduled = true
		s.background.Go(s.saveAfterDelay)
	}
	return s.fatalErr
}

func (s *Store) saveAfterDelay() {
	if !contextutil.Sleep(s.lifetime, sparseSaveDelay) {
		return
	}
	_ = s.withCheckpointLock(s.lifetime, func(context.Context) error {
		s.mutex.Lock()
		s.sparse.isSaveScheduled = false
		s.mutex.Unlock()
		return s.saveSparseState() // After a failure the next checkpoint or Hydrate repeats it, and reports the error.
	})
}

// saveSparseState makes the kept pages durable. It needs checkpointLock, and must precede each checkpoint:
// a page that the state file lists as absent would be fetched again over its checkpointed image.
func (s *Store) saveSparseState() error {
	s.mutex.RLock()
	saved, err := s.sparse, s.fatalErr
	if err != nil || saved.absentCount == saved.savedAbsentCount {
		s.mutex.RUnlock()
		return err
	}
	saved.absentPages = slices.Clone(saved.absentPages)
	s.mutex.RUnlock()

	if err := s.database.syncFiles(); err != nil {
		return s.abandonKeptPages(err)
	}
	if saved.absentCount > 0 {
		err = s.directory.replaceFile(sparseFileName, encodeSparseState(saved.sparseState))
	} else {
		err = runSteps(func() error { return s.directory.removeFile(sparseFileName) }, s.directory.syncEntries)
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	if s.sparse.savedAbsentCount = saved.absentCount; saved.absentCount == 0 {
		s.sparse = sparseFile{}
		s.isSparse.Store(false)
		defer s.base.close()
	}
	s.mutex.Unlock()
	return nil
}

// checkKeptPages takes the error of a write to the database file, which may be that of an earlier write's writeback.
func (s *Store) checkKeptPages(err error) error {
	if s.IsHydrated() || !errors.Is(err, syscall.EIO) {
		return err
	}
	return s.abandonKeptPages(err)
}

// abandonKeptPages fails the Store. The kernel discards the data of a failed writeback, and unlike the pages
// of a checkpoint, kept pages have no copy in memory from which to write them again.
func (s *Store) abandonKeptPages(cause error) error {
	err := fmt.Errorf("%w: pages that %s took from its base may be lost: %w", ErrDamaged, s.directory.path, cause)
	s.setFatalError(err)
	return s.reportDamage(err)
}
