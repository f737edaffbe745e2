package undo

import (
	"bytes"
	"context"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// History reads the commits that follow the reverted ones, up to the latest.
type History interface {
	// FindJump returns the first two consecutive states from after up to through between which there are no records.
	FindJump(after, through chain.Txid) (from, to chain.Txid, found bool)
	// ReadRecords yields the commits after txid after, up to through, which have no jump.
	ReadRecords(ctx context.Context, after, through chain.Txid) chain.Records
	// OpenPages returns the state at txid.
	OpenPages(ctx context.Context, txid chain.Txid) (ClosablePages, error)
}

// ClosablePages is a state that holds resources.
type ClosablePages interface {
	chain.PageSource
	io.Closer
}

const (
	// overlayBytes bounds the replayed pages. Beyond it the replay continues from a stored state.
	overlayBytes = 32 << 20
	// windowBytes bounds the pages of the commits that are read ahead. A larger commit is compared in its stored states.
	windowBytes         = 4 << 20
	prefetchConcurrency = 32
	// The write lock is taken once a round of catching up was as short as shortRoundDuration.
	shortRoundDuration = 10 * time.Millisecond
	// After maxRoundCount rounds, a round may take maxRoundDuration.
	maxRoundCount    = 20
	maxRoundDuration = time.Second
)

// historyScan marks the staged rows that later commits have written. Their current values do not
// show a row that was written and then set back, or one that was deleted and inserted again.
type historyScan struct {
	*revert
	history History
	memory  *resource.Reservation

	// current is the state up to which the commits have been compared.
	current *replayedState
	// stored is the base of current, unless that is the last reverted commit.
	stored  ClosablePages
	schemas rowdiff.SchemaCache

	window          []loggedCommit
	windowPageCount int
}

// loggedCommit is a commit with its own copy of its patches, or with only their page numbers if it is large.
type loggedCommit struct {
	position chain.Position
	patches  []chain.PagePatch
	pages    []uint32
}

func (r *revert) newHistoryScan(history History) *historyScan {
	scan := &historyScan{revert: r, history: history, memory: r.options.Memory.NewReservation(r.options.Engine.Owner)}
	scan.setBase(r.after.pages)
	return scan
}

func (h *historyScan) setBase(base chain.PageSource) {
	h.current = &replayedState{overlay: newPageOverlay(base, overlayBytes), position: base.Position()}
}

func (h *historyScan) close() {
	if h.stored != nil {
		_ = h.stored.Close() // It was only read.
	}
	h.memory.Release()
}

func (h *historyScan) isNeeded() bool {
	return h.err == nil && !h.request.ValuesOnly && len(h.stages) > 0
}

// catchUp compares the commits so far while writers go on, until few remain for finish.
func (h *historyScan) catchUp() {
	for round := 1; h.isNeeded(); round++ {
		startTime := time.Now()
		h.compareThrough(h.getTxid())
		switch duration := time.Since(startTime); {
		case duration <= shortRoundDuration || round >= maxRoundCount && duration <= maxRoundDuration:
			return
		case round >= maxRoundCount:
			h.setError(failure.Errorf(failure.Unavailable, "the database is unchanged, because it commits faster than a revert "+
				"compares the commits; repeat the call later, or set values_only"))
		}
	}
}

// finish compares the remaining commits under the write lock.
func (h *historyScan) finish(lastTxid chain.Txid) {
	if h.isNeeded() {
		h.compareThrough(lastTxid)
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
			// The diff compares whole tables if the checksums show that pages are missing from its list.
			h.setError(explainHistoryError(h.compareStoredCommit(loggedCommit{position: chain.Position{Txid: to}})))
		}
	}
	h.compareRecords(lastTxid)
	for _, t := range h.stages {
		t.laterKeys.flush()
		t.laterPrimaryKeys.flush()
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
		for _, pagePatch := range record.Patches {
			if commit.pages = append(commit.pages, pagePatch.Page); len(commit.pages) <= windowLimit {
				commit.patches = append(commit.patches, chain.PagePatch{Page: pagePatch.Page, Data: bytes.Clone(pagePatch.Data)})
			}
		}
		if !record.Final {
			continue
		}
		commit.position = record.Position
		h.window, h.windowPageCount, commit = append(h.window, commit), h.windowPageCount+len(commit.pages), loggedCommit{}
		if h.windowPageCount >= windowLimit {
			h.compareWindow()
			progress.Report(h.ctx, "later commits", 0, 0)
		}
	}
	h.compareWindow()
	if reached := h.current.position.Txid; reached != lastTxid {
		h.setError(failure.Errorf(failure.Internal, "the later commits end at txid %d, expected %d", reached, lastTxid))
	}
}

