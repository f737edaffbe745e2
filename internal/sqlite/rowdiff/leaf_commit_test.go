package rowdiff_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
)

func describeChange(change rowdiff.Change) string {
	return fmt.Sprint(change.Table.Name, change.Operation, change.Key, change.Before, change.After)
}

func TestLeafComparerEqualsTheDiff(t *testing.T) {
	t.Parallel()
	var leafCommitCount, otherCommitCount atomic.Int64
	runSeed := func(t *testing.T, seed uint64) {
		d, random := openDatabase(t, nil), rand.New(rand.NewPCG(seed, 0))
		generator := sqlgen.NewRich(seed, sqlgen.RichOptions{OmitsVirtualTables: true})
		d.commit(fmt.Sprint("PRAGMA page_size=", 512<<random.IntN(4)), "CREATE TABLE first(a)")
		for range 30 {
			d.commit(generator.NextTransaction()...)
			d.images = d.images[len(d.images)-1:]
		}
		names := d.queryRows("SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE 'rich_table%'")
		var comparer *rowdiff.LeafComparer
		for range 100 {
			name := string(names[random.IntN(len(names))][0].Bytes)
			row := fmt.Sprintf(" WHERE id = (SELECT min(id) FROM %s WHERE id > %d)", name, random.IntN(1000))
			d.commit([]string{
				"UPDATE " + name + " SET tail = tail + 1" + row, "DELETE FROM " + name + row, "UPDATE OR IGNORE " + name + " SET code = code + 1" + row,
				"INSERT OR IGNORE INTO " + name + "(k, id, payload) SELECT -id, id + 1, x'00' FROM " + name + row,
			}[random.IntN(4)])
			d.images = d.images[len(d.images)-2:]
			diff, err := rowdiff.Open(t.Context(), d.images[0], d.images[1], rowdiff.Options{})
			require.NoError(t, err)
			var expected, actual []string
			for change, err := range diff.ReadChanges(t.Context()) {
				require.NoError(t, err)
				expected = append(expected, describeChange(change))
			}
			require.NoError(t, diff.Close())
			var pages []rowdiff.PageChange
			for _, number := range d.listChangedPages(0, 1) {
				if number <= d.images[0].position.PageCount {
					pages = append(pages, rowdiff.PageChange{Number: number, Before: d.images[0].getPage(number), After: d.images[1].getPage(number)})
				}
			}
			var changes [][]rowdiff.Change
			var isComplete bool
			if comparer != nil {
				changes, isComplete, err = comparer.CompareCommit(t.Context(), d.images[1], pages)
				require.NoError(t, err)
			}
			if !isComplete {
				otherCommitCount.Add(1)
				comparer = diff.NewLeafComparer(diff.ListTables())
				continue
			}
			for _, change := range slices.Concat(changes...) {
				actual = append(actual, describeChange(change))
			}
			require.ElementsMatch(t, expected, actual, "seed %d", seed)
			if slices.ContainsFunc(actual, func(change string) bool { return strings.HasPrefix(change, "rich_table") }) {
				leafCommitCount.Add(1)
			}
		}
	}
	t.Cleanup(func() { // It follows the subtests.
		require.Greater(t, leafCommitCount.Load(), int64(200))
		require.Greater(t, otherCommitCount.Load(), int64(50))
	})
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}
