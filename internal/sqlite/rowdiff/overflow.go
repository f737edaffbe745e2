package rowdiff

import (
	"context"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/btree"
)

// The cell of an overflow page is sought within each of these distances, before the tables are scanned.
// SQLite allocates a chain and its leaf at about the same time, so they are close unless it reuses free pages.
const minSearchRadiusBytes, maxSearchRadiusBytes = 256 << 10, 4 << 20

// resolveSuspects finds the role of each suspect in the second state, by the cheapest evidence first. An UPDATE that
// keeps the size of a row overwrites it in place, and may change no page but one of its chain.
func (s *dirtySearch) resolveSuspects(ctx context.Context) error {
	followed := newPageSet(s.to.pageCount)
	steps := []func() error{
		func() error { return s.followChains(ctx, s.owners, true) },
		func() error { return s.followFreelist(ctx, true) },
		func() error { return s.followNewOwners(ctx, followed) },
	}
	for _, radiusBytes := range []int{minSearchRadiusBytes, maxSearchRadiusBytes} {
		steps = append(steps,
			func() error { return s.locateOwnersNearby(ctx, radiusBytes) },
			func() error { return s.followNewOwners(ctx, followed) })
	}
	steps = append(steps, func() error { return s.followFreelist(ctx, false) }, func() error { return s.scanTables(ctx) })
	if s.options.onlyScans {
		steps = steps[len(steps)-1:]
	}
	for _, step := range steps {
		if s.suspects.count == 0 {
			break
		}
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *dirtySearch) followNewOwners(ctx context.Context, followed *pageSet) error {
	owners := newPageSet(s.to.pageCount)
	for owner := range s.owners.visitPages {
		if !followed.contains(owner) {
			followed.add(owner)
			owners.add(owner)
		}
	}
	return s.followChains(ctx, owners, false)
}

// followChains is followCells for the cells of owners.
func (s *dirtySearch) followChains(ctx context.Context, owners *pageSet, onlyCandidates bool) error {
	for batch := range owners.splitIntoBatches(s.getBatchSize()) {
		if s.suspects.count == 0 {
			break
		}
		images, err := s.to.readPages(ctx, batch)
		if err != nil {
			return err
		}
		var cells []btree.Cell
		for _, number := range batch {
			cells = slices.AppendSeq(cells, s.to.newTarget(number, images[number]).visitOverflowCells)
		}
		cells = slices.DeleteFunc(cells, func(cell btree.Cell) bool { return onlyCandidates && !s.candidates.contains(cell.OverflowPage) })
		if err := s.followCells(ctx, cells, onlyCandidates); err != nil {
			return err
		}
	}
	return nil
}

// followCells marks the first page of each chain of cells that has a suspect. With onlyCandidates
// it leaves a chain at the first page that no transaction has written.
func (s *dirtySearch) followCells(ctx context.Context, cells []btree.Cell, onlyCandidates bool) error {
	var mutex sync.Mutex
	return forEachChain(ctx, cells, func(cell btree.Cell) int { return cell.PayloadSize }, func(ctx context.Context, cell btree.Cell) error {
		return s.to.visitChain(ctx, cell, func(number uint32, _ []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if s.suspects.contains(number) {
				s.suspects.remove(number)
				s.dirty.add(cell.OverflowPage)
			}
			return s.suspects.count > 0 && (!onlyCandidates || s.candidates.contains(number))
		})
	})
}

func (t *target) visitOverflowCells(visit func(btree.Cell) bool) {
	for index := range t.page.CountCells() {
		// newTarget has decoded every cell.
		if cell, _ := t.page.GetCell(index); cell.OverflowPage != 0 && !visit(cell) {
			return
		}
	}
}

// followFreelist removes the free pages from the suspects. With onlyCandidates it stops after a trunk that no
// transaction has written, because SQLite adds pages to the first trunk.
func (s *dirtySearch) followFreelist(ctx context.Context, onlyCandidates bool) error {
	trunk := s.to.header.FirstTrunkPage
	for trunkCount := uint32(0); trunk != 0 && s.suspects.count > 0 && trunkCount < s.to.pageCount; trunkCount++ {
		data, err := s.to.readRun(ctx, trunk, 1)
		if err != nil {
			return err
		}
		nextTrunk, freePages := btree.ParseTrunkPage(data[:s.to.header.UsableSize])
		for _, page := range append(freePages, trunk) {
			s.suspects.remove(page)
		}
		if onlyCandidates && !s.candidates.contains(trunk) {
			break
		}
		trunk = nextTrunk
	}
	return nil
}

func (s *dirtySearch) listPagesNearSuspects(radiusBytes int) *pageSet {
	nearby, nextPage, radius := newPageSet(s.to.pageCount), uint32(1), uint32(radiusBytes/s.to.header.PageSize)
	for suspect := range s.suspects.visitPages {
		for nextPage = max(nextPage, suspect-min(suspect, radius)); nextPage <= min(suspect+radius, s.to.pageCount); nextPage++ {
			nearby.add(nextPage)
		}
	}
	return nearby
}

// locateOwnersNearby locates the pages near a suspect that have a cell with an overflow chain.
func (s *dirtySearch) locateOwnersNearby(ctx context.Context, radiusBytes int) error {
	nearby := s.listPagesNearSuspects(radiusBytes)
	if nearby.count > max(minStreamedBytes/s.to.header.PageSize, int(s.to.pageCount/4)) {
		return nil
	}
	for batch := range nearby.splitIntoBatches(s.getBatchSize()) {
		images, err := s.to.readPages(ctx, batch)
		if err != nil {
			return err
		}
		var targets []*target
		for _, number := range batch {
			if found := s.to.newTarget(number, images[number]); found != nil && found.hasOverflow && !s.owners.contains(number) {
				targets = append(targets, found)
			}
		}
		if err := s.locateTargets(ctx, targets); err != nil {
			return err
		}
	}
	return nil
}