func explainHistoryError(err error) error {
	if code := failure.CodeOf(err); failure.IsDamage(err) || code == failure.PointExpired {
		explained := failure.From(err)
		explained.Message = "the later commits cannot be read, so set values_only to compare only the current rows: " + explained.Message
		return explained
	}
	return err
}

// compareWindow reads the pages that the commits of the window change concurrently, and compares each commit.
func (h *historyScan) compareWindow() {
	overlay, pageSize := h.current.overlay, h.current.PageSize()
	absentPages := map[uint32]bool{}
	for _, commit := range h.window {
		for _, pagePatch := range commit.patches {
			if len(commit.patches) == len(commit.pages) && overlay.findImage(pagePatch.Page) == nil {
				absentPages[pagePatch.Page] = true
			}
		}
	}
	h.setError(h.memory.Resize(int64((overlay.countImages() + 3*min(h.windowPageCount, 2*windowBytes/pageSize)) * pageSize)))
	if h.err == nil {
		h.setError(explainHistoryError(parallel.ForEach(h.ctx, slices.Sorted(maps.Keys(absentPages)), prefetchConcurrency,
			func(ctx context.Context, number uint32) error {
				_, err := overlay.readImage(ctx, number)
				return err
			})))
	}
	for index, commit := range h.window {
		isOverlayFull := index == len(h.window)-1 && overlay.countImages() >= overlay.cacheLimit
		if h.err == nil {
			h.setError(explainHistoryError(h.compareCommit(commit, isOverlayFull)))
		}
	}
	h.window, h.windowPageCount = nil, 0
}

// compareCommit advances h.current by one commit, to a stored state if that is large or needsNewBase is set.
func (h *historyScan) compareCommit(commit loggedCommit, needsNewBase bool) error {
	if needsNewBase || len(commit.patches) < len(commit.pages) {
		return h.compareStoredCommit(commit)
	}
	next, err := h.current.overlay.applyPatches(h.ctx, commit.position, commit.patches)
	if err != nil {
		return err
	}
	if err := h.compareStates(next, slices.Values(commit.pages)); err != nil {
		return err
	}
	next.overlay.absorb(h.current, next)
	h.current = next
	return nil
}

func (h *historyScan) compareStoredCommit(commit loggedCommit) error {
	stored, err := h.history.OpenPages(h.ctx, commit.position.Txid)
	if err != nil {
		return err
	}
	err = h.compareStates(stored, slices.Values(commit.pages))
	if h.stored != nil {
		_ = h.stored.Close() // It was only read.
	}
	h.stored = stored
	h.setBase(stored)
	return err
}

// compareStates marks the staged rows in which next differs from h.current.
func (h *historyScan) compareStates(next chain.PageSource, changedPages iter.Seq[uint32]) error {
	options := h.options.newDiffOptions()
	options.ChangedPages, options.Schemas = changedPages, &h.schemas
	diff, err := rowdiff.Open(h.ctx, h.current, next, options)
	if err != nil {
		return err
	}
	defer diff.Close()
	pairs := diff.ListTables()
	for _, t := range h.stages {
		switch pair := h.findPair(t, pairs, next.Position().Txid); {
		case pair == nil:
		case t.isSpatial():
			h.markLaterSpatialChanges(t, diff, next)
		case diff.MayDiffer(pair):
			h.markLaterChanges(t, diff, pair, next)
		}
	}
	return nil
}
