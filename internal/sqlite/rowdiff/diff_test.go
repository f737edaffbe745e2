package rowdiff_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

func TestAlteredTablesGiveTheRowsWhoseValuesDiffer(t *testing.T) {
	t.Parallel()
	const initial = "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b REAL); INSERT INTO t VALUES (1, 'x', NULL), (2, 'y', 2)"
	for sql, expected := range map[string][]string{
		"VACUUM": nil,
		"ALTER TABLE t ADD c TEXT DEFAULT 5; ALTER TABLE t ADD d AS (id * 2); UPDATE t SET c = id + 4": {
			"alter table t", `update t [2] (2,"y",real(2)) (2,"y",real(2),"6",4)`,
		},
		"ALTER TABLE t DROP b":                                  {"alter table t", `update t [2] (2,"y",real(2)) (2,"y")`},
		"ALTER TABLE t RENAME a TO c":                           {"alter table t"},
		"ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id = 1": {"alter table u t", `delete u [1] (1,"x",NULL) ()`},
		"CREATE TABLE u(b REAL, id INTEGER PRIMARY KEY, a); INSERT INTO u SELECT b, id, a FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t": {
			"alter table t",
		},
		"DROP TABLE t; CREATE TABLE u(other); CREATE VIEW t AS SELECT 1": {
			"drop table t", "create table u", "create view t", `delete t [1] (1,"x",NULL) ()`, `delete t [2] (2,"y",real(2)) ()`,
		},
		"DROP TABLE t; CREATE TABLE t(id, a PRIMARY KEY) WITHOUT ROWID; INSERT INTO t VALUES (1, 'x')": {
			"alter table t", `delete t [1] (1,"x",NULL) ()`, `delete t [2] (2,"y",real(2)) ()`, `insert t ["x"] () (1,"x")`,
		},
	} {
		history := openDatabase(t, nil)
		diff := history.openDiff(history.commit(initial), history.commit(sql), "")
		var actual []string
		for _, change := range diff.ListSchemaChanges() {
			actual = append(actual, string(bytes.TrimSpace(fmt.Appendln(nil, change.Operation, change.Type, change.Name, change.OldName))))
		}
		require.Equal(t, expected, append(actual, formatChanges(readChanges(t, diff))...), sql)
	}
}

func TestVacuumChangesOnlyTheRowsThatItRenumbers(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit(`CREATE TABLE keyed(a TEXT PRIMARY KEY); CREATE TABLE plain(a);
		INSERT INTO keyed(rowid, a) VALUES (1, 'x'), (5, 'y'); INSERT INTO plain(rowid, a) SELECT rowid, a FROM keyed`)
	require.Equal(t, []string{`insert plain [2] () ("y")`, `delete plain [5] ("y") ()`},
		formatChanges(readChanges(t, history.openDiff(0, history.commit("VACUUM"), ""))))
}

func TestTableSelectsByEitherNameAndIncludesShadowTables(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit("CREATE TABLE a(x); CREATE TABLE f_other(x); CREATE VIRTUAL TABLE f USING fts5(x)")
	history.commit("ALTER TABLE a RENAME TO b; INSERT INTO b VALUES (1); INSERT INTO f VALUES ('word'); INSERT INTO f_other VALUES (1)")
	for table, expected := range map[string][]string{"A": {"b"}, "b": {"b"}, "f": {"f_content", "f_data", "f_docsize", "f_idx"}, "f_content": {"f_content"}} {
		var names []string
		for _, change := range readChanges(t, history.openDiff(0, 1, table)) {
			names = append(names, change.Table.Name)
		}
		require.Equal(t, expected, slices.Compact(names), table)
	}
}

// countReads returns the changes between the last two images, and the number of pages that were read for them.
func (d *database) countReads() (changes []rowdiff.Change, pageCount int64) {
	from, to := d.images[len(d.images)-2], d.images[len(d.images)-1]
	initialCount := from.readPageCount.Load() + to.readPageCount.Load()
	changes = readChanges(d.t, d.openDiff(len(d.images)-2, len(d.images)-1, ""))
	return changes, from.readPageCount.Load() + to.readPageCount.Load() - initialCount
}

