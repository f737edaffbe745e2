package undo_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/undo"
)

// image is a database file as a chain.PageSource.
type image struct {
	data     []byte
	position chain.Position
}

func (i *image) Position() chain.Position { return i.position }
func (i *image) PageSize() int            { return chain.DecodePageSize(i.data) }
func (i *image) Close() error             { return nil }

func (i *image) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	copy(buffer, i.data[int(firstPage-1)*i.PageSize():][:len(buffer)])
	return nil
}

// tenant is a live database with its whole history. It implements undo.History.
type tenant struct {
	t       *testing.T
	fixture *enginetest.Fixture
	session *engine.Session
	images  []*image // by txid
	// omitsImages makes images nil from now on. OpenPages replays the records of such a txid.
	omitsImages      bool
	openedPointCount int
	// onReadRecords, if not nil, precedes each call of ReadRecords.
	onReadRecords func()

	mutex   sync.Mutex
	records []chain.Record
}

func openTenant(t *testing.T, options enginetest.Options, transactions ...string) *tenant {
	options.Limits.QueryTimeout, options.Limits.TransactionTimeout = time.Hour, time.Hour
	d := &tenant{t: t, fixture: enginetest.Open(t, options)}
	// Package testing keeps the cleanup functions of a finished test reachable, and through the fixture's hook they refer to d.
	t.Cleanup(func() { d.images = nil })
	d.session = d.fixture.OpenSession(t)
	d.fixture.SetHooks(enginetest.Hooks{Append: func(record chain.Record) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		record.Patches = slices.Clone(record.Patches)
		for index := range record.Patches {
			record.Patches[index].Data = bytes.Clone(record.Patches[index].Data)
		}
		d.records = append(d.records, record)
		return nil
	}})
	d.recordState()
	for _, sql := range transactions {
		d.commit(sql)
	}
	return d
}

func (d *tenant) recordState() chain.Txid {
	position := d.fixture.Store.Position()
	if int(position.Txid) == len(d.images) && d.omitsImages {
		d.images = append(d.images, nil)
	} else if int(position.Txid) == len(d.images) {
		d.images = append(d.images, &image{d.fixture.ExportBytes(d.t), position})
	}
	require.Len(d.t, d.images, int(position.Txid)+1)
	return position.Txid
}

// run runs statements that commit at most once, and returns the latest txid.
func (d *tenant) run(statements ...string) chain.Txid {
	d.t.Helper()
	for _, sql := range statements {
		require.NoError(d.t, d.session.ExecuteScript(d.t.Context(), sql), sql)
	}
	return d.recordState()
}

func (d *tenant) commit(sql string) chain.Txid {
	d.t.Helper()
	return d.run("BEGIN", sql, "COMMIT")
}

func (*tenant) FindJump(_, _ chain.Txid) (from, to chain.Txid, found bool) { return 0, 0, false }

func (d *tenant) ReadRecords(_ context.Context, after, through chain.Txid) chain.Records {
	if d.onReadRecords != nil {
		d.onReadRecords()
	}
	return d.listRecords(after, through)
}

func (d *tenant) listRecords(after, through chain.Txid) chain.Records {
	d.mutex.Lock()
	records := d.records
	d.mutex.Unlock()
	return func(yield func(chain.Record, error) bool) {
		for _, record := range records {
			if record.Txid > after && record.Txid <= through && !yield(record, nil) {
				return
			}
		}
	}
}

func (d *tenant) OpenLatest(context.Context) (undo.ClosablePages, error) {
	return d.fixture.Store.BeginRead(), nil
}

func (d *tenant) OpenPages(_ context.Context, txid chain.Txid) (undo.ClosablePages, error) {
	d.openedPointCount++
	base := txid
	for d.images[base] == nil {
		base--
	}
	replayed := &image{bytes.Clone(d.images[base].data), d.images[base].position}
	for record := range d.listRecords(base, txid) {
		require.Equal(d.t, replayed.position.PageCount, record.PageCount)
		for _, pagePatch := range record.Patches {
			page := replayed.data[int(pagePatch.Page-1)*replayed.PageSize():][:replayed.PageSize()]
			require.NoError(d.t, patch.Apply(page, bytes.Clone(page), pagePatch.Data))
		}
		replayed.position = record.Position
	}
	return replayed, nil
}

