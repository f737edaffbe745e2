package undo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// History reads the commits that follow the reverted ones, up to the latest.
type History interface {
	// FindJump returns the first two consecutive states from after up to through between which there are no records.
	FindJump(after, through chain.Txid) (from, to chain.Txid, found bool)
	// ReadRecords yields the commits after txid after, up to through, which have no jump.
	// It may start an unfinished commit again from its first part.
	ReadRecords(ctx context.Context, after, through chain.Txid) chain.Records
	// OpenLatest returns the latest state, whose pages are local.
	OpenLatest(ctx context.Context) (ClosablePages, error)
	// OpenPages returns the state at txid.
	OpenPages(ctx context.Context, txid chain.Txid) (ClosablePages, error)
}

// ClosablePages is a state that holds resources.
type ClosablePages interface {
	chain.PageSource
	io.Closer
}

const (
	// overlayBytes bounds the replayed patches. Beyond it the replay continues from a stored state.
	overlayBytes = 32 << 20
	cacheBytes   = 24 << 20
	// windowBytes bounds the pages of the commits that are read ahead. A larger commit is compared in its stored states.
	windowBytes         = 4 << 20
	prefetchConcurrency = 128
	// decodedSummaryFactor is the most memory that a byte of a summary needs once it is decoded.
	decodedSummaryFactor = 12
	// The write lock is taken once a round of catching up was as short as shortRoundDuration. If the rounds
	// stop getting shorter, it is taken after one of up to maxRoundDuration.
	shortRoundDuration = 10 * time.Millisecond
	maxRoundDuration   = time.Second
	// finishTimeout bounds the wait for the store under the write lock.
	finishTimeout = 20 * time.Second
	// maxSlowRoundCount is the number of rounds that may be no shorter than the one before.
	maxSlowRoundCount = 3
)

var errBusyHistory = errors.New("it commits faster than its commits are compared")

// historyScan marks the staged rows that later commits have written. Their current values do not
// show a row that was written and then set back, or one that was deleted and inserted again.
type historyScan struct {
	*revert
	history History
	// skippingOption is the field of the request that makes the scan unnecessary.
	skippingOption string
	memory         *resource.Reservation

	// followedStages and followedKeys are what the commits are compared for.
	followedStages []*stage
	followedKeys   []*followedKey
	// droppedKeys are followed again once a table has the name of theirs.
	droppedKeys []*followedKey
	// current is the state up to which the commits have been compared.
	current *replayedState
	// stored is the base of current, unless that is the last reverted commit.
	stored ClosablePages
	// leaves has their tables as the last full comparison found them. It is nil before that, and with an R-tree.
	leaves *rowdiff.LeafComparer

	window          []loggedCommit
	windowPageCount int
}

// loggedCommit is a commit with its own copy of its patches, or with only their page numbers if it is large.
type loggedCommit struct {
	position chain.Position
	patches  []chain.PagePatch
	pages    []uint32
	changes  commitlog.Changes
	// isRestore is set for an in-place restore and for a gap, which write no row but change the state.
	isRestore bool
	// isUnrelated is set if its summary shows that it has changed neither the schema nor a followed table.
	isUnrelated bool
}

func (r *revert) newHistoryScan(history History, skippingOption string) *historyScan {
	return &historyScan{revert: r, history: history, skippingOption: skippingOption, memory: r.options.Memory.NewReservation(r.options.Engine.Owner)}
}

// start precedes the comparison of the later commits.
func (h *historyScan) start() {
	if h.isNeeded() {
		h.followParents()
		h.followedStages, h.followedKeys, h.droppedKeys, h.leaves = h.stages, h.keys, nil, nil
		h.setBase(h.after.pages)
	}
}

// compareRange follows keys through the reverted commits.
func (h *historyScan) compareRange(keys []*followedKey) {
	if h.followedKeys, h.droppedKeys, h.leaves = keys, nil, nil; len(keys) > 0 {
		h.setBase(h.before.pages)
		h.compareThrough(h.after.getTxid())
	}
}