func TestReadsAreProportionalToTheChange(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "WITHOUT ROWID"} {
		history := openDatabase(t, nil)
		history.commit("PRAGMA page_size=1024; CREATE TABLE t(id INTEGER PRIMARY KEY, body, tail) " + options + "; CREATE INDEX i ON t(tail, id);" +
			"INSERT INTO t SELECT value * 2, zeroblob(iif(value % 1000 = 0, 5000, 150)), 1000 FROM generate_series(1, 100000)")
		require.Greater(t, history.images[0].position.PageCount, uint32(17_000))
		for _, step := range []struct {
			sql                       string
			changeCount, maxPageCount int
		}{
			{"UPDATE t SET tail = 1001 WHERE id = 70002", 1, 100},
			{"UPDATE t SET tail = 1002 WHERE id = 100000", 1, 1000}, // changes only an overflow page
			{"UPDATE t SET body = zeroblob(9000) WHERE id = 120000", 1, 200},
			{"INSERT INTO t SELECT value * 3998 + 1, zeroblob(150), 1 FROM generate_series(1, 50)", 50, 4500},
			{"DELETE FROM t WHERE id BETWEEN 30002 AND 34000 AND id % 2 = 0", 2000, 1500},
			{"ALTER TABLE t ADD c DEFAULT 1; ALTER TABLE t RENAME TO u", 0, 30},
		} {
			history.commit(step.sql)
			changes, pageCount := history.countReads()
			require.Len(t, changes, step.changeCount, step.sql)
			require.LessOrEqual(t, pageCount, int64(step.maxPageCount), "%s %s", options, step.sql)
		}
	}
}

func TestLaterPageReadsOnlyItsOwnPartOfALargeChange(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit("CREATE TABLE t(body); INSERT INTO t SELECT zeroblob(900) FROM generate_series(1, 20000)")
	diff := history.openDiff(0, history.commit("UPDATE t SET body = zeroblob(899)"), "")
	_, next, err := diff.ReadPage(t.Context(), rowdiff.PageRequest{Limit: 100})
	for range 20 {
		require.NoError(t, err)
		history.images[1].readPageCount.Store(0)
		_, next, err = diff.ReadPage(t.Context(), rowdiff.PageRequest{Start: next, Limit: 100})
		require.Less(t, history.images[1].readPageCount.Load(), int64(history.images[1].position.PageCount/20))
	}
}

func TestOverflowPageFarFromItsRowIsFoundByAScanOfItsTable(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "WITHOUT ROWID"} {
		history := openDatabase(t, nil)
		history.commit("PRAGMA page_size=1024; CREATE TABLE t(id INTEGER PRIMARY KEY, body, tail) " + options + ";" +
			"INSERT INTO t SELECT value, zeroblob(3000), 1000 FROM generate_series(1, 1500); CREATE TABLE filler(body);" +
			"INSERT INTO filler SELECT zeroblob(900) FROM generate_series(1, 60000);" +
			"UPDATE t SET body = zeroblob(3000 + 1020 * 6000) WHERE id = 700; UPDATE t SET body = zeroblob(3000 + 1020 * 9) WHERE id % 200 = 0")
		for _, id := range []int{1400, 700} { // The end of the longest chain is also far from its start.
			history.commit(fmt.Sprint("UPDATE t SET tail = 1001 WHERE id = ", id))
			changes, pageCount := history.countReads()
			require.Len(t, changes, 1)
			require.EqualValues(t, id, changes[0].Key[0].Integer)
			require.Less(t, pageCount, int64(50_000), "%s %d", options, id)
		}
	}
}

