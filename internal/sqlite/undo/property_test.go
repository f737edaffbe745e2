package undo_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
)

var seedCount = flag.Int("undo.seeds", 12, "the number of seeds of each property test")

// rowSet has the text of each row of a database by its table and key, as SQL reads it.
type rowSet map[string]string

// readRows identifies each of rows by its declared primary key, or else by its rowid. byRowID prefers the rowid.
func (d *tenant) readRows() (rows, byRowID rowSet) {
	rows, byRowID = rowSet{}, rowSet{}
	for _, table := range d.queryRows(`SELECT name, wr, type FROM pragma_table_list WHERE schema = 'main' AND type IN ('table', 'virtual')
		AND name NOT LIKE 'sqlite%' AND name NOT IN ('external', 'contentless', 'partial') AND name NOT LIKE '%note_search'`) {
		name := strings.Trim(table[0], "'")
		key := d.queryNames("SELECT name FROM pragma_table_info(" + table[0] + ") WHERE pk ORDER BY pk")
		if len(key) == 0 {
			key = []string{"rowid"}
		}
		rowID := key
		if table[1] == "0" {
			rowID = []string{"rowid"}
		}
		for _, row := range d.queryRows("SELECT " + strings.Join(slices.Concat(key, rowID), ", ") + ", * FROM " + name) {
			values := strings.Join(row[len(key)+len(rowID):], " ")
			rows[name+" "+strings.Join(row[:len(key)], " ")] = values
			byRowID[name+" "+strings.Join(row[len(key):][:len(rowID)], " ")] = values
		}
	}
	return rows, byRowID
}

// listChanges returns the rows of to that differ, with an empty text for a deleted one.
func listChanges(from, to rowSet) rowSet {
	changes := rowSet{}
	for _, rows := range []rowSet{from, to} {
		for key := range rows {
			if from[key] != to[key] {
				changes[key] = to[key]
			}
		}
	}
	return changes
}

// randomHistory is a tenant with the rows of each txid.
type randomHistory struct {
	*tenant
	random       *rand.Rand
	generator    *sqlgen.RichGenerator
	rows, rowIDs []rowSet
	// rewrites has the rows that rewriteRandomly has written after each txid.
	rewrites map[chain.Txid]rowSet
	// lastGeneratedTxid is the latest txid that a generated transaction has made or followed. The rows that it rewrites are unknown.
	lastGeneratedTxid chain.Txid
	// lastRebuildTxid is the latest commit that has copied a table under another name.
	lastRebuildTxid chain.Txid
}

func newRandomHistory(t *testing.T, seed uint64, options sqlgen.RichOptions) *randomHistory {
	random := rand.New(rand.NewPCG(seed, 2))
	h := &randomHistory{
		tenant: openTenant(t, enginetest.Options{PageSize: 1024 << random.IntN(3), AutoVacuum: random.IntN(3)}),
		random: random, generator: sqlgen.NewRich(seed, options), rewrites: map[chain.Txid]rowSet{},
	}
	h.recordRows()
	h.commit(notesSchema)
	h.recordRows()
	return h
}

func (h *randomHistory) recordRows() {
	if len(h.rows) < len(h.images) {
		rows, byRowID := h.readRows()
		h.rows, h.rowIDs = append(h.rows, rows), append(h.rowIDs, byRowID)
	}
}

