package importer

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// The kinds of messages of PRAGMA integrity_check.
var (
	indexProblemPattern = regexp.MustCompile(
		`^(row \d+ missing from index|wrong # of entries in index|non-unique entry in index|index .* stores an imprecise) `)
	constraintProblemPattern = regexp.MustCompile(`^(CHECK constraint failed in|\S+ value in) `)
)

// computedIndexesQuery lists the indexes whose content depends on how a library evaluates an expression:
// the partial ones, and those on an expression or a virtual generated column.
const computedIndexesQuery = `
	SELECT DISTINCT i.name FROM sqlite_schema t, pragma_index_list(t.name) i, pragma_index_xinfo(i.name) k
	WHERE t.type = 'table' AND t.rootpage > 0 AND (i.partial OR k.cid = -2 OR
		k.cid IN (SELECT cid FROM pragma_table_xinfo(t.name) WHERE hidden = 2))`

// checkIntegrity requires intact b-trees, and indexes that agree with their tables. It rebuilds
// computed indexes if any disagrees. A plain index that disagrees is damage, which may be in the table.
func checkIntegrity(c *connection) (changes []adminapi.ImportNote, err error) {
	problems, err := listProblems(c)
	if err == nil && len(problems) > 0 && !slices.ContainsFunc(problems, isOutsideIndexes) {
		if changes, err = rebuildComputedIndexes(c); err != nil {
			return nil, err
		}
		problems, err = listProblems(c)
	}
	switch {
	case errors.Is(err, sqlite3.ERROR):
		return nil, newRefusal("an index, constraint or generated column cannot be evaluated for a stored row (%s); "+
			"correct the row or remove the expression", getMessage(err))
	case err != nil:
		return nil, newDamageError(err)
	case len(problems) > 0:
		return nil, explainProblem(problems[0])
	}
	return changes, nil
}

func isOutsideIndexes(problem string) bool { return !indexProblemPattern.MatchString(problem) }

func listProblems(c *connection) ([]string, error) {
	messages, err := c.queryColumn("PRAGMA integrity_check")
	if err != nil || !slices.Equal(messages, []string{"ok"}) {
		return messages, err
	}
	return listPartialIndexProblems(c)
}

func rebuildComputedIndexes(c *connection) (changes []adminapi.ImportNote, err error) {
	names, err := c.queryColumn(computedIndexesQuery)
	if err != nil {
		return nil, newDamageError(err)
	}
	for _, name := range names {
		if err := c.Exec("REINDEX main." + sqlite3.QuoteIdentifier(name)); err != nil {
			return nil, newRefusal("the expression of index %q has other values here than in the program that wrote it, "+
				"and the index cannot be rebuilt (%s); drop it or correct the rows", name, getMessage(err))
		}
		changes = append(changes, newNote("index_rebuilt",
			"index %q is rebuilt, because an indexed expression has other values here than in the file", name))
	}
	return changes, nil
}

func explainProblem(problem string) error {
	switch {
	case strings.Contains(problem, "error code="+strconv.Itoa(int(sqlite3.IOERR_DATA))):
		return newChecksumError()
	case constraintProblemPattern.MatchString(problem):
		return newRefusal("a stored row violates a constraint (%s); correct the row or remove the constraint", problem)
	case indexProblemPattern.MatchString(problem):
		return newRefusal("an index disagrees with its table (%s); check the rows, then run REINDEX on a copy", problem)
	case strings.Contains(problem, "FTS5"):
		return newRefusal("an FTS5 index disagrees with its table (%s); run its 'rebuild' command on a copy", problem)
	}
	// SQLite precedes the first b-tree problem with a heading.
	problem, _, _ = strings.Cut(strings.TrimPrefix(problem, "*** in database main ***\n"), "\n")
	return newDamageError(errors.New("integrity_check reports: " + problem))
}
