package pagestore

import (
	"math/bits"
	"slices"
	"sort"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
)

// version is one image of a page in memory. It is immutable once published,
// except for older, and is read only under Store.mutex because it is recycled.
type version struct {
	txid  chain.Txid
	hash  chain.Checksum
	data  []byte
	older *version
}

// versionPools has one pool per page size, indexed by its binary logarithm.
var versionPools [17]sync.Pool

func allocateVersion(pageSize int) *version {
	if recycled, ok := versionPools[bits.TrailingZeros(uint(pageSize))].Get().(*version); ok {
		return recycled
	}
	return &version{data: make([]byte, pageSize)}
}

func recycleVersion(unused *version) {
	*unused = version{data: unused.data}
	versionPools[bits.TrailingZeros(uint(len(unused.data)))].Put(unused)
}

// findVisible returns the newest version at or before txid in the list that starts at v, or nil.
func (v *version) findVisible(txid chain.Txid) *version {
	for current := v; current != nil; current = current.older {
		if current.txid <= txid {
			return current
		}
	}
	return nil
}

// spilledCommit holds the page versions of one committed transaction that spilled to disk.
type spilledCommit struct {
	txid  chain.Txid
	pages pageSet
	file  *pageFile
	// storedCount is the number of pages in file, including those that the transaction left unchanged.
	storedCount int
	readers     sync.WaitGroup // reads in progress; added to under Store.mutex
}

// locatePageLocked returns the version or the spilled commit that holds page as of txid.
// If both are nil, the database file holds it.
func (s *Store) locatePageLocked(page uint32, txid chain.Txid) (*version, *spilledCommit) {
	visible := s.versions[page].findVisible(txid)
	if visible != nil && visible.txid <= s.checkpointed.Txid {
		visible = nil // not recycled yet; a checkpointed spilled commit may have superseded it
	}
	for _, spilled := range slices.Backward(s.spilledCommits) {
		if visible != nil && visible.txid > spilled.txid {
			break
		}
		if spilled.txid <= txid && spilled.pages.hasPage(page) {
			return nil, spilled
		}
	}
	return visible, nil
}

// publishLocked makes changes visible as position and takes ownership of their pages.
func (s *Store) publishLocked(position chain.Position, changes *overlay) {
	s.position = position
	if s.fatalErr != nil {
		return
	}
	if changes.spill != nil {
		s.spilledCommits = append(s.spilledCommits, &spilledCommit{
			txid: position.Txid, pages: changes.spilledPages, file: changes.spill, storedCount: changes.spilledCount,
		})
		changes.spill, changes.spilledPages = nil, nil
		s.counters.SpilledCommits++
	}
	if s.versions == nil {
		s.versions = make(map[uint32]*version)
	}
	addedCount := len(changes.pages)
	for page, added := range changes.pages {
		added.txid, added.older = position.Txid, s.versions[page]
		s.versions[page] = added
		addedCount -= s.pruneVersionsLocked(added)
	}
	clear(changes.pages)
	s.addDirtyBytesLocked(int64(addedCount) * int64(s.pageSize))
	s.startCheckpointIfDueLocked()
}

// pruneVersionsLocked recycles the versions before newest that no state reads, and returns their count.
func (s *Store) pruneVersionsLocked(newest *version) int {
	prunedCount := 0
	for newer := newest; newer.older != nil; {
		candidate := newer.older
		if index := s.searchStatesLocked(candidate.txid); index < len(s.states) && s.states[index].position.Txid < newer.txid {
			newer = candidate
			continue
		}
		newer.older = candidate.older
		recycleVersion(candidate)
		prunedCount++
	}
	return prunedCount
}

// searchStatesLocked returns the index of the first state at or after txid.
func (s *Store) searchStatesLocked(txid chain.Txid) int {
	return sort.Search(len(s.states), func(index int) bool { return s.states[index].position.Txid >= txid })
}

// visitVersions calls visit under lock for each page in memory. It releases
// lock between batches, so that a commit waits for one batch at most.
// Pages that a concurrent commit adds may be skipped.
func (s *Store) visitVersions(lock sync.Locker, visit func(page uint32, newest *version)) {
	const batchSize = 128
	lock.Lock()
	defer lock.Unlock()
	visitedCount := 0
	for page, newest := range s.versions {
		visit(page, newest)
		if visitedCount++; visitedCount == batchSize {
			lock.Unlock()
			visitedCount = 0
			lock.Lock()
		}
	}
}

// listChangedPages returns the pages that the transactions in (afterTxid, lastTxid]
// wrote. The caller holds checkpointLock and a state at lastTxid.
func (s *Store) listChangedPages(afterTxid, lastTxid chain.Txid) pageSet {
	var changed pageSet
	s.visitVersions(s.mutex.RLocker(), func(page uint32, newest *version) {
		if visible := newest.findVisible(lastTxid); visible != nil && visible.txid > afterTxid {
			changed.addPage(page)
		}
	})
	s.mutex.RLock()
	spilledCommits := slices.Clone(s.spilledCommits)
	s.mutex.RUnlock()
	for _, spilled := range spilledCommits {
		if spilled.txid > afterTxid && spilled.txid <= lastTxid {
			changed.addSet(spilled.pages)
		}
	}
	return changed
}

// advanceCheckpointed records that the database file holds position, and
// discards the spilled commits and versions up to it.
func (s *Store) advanceCheckpointed(position chain.Position) {
	txid := position.Txid
	s.mutex.Lock()
	s.checkpointed = position
	count := sort.Search(len(s.spilledCommits), func(index int) bool { return s.spilledCommits[index].txid > txid })
	dropped := slices.Clone(s.spilledCommits[:count])
	s.spilledCommits = slices.Delete(s.spilledCommits, 0, count)
	s.mutex.Unlock()

	s.visitVersions(&s.mutex, func(page uint32, newest *version) {
		link := &newest
		for *link != nil && (*link).txid > txid {
			link = &(*link).older
		}
		for *link != nil {
			obsolete := *link
			*link = obsolete.older
			recycleVersion(obsolete)
			s.addDirtyBytesLocked(-int64(s.pageSize))
		}
		if newest == nil {
			delete(s.versions, page)
		}
		if len(s.versions) == 0 {
			s.versions = nil // a map never shrinks
		}
	})
	for _, spilled := range dropped {
		spilled.readers.Wait()
		spilled.file.closeFiles()
	}
}
