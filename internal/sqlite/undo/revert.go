package undo

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// Commits is the range of commits to revert. The caller owns its states.
type Commits struct {
	// Before is the state that precedes the first commit, and After the one that the last has made.
	Before, After chain.PageSource
	// ChangedPages is rowdiff.Options.ChangedPages.
	ChangedPages iter.Seq[uint32]
}

// revert is one call of Revert.
type revert struct {
	*session
	options       Options
	request       adminapi.RevertRequest
	before, after *pastState

	schemas rowdiff.SchemaCache

	stages []*stage
	keys   []*followedKey
	// reassignedParents has the stages in which the commits have passed a referenced key from one row to another.
	reassignedParents []*stage
	// pastIndexes has the virtual tables of after, and changedIndexes those whose shadow tables the commits have changed.
	pastIndexes, changedIndexes []*searchIndex
	indexHistories              []*indexHistory
	// memory covers the documents of the search indexes.
	memory            *resource.Reservation
	reservationErrors map[string]error
	// laterTables has the tables that later commits have written.
	laterTables tableSet
	// sequences has the AUTOINCREMENT counters that the commits have changed, as they were before.
	sequences map[string]int64
}

// Revert undoes the row changes of commits. A row that a later commit of history has written is a conflict, and so is
// one that would violate a constraint. It ignores the txids of request. See journal/revert.md.
func Revert(
	ctx context.Context, commits Commits, history History, request adminapi.RevertRequest, options Options,
) (adminapi.RevertReport, adminapi.UndoOutcome, error) {
	r := &revert{
		session: startLiveSession(ctx, options, request.DryRun, commits.Before, commits.After), options: options, request: request,
		before: openPastState(ctx, commits.Before, options), after: openPastState(ctx, commits.After, options),
		sequences: map[string]int64{}, reservationErrors: map[string]error{}, memory: options.Memory.NewReservation(options.Engine.Owner),
	}
	defer r.memory.Release()
	defer r.before.close()
	defer r.after.close()
	r.pastIndexes, r.laterTables = r.after.schema.listSearchIndexes(), newTableSet(r.after.schema)
	r.checkRangeSchema()
	r.stageCommits(commits)
	r.readIndexHistories()
	r.linkStagedRows(history)
	r.readLatestDocuments()
	scan := r.newHistoryScan(history, "values_only")
	defer scan.close()
	scan.start()
	scan.catchUp()

	// A dry run holds no lock, so a commit that it does not see may take over the pending rewrites.
	scan.markPendingRewrites(options.Engine.PendingRewrites.List())
	undoTxid := r.beginWrite()
	progress.Report(ctx, "write", 0, 0)
	scan.finish(undoTxid)
	r.laterTables.isUnknown = r.laterTables.isUnknown || request.ValuesOnly && undoTxid != r.after.getTxid()
	scan.markPendingRewrites(options.Engine.PendingRewrites.List())
	report := r.applyStages()
	if r.hasTooManyConflicts(report) {
		r.setError(r.newConflictError(report))
	}
	outcome, err := r.finishWrite(undoTxid, request.DryRun)
	return report, outcome, err
}

func (r *revert) hasTooManyConflicts(report adminapi.RevertReport) bool {
	return !r.request.DryRun && !r.request.AcceptsConflicts(report.ConflictCount)
}

func (r *revert) collectPastErrors() {
	r.setError(r.before.err)
	r.setError(r.after.err)
}

// checkRangeSchema refuses commits whose effect is more than row changes.
func (r *revert) checkRangeSchema() {
	advice := fmt.Sprintf("use restore-table or an in-place restore at txid %d, or set table to revert the rows of an unaltered table", r.before.getTxid())
	r.collectPastErrors()
	if r.request.Table != "" {
		r.checkSelectedTable()
		return
	}
	for _, sides := range [][2]schema{{r.before.schema, r.after.schema}, {r.after.schema, r.before.schema}} {
		isPresent := map[schemaObject]bool{}
		for _, object := range sides[1] {
			isPresent[object] = true
		}
		for _, object := range sides[0] {
			if !isPresent[object] {
				r.refuse("the commits changed the definition of %s %.100q, and a revert undoes only row changes; %s", object.kind, object.name, advice)
			}
		}
	}
	for _, name := range []string{"user_version", "application_id"} {
		if r.before.queryInteger("PRAGMA "+name) != r.after.queryInteger("PRAGMA "+name) {
			r.collectPastErrors()
			r.refuse("the commits changed PRAGMA %s, and a revert undoes only row changes; %s", name, advice)
		}
	}
}

func (r *revert) checkSelectedTable() {
	name := r.request.Table
	before, after := r.before.schema.findObject(name, kindTable), r.after.schema.findObject(name, kindTable)
	switch index := findSearchIndex(r.pastIndexes, name); {
	case before == nil && after == nil:
		r.setError(failure.Errorf(failure.NotFound, "there is no table %.100q at txid %d or %d", name, r.before.getTxid(), r.after.getTxid()))
	case before == nil || after == nil || *before != *after:
		r.refuse("the commits changed the definition of table %.100q, and a revert undoes only row changes; use restore-table", name)
	case index != nil && index.name != after.name:
		r.refuse("table %.100q is a part of the virtual table %.100q; select that", name, index.name)
	}
}