func (h *historyScan) setBase(base chain.PageSource) {
	h.current = &replayedState{overlay: newPageOverlay(base), position: base.Position()}
}

// replaceBase continues the replay from stored, which h then owns.
func (h *historyScan) replaceBase(stored ClosablePages) {
	h.closeBase()
	h.stored = stored
	h.setBase(stored)
}

func (h *historyScan) closeBase() {
	if h.stored != nil {
		_ = h.stored.Close() // It was only read.
	}
}

func (h *historyScan) close() {
	h.closeBase()
	h.memory.Release()
}

func (h *historyScan) isNeeded() bool {
	return h.err == nil && !h.request.ValuesOnly && len(h.stages)+len(h.keys) > 0
}

// catchUp compares the commits so far while writers go on, until few remain for finish.
// Only the first round reads pages from the store.
func (h *historyScan) catchUp() {
	for slowRoundCount, previousDuration := 0, time.Duration(math.MaxInt64); h.isNeeded(); {
		startTime := time.Now()
		latest, err := h.history.OpenLatest(h.ctx)
		if h.setError(err); err != nil {
			return
		}
		h.compareThrough(latest.Position().Txid)
		h.replaceBase(latest)
		duration := time.Since(startTime)
		if duration >= previousDuration {
			slowRoundCount++
		}
		switch previousDuration = duration; {
		case duration <= shortRoundDuration || slowRoundCount > 0 && duration <= maxRoundDuration:
			return
		case slowRoundCount >= maxSlowRoundCount:
			h.setError(failure.Errorf(failure.Unavailable, "the database is unchanged, because %w; repeat the call later, or set %s",
				errBusyHistory, h.skippingOption))
		}
	}
}

// finish compares the remaining commits under the write lock.
func (h *historyScan) finish(lastTxid chain.Txid) {
	if h.isNeeded() {
		callCtx := h.ctx
		ctx, cancel := context.WithTimeout(callCtx, finishTimeout)
		defer cancel()
		h.ctx = ctx
		h.compareThrough(lastTxid)
		if h.ctx = callCtx; h.err != nil && ctx.Err() != nil {
			h.err = failure.Errorf(failure.Unavailable, "the database is unchanged, because its last commits were not read within %s: %v", finishTimeout, h.err)
		}
		return
	}
	for _, t := range h.stages {
		if t.mayBeRenumbered() && h.queryInteger("PRAGMA main.schema_version") != h.after.queryInteger("PRAGMA schema_version") {
			h.collectPastErrors()
			h.refuseTable(t, "it has no key, and values_only cannot tell whether a VACUUM has renumbered its rows")
		}
	}
}

// mayBeRenumbered reports whether VACUUM gives the rows of t new rowids.
func (t *stage) mayBeRenumbered() bool {
	return t.index == nil && t.hasHiddenRowID && t.primaryKey == nil
}

func (h *historyScan) compareThrough(lastTxid chain.Txid) {
	for h.err == nil {
		from, to, found := h.history.FindJump(h.current.position.Txid, lastTxid)
		if !found {
			break
		}
		if h.compareRecords(from); h.err == nil {
			h.addLaterTables(to, commitlog.Changes{})
			// The diff compares whole tables if the checksums show that pages are missing from its list.
			h.setError(explainHistoryError(h.compareStoredCommit(loggedCommit{position: chain.Position{Txid: to}, isRestore: true})))
		}
	}
	h.compareRecords(lastTxid)
	for _, t := range h.followedStages {
		t.flushMarks()
	}
	for _, p := range h.followedKeys {
		p.events.flush()
	}
}

