package undo

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

const (
	maxListedConflicts = 100
	// maxListedKeyBytes bounds the names and keys of the listed conflicts, so that a client can read them in an error.
	maxListedKeyBytes = 32 << 10
)

// pendingCounts counts the rows of a stage. RevertCounts has those without a conflict.
type pendingCounts struct {
	adminapi.RevertCounts
	movedCount, renumberedCount, conflictCount int64
}

func (r *revert) countPendingRows(t *stage) {
	r.visitRows(`SELECT count(*) FILTER (WHERE operation = 'delete'), count(*) FILTER (WHERE operation = 'update'),
		count(*) FILTER (WHERE operation = 'insert'), count(is_moved), count(new_rowid) FROM `+t.keys+" WHERE reason ISNULL",
		func(row []engine.Value) {
			counts := adminapi.RevertCounts{Inserted: row[0].Integer, Updated: row[1].Integer, Deleted: row[2].Integer}
			t.pending = pendingCounts{counts, row[3].Integer, row[4].Integer, t.rowCount - counts.Inserted - counts.Updated - counts.Deleted}
		})
}

func (t *stage) hasPendingRows() bool { return t.pending.conflictCount < t.rowCount }

func quoteReason(reason adminapi.ConflictReason) string { return "'" + string(reason) + "'" }

func setReason(reason adminapi.ConflictReason) string { return "reason = " + quoteReason(reason) }

// markChangedRows marks the rows that later commits have written, and those that differ from their staged image.
func (r *revert) markChangedRows(t *stage) {
	var isUnchanged []string
	for index, column := range t.columns {
		condition := buildSameValue("t."+quote(column.name), fmt.Sprint("i.a", index))
		isInPrimaryKey := slices.ContainsFunc(t.primaryKey, func(key keyColumn) bool { return isSameName(key.name, column.name) })
		if r.request.MergeColumns && !isInPrimaryKey {
			condition = fmt.Sprintf("(k.mask & %d = 0 OR %s)", getColumnBit(index), condition)
		}
		isUnchanged = append(isUnchanged, condition)
	}
	if r.request.ValuesOnly { // The deletion of a row would discard the values of its added columns too.
		isUnchanged = append(isUnchanged, "(k.operation != 'insert' OR "+buildConjunction(t.listAddedColumnChecks())+")")
	}
	isAbsent, isKeyTaken := "t."+quote(t.key[0].name)+" ISNULL", "t."+quote(t.key[0].name)+" NOTNULL"
	isReused := isKeyTaken
	if t.primaryKey != nil {
		isReused = "CASE WHEN " + t.buildHasPrimaryKey() + " THEN k.later_txid NOTNULL AND EXISTS (SELECT 1 FROM " + t.getLiveName() +
			" other WHERE " + buildKeyMatch("other", t.primaryKey, "k.p") + ") ELSE " + isKeyTaken + " END"
	}
	isUnverified, unverifiedTxid := "0", chain.Txid(0)
	if t.unverifiedTxid != nil {
		isUnverified, unverifiedTxid = "1", *t.unverifiedTxid
	}
	r.execute("UPDATE " + t.keys + " AS marked SET reason = found.reason, later_txid = CASE found.reason" +
		fmt.Sprint(" WHEN ", quoteReason(adminapi.ConflictRewritten), " THEN rewrite_txid WHEN ", quoteReason(adminapi.ConflictUnverified), " THEN ", int64(unverifiedTxid)) +
		" ELSE later_txid END FROM (SELECT k.id, CASE" +
		" WHEN k.operation = 'delete' AND " + isReused + " THEN " + quoteReason(adminapi.ConflictKeyReused) +
		" WHEN k.operation != 'delete' AND " + isAbsent + " THEN " + quoteReason(adminapi.ConflictDeleted) +
		" WHEN k.later_txid NOTNULL OR k.operation != 'delete' AND NOT " + buildConjunction(isUnchanged) + " THEN " + quoteReason(adminapi.ConflictChanged) +
		" WHEN k.operation != 'delete' AND k.rewrite_txid NOTNULL THEN " + quoteReason(adminapi.ConflictRewritten) +
		" WHEN k.operation != 'delete' AND " + isUnverified + " THEN " + quoteReason(adminapi.ConflictUnverified) +
		" END AS reason FROM " + t.keys + " k CROSS JOIN " + t.images + " i ON i.id = k.id LEFT JOIN " + t.getLiveName() + " t ON " +
		buildKeyMatch("t", t.key, "k.k") + " LIMIT -1) found WHERE found.reason NOTNULL AND marked.id = found.id")
	if t.index != nil {
		r.execute("UPDATE " + t.keys + " SET is_moved = 1 WHERE operation = 'update'")
	}
	r.spreadConflicts(t)
}

