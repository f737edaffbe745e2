package rowdiff_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random tests")
	seedCount = flag.Uint64("seed-count", 16, "the number of seeds of the random tests")
)

// A history with pages of largePageSize takes about 1 GB of memory, so largeHistoryMutex admits one at a time.
const largePageSize = 16 << 10

var largeHistoryMutex sync.Mutex

// forEachRandomPair calls check for pairs of states of a random history: adjacent, distant and reversed ones.
func forEachRandomPair(t *testing.T, check func(t *testing.T, history *database, fromIndex, toIndex int)) {
	const transactionCount, pairCount = 60, 16
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, history := rand.New(rand.NewPCG(seed, 2)), openDatabase(t, nil)
			pageSize := 512 << min(random.IntN(8), random.IntN(10))
			if pageSize >= largePageSize {
				largeHistoryMutex.Lock()
				defer largeHistoryMutex.Unlock()
			}
			defer func() { history.images = nil }()
			history.commit(fmt.Sprintf("PRAGMA page_size=%d; PRAGMA auto_vacuum=%d; PRAGMA encoding='%s'; PRAGMA secure_delete=%d; CREATE TABLE initial(a)",
				pageSize, random.IntN(3), []string{"UTF-8", "UTF-8", "UTF-16le", "UTF-16be"}[random.IntN(4)], random.IntN(2)))
			nextTransaction := sqlgen.NewRich(seed, sqlgen.RichOptions{}).NextTransaction
			if seed%4 == 3 {
				nextTransaction = sqlgen.New(seed).NextTransaction
			}
			for range transactionCount {
				history.commit(nextTransaction()...)
			}
			for range pairCount {
				toIndex := 1 + random.IntN(transactionCount)
				fromIndex := max(toIndex-[]int{1, 1, 3, 8, 30}[random.IntN(5)], 0)
				if random.IntN(4) == 0 {
					fromIndex, toIndex = toIndex, fromIndex
				}
				t.Run(fmt.Sprint(fromIndex, "_to_", toIndex), func(t *testing.T) {
					check(t, &database{t: t, images: history.images}, fromIndex, toIndex)
				})
			}
		})
	}
}

func TestRandomDiffsEqualASQLComparison(t *testing.T) {
	t.Parallel()
	forEachRandomPair(t, func(t *testing.T, history *database, fromIndex, toIndex int) {
		diff := history.openDiff(fromIndex, toIndex, "")
		require.False(t, diff.IsFullComparison())
		changes := formatChanges(readChanges(t, diff))
		requireSameLines(t, formatChanges(compareBySQL(t, diff, history.images[fromIndex], history.images[toIndex])), changes)

		options := rowdiff.Options{ComputesVirtualColumns: true, ChangedPages: slices.Values(history.listChangedPages(fromIndex, toIndex))}
		for _, options := range []rowdiff.Options{options, options.WithOnlyScans(), {ComputesVirtualColumns: true}} {
			other, err := rowdiff.Open(t.Context(), history.images[fromIndex], history.images[toIndex], options)
			require.NoError(t, err)
			requireSameLines(t, changes, formatChanges(readInPages(t, other, 1+len(changes)/9)))
			require.NoError(t, other.Close())
		}
	})
}

func requireSameLines(t *testing.T, expected, actual []string) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		require.Equal(t, expected[index], actual[index], "line %d", index)
	}
	require.Equal(t, expected[min(len(expected), len(actual)):], actual[min(len(expected), len(actual)):])
}

// readInPages resumes from a cursor after pageSize changes, and after each report of progress that has moved it.
func readInPages(t *testing.T, diff *rowdiff.Diff, pageSize int) (changes []rowdiff.Change) {
	for cursor, isComplete := (rowdiff.Cursor{}), false; !isComplete; {
		start, changeCount := cursor, 0
		isComplete = true
		require.NoError(t, diff.VisitChanges(t.Context(), start, pageSize, func(change *rowdiff.Change, next rowdiff.Cursor) bool {
			if cursor = next; change != nil {
				changes, changeCount = append(changes, *change), changeCount+1
			}
			isComplete = changeCount < pageSize && (change != nil || next == start)
			return isComplete
		}))
	}
	return changes
}