func (h *randomHistory) commitRandomly() {
	defer func() {
		h.recordRows()
		h.lastGeneratedTxid = chain.Txid(len(h.images) - 1)
	}()
	if h.random.IntN(3) > 0 {
		h.run(h.generator.NextTransaction()...)
		return
	}
	first := h.random.IntN(60)
	selection := fmt.Sprintf(" WHERE id BETWEEN %d AND %d", first, first+h.random.IntN(15))
	h.commit([]string{
		fmt.Sprintf("WITH RECURSIVE keys(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM keys LIMIT 12) INSERT INTO notes(id, body, x, slug) "+
			"SELECT id, 'w' || (id %% 3), id, id FROM keys WHERE id NOT IN (SELECT id FROM notes) AND id NOT IN (SELECT slug FROM notes)", first),
		fmt.Sprintf("UPDATE notes SET body = 'w%d'", h.random.IntN(3)) + selection,
		fmt.Sprintf("UPDATE notes SET x = x + %d", 1+h.random.IntN(1000)) + selection,
		"UPDATE notes SET views = 1 - views" + selection,
		"DELETE FROM notes" + selection,
		"UPDATE notes SET slug = -1 - slug" + selection + "; UPDATE notes SET slug = -1 - slug, x = x + 1000 WHERE slug = -1; " +
			"UPDATE notes SET slug = next FROM (SELECT id AS other, -1 - coalesce(lead(slug) OVER (ORDER BY id), first_value(slug) OVER (ORDER BY id)) AS next " +
			"FROM notes WHERE slug < 0) WHERE id = other",
	}[h.random.IntN(6)])
}

// rewriteRandomly gives some rows of a generated table the values that they have.
func (h *randomHistory) rewriteRandomly() {
	names := h.queryNames("SELECT name FROM pragma_table_list WHERE type = 'table' AND name LIKE 'rich_table%' ORDER BY name")
	if len(names) == 0 {
		return
	}
	name, txid := names[h.random.IntN(len(names))], chain.Txid(len(h.images)-1)
	columns := h.queryNames("SELECT name FROM pragma_table_info('" + name + "')")
	key := append(h.queryNames("SELECT name FROM pragma_table_info('"+name+"') WHERE pk ORDER BY pk"), "rowid")
	key = key[:max(len(key)-1, 1)]
	if h.rewrites[txid] == nil {
		h.rewrites[txid] = rowSet{}
	}
	for _, row := range h.queryRows(fmt.Sprintf("UPDATE %s SET %s = %[2]s WHERE id %% 7 = %d RETURNING %s",
		name, columns[h.random.IntN(len(columns))], h.random.IntN(7), strings.Join(key, ", "))) {
		h.rewrites[txid][name+" "+strings.Join(row, " ")] = ""
	}
	h.recordState()
	h.recordRows()
}

// listLaterChanges returns the last image of each row that the commits after txid have written.
func listLaterChanges(states []rowSet, txid chain.Txid) rowSet {
	changes := rowSet{}
	for index := int(txid); index+1 < len(states); index++ {
		maps.Copy(changes, listChanges(states[index], states[index+1]))
	}
	return changes
}

func hasCommonKey(a, b rowSet) bool {
	for key := range a {
		if _, found := b[key]; found {
			return true
		}
	}
	return false
}

func (h *randomHistory) drawRange() (first, last chain.Txid) {
	lastTxid := len(h.images) - 1
	last = chain.Txid(max(lastTxid-h.random.IntN(6), 1))
	return last - min(last-1, chain.Txid(h.random.IntN(2)*h.random.IntN(3))), last
}

func (h *randomHistory) requireExplainedRefusal(err error) {
	require.Equal(h.t, failure.Conflict, failure.CodeOf(err), "%v", err)
	require.Regexp(h.t, "a revert undoes only row changes|cannot be reverted, because (txid|it has)|conflicting rows", err.Error())
}

type revertCounters struct{ exactCount, skippedCount, rewrittenCount atomic.Int64 }