// stageCommits copies the changed rows into the temporary database.
func (r *revert) stageCommits(commits Commits) {
	if r.err != nil {
		return
	}
	options := r.options.newDiffOptions()
	options.Table, options.ChangedPages, options.Schemas = r.request.Table, commits.ChangedPages, &r.schemas
	diff, err := rowdiff.Open(r.ctx, commits.Before, commits.After, options)
	if r.setError(err); err != nil {
		return
	}
	defer diff.Close()
	for _, pair := range diff.ListTables() {
		switch index := findSearchIndex(r.pastIndexes, pair.Name); {
		case r.err != nil || !diff.MayDiffer(pair):
		case pair.Name == "sqlite_sequence":
			r.readSequences(diff, pair)
		case rowdiff.IsInternalTable(pair.Name):
		case index == nil:
			r.stageRows(diff, pair, nil)
		default:
			r.stageShadowTable(diff, pair, index)
		}
	}
	if r.request.Table != "" { // The diff of one table omits sqlite_sequence.
		r.sequences[r.request.Table] = r.before.readSequence(r.request.Table)
	}
	r.collectPastErrors()
}

// visitChanges calls visit for each change of a table, until an error occurs.
func (s *session) visitChanges(diff *rowdiff.Diff, pair *rowdiff.TablePair, visit func(rowdiff.Change)) {
	for change, err := range diff.ReadTableChanges(s.ctx, pair) {
		if s.setError(err); s.err != nil {
			return
		}
		visit(change)
	}
}

func (r *revert) readSequences(diff *rowdiff.Diff, pair *rowdiff.TablePair) {
	r.visitChanges(diff, pair, func(change rowdiff.Change) {
		if change.Before != nil {
			r.sequences[string(change.Before[0].Bytes)] = change.Before[1].Integer
		}
	})
}

func (r *revert) addStage(name string, index *searchIndex) *stage {
	described := r.after.describeRows(name, index)
	if r.collectPastErrors(); r.err != nil {
		return nil
	}
	added := r.newStage(described, len(r.stages))
	added.index = index
	r.stages = append(r.stages, added)
	return added
}

// stageRows stages the changes of an ordinary table, or those of the content table of index.
func (r *revert) stageRows(diff *rowdiff.Diff, pair *rowdiff.TablePair, index *searchIndex) {
	var staged *stage
	var buffers [2][]engine.Value
	var stagedBytes int64
	r.visitChanges(diff, pair, func(change rowdiff.Change) {
		if staged == nil {
			if staged = r.addStage(getRowTableName(pair, index), index); staged == nil {
				return
			}
		}
		var images [2][]engine.Value
		for side, row := range [2][]engine.Value{change.Before, change.After} {
			if row == nil {
				continue
			}
			buffers[side] = appendWritableValues(buffers[side][:0], pair.GetLatest(), row)
			// A content table has the rowid before the columns of its index.
			images[side] = buffers[side][len(buffers[side])-len(staged.columns):]
			stagedBytes += measureValues(row)
		}
		if staged.addChange(change.Key, images[0], images[1]); staged.rowCount%progressRowCount == 0 {
			progress.Report(r.ctx, "read", stagedBytes, 0)
		}
	})
	if staged != nil {
		r.finishStage(staged)
	}
}

func getRowTableName(pair *rowdiff.TablePair, index *searchIndex) string {
	if index != nil {
		return index.name
	}
	return pair.Name
}

// stageShadowTable handles the changes of a table that stores a part of index.
func (r *revert) stageShadowTable(diff *rowdiff.Diff, pair *rowdiff.TablePair, index *searchIndex) {
	suffix, isChanged := chain.FoldName(pair.Name[len(index.name):]), false
	for change, err := range diff.ReadTableChanges(r.ctx, pair) {
		// FTS5 raises its format version by itself, at the first secure deletion.
		if r.setError(err); err != nil || suffix != "_config" || string(change.Key[0].Bytes) != "version" {
			isChanged = true
			break
		}
	}
	if !isChanged {
		return
	}
	isFirst := !slices.Contains(r.changedIndexes, index)
	if isFirst {
		r.changedIndexes = append(r.changedIndexes, index)
	}
	switch {
	case suffix == "_config":
		r.refuse("the commits changed an option of the search index %.100q, and a revert undoes only row changes; "+
			"use restore-table, or set table to revert the rows of another table", index.name)
	case suffix == "_content" && index.kind == sqlscript.StoredText && index.hasLocale:
		r.refuse("the rows of the search index %.100q have locales, which a revert cannot write; use restore-table", index.name)
	case suffix == "_content" && index.kind == sqlscript.StoredText:
		r.stageRows(diff, pair, index)
	case index.kind == sqlscript.SpatialIndex && isFirst:
		r.stageSpatialRows(diff, index)
	}
}