func (d *tenant) newOptions() undo.Options {
	return undo.Options{
		Session: d.fixture.OpenSession(d.t), StatementTimeout: time.Hour, Engine: engine.Options{PendingRewrites: &d.fixture.PendingRewrites},
	}
}

// revertRange also checks that the outcome names the one commit that it makes, if it makes any.
func (d *tenant) revertRange(first, last chain.Txid, request adminapi.RevertRequest) (adminapi.RevertReport, error) {
	options := d.newOptions()
	defer options.Session.Close()
	commits := undo.Commits{Before: d.images[first-1], After: d.images[last], ChangedPages: func(yield func(uint32) bool) {
		for record := range d.listRecords(first-1, last) {
			for _, pagePatch := range record.Patches {
				if !yield(pagePatch.Page) {
					return
				}
			}
		}
	}}
	report, outcome, err := undo.Revert(d.t.Context(), commits, d, request, options)
	d.checkOutcome(outcome, err, request.DryRun)
	return report, err
}

func (d *tenant) checkOutcome(outcome adminapi.UndoOutcome, err error, isDryRun bool) {
	previousTxid := chain.Txid(len(d.images) - 1)
	if txid := d.recordState(); txid != previousTxid {
		require.NoError(d.t, err)
		require.False(d.t, isDryRun)
		require.Equal(d.t, adminapi.UndoOutcome{UndoTxid: previousTxid, Txid: txid}, outcome)
	} else if err == nil {
		require.Equal(d.t, adminapi.UndoOutcome{UndoTxid: txid, DryRun: isDryRun}, outcome)
	}
}

func (d *tenant) revert(txid chain.Txid, request adminapi.RevertRequest) adminapi.RevertReport {
	d.t.Helper()
	report, err := d.revertRange(txid, txid, request)
	require.NoError(d.t, err)
	d.checkIntegrity()
	return report
}

func (d *tenant) restoreTable(txid chain.Txid, request adminapi.RestoreTableRequest) (adminapi.RestoreTableReport, error) {
	options := d.newOptions()
	defer options.Session.Close()
	report, outcome, err := undo.RestoreTable(d.t.Context(), d.images[txid], d, request, options)
	d.checkOutcome(outcome, err, request.DryRun)
	return report, err
}

type rowFormatter struct{ rows [][]string }

func (*rowFormatter) WriteColumns([]engine.Column) error { return nil }

func (f *rowFormatter) WriteRow(row []engine.Value) error {
	texts := make([]string, len(row))
	for index, value := range row {
		switch value.Type {
		case engine.Null:
			texts[index] = "NULL"
		case engine.Integer:
			texts[index] = strconv.FormatInt(value.Integer, 10)
		case engine.Float:
			texts[index] = fmt.Sprintf("%vf", value.Float)
		case engine.Text:
			texts[index] = "'" + string(value.Bytes) + "'"
		case engine.Blob:
			texts[index] = fmt.Sprintf("x%d:%s", len(value.Bytes), chain.HashBytes(value.Bytes))
		}
	}
	f.rows = append(f.rows, texts)
	return nil
}

func (d *tenant) queryRows(sql string) [][]string {
	d.t.Helper()
	var output rowFormatter
	_, err := d.session.Execute(d.t.Context(), &engine.Statement{SQL: sql}, &output)
	require.NoError(d.t, err, sql)
	return output.rows
}

// query returns rows as "1 'text'; 2 NULL".
func (d *tenant) query(sql string) string {
	d.t.Helper()
	var rows []string
	for _, row := range d.queryRows(sql) {
		rows = append(rows, strings.Join(row, " "))
	}
	return strings.Join(rows, "; ")
}

func (d *tenant) queryNames(sql string) (names []string) {
	for _, row := range d.queryRows(sql) {
		names = append(names, row[0][1:len(row[0])-1])
	}
	return names
}

func quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// checkIntegrity compares each FTS5 index with its content, except those whose names start with partial.
func (d *tenant) checkIntegrity() {
	d.t.Helper()
	require.Equal(d.t, "'ok'", d.query("PRAGMA integrity_check"))
	require.Empty(d.t, d.query("PRAGMA foreign_key_check"))
	for _, name := range d.queryNames("SELECT name FROM sqlite_schema WHERE sql LIKE 'CREATE VIRTUAL TABLE%fts5%' AND name NOT LIKE 'partial%'") {
		d.run("BEGIN", fmt.Sprintf("INSERT INTO %s(%[1]s, rank) VALUES ('integrity-check', 1)", quote(name)), "ROLLBACK")
	}
}

