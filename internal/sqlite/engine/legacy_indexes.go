package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Nothing records which processor built an index with LegacyMath. So the first statement that uses such a table waits
// for a check of those indexes, once for each opening of the database and each external transaction. If they disagree
// with this processor, a reader is compiled without them, and a writer first rebuilds them in its own transaction.

// legacyCheckTimeout is long enough for the largest table, so that a statement which times out can be repeated.
const legacyCheckTimeout = 24 * time.Hour

// legacyIndexCheck is valid from txid until the next external transaction.
type legacyIndexCheck struct {
	finished chan struct{} // closed when the other fields are set
	txid     chain.Txid
	isIntact bool
	err      error
}

// legacyIndexChecker holds the latest check of a Database.
type legacyIndexChecker struct {
	mutex  sync.Mutex
	latest *legacyIndexCheck
}

// recordRebuild follows the commit txid, which has rebuilt the indexes.
func (l *legacyIndexChecker) recordRebuild(txid chain.Txid) {
	check := &legacyIndexCheck{finished: make(chan struct{}), txid: txid, isIntact: true}
	close(check.finished)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latest = check
}

func (c *legacyIndexCheck) isFinished() bool {
	select {
	case <-c.finished:
		return true
	default:
		return false
	}
}

// startLegacyIndexCheck returns the latest check, or starts one if that has failed or precedes the txid external.
func (d *Database) startLegacyIndexCheck(external chain.Txid) *legacyIndexCheck {
	checker := &d.legacyIndexes
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if check := checker.latest; check != nil && (!check.isFinished() || check.err == nil && check.txid >= external) {
		return check
	}
	check := &legacyIndexCheck{finished: make(chan struct{})}
	checker.latest = check
	go func() {
		defer close(check.finished)
		check.err = d.runLegacyIndexCheck(check)
	}()
	return check
}

func (d *Database) runLegacyIndexCheck(check *legacyIndexCheck) error {
	ctx := WithQueryTimeout(context.Background(), legacyCheckTimeout)
	session, err := d.OpenSession(ctx, true)
	if err != nil {
		return err
	}
	defer session.Close()
	session.recordSetting("ignore_check_constraints", "on")
	return session.runGuarded(ctx, EffectRead, func(ctx context.Context) (err error) {
		call := execution{session: session}
		if err := call.connect(ctx); err != nil {
			return err
		}
		check.txid = call.result.Txid
		check.isIntact, err = session.connection.verifyMathIndexes()
		return err
	})
}

// verifyMathIndexes reports whether each index that may depend on the MathVersion has exactly the entries of its rows.
func (c *connection) verifyMathIndexes() (bool, error) {
	tables, err := c.listComputedIndexes()
	if err != nil {
		return false, err
	}
	return c.verifyIndexes(tables)
}

// verifyIndexes checks tables, whose names are folded.
func (c *connection) verifyIndexes(tables map[string][]string) (bool, error) {
	for table := range tables {
		rows, err := c.queryInternal("PRAGMA main.integrity_check(" + sqlite3.Quote(table) + ")")
		if err != nil || rows[0][0] != "ok" {
			return false, ignoreEvaluationError(err)
		}
	}
	indexes, err := ListOverfullIndexes(c.queryInternal, &c.files.main, c.files.main.pageSize,
		func(table string) bool { return tables[foldName(table)] != nil })
	return err == nil && len(indexes) == 0, ignoreEvaluationError(err)
}

// ignoreEvaluationError drops the error of an expression that fails for a row. Its index is just not proved intact.
func ignoreEvaluationError(err error) error {
	if errors.Is(err, sqlite3.ERROR) {
		return nil
	}
	return err
}

// listComputedIndexes returns the indexes that may depend on the MathVersion, by the folded name of their table.
func (c *connection) listComputedIndexes() (map[string][]string, error) {
	tables, err := c.listMathTables()
	indexes := map[string][]string{}
	for _, table := range tables {
		sql := ComputedIndexesQuery + " AND t.name = " + sqlite3.Quote(table) + " COLLATE NOCASE"
		err = errors.Join(err, c.visitRows(sql, func(row []string) error {
			indexes[table] = append(indexes[table], row[0])
			return nil
		}))
	}
	return indexes, err
}

// isAccessedBy reports whether the authorizer's action, with its first two arguments, uses one of m.tables.
func (m *mathState) isAccessedBy(action sqlite3.AuthorizerActionCode, first, second string) bool {
	switch action {
	case sqlite3.AUTH_READ, sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		return m.tables[foldName(first)] || isWord(first, "pragma_foreign_key_check")
	case sqlite3.AUTH_ALTER_TABLE:
		return m.tables[foldName(second)]
	case sqlite3.AUTH_PRAGMA:
		return isWord(first, "foreign_key_check")
	default:
		return false
	}
}