func (h *historyScan) compareRecords(lastTxid chain.Txid) {
	if h.err != nil || lastTxid <= h.current.position.Txid {
		return
	}
	var commit loggedCommit
	windowLimit := windowBytes / h.current.PageSize()
	for record, err := range h.history.ReadRecords(h.ctx, h.current.position.Txid, lastTxid) {
		if h.setError(explainHistoryError(err)); h.err != nil {
			return
		}
		if record.Part == 0 {
			commit = loggedCommit{}
		}
		for _, pagePatch := range record.Patches {
			if commit.pages = append(commit.pages, pagePatch.Page); len(commit.pages) <= windowLimit {
				commit.patches = append(commit.patches, chain.PagePatch{Page: pagePatch.Page, Data: bytes.Clone(pagePatch.Data)})
			}
		}
		if !record.Final {
			continue
		}
		commit.changes, _ = commitlog.DecodeChanges(record.Summary.Changes)
		commit.position, commit.isRestore, commit.isUnrelated = record.Position, commitlog.IsRestore(record.Summary.Changes), h.isUnrelated(commit.changes)
		h.addLaterTables(record.Txid, commit.changes)
		summaryPageCount := decodedSummaryFactor * len(record.Summary.Changes) / h.current.PageSize()
		h.window, h.windowPageCount = append(h.window, commit), h.windowPageCount+len(commit.pages)+summaryPageCount
		if h.windowPageCount >= windowLimit {
			h.compareWindow()
			progress.Report(h.ctx, fmt.Sprintf("compare later commits, %d to go", lastTxid-record.Txid), 0, 0)
		}
	}
	h.compareWindow()
	if reached := h.current.position.Txid; reached != lastTxid {
		h.setError(failure.Errorf(failure.Internal, "the later commits end at txid %d, expected %d", reached, lastTxid))
	}
}

func isHistoryLost(err error) bool {
	return failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired
}

func explainHistoryError(err error) error {
	if isHistoryLost(err) {
		explained := failure.From(err)
		explained.Message = "the later commits cannot be read, so set values_only to compare only the current rows: " + explained.Message
		return explained
	}
	return err
}

// isUnrelated does not rely on the row counts of virtual tables, which may appear under other names.
// A commit without any counted row may be a VACUUM.
func (h *historyScan) isUnrelated(changes commitlog.Changes) bool {
	isCounted := func(name string) bool {
		return slices.ContainsFunc(changes.Tables, func(changed commitlog.Table) bool { return isSameName(changed.Name, name) })
	}
	return len(changes.Tables) > 0 && !changes.IsSchemaChanged &&
		!slices.ContainsFunc(h.followedStages, func(t *stage) bool { return t.index != nil || isCounted(t.name) }) &&
		!slices.ContainsFunc(h.followedKeys, func(p *followedKey) bool {
			return !p.isLost && isCounted(p.table) && (p.moves == nil || p.moves.mayOccurIn(changes))
		})
}

func (c loggedCommit) isLarge() bool { return len(c.patches) < len(c.pages) }

// compareWindow reads the pages that the commits of the window change concurrently, and compares each commit.
func (h *historyScan) compareWindow() {
	overlay := h.current.overlay
	overlay.trimCache()
	var absentPages []uint32
	for _, commit := range h.window {
		for index := 0; !commit.isLarge() && !commit.isUnrelated && index < len(commit.pages); index++ {
			if overlay.cache[commit.pages[index]] == nil {
				absentPages = append(absentPages, commit.pages[index])
			}
		}
	}
	slices.Sort(absentPages)
	// Each page of the window has a patch and two images.
	h.setError(h.memory.Resize(int64(overlay.sizeBytes + len(overlay.cache)*h.current.PageSize() + 3*min(h.windowPageCount*h.current.PageSize(), 2*windowBytes))))
	if h.err == nil {
		h.setError(explainHistoryError(parallel.ForEach(h.ctx, slices.Compact(absentPages), prefetchConcurrency,
			func(ctx context.Context, number uint32) error {
				_, err := overlay.readImage(ctx, number)
				return err
			})))
	}
	for index := 0; index < len(h.window) && h.err == nil; index++ {
		commit := h.window[index]
		commit.isUnrelated = h.isUnrelated(commit.changes) // An earlier commit may have renamed a parent.
		for _, t := range h.followedStages {
			h.markRewrites(t, commit.changes.Rewrites, commit.changes.ListsRewrites || commit.isRestore, commit.position.Txid)
		}
		isOverlayFull := index == len(h.window)-1 && h.current.overlay.sizeBytes >= overlayBytes-windowBytes
		if isOverlayFull || commit.isLarge() {
			h.setError(explainHistoryError(h.compareStoredCommit(commit)))
		} else {
			h.setError(explainHistoryError(h.replayCommit(commit)))
		}
	}
	h.window, h.windowPageCount = nil, 0
}

