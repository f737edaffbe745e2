package engine

import (
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/format/commitlog"
)

// These limits keep the rewrites of a commit within commitlog.MaxChangesSize, unless their names are very long.
const (
	maxRewriteRanges = 4096
	maxPendingTables = 256
)

// PendingRewrites holds the rows that transactions have written since the last commit without changing a page. They
// took no txid, so the next commit's summary lists their rows. The zero value is empty, and so is a nil pointer.
type PendingRewrites struct {
	mutex  sync.Mutex
	tables []commitlog.Rewrites
	// isIncomplete is set if tables lacks a table.
	isIncomplete bool
}

// List returns a copy of the rewrites. isComplete is false if any table may have others.
func (p *PendingRewrites) List() (tables []commitlog.Rewrites, isComplete bool) {
	if p == nil {
		return nil, true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	tables = slices.Clone(p.tables)
	for index := range tables {
		tables[index].Ranges = slices.Clone(tables[index].Ranges)
	}
	return tables, !p.isIncomplete
}

// add takes the rewrites of a transaction that has changed no page, and so has replaced no row by another.
func (p *PendingRewrites) add(tables []commitlog.Rewrites, isComplete bool) {
	if p == nil || len(tables) == 0 && isComplete {
		return
	}
	for index := range tables {
		table := &tables[index]
		table.HasUncountedRows, table.IsIncomplete = table.HasUncountedRows || table.IsIncomplete, false
		for position := range table.Ranges {
			table.Ranges[position].IsReplaced = false
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tables = joinRewrites(p.tables, tables)
	limitRewrites(p.tables, func(table *commitlog.Rewrites) { table.HasUncountedRows = true })
	if p.isIncomplete = p.isIncomplete || !isComplete || len(p.tables) > maxPendingTables; p.isIncomplete {
		p.tables = nil
	}
}

// Encode returns the rewrites for AddEncoded, or nil if there are none.
func (p *PendingRewrites) Encode() []byte {
	tables, isComplete := p.List()
	if len(tables) == 0 && isComplete {
		return nil
	}
	return []byte(commitlog.Changes{HasRowCounts: true, ListsRewrites: isComplete, Rewrites: tables}.Encode())
}

// AddEncoded adds a result of Encode, as on a later owner of the database.
func (p *PendingRewrites) AddEncoded(encoded []byte) {
	changes, isKnown := commitlog.DecodeChanges(string(encoded))
	p.add(changes.Rewrites, isKnown && changes.ListsRewrites)
}

// clear follows the commit that has listed the rewrites.
func (p *PendingRewrites) clear() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.tables, p.isIncomplete = nil, false
	}
}

// joinRewrites adds added to tables, which it changes.
func joinRewrites(tables, added []commitlog.Rewrites) []commitlog.Rewrites {
	for _, next := range added {
		index := slices.IndexFunc(tables, func(table commitlog.Rewrites) bool { return table.Table == next.Table })
		if index < 0 {
			index, tables = len(tables), append(tables, commitlog.Rewrites{Table: next.Table})
		}
		table := &tables[index]
		table.Ranges = commitlog.MergeRanges(append(table.Ranges, next.Ranges...))
		table.IsIncomplete, table.HasUncountedRows = table.IsIncomplete || next.IsIncomplete, table.HasUncountedRows || next.HasUncountedRows
	}
	return tables
}

// limitRewrites empties the tables whose ranges would exceed maxRewriteRanges in all, and passes each to markEmptied.
func limitRewrites(tables []commitlog.Rewrites, markEmptied func(*commitlog.Rewrites)) {
	rangeCount := 0
	for index := range tables {
		if table := &tables[index]; rangeCount+len(table.Ranges) <= maxRewriteRanges {
			rangeCount += len(table.Ranges)
		} else {
			table.Ranges = nil
			markEmptied(table)
		}
	}
}

// listWith returns the rewrites for the summary of a commit that has own.
func (p *PendingRewrites) listWith(own []commitlog.Rewrites) (tables []commitlog.Rewrites, isComplete bool) {
	pending, isComplete := p.List()
	hasPendingRanges := func(name string) bool {
		return slices.ContainsFunc(pending, func(table commitlog.Rewrites) bool { return table.Table == name && len(table.Ranges) > 0 })
	}
	tables = joinRewrites(own, pending)
	limitRewrites(tables, func(table *commitlog.Rewrites) {
		table.IsIncomplete, table.HasUncountedRows = true, table.HasUncountedRows || hasPendingRanges(table.Table)
	})
	return tables, isComplete
}