// inspectBytecode sets usesMathTable if the current statement, or one of its triggers, reads a b-tree of such a table.
// The authorizer is not told of a table whose only used columns are those of USING or NATURAL JOIN.
func (e *execution) inspectBytecode() error {
	c := e.session.connection
	statement := c.current
	if statement.usesMathTable || statement.isBytecodeInspected ||
		statement.keyword == keywordPragma || statement.keyword == keywordExplain {
		return nil
	}
	isMathTree := map[string]bool{} // by root page
	err := c.visitRows("SELECT rootpage, tbl_name FROM main.sqlite_schema WHERE rootpage > 0", func(row []string) error {
		isMathTree[row[0]] = c.math.tables[foldName(row[1])]
		return nil
	})
	if err != nil {
		return err
	}
	isOpened, err := e.listOpenedRootPages()
	for rootPage := range isOpened {
		statement.usesMathTable = statement.usesMathTable || isMathTree[rootPage]
	}
	statement.isBytecodeInspected = err == nil
	return err
}

func (e *execution) getStatementText() string {
	return skipSeparators(e.statement.SQL[:len(e.statement.SQL)-len(e.tail)])
}

// listOpenedRootPages returns the b-trees of the main database that the current statement reads.
func (e *execution) listOpenedRootPages() (map[string]bool, error) {
	isOpened := map[string]bool{}
	return isOpened, e.session.connection.visitRows("EXPLAIN "+e.getStatementText(), func(instruction []string) error {
		opcode, rootPage, isMain := instruction[1], instruction[3], instruction[4] == "0"
		if (opcode == "OpenRead" || opcode == "ReopenIdx") && isMain {
			isOpened[rootPage] = true
		}
		return nil
	})
}

// guardLegacyIndexes precedes the run of the current statement, which holds the write lock if it needs that.
func (e *execution) guardLegacyIndexes(ctx context.Context) error {
	s, c := e.session, e.session.connection
	if c.math.version != LegacyMath || len(c.math.tables) == 0 {
		return nil
	}
	if e.effect == EffectRollbackTo {
		c.math.hasRebuiltIndexes = false
	}
	// DROP and REINDEX are the remedies for a failed rebuild.
	verb := findVerb(e.statement.SQL)
	if c.math.hasRebuiltIndexes || isWord(verb, "drop") || isWord(verb, "reindex") ||
		c.current.keyword == keywordVacuum || e.effect != EffectRead && e.effect != EffectWrite {
		return nil
	}
	// The schema may have changed since the compilation.
	if !c.hasOutdatedStatements {
		if err := e.inspectBytecode(); err != nil || !c.current.usesMathTable {
			return err
		}
	}
	if isIntact, err := s.awaitLegacyIndexCheck(ctx); isIntact || err != nil {
		return err
	}
	if c.files.main.transaction == nil {
		return c.hideComputedIndexes()
	}
	if err := e.beginImplicitTransaction(); err != nil {
		return err
	}
	return c.rebuildComputedIndexes()
}

// awaitLegacyIndexCheck reports whether the indexes of the pinned state are proved to agree with LegacyMath.
func (s *Session) awaitLegacyIndexCheck(ctx context.Context) (bool, error) {
	d, txid, watchdog := s.database, s.connection.files.main.txid, &s.connection.files.watchdog
	for external := d.commits.findExternal(txid); ; {
		check := d.startLegacyIndexCheck(external)
		if !check.isFinished() {
			s.releasePermit() // The check needs one.
			s.releaseCPU()
			watchdog.SetWaiting(true)
			select {
			case <-check.finished:
			case <-ctx.Done():
			}
			if watchdog.SetWaiting(false); !check.isFinished() {
				return false, ctx.Err()
			}
		}
		if check.err != nil || check.txid >= external {
			return check.isIntact && check.txid <= txid, check.err
		}
	}
}

func (c *connection) rebuildComputedIndexes() error {
	tables, err := c.listComputedIndexes()
	if err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(tables)) {
		for _, index := range tables[table] {
			_, err := c.queryInternal("REINDEX main." + sqlite3.QuoteIdentifier(index))
			if errors.Is(err, sqlite3.CONSTRAINT) {
				return newError(resultCodeNames[sqlite3.CONSTRAINT], "UNIQUE constraint failed: index %.100q was built "+
					"with other results of a math function, and its rows now conflict; drop it, or its table", index)
			} else if err != nil {
				return err
			}
		}
	}
	c.math.hasRebuiltIndexes = true
	return nil
}