// describeConflicts returns conflicts as `table {"id":1} reason`.
func describeConflicts(report adminapi.RevertReport) (descriptions []string) {
	for _, conflict := range report.Conflicts {
		descriptions = append(descriptions, fmt.Sprintf("%s %s %s", conflict.Table, conflict.Key, conflict.Reason))
	}
	return descriptions
}

var (
	failOnConflict = adminapi.RevertRequest{}
	skipConflicts  = adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip}
)

// notesSchema has each kind of search index, kept by triggers that also write an audit row.
const notesSchema = `
	CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT, x INT, slug UNIQUE ON CONFLICT REPLACE, views INT DEFAULT 0);
	CREATE TABLE audit(note);
	CREATE VIRTUAL TABLE external USING fts5(body, content=notes, content_rowid=id);
	CREATE VIRTUAL TABLE contentless USING fts5(body, content='');
	CREATE VIRTUAL TABLE stored USING fts5(body);
	CREATE VIRTUAL TABLE spatial USING rtree(id, low, high);
	CREATE VIRTUAL TABLE partial USING fts5(body, content=notes, content_rowid=id);
	CREATE TRIGGER notes_insert AFTER INSERT ON notes BEGIN
		INSERT INTO external(rowid, body) VALUES (new.id, new.body);
		INSERT INTO contentless(rowid, body) VALUES (new.id, new.body);
		INSERT INTO stored(rowid, body) VALUES (new.id, new.body);
		INSERT INTO spatial VALUES (new.id, new.x, new.x + 1);
		INSERT INTO partial(rowid, body) SELECT new.id, new.body WHERE new.x % 2;
		INSERT INTO audit VALUES (new.id);
	END;
	CREATE TRIGGER notes_delete AFTER DELETE ON main.notes BEGIN
		INSERT INTO external(external, rowid, body) VALUES ('delete', old.id, old.body);
		INSERT INTO contentless(contentless, rowid, body) VALUES ('delete', old.id, old.body);
		DELETE FROM stored WHERE rowid = old.id;
		DELETE FROM spatial WHERE id = old.id;
		INSERT INTO partial(partial, rowid, body) SELECT 'delete', old.id, old.body WHERE old.x % 2;
	END;
	CREATE TRIGGER notes_update AFTER UPDATE OF body, x ON notes BEGIN
		INSERT INTO external(external, rowid, body) VALUES ('delete', old.id, old.body);
		INSERT INTO external(rowid, body) VALUES (new.id, new.body);
		INSERT INTO contentless(contentless, rowid, body) VALUES ('delete', old.id, old.body);
		INSERT INTO contentless(rowid, body) VALUES (new.id, new.body);
		UPDATE stored SET body = new.body WHERE rowid = new.id;
		INSERT OR REPLACE INTO spatial VALUES (new.id, new.x, new.x + 1);
		INSERT INTO partial(partial, rowid, body) SELECT 'delete', old.id, old.body WHERE old.x % 2;
		INSERT INTO partial(rowid, body) SELECT new.id, new.body WHERE new.x % 2;
	END;`

// checkNotes compares the search indexes of notesSchema with their table, each of whose bodies is one term.
func (d *tenant) checkNotes() {
	d.t.Helper()
	for index, condition := range map[string]string{"external": "1", "contentless": "1", "stored": "1", "partial": "x % 2"} {
		d.run("CREATE VIRTUAL TABLE temp.terms USING fts5vocab(main, " + index + ", instance)")
		require.Equal(d.t, d.query("SELECT id, body FROM notes WHERE "+condition+" ORDER BY 1"), d.query("SELECT doc, term FROM terms ORDER BY 1"), index)
		d.run("DROP TABLE temp.terms")
	}
	require.Equal(d.t, d.query("SELECT id, x * 1.0 FROM notes ORDER BY 1"), d.query("SELECT id, low FROM spatial ORDER BY 1"))
}