// listAddedColumnChecks returns the conditions that the live row t has the default in each column that has been added since.
func (t *stage) listAddedColumnChecks() (conditions []string) {
	for _, column := range t.live.columns {
		if t.findColumn(column.name) < 0 {
			conditions = append(conditions, "t."+quote(column.name)+" IS "+column.buildDefault()+" COLLATE BINARY")
		}
	}
	return conditions
}

// assignRowIDs gives a deleted row a new hidden rowid if a row that stays has taken its own.
func (r *revert) assignRowIDs(t *stage) {
	rowID := quote(t.key[0].name)
	r.execute("UPDATE " + t.keys + " AS k SET new_rowid = id + max((SELECT max(" + rowID + ") FROM " + t.getLiveName() + "), (SELECT max(k0) FROM " +
		t.keys + ")) WHERE " + t.buildHasPrimaryKey() + " AND EXISTS (SELECT 1 FROM " + t.getLiveName() + " t WHERE t." + rowID + " = k.k0)" +
		" AND NOT EXISTS (SELECT 1 FROM " + t.keys + " other WHERE other.k0 = k.k0 AND other.operation = 'insert' AND other.reason ISNULL)")
}

// markReplacedRows gives a deletion and an insertion the conflict of either if they are one row: if they have one primary
// key, as REPLACE makes them, or else one hidden rowid, as an UPDATE of the primary key makes them.
func (r *revert) markReplacedRows(t *stage) {
	isRenamed := "other.id = k.id + k.partner AND NOT " + t.buildIsReplaced("k") + " AND NOT " + t.buildIsReplaced("other")
	for _, isSameRow := range []string{t.buildSamePrimaryKey("other", "k"), isRenamed} {
		r.execute("UPDATE " + t.keys + " AS marked SET reason = found.reason, later_txid = found.later_txid FROM (SELECT other.id, k.reason, k.later_txid FROM " +
			t.keys + " k CROSS JOIN " + t.keys + " other ON " + isSameRow + " WHERE k.reason NOTNULL AND other.reason ISNULL LIMIT -1) found WHERE marked.id = found.id")
	}
}

// rowFailure holds the rows of a stage that have failed in an attempt. It is in memory,
// with a bit for each id, because the attempt's rollback includes the temporary database.
type rowFailure struct {
	stage *stage
	// assignment marks such a row in the table of keys.
	assignment string
	ids        []uint64
}

// findFailure returns the rows whose ids query selects, as one element, or nil.
func (r *revert) findFailure(t *stage, assignment, query string) []rowFailure {
	failed := rowFailure{stage: t, assignment: assignment}
	r.visitRows(query, func(row []engine.Value) {
		if failed.ids == nil {
			failed.ids = make([]uint64, t.rowCount/64+1)
		}
		failed.ids[row[0].Integer/64] |= 1 << (row[0].Integer % 64)
	})
	if failed.ids == nil {
		return nil
	}
	return []rowFailure{failed}
}

// requireFailure is findFailure after a statement has changed another number of rows than expected.
func (r *revert) requireFailure(t *stage, assignment, query string) []rowFailure {
	failures := r.findFailure(t, assignment, query)
	if failures == nil {
		r.setError(failure.Errorf(failure.Internal, "the database is unchanged, because a row of table %.100q failed for an unknown reason", t.name))
	}
	return failures
}