func (h *randomHistory) checkRevert(counters *revertCounters) {
	first, last := h.drawRange()
	current, reverted, later := h.rows[len(h.rows)-1], listChanges(h.rows[last], h.rows[first-1]), listLaterChanges(h.rows, last)
	hasOverlap := hasCommonKey(reverted, later) || hasCommonKey(listChanges(h.rowIDs[last], h.rowIDs[first-1]), listLaterChanges(h.rowIDs, last))
	rewritten := rowSet{}
	for txid, rows := range h.rewrites {
		if txid >= last {
			maps.Copy(rewritten, rows)
		}
	}
	report, err := h.revertRange(first, last, failOnConflict)
	if report.ConflictCount > 0 {
		require.Error(h.t, err)
		expectedReport := report
		report, err = h.revertRange(first, last, skipConflicts)
		require.Equal(h.t, expectedReport, report)
	}
	if err != nil {
		h.requireExplainedRefusal(err)
		return
	}
	h.recordRows()
	h.checkIntegrity()
	h.checkNotes()
	actual := h.rows[len(h.rows)-1]
	require.False(h.t, hasCommonKey(listChanges(current, actual), rewritten), "txids %d to %d", first, last)
	if hasCommonKey(reverted, rewritten) {
		counters.rewrittenCount.Add(1)
	}
	if report.ConflictCount == 0 {
		expected := maps.Clone(h.rows[first-1])
		maps.Copy(expected, later)
		require.Empty(h.t, listChanges(actual, expected), "txids %d to %d", first, last)
		counters.exactCount.Add(min(int64(len(reverted)), 1))
		return
	}
	counters.skippedCount.Add(1)
	for key, row := range listChanges(current, actual) {
		if !strings.HasPrefix(key, "stored ") && !strings.HasPrefix(key, "spatial ") {
			require.Contains(h.t, reverted, key)
			require.NotContains(h.t, later, key)
			require.Equal(h.t, reverted[key], row, key)
		}
	}
	for _, conflict := range report.Conflicts {
		isConstraint := conflict.Reason == adminapi.ConflictConstraint || conflict.Reason == adminapi.ConflictForeignKey
		mayBeRewritten := conflict.Reason == adminapi.ConflictRewritten && (hasCommonKey(reverted, rewritten) || h.lastGeneratedTxid >= last)
		isRebuilt := conflict.Reason == adminapi.ConflictUnverified && h.lastRebuildTxid > last
		require.True(h.t, isConstraint || hasOverlap || mayBeRewritten || isRebuilt, "%s %s: %s", conflict.Table, conflict.Key, conflict.Reason)
	}
}

// seedSlots bounds the seeds that run at once, since each keeps an image of every txid.
var seedSlots = make(chan struct{}, 4)

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				seedSlots <- struct{}{}
				t.Cleanup(func() { <-seedSlots })
				run(t, seed)
			})
		}
	})
}

func TestRevertEqualsReplayWithoutTheCommit(t *testing.T) {
	t.Parallel()
	var counters revertCounters
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := newRandomHistory(t, seed, sqlgen.RichOptions{OmitsAlterations: true})
		for range 25 {
			for range 1 + h.random.IntN(4) {
				if h.commitRandomly(); h.random.IntN(4) == 0 {
					h.rewriteRandomly()
				}
			}
			h.checkRevert(&counters)
		}
	})
	t.Logf("%d reverts changed rows without a conflict, and %d skipped conflicts", counters.exactCount.Load(), counters.skippedCount.Load())
	require.Greater(t, counters.exactCount.Load(), int64(*seedCount))
	require.Greater(t, counters.skippedCount.Load(), int64(*seedCount))
	require.Positive(t, counters.rewrittenCount.Load())
}

