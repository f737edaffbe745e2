package undo

import (
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// tableCopy is a past table in the temporary database, with its definition and indexes. SQLite copies
// between two such tables record by record, so the write lock covers no sort and no constraint check.
type tableCopy struct {
	*table
	stagedName string
	rowCount   int64
}

// insertInto overrides the conflict clauses of a table, which could drop a row. Unlike ABORT, it needs no statement journal.
const insertInto = "INSERT OR ROLLBACK INTO "

// progressRowCount is the number of rows between two progress reports.
const progressRowCount = 1024

// stageTable copies the table pair.After, all of whose rows diff lists as insertions.
func (s *session) stageTable(past *pastState, diff *rowdiff.Diff, pair *rowdiff.TablePair) *tableCopy {
	staged := &tableCopy{table: past.describeTable(pair.Name), stagedName: pair.Name}
	if s.setError(past.err); s.err != nil {
		return staged
	}
	s.execute(past.schema.findObject(pair.Name, kindTable).qualify("temp"))
	// One transaction writes each page of an index once, and journals none of them.
	s.execute("BEGIN")
	defer s.execute("COMMIT")
	rows := batch{session: s, prefix: insertInto + "temp." + quote(pair.Name) + "(" + joinNames("", staged.listWrittenNames()) + ") VALUES "}
	var row []engine.Value
	var copiedBytes int64
	s.visitChanges(diff, pair, func(change rowdiff.Change) {
		if row = row[:0]; staged.hasHiddenRowID {
			row = append(row, change.Key[0])
		}
		row = appendWritableValues(row, pair.After, change.After)
		rows.addRow(row)
		copiedBytes += measureValues(row)
		if staged.rowCount++; staged.rowCount%progressRowCount == 0 {
			progress.Report(s.ctx, "read", copiedBytes, 0)
		}
	})
	rows.flush()
	for _, index := range past.schema.listAttached(kindIndex, pair.Name) {
		progress.Report(s.ctx, "index", 0, 0)
		s.execute(index.qualify("temp"))
	}
	return staged
}

// appendWritableValues appends the values of a row of table, except those of generated columns.
func appendWritableValues(values []engine.Value, table *rowdiff.Table, row []engine.Value) []engine.Value {
	for index, column := range table.Columns {
		if !column.IsGenerated {
			values = append(values, row[index])
		}
	}
	return values
}

func measureValues(values []engine.Value) (byteCount int64) {
	const numberBytes = 8
	for _, value := range values {
		byteCount += int64(max(len(value.Bytes), numberBytes))
	}
	return byteCount
}

// writeCopy fills the empty live table target, which has the definition of staged.
func (s *session) writeCopy(staged *tableCopy, target string) {
	from, to := "temp."+quote(staged.stagedName), "main."+quote(target)
	// SQLite copies records only for SELECT *, which cannot have generated columns. It keeps hidden rowids only if there is an index.
	if !staged.hasGeneratedColumns && (!staged.hasHiddenRowID || staged.hasIndex) {
		s.execute(insertInto + to + " SELECT * FROM " + from)
		if !staged.hasHiddenRowID || s.hasSameRowIDRange(staged.key[0].name, from, to) {
			return
		}
		s.execute("DELETE FROM " + to)
	}
	names := joinNames("", staged.listWrittenNames())
	s.execute(insertInto + to + "(" + names + ") SELECT " + names + " FROM " + from)
}

// hasSameRowIDRange detects that a copy has numbered its rows from 1.
func (s *session) hasSameRowIDRange(rowID, from, to string) bool {
	compare := func(function string) string {
		return "(SELECT " + function + "(" + rowID + ") FROM " + from + ") IS (SELECT " + function + "(" + rowID + ") FROM " + to + ")"
	}
	return s.queryInteger("SELECT "+compare("min")+" AND "+compare("max")) == 1
}