// compareBySQL reads every row of both states with SQLite. It takes only the matching of tables and columns from diff.
func compareBySQL(t *testing.T, diff *rowdiff.Diff, from, to *image) (changes []rowdiff.Change) {
	before, after := openDatabase(t, from.data), openDatabase(t, to.data)
	defer before.remove()
	defer after.remove()
	var beforeNames, afterNames []string
	for _, pair := range diff.ListTables() {
		beforeRows, afterRows := before.readKeyedRows(pair.Before), after.readKeyedRows(pair.After)
		for _, row := range joinRows(t, pair.GetLatest(), beforeRows, afterRows) {
			change := rowdiff.Change{Table: pair, Operation: rowdiff.Update, Key: row[0].key, Before: row[0].values, After: row[1].values}
			switch {
			case change.Before == nil:
				change.Operation, change.Key = rowdiff.Insert, row[1].key
			case change.After == nil:
				change.Operation = rowdiff.Delete
			case areRowsEqual(pair, change.Before, change.After):
				continue
			}
			changes = append(changes, change)
		}
		if pair.Before != nil {
			beforeNames = append(beforeNames, pair.Before.Name)
		}
		if pair.After != nil {
			afterNames = append(afterNames, pair.After.Name)
		}
	}
	require.ElementsMatch(t, before.listNames("type = 'table' AND rootpage > 0"), beforeNames)
	require.ElementsMatch(t, after.listNames("type = 'table' AND rootpage > 0"), afterNames)
	return changes
}

func (d *database) listNames(condition string) (names []string) {
	for _, row := range d.queryRows("SELECT name FROM sqlite_schema WHERE " + condition + " ORDER BY name") {
		names = append(names, string(row[0].Bytes))
	}
	return names
}

type keyedRow struct {
	key, values []engine.Value
	encoding    string
}

func (d *database) readKeyedRows(table *rowdiff.Table) (rows []keyedRow) {
	if table == nil {
		return nil
	}
	selection, encoding := "", string(d.queryRows("PRAGMA encoding")[0][0].Bytes)
	for _, column := range table.Key {
		selection += rowdiff.QuoteIdentifier(column.Name) + ", "
	}
	for _, row := range d.queryRows("SELECT " + selection + "* FROM " + rowdiff.QuoteIdentifier(table.Name)) {
		rows = append(rows, keyedRow{key: row[:len(table.Key)], values: row[len(table.Key):], encoding: encoding})
	}
	return rows
}

// joinRows has SQLite order the keys of both states, and pair the equal ones.
func joinRows(t *testing.T, table *rowdiff.Table, before, after []keyedRow) (joined [][2]keyedRow) {
	rows := slices.Concat(before, after)
	if len(rows) == 0 {
		return nil
	}
	var columns, order []string
	for index, column := range table.Key {
		columns = append(columns, fmt.Sprintf("c%d COLLATE %s", index, column.Collation))
		order = append(order, fmt.Sprint("c", index, map[bool]string{true: " DESC"}[column.IsDescending]))
	}
	scratch := openDatabase(t, nil)
	defer scratch.remove()
	require.NoError(t, scratch.Exec("PRAGMA encoding='"+rows[0].encoding+"'; BEGIN; CREATE TABLE keys("+strings.Join(columns, ",")+")"))
	insert, _, err := scratch.Prepare("INSERT INTO keys VALUES (?" + strings.Repeat(", ?", len(columns)-1) + ")")
	require.NoError(t, err)
	for _, row := range rows {
		for index, value := range row.key {
			switch value.Type {
			case engine.Integer:
				err = insert.BindInt64(index+1, value.Integer)
			case engine.Float:
				err = insert.BindFloat(index+1, value.Float)
			case engine.Text:
				err = insert.BindText(index+1, string(value.Bytes))
			default:
				err = insert.BindBlob(index+1, value.Bytes)
			}
			require.NoError(t, err)
		}
		require.NoError(t, insert.Exec())
	}
	require.NoError(t, insert.Close())
	for _, ranked := range scratch.queryRows("SELECT rowid - 1, dense_rank() OVER (ORDER BY " + strings.Join(order, ",") + ") FROM keys ORDER BY 2") {
		index, side := int(ranked[0].Integer), 0
		if int(ranked[1].Integer) > len(joined) {
			joined = append(joined, [2]keyedRow{})
		}
		if index >= len(before) {
			side = 1
		}
		joined[len(joined)-1][side] = rows[index]
	}
	return joined
}

func areRowsEqual(pair *rowdiff.TablePair, before, after []engine.Value) bool {
	var beforeValues, afterValues []engine.Value
	for index, column := range pair.After.Columns {
		if former := column.Default; !column.IsVirtual {
			if pair.BeforeColumns[index] >= 0 {
				former = before[pair.BeforeColumns[index]]
			}
			beforeValues, afterValues = append(beforeValues, former), append(afterValues, after[index])
		}
	}
	for index, column := range pair.Before.Columns {
		if !column.IsVirtual && !slices.Contains(pair.BeforeColumns, index) {
			beforeValues, afterValues = append(beforeValues, before[index]), append(afterValues, column.Default)
		}
	}
	return formatValues(beforeValues) == formatValues(afterValues)
}