// TestRevertFollowsPrimaryKeysAcrossHiddenRowIDs has commits that give the rowids of a table to other rows.
func TestRevertFollowsPrimaryKeysAcrossHiddenRowIDs(t *testing.T) {
	t.Parallel()
	var counters revertCounters
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := newRandomHistory(t, seed, sqlgen.RichOptions{})
		h.commit(`CREATE TABLE "tags"(name TEXT PRIMARY KEY, version)`)
		h.recordRows()
		for round := range 20 {
			for index := range 1 + h.random.IntN(4) {
				name, version := h.random.IntN(8), round*4+index
				reload := "DELETE FROM tags"
				for _, inserted := range h.random.Perm(8)[:5] {
					reload += fmt.Sprintf("; INSERT INTO tags VALUES (%d, %d)", inserted, version)
				}
				sql := []string{
					reload, fmt.Sprintf("REPLACE INTO tags VALUES (%d, %d)", name, version), fmt.Sprintf("DELETE FROM tags WHERE name = %d", name),
					fmt.Sprintf("UPDATE tags SET version = %d WHERE name = %d", version, name),
					fmt.Sprintf("UPDATE OR IGNORE tags SET name = %d WHERE name = %d", h.random.IntN(8), name),
					"CREATE TABLE copy(name TEXT PRIMARY KEY, version); INSERT INTO copy SELECT name, version FROM tags ORDER BY name % 3, name; " +
						"DROP TABLE tags; ALTER TABLE copy RENAME TO tags",
				}[h.random.IntN(6)]
				if txid := h.commit(sql); strings.HasPrefix(sql, "CREATE") {
					h.lastRebuildTxid = txid
				}
				h.recordRows()
				h.lastGeneratedTxid = chain.Txid(len(h.images) - 1)
			}
			h.checkRevert(&counters)
		}
	})
	require.Greater(t, min(counters.exactCount.Load(), counters.skippedCount.Load()), int64(*seedCount))
}

func TestRevertAcrossAlterationsKeepsConstraintsOrIsRefused(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := newRandomHistory(t, seed, sqlgen.RichOptions{})
		for range 20 {
			for range 1 + h.random.IntN(4) {
				h.commitRandomly()
			}
			first, last := h.drawRange()
			request := adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, MergeColumns: h.random.IntN(2) == 0, ValuesOnly: h.random.IntN(3) == 0}
			if _, err := h.revertRange(first, last, request); err != nil {
				require.Regexp(t, "a revert undoes only row changes|cannot be reverted, because", err.Error())
			}
			h.recordRows()
			h.checkIntegrity()
			h.checkNotes()
		}
	})
}

func TestRestoredTableEqualsThePastOne(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := newRandomHistory(t, seed, sqlgen.RichOptions{})
		describe := func(name string) string {
			return h.query("SELECT type, name, sql FROM sqlite_schema WHERE tbl_name = '" + name + "' ORDER BY name")
		}
		for range 25 {
			h.commitRandomly()
		}
		txid, definitions := len(h.images)-1, map[string]string{}
		names := h.queryNames("SELECT name FROM pragma_table_list WHERE type IN ('table', 'virtual') AND name LIKE 'rich%' OR name = 'notes' ORDER BY name")
		for _, name := range names {
			definitions[name] = describe(name)
		}
		for range 15 {
			h.commitRandomly()
		}
		selectTable := func(rows rowSet, name string) rowSet {
			selected := rowSet{}
			for key, row := range rows {
				if rest, found := strings.CutPrefix(key, name+" "); found {
					selected[rest] = row
				}
			}
			return selected
		}
		_, current := h.readRows()
		for _, name := range names {
			previous := current
			request := adminapi.RestoreTableRequest{Table: name, Replace: true, AllowOrphans: true, DryRun: true}
			preview, err := h.restoreTable(chain.Txid(txid), request)
			require.NoError(t, err, name)
			request.DryRun = false
			report, err := h.restoreTable(chain.Txid(txid), request)
			require.NoError(t, err, name)
			require.Equal(t, report, preview)
			_, current = h.readRows()
			require.Empty(t, listChanges(selectTable(current, name), selectTable(h.rowIDs[txid], name)), name)
			if len(selectTable(previous, name)) > 0 { // A renamed table keeps the names of its indexes.
				require.Equal(t, definitions[name], describe(name))
			}
		}
		for _, name := range names {
			_, err := h.restoreTable(chain.Txid(txid), adminapi.RestoreTableRequest{Table: name, NewName: "copy_" + name})
			require.NoError(t, err, name)
			_, current = h.readRows()
			require.Empty(t, listChanges(selectTable(current, "copy_"+name), selectTable(h.rowIDs[txid], name)), name)
		}
		require.Equal(t, "'ok'", h.query("PRAGMA integrity_check"))
		h.checkNotes()
	})
}
