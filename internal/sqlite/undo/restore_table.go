package undo

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// tableRestore is one call of RestoreTable.
type tableRestore struct {
	*session
	options Options
	request adminapi.RestoreTableRequest
	past    *pastState
	history History

	// source is the table in past, and target its name in the live database.
	source schemaObject
	target string
	// pastIndexes has the virtual tables of past. sourceIndex is the one that source is, or nil.
	pastIndexes []*searchIndex
	sourceIndex *searchIndex
	// copies has the staged tables by their names in past.
	copies map[string]*tableCopy
	// references has the temporary table of stageReferences for each identifyForeignKey.
	references map[string]string
	// restoredReferences has the foreign keys whose parents must not change.
	restoredReferences []*restoredReference
	// indexProofs has the results of readIndexProofs by the definition of each index.
	indexProofs map[string]indexProofs
	// brokenTriggers has the triggers of other tables that failed before the restore.
	brokenTriggers []string
	report         adminapi.RestoreTableReport
}

// RestoreTable creates a table of past in the live database. history has the commits since. It ignores request.Point.
func RestoreTable(
	ctx context.Context, past chain.PageSource, history History, request adminapi.RestoreTableRequest, options Options,
) (adminapi.RestoreTableReport, adminapi.UndoOutcome, error) {
	r := &tableRestore{
		session: startLiveSession(ctx, options, request.DryRun, past), options: options, request: request, history: history,
		past: openPastState(ctx, past, options), copies: map[string]*tableCopy{}, references: map[string]string{},
		indexProofs: map[string]indexProofs{},
		report:      adminapi.RestoreTableReport{Indexes: []string{}, Triggers: []string{}, SearchIndexes: []string{}},
	}
	defer r.past.close()
	if r.setError(r.past.err); r.err == nil {
		r.selectSource()
	}
	if r.err != nil {
		return r.report, adminapi.UndoOutcome{}, r.err
	}
	// The plan is made again under the write lock. This one refuses early, and selects what to stage.
	plan := r.makePlan(r.readSchema("main"))
	r.recordBrokenWrites(plan.live)
	r.readIndexProofs(plan)
	r.stageTables(plan)
	attached := r.listAttachedObjects()
	r.setError(r.past.err)
	if r.sourceIndex == nil && !request.DryRun {
		r.stageReferences()
	}
	scan := r.followReferences()
	defer scan.close()

	if request.DryRun && r.sourceIndex == nil {
		r.execute("BEGIN")
		undoTxid := r.getTxid()
		r.previewTable(r.makeCheckedPlan(scan, undoTxid, attached), attached)
		outcome, err := r.finishWrite(undoTxid, true)
		return r.report, outcome, err
	}
	undoTxid := r.beginWrite()
	progress.Report(ctx, "write", 0, 0)
	r.writeTable(r.makeCheckedPlan(scan, undoTxid, attached), attached)
	outcome, err := r.finishWrite(undoTxid, request.DryRun)
	return r.report, outcome, err
}

func (r *tableRestore) selectSource() {
	source := r.past.schema.findObject(r.request.Table, kindTable)
	if source == nil {
		r.setError(failure.Errorf(failure.NotFound, "there is no table %.100q at txid %d", r.request.Table, r.past.getTxid()))
		return
	}
	r.source, r.target, r.pastIndexes = *source, source.name, r.past.schema.listSearchIndexes()
	if r.request.NewName != "" && !isSameName(r.request.NewName, source.name) {
		r.target, source.sql = r.request.NewName, source.removeForeignKeys()
	}
	r.report.Table, r.sourceIndex = r.target, findSearchIndex(r.pastIndexes, source.name)
	switch index := r.sourceIndex; {
	case index == nil:
	case index.name != source.name:
		r.refuse("table %.100q is a part of the virtual table %.100q; restore that", source.name, index.name)
	case index.kind == sqlscript.UnknownStorage:
		r.refuse("the virtual table %.100q is neither an FTS5 nor an R-tree table", source.name)
	}
}

func (r *tableRestore) isRenamed() bool { return r.target != r.source.name }

// restorePlan is what a restore does besides the creation of its table.
type restorePlan struct {
	live schema
	// replaced is the live table with the target's name, or nil.
	replaced *schemaObject
	// copiedIndexes has the virtual tables of the past state that go back with the table.
	copiedIndexes []*searchIndex
	// rebuiltIndexes has the names of the virtual tables that are rebuilt from their content.
	rebuiltIndexes []string
}

