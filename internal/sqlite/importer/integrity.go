package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const maxProblemCount = 100

// The kinds of messages of PRAGMA integrity_check.
var (
	indexProblemPattern = regexp.MustCompile(
		`^(row \d+ missing from index|wrong # of entries in index|non-unique entry in index|index .* stores an imprecise) `)
	constraintProblemPattern = regexp.MustCompile(`^(CHECK constraint failed in|\S+ value in) `)
)

// checkIntegrity requires intact b-trees, and indexes that agree with their tables. It rebuilds
// computed indexes if any disagrees. A plain index that disagrees is damage, which may be in the table.
func checkIntegrity(c *connection, report *adminapi.ImportReport) error {
	problems, violations, err := listProblems(c)
	if err == nil && len(problems) > 0 && !slices.ContainsFunc(problems, isOutsideIndexes) {
		changes, rebuildErr := rebuildComputedIndexes(c)
		if rebuildErr != nil {
			return rebuildErr
		}
		report.Changes = append(report.Changes, changes...)
		problems, violations, err = listProblems(c)
	}
	switch {
	case errors.Is(err, sqlite3.ERROR):
		return newRefusal("an index, constraint or generated column cannot be evaluated for a stored row (%s); "+
			"correct the row or remove the expression", getMessage(err))
	case err != nil:
		return newDamageError(err)
	case len(problems) > 0:
		return explainProblem(problems[0])
	}
	for _, violation := range violations {
		report.Differences = append(report.Differences, newNote("constraint_violations",
			"stored rows violate a constraint (%s); they are kept, but no more can be added", violation))
	}
	return nil
}

func isOutsideIndexes(problem string) bool { return !indexProblemPattern.MatchString(problem) }

// listProblems separates damage from the constraints that stored rows violate.
func listProblems(c *connection) (problems, violations []string, err error) {
	problems, violations, err = runFastChecks(c)
	if err != nil || len(problems) > 0 {
		// The whole check gives the same diagnosis, whichever indexes were proved.
		problems, violations, err = runCheck(c, "integrity_check")
	}
	if err != nil || len(problems) > 0 {
		return problems, violations, err
	}
	header, err := readPrefix(c.file)
	if err != nil {
		return nil, nil, err
	}
	indexes, err := engine.ListOverfullIndexes(
		c.queryRows, c.file, chain.DecodePageSize(header), func(string) bool { return true })
	for _, name := range indexes {
		problems = append(problems, "wrong # of entries in index "+name)
	}
	return problems, violations, err
}

// runFastChecks finds a problem if PRAGMA integrity_check would.
func runFastChecks(c *connection) (problems, violations []string, err error) {
	proofs, err := planIndexProofs(c)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(c.GetInterrupt())
	waitForProofs := parallel.Start(func() (struct{}, error) { return struct{}{}, runIndexProofs(ctx, c, proofs) })
	defer func() {
		cancel()
		_, _ = waitForProofs() // They must not outlast the file.
	}()
	if problems, violations, err = runCheck(c, "quick_check"); err != nil || len(problems) > 0 {
		return problems, violations, err
	}
	if len(violations) > 0 {
		// The proof lets NULL repeat in a unique index, which SQLite does not if the column is NOT NULL.
		return runCheck(c, "integrity_check")
	}
	_, err = waitForProofs()
	for _, proof := range proofs {
		if err != nil || len(problems) > 0 {
			break
		}
		if !proof.isProved() {
			problems, violations, err = readMessages(c, "integrity_check("+sqlite3.Quote(proof.name)+")")
			// The check of one table takes no limit of messages, so violations may have hidden damage.
			if len(violations) > 0 {
				return runCheck(c, "integrity_check")
			}
		}
	}
	return problems, violations, err
}

// runCheck runs the pragma name on the whole database.
func runCheck(c *connection, name string) (problems, violations []string, err error) {
	problems, violations, err = readMessages(c, fmt.Sprintf("%s(%d)", name, maxProblemCount))
	if err == nil && len(problems) == 0 && len(violations) > 0 {
		// Each violating row counts towards the limit, so they may have hidden damage.
		return readMessages(c, fmt.Sprintf("%s(%d)", name, math.MaxInt32))
	}
	return problems, violations, err
}

func readMessages(c *connection, pragma string) (problems, violations []string, err error) {
	statement, _, err := c.Prepare("PRAGMA " + pragma)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = statement.Close() }() // It repeats the error of Step.
	for len(problems) < maxProblemCount && statement.Step() {
		switch message := statement.ColumnText(0); {
		case message == "ok", slices.Contains(violations, message):
		case constraintProblemPattern.MatchString(message):
			violations = append(violations, message)
		default:
			problems = append(problems, message)
		}
	}
	return problems, violations, statement.Err()
}

func rebuildComputedIndexes(c *connection) (changes []adminapi.ImportNote, err error) {
	names, err := c.queryColumn(engine.ComputedIndexesQuery)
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