func TestIncompleteListOfChangedPagesOmitsNoRow(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit("CREATE TABLE t AS SELECT value AS a, zeroblob(500) FROM generate_series(1, 500)")
	history.commit("UPDATE t SET a = -a WHERE a IN (200, 400)")
	pages := history.listChangedPages(0, 1)
	diff, err := rowdiff.Open(t.Context(), history.images[0], history.images[1], rowdiff.Options{ChangedPages: slices.Values(pages[:len(pages)-1])})
	require.NoError(t, err)
	defer diff.Close()
	require.Len(t, readChanges(t, diff), 2)
}

func TestSchemaCacheFollowsASchemaWithTheSameCookie(t *testing.T) {
	t.Parallel()
	var cache rowdiff.SchemaCache
	for _, column := range []string{"a", "a", "b"} {
		history := openDatabase(t, nil)
		history.commit("CREATE TABLE t AS SELECT 1 " + column)
		diff, err := rowdiff.Open(t.Context(), nil, history.images[0], rowdiff.Options{Schemas: &cache})
		require.NoError(t, err)
		require.Equal(t, column, readChanges(t, diff)[0].Table.After.Columns[0].Name)
		require.NoError(t, diff.Close())
	}
}

func TestMemoryIsReservedAndReleased(t *testing.T) {
	t.Parallel()
	history, memory := openDatabase(t, nil), resource.NewPool(resource.Memory, 96<<20)
	history.commit("CREATE TABLE t(body)")
	history.commit("INSERT INTO t SELECT zeroblob(100000) FROM generate_series(1, 1000)")
	history.commit("DELETE FROM t; INSERT INTO t VALUES (zeroblob(30000000))")
	for toIndex, expected := range map[int]failure.Code{1: "", 2: failure.RateLimited} {
		diff, err := rowdiff.Open(t.Context(), history.images[0], history.images[toIndex], rowdiff.Options{Memory: memory, Engine: engine.Options{Owner: "tenant"}})
		require.NoError(t, err)
		err = diff.VisitChanges(t.Context(), rowdiff.Cursor{}, 0, func(*rowdiff.Change, rowdiff.Cursor) bool { return true })
		require.Equal(t, expected, failure.CodeOf(err), "%v", err)
		require.NoError(t, diff.Close())
		require.Zero(t, memory.GetUsage().Reserved)
	}
}

func TestDefinitionThatSQLiteCannotEvaluateIsRefusedWithTheReason(t *testing.T) {
	t.Parallel()
	for definition, reason := range map[string]string{
		"(k PRIMARY KEY, v AS (custom(k))) WITHOUT ROWID": "custom", "(k PRIMARY KEY COLLATE custom) WITHOUT ROWID": "collation",
	} {
		history := openDatabase(t, nil)
		require.NoError(t, history.CreateCollation("custom", bytes.Compare))
		require.NoError(t, history.CreateFunction("custom", 1, sqlite3.DETERMINISTIC, func(call sqlite3.Context, _ ...sqlite3.Value) { call.ResultInt(1) }))
		history.commit("CREATE TABLE t" + definition + "; CREATE TABLE other(a COLLATE custom UNIQUE)")
		history.commit("INSERT INTO t(k) VALUES ('a'); INSERT INTO other VALUES ('b')")
		diff, err := rowdiff.Open(t.Context(), history.images[0], history.images[1], rowdiff.Options{ComputesVirtualColumns: true})
		if err == nil {
			_, _, err = diff.ReadPage(t.Context(), rowdiff.PageRequest{Limit: 10})
			require.NoError(t, diff.Close())
		}
		require.ErrorContains(t, err, reason)
		require.NotEqual(t, failure.Internal, failure.CodeOf(err), "%v", err)
		require.Len(t, readChanges(t, history.openDiff(0, 1, "other")), 1)
	}
}

// exclusiveImage fails a read that overlaps another.
type exclusiveImage struct {
	*image
	mutex sync.Mutex
}

func (i *exclusiveImage) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	if !i.mutex.TryLock() {
		return errors.New("concurrent reads")
	}
	defer i.mutex.Unlock()
	runtime.Gosched()
	return i.image.ReadPages(ctx, firstPage, buffer)
}