func (r *tableRestore) makePlan(live schema) restorePlan {
	plan, liveIndexes := restorePlan{live: live, replaced: live.findObject(r.target, kindTable)}, live.listSearchIndexes()
	owner := findSearchIndex(liveIndexes, r.target)
	switch other := live.findObject(r.target, kindView, kindIndex); {
	case other != nil:
		r.refuse("%.100q is the name of an existing %s; choose another new_name", r.target, other.kind)
	case owner != nil && !isSameName(owner.name, r.target):
		r.refuse("table %.100q is a part of the virtual table %.100q; choose another new_name", r.target, owner.name)
	case plan.replaced != nil && r.isRenamed():
		r.refuse("table %.100q exists, and replace drops only the table that is restored, %.100q; choose another new_name, or drop it first", r.target, r.source.name)
	case plan.replaced != nil && !r.request.Replace:
		r.refuse("table %.100q exists; set replace to drop it, or new_name to keep it", r.target)
	case owner != nil && len(owner.writers) > 0 && (r.sourceIndex == nil || r.sourceIndex.kind != sqlscript.ExternalText):
		r.refuse("the triggers of table %.100q maintain %.100q, which would no longer match it; restore that table, or set new_name",
			owner.writers[0].table, owner.name)
	}
	r.planSearchIndexes(&plan, liveIndexes, owner)
	return plan
}

// stageTables copies the rows of the past state into the temporary database.
func (r *tableRestore) stageTables(plan restorePlan) {
	r.execute("PRAGMA ignore_check_constraints = ON") // An imported table may have had rows that violate one.
	r.stagePastTable(r.source.name)
	for _, index := range plan.copiedIndexes {
		r.stagePastTable(index.name)
	}
}

// stagePastTable stages an ordinary table, or the shadow tables of a virtual one.
func (r *tableRestore) stagePastTable(name string) {
	if r.err != nil {
		return
	}
	options := r.options.newDiffOptions()
	options.Table = name
	diff, err := rowdiff.Open(r.ctx, nil, r.past.pages, options)
	if r.setError(err); err != nil {
		return
	}
	defer diff.Close()
	for _, pair := range diff.ListTables() {
		if r.copies[pair.Name] == nil {
			r.copies[pair.Name] = r.stageTable(r.past, diff, pair)
		}
	}
}

// listAttachedObjects returns the staged table with its indexes and triggers, whose statements use the target's name.
func (r *tableRestore) listAttachedObjects() schema {
	switch {
	case r.sourceIndex != nil || r.err != nil:
		return nil
	case r.isRenamed():
		return r.renameStagedTable()
	}
	return slices.Concat(schema{r.source}, r.past.schema.listAttached(kindIndex, r.source.name), r.past.schema.listAttached(kindTrigger, r.source.name))
}

// makeCheckedPlan is makePlan in the transaction, after the last commit that scan has to compare.
func (r *tableRestore) makeCheckedPlan(scan *historyScan, lastTxid chain.Txid, attached schema) restorePlan {
	scan.finish(lastTxid)
	plan := r.makePlan(r.readSchema("main"))
	if r.err == nil {
		r.checkSearchIndexes(plan)
		r.checkReferences(plan.live)
		r.checkBrokenWrites(plan, attached)
	}
	return plan
}

func (r *tableRestore) reportSchemaRace() {
	r.setError(failure.Errorf(failure.Unavailable, "the database is unchanged, because its schema changed during the restore"))
}

func (r *tableRestore) reportPlan(plan restorePlan) {
	if plan.replaced != nil {
		r.report.ReplacedRowCount = new(r.countRows(r.target))
	}
	for _, index := range plan.copiedIndexes {
		r.report.SearchIndexes = append(r.report.SearchIndexes, index.name)
	}
	r.report.SearchIndexes = append(r.report.SearchIndexes, plan.rebuiltIndexes...)
}

// previewTable makes the report of writeTable for an ordinary table from its staged copy, without the write lock.
func (r *tableRestore) previewTable(plan restorePlan, attached schema) {
	if r.err != nil {
		return
	}
	r.reportPlan(plan)
	r.planAttachedObjects(plan, attached)
	r.report.RowCount = r.copies[r.source.name].rowCount
	r.report.OrphanCount += r.countStagedOrphans()
}