func (r *revert) markFailure(failed rowFailure) {
	ids := batch{session: r.session, prefix: "UPDATE " + failed.stage.keys + " SET " + failed.assignment + " WHERE id IN (VALUES ", suffix: ")"}
	for index, word := range failed.ids {
		for ; word != 0; word &= word - 1 {
			ids.addRow([]engine.Value{newInteger(int64(index*64 + bits.TrailingZeros64(word)))})
		}
	}
	ids.flush()
	r.spreadConflicts(failed.stage)
}

func (r *revert) buildReport(stages []*stage) adminapi.RevertReport {
	report := adminapi.RevertReport{Tables: []adminapi.RevertedTable{}, Conflicts: []adminapi.RevertConflict{}}
	listedBytes := 0
	for _, t := range stages {
		r.countPendingRows(t)
		counts := t.pending.RevertCounts
		report.Inserted, report.Updated, report.Deleted = report.Inserted+counts.Inserted, report.Updated+counts.Updated, report.Deleted+counts.Deleted
		if counts != (adminapi.RevertCounts{}) {
			report.Tables = append(report.Tables, adminapi.RevertedTable{Name: t.name, RevertCounts: counts})
		}
		if report.ConflictCount += t.pending.conflictCount; t.pending.conflictCount == 0 {
			continue
		}
		keyNames := slices.Concat(listNumberedNames("k", len(t.key)), listNumberedNames("p", len(t.primaryKey)))
		r.visitRows(fmt.Sprint("SELECT operation, reason, later_txid, ", joinNames("", keyNames), " FROM ", t.keys,
			" WHERE reason NOTNULL ORDER BY id LIMIT ", maxListedConflicts-len(report.Conflicts)), func(row []engine.Value) {
			key := t.encodeKey(row[3:])
			if listedBytes += len(key) + len(t.name); listedBytes <= maxListedKeyBytes {
				report.Conflicts = append(report.Conflicts, adminapi.RevertConflict{
					Table: t.name, Operation: string(row[0].Bytes), Key: key,
					Reason: adminapi.ConflictReason(row[1].Bytes), Txid: chain.Txid(row[2].Integer),
				})
			}
		})
	}
	return report
}

// encodeKey takes the values of t.key and then of t.primaryKey. It prefers the latter to a hidden rowid, unless it has a NULL.
func (t *stage) encodeKey(values []engine.Value) json.RawMessage {
	key := t.key
	if declared := values[len(key):]; len(declared) > 0 && !slices.ContainsFunc(declared, func(value engine.Value) bool { return value.Type == engine.Null }) {
		key, values = t.primaryKey, declared
	}
	described := &rowdiff.Table{}
	for _, column := range key {
		firstIndex := slices.IndexFunc(key, func(other keyColumn) bool { return other.name == column.name })
		described.Key = append(described.Key, rowdiff.KeyColumn{Name: column.name, Column: firstIndex})
	}
	return rowdiff.EncodeKey(rowdiff.Change{Table: &rowdiff.TablePair{After: described}, Key: values[:len(key)]})
}

func describeConflicts(report adminapi.RevertReport) string {
	const maxDescribedConflicts = 3
	return joinEach(report.Conflicts[:min(len(report.Conflicts), maxDescribedConflicts)], "; ", func(_ int, conflict adminapi.RevertConflict) string {
		return fmt.Sprintf("%.100q %.100s: %s", conflict.Table, conflict.Key, conflict.Reason)
	})
}

func (r *revert) newConflictError(report adminapi.RevertReport) error {
	advice := "on_conflict skip reverts the other rows"
	if limit := r.request.MaxConflictCount; limit != nil {
		advice = fmt.Sprintf("only %d may be skipped (max_conflict_count)", *limit)
	}
	if slices.ContainsFunc(report.Conflicts, func(conflict adminapi.RevertConflict) bool {
		return conflict.Reason == adminapi.ConflictRewritten || conflict.Reason == adminapi.ConflictUnverified
	}) {
		advice += ", and merge_columns also those that are rewritten or unverified"
	}
	err := failure.Errorf(failure.Conflict, "the database is unchanged, because the number of conflicting rows is %d (%s); %s",
		report.ConflictCount, describeConflicts(report), advice)
	err.ConflictCount, err.Conflicts = report.ConflictCount, report.Conflicts
	return err
}
