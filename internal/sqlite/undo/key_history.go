package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// followKeys advances h.followedKeys by the commit that leads to next, and returns the table of each that remains.
func (h *historyScan) followKeys(diff *rowdiff.Diff, next chain.PageSource, commit loggedCommit) (followedPairs []*rowdiff.TablePair) {
	pairs, keys, droppedKeys := diff.ListTables(), h.followedKeys, h.droppedKeys
	findLatest := func(p *followedKey) int {
		return slices.IndexFunc(pairs, func(pair *rowdiff.TablePair) bool { return pair.After != nil && isSameName(pair.After.Name, p.table) })
	}
	h.followedKeys, h.droppedKeys = nil, nil
	for _, p := range keys {
		wasLost := p.isLost
		pair := p.followSchema(pairs)
		if pair == nil {
			if p.events.flush(); !wasLost && p.moves == nil && findLatest(p) < 0 {
				p.lastTxid, h.droppedKeys = h.current.position.Txid, append(h.droppedKeys, p)
			}
			continue
		}
		isCopied := findCounts(commit.changes, p.table).IsSchemaChanged && !pair.HasSameRoot() || mayBeCopied(commit.changes, pair, pairs)
		p.addCommit(commit, isCopied, func(visit func(rowdiff.Change)) {
			if diff.MayDiffer(pair) {
				h.visitChanges(diff, pair, visit)
			}
		})
		h.followedKeys, followedPairs = append(h.followedKeys, p), append(followedPairs, pair)
	}
	for _, p := range droppedKeys {
		if index := findLatest(p); index < 0 {
			h.droppedKeys = append(h.droppedKeys, p)
		} else if h.resumeKey(p, next) {
			h.followedKeys, followedPairs = append(h.followedKeys, p), append(followedPairs, pairs[index])
		}
	}
	return followedPairs
}

// resumeKey follows p from the last state that had its table to next, the first that has one with its name again.
func (h *historyScan) resumeKey(p *followedKey, next chain.PageSource) bool {
	last, err := h.history.OpenPages(h.ctx, p.lastTxid)
	if err != nil {
		if !isHistoryLost(err) {
			h.setError(err)
		}
		return false
	}
	defer last.Close()
	p.isLost = false
	return h.compareTable(p, last, next)
}

// compareTable follows p between two states in one step, in which each changed row may be another one. It returns false if p is lost.
func (h *historyScan) compareTable(p *followedKey, from, to chain.PageSource) bool {
	options := h.options.newDiffOptions()
	options.Table = p.table
	diff, err := rowdiff.Open(h.ctx, from, to, options)
	if h.setError(err); err != nil {
		return false
	}
	defer diff.Close()
	pair := p.followSchema(diff.ListTables())
	if pair != nil {
		p.addCommit(loggedCommit{position: to.Position()}, true, func(visit func(rowdiff.Change)) { h.visitChanges(diff, pair, visit) })
	}
	return pair != nil
}