func (r *tableRestore) writeTable(plan restorePlan, attached schema) {
	if r.err != nil {
		return
	}
	if r.sourceIndex == nil {
		r.report.OrphanCount += r.countStagedOrphans()
	} else {
		r.recordOrphans(r.target)
	}
	sequence := max(r.past.readSequence(r.source.name), r.readSequence(r.target))
	r.setError(r.past.err)
	if r.reportPlan(plan); plan.replaced != nil {
		r.dropTable(plan.live, r.target)
	}
	if r.sourceIndex != nil {
		r.writeSearchIndex(r.sourceIndex, r.target)
		if r.sourceIndex.kind == sqlscript.ExternalText {
			r.rebuildSearchIndex(r.target)
		}
	} else {
		r.writeOrdinaryTable(plan, attached, sequence)
	}
	for _, index := range plan.copiedIndexes {
		r.dropTable(plan.live, index.name)
		r.writeSearchIndex(index, index.name)
	}
	for _, name := range plan.rebuiltIndexes {
		r.rebuildSearchIndex(name)
	}
	if r.sourceIndex != nil {
		r.report.RowCount = r.countRows(r.target)
		r.report.OrphanCount += r.countNewOrphans(r.listForeignKeys(r.target, false), r.request.AllowOrphans)
	}
}

// dropTable drops a table of live if it exists. SQLite leaves the content table of a contentless FTS5 table behind.
func (s *session) dropTable(live schema, name string) {
	names := []string{name}
	if index := findSearchIndex(live.listSearchIndexes(), name); index != nil {
		names = append(names, index.shadows...)
	}
	for _, dropped := range names {
		s.execute("DROP TABLE IF EXISTS main." + quote(dropped))
	}
}

// countRows avoids a scan of an FTS5 table, which may be unable to list its rows or to read its content.
func (s *session) countRows(name string) int64 {
	objects := s.readSchema("main")
	if index := findSearchIndex(objects.listSearchIndexes(), name); index != nil && index.kind != sqlscript.SpatialIndex && index.kind != sqlscript.StoredText {
		if name += "_docsize"; objects.findObject(name, kindTable) == nil {
			return 0
		}
	}
	return s.queryInteger("SELECT count(*) FROM main." + quote(name))
}

// planAttachedObjects reports a free name for each index and trigger, and returns the statements that create them.
func (r *tableRestore) planAttachedObjects(plan restorePlan, attached schema) (creations []string) {
	live := slices.DeleteFunc(slices.Clone(plan.live), func(object schemaObject) bool { return isSameName(object.table, r.target) })
	live = append(live, attached[0])
	planObject := func(object schemaObject, nameKinds ...string) string {
		name := object.name
		if r.isRenamed() {
			name = r.target + "_" + object.name
		}
		for number, base := 2, name; live.findObject(name, nameKinds...) != nil; number++ {
			name = fmt.Sprintf("%s_%d", base, number)
		}
		if live = append(live, schemaObject{kind: object.kind, name: name}); name == object.name {
			creations = append(creations, object.qualify("main"))
		} else {
			creations = append(creations, object.buildCreation("main", name))
		}
		return name
	}
	for _, object := range attached.listAttached(kindIndex, r.target) {
		r.report.Indexes = append(r.report.Indexes, planObject(object, kindTable, kindView, kindIndex))
	}
	for _, object := range attached.listAttached(kindTrigger, r.target) {
		r.report.Triggers = append(r.report.Triggers, planObject(object, kindTrigger))
	}
	return creations
}

func (r *tableRestore) writeOrdinaryTable(plan restorePlan, attached schema, sequence int64) {
	r.execute(attached[0].qualify("main"))
	creations := r.planAttachedObjects(plan, attached)
	indexCreations, triggerCreations := creations[:len(r.report.Indexes)], creations[len(r.report.Indexes):]
	for _, creation := range indexCreations {
		r.execute(creation)
	}
	staged := r.copies[r.source.name]
	r.writeCopy(staged, r.target)
	r.recordReplacedParents(staged)
	r.report.RowCount = staged.rowCount
	if hasKeyword(r.source.sql, "autoincrement") {
		r.raiseSequence(r.target, sequence)
	}
	for _, creation := range triggerCreations {
		r.execute(creation)
	}
}

// writeSearchIndex creates a virtual table of the past state as name, and replaces the content of its shadow tables.
func (r *tableRestore) writeSearchIndex(index *searchIndex, name string) {
	if name == index.name {
		r.execute(index.qualify("main"))
	} else {
		r.execute(index.buildCreation("main", name))
	}
	for _, shadow := range index.shadows {
		staged, target := r.copies[shadow], name+shadow[len(index.name):]
		if staged == nil {
			r.reportSchemaRace()
			return
		}
		r.execute("DELETE FROM main." + quote(target))
		r.writeCopy(staged, target)
	}
}