// replayCommit advances h.current by one commit.
func (h *historyScan) replayCommit(commit loggedCommit) error {
	if commit.isUnrelated {
		h.current = h.current.skipCommit(commit)
		return nil
	}
	next, err := h.current.applyCommit(h.ctx, commit)
	if err != nil {
		return err
	}
	var changes [][]rowdiff.Change
	var isComplete bool
	if h.leaves != nil {
		changes, isComplete, err = h.leaves.CompareCommit(h.ctx, next, next.changed)
	}
	if err == nil && !isComplete {
		err = h.compareStates(next, commit)
	} else if err == nil {
		h.markLeafChanges(changes, commit)
	}
	h.current.absorb(next, commit)
	h.current = next
	return err
}

// compareStoredCommit is replayCommit without patches.
func (h *historyScan) compareStoredCommit(commit loggedCommit) error {
	stored, err := h.history.OpenPages(h.ctx, commit.position.Txid)
	if err != nil {
		return err
	}
	defer h.replaceBase(stored)
	if commit.isUnrelated {
		return nil
	}
	return h.compareStates(stored, commit)
}

// markLeafChanges takes the changes of each followed stage, and then of each followed key.
func (h *historyScan) markLeafChanges(changes [][]rowdiff.Change, commit loggedCommit) {
	for index, t := range h.followedStages {
		for _, change := range changes[index] {
			h.markLaterChange(t, change, commit.position.Txid)
		}
		h.checkIncompleteRewrites(t, commit)
	}
	for index, p := range h.followedKeys {
		p.addCommit(commit, false, func(visit func(rowdiff.Change)) {
			for _, change := range changes[len(h.followedStages)+index] {
				visit(change)
			}
		})
	}
}

// findRewrites returns nil if c does not list its rewrites.
func (c loggedCommit) findRewrites(table string) *commitlog.Rewrites {
	if !c.changes.ListsRewrites {
		return nil
	}
	return new(findRewrites(c.changes.Rewrites, table))
}

// compareStates marks the staged rows in which next differs from h.current.
func (h *historyScan) compareStates(next chain.PageSource, commit loggedCommit) error {
	options := h.options.newDiffOptions()
	options.ChangedPages, options.Schemas = slices.Values(commit.pages), &h.schemas
	diff, err := rowdiff.Open(h.ctx, h.current, next, options)
	if err != nil {
		return err
	}
	defer diff.Close()
	pairs, txid := diff.ListTables(), commit.position.Txid
	var followedPairs []*rowdiff.TablePair
	for _, t := range h.followedStages {
		pair, counts := h.findPair(t, pairs, commit), findCounts(commit.changes, t.name)
		switch followedPairs = append(followedPairs, pair); {
		case pair == nil:
			return nil // The revert is refused.
		case t.isSpatial():
			h.markLaterSpatialChanges(t, diff, next)
		case !diff.MayDiffer(pair):
		case t.mayBeRebuilt(counts):
			h.followRebuild(t, diff, pair, txid)
			h.markUnverified(t, txid)
		default:
			h.markLaterChanges(t, diff, pair, next)
		}
		isCopied := mayBeCopied(commit.changes, pair, pairs)
		h.checkConversion(t, diff, pair, commit, isCopied)
		if h.checkIncompleteRewrites(t, commit); isCopied {
			h.markUnverified(t, txid)
		}
	}
	followedPairs = append(followedPairs, h.followKeys(diff, next, commit)...)
	if !slices.ContainsFunc(h.followedStages, (*stage).isSpatial) {
		h.leaves = diff.NewLeafComparer(followedPairs)
	}
	return nil
}