func TestReadSlotsBoundConcurrentReads(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit("CREATE TABLE t AS SELECT zeroblob(9000) FROM generate_series(1, 1000)")
	diff, err := rowdiff.Open(t.Context(), nil, &exclusiveImage{image: history.images[0]}, rowdiff.Options{ReadSlots: semaphore.NewWeighted(1)})
	require.NoError(t, err)
	defer diff.Close()
	require.Len(t, readChanges(t, diff), 1000)
}

// The agent captures such files: in WAL mode, with reserved bytes, and with a module that a tenant lacks.
func TestFilesOfStockSQLite(t *testing.T) {
	t.Parallel()
	history := &database{t: t, path: filepath.Join(t.TempDir(), "stock")}
	for _, script := range []string{
		".filectrl reserve_bytes 37\nPRAGMA journal_mode=WAL; CREATE TABLE t(k PRIMARY KEY, body) WITHOUT ROWID; CREATE VIRTUAL TABLE f USING fts4(a);" +
			"INSERT INTO t SELECT value, printf('%.*c', value * 9, 'x') FROM generate_series(1, 900); VACUUM;",
		"UPDATE t SET body = body || 'y' WHERE k % 7 = 0; DELETE FROM t WHERE k > 800; INSERT INTO f VALUES ('word');",
	} {
		command := exec.CommandContext(t.Context(), "sqlite3", "-bail", history.path)
		command.Stdin = bytes.NewReader([]byte(script))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		history.commit()
	}
	require.EqualValues(t, 37, history.images[1].data[20])
	diff := history.openDiff(0, 1, "")
	require.False(t, diff.IsFullComparison())
	requireSameLines(t, formatChanges(compareBySQL(t, diff, history.images[0], history.images[1])), formatChanges(readChanges(t, diff)))
}

// The agent does not check the integrity of what it captures.
func TestCorruptPagesAndForgedCursorsNeverPanicOrLoop(t *testing.T) {
	t.Parallel()
	history, random := openDatabase(t, nil), rand.New(rand.NewPCG(1, 1))
	history.commit("PRAGMA page_size=512; CREATE TABLE a(k, v); CREATE TABLE b(k PRIMARY KEY, v) WITHOUT ROWID;" +
		"INSERT INTO a SELECT printf('%.*c', value, 'k'), zeroblob(value * 5) FROM generate_series(1, 150); INSERT INTO b SELECT * FROM a")
	history.commit("UPDATE a SET v = 1 WHERE rowid % 9 = 0; DELETE FROM b WHERE length(k) % 5 = 0")
	errorCount := 0
	for range 400 {
		corrupt := &image{data: bytes.Clone(history.images[1].data), position: history.images[1].position}
		for range 30 {
			corrupt.getPage(2 + random.Uint32N(corrupt.position.PageCount-1))[random.IntN(1<<random.IntN(10))] = byte(random.IntN(1 << (2 + random.IntN(7))))
		}
		corrupt.position.Checksum = chain.SumPages(1, corrupt.data, 512)
		pair := &database{images: []*image{history.images[0], corrupt}}
		diff, err := rowdiff.Open(t.Context(), pair.images[0], corrupt, rowdiff.Options{ChangedPages: slices.Values(pair.listChangedPages(0, 1))})
		if err == nil {
			start := &rowdiff.Cursor{TableIndex: random.IntN(2), Page: random.Uint32N(2) * random.Uint32N(400), CellIndex: random.IntN(3)}
			_, _, err = diff.ReadPage(t.Context(), rowdiff.PageRequest{Start: start, Limit: 10_000})
			require.NoError(t, diff.Close())
		}
		require.Contains(t, []failure.Code{"", failure.Conflict, failure.InvalidRequest}, failure.CodeOf(err), "%v", err)
		if failure.CodeOf(err) == failure.Conflict {
			errorCount++
		}
	}
	require.Greater(t, errorCount, 50)
}
