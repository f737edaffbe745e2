package btree

import (
	"cmp"
	"slices"
)

// ListTopPages returns up to limit pages that most statements read, the most useful first: those of sqlite_schema,
// the root of each b-tree, and the second level of the b-trees that have more. readPage returns nil for a page that
// it cannot read. Its result need only stay valid until its next call.
func ListTopPages(limit int, readPage func(uint32) []byte) (pages []uint32) {
	var roots []uint32
	for pending := []uint32{1}; len(pending) > 0 && len(pages) < limit; pending = pending[1:] {
		if page := readPage(pending[0]); page != nil {
			pages, roots = append(pages, pending[0]), append(roots, ListRoots(pending[0], page)...)
			pending = append(pending, ListChildren(pending[0], page)...)
		}
	}
	listChildren := func(pageNumber uint32) []uint32 {
		if page := readPage(pageNumber); page != nil {
			return ListChildren(pageNumber, page)
		}
		return nil
	}
	var levels [][]uint32
	for _, root := range roots[:min(len(roots), limit-len(pages))] {
		pages = append(pages, root)
		if children := listChildren(root); len(children) > 0 && listChildren(children[0]) != nil {
			levels = append(levels, children)
		}
	}
	// Part of a level would rarely hold the page that a statement needs.
	slices.SortStableFunc(levels, func(a, b []uint32) int { return cmp.Compare(len(a), len(b)) })
	for _, level := range levels {
		if len(pages)+len(level) <= limit {
			pages = append(pages, level...)
		}
	}
	return pages
}
