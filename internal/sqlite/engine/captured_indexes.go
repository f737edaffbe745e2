package engine

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// An application may have replaced a built-in collation or function, so an index of a captured state may disagree with
// this engine. Such a state changes with every commit, and a check costs more than a scan. So a statement runs without
// those indexes. One that cannot do so first checks their table, and is refused if that fails.

// CollatedIndexesQuery lists the indexes whose order depends on a collation. Applications replace NOCASE to compare Unicode.
const CollatedIndexesQuery = `
	SELECT i.name FROM main.sqlite_schema t, builtin.pragma_index_list(t.name, 'main') i,
		builtin.pragma_index_xinfo(i.name, 'main') k
	WHERE t.type = 'table' AND t.rootpage > 0 AND k.key AND k.coll <> 'BINARY' COLLATE NOCASE`

// dependentIndexesQuery has no root page for the primary key of a WITHOUT ROWID table.
const dependentIndexesQuery = `
	SELECT t.name, i.name, i."unique", s.rootpage FROM main.sqlite_schema t, builtin.pragma_index_list(t.name, 'main') i
		LEFT JOIN main.sqlite_schema s ON s.type = 'index' AND s.name = i.name
	WHERE t.type = 'table' AND t.rootpage > 0 AND i.name IN (` + ComputedIndexesQuery + " UNION " + CollatedIndexesQuery + ")"

// These patterns match a folded statement with its views. A match in a name or a literal only costs time.
var (
	// The planner removes a DISTINCT or an outer join because of a unique index, which it then does not open.
	uniquenessPattern = regexp.MustCompile(`distinct|join`)
	// These would fail, or report a missing index, if it were hidden.
	visibleIndexPattern = regexp.MustCompile(`indexed\s+by|pragma_|foreign_key_check`)
	quotePattern        = regexp.MustCompile("[\"'`]")
)

// dependentTable is a table with indexes whose content depends on a collation or an expression.
type dependentTable struct {
	indexes []string
	// rootPages are those of indexes, or of every b-tree of the table if hasDependentKey is set.
	rootPages []string
	// hasDependentKey is set if one of indexes is the table itself, and so cannot be hidden.
	hasUniqueIndex, hasDependentKey bool
}

// capturedSchema is what guardCapturedIndexes needs of a schema. Its names and SQL are folded.
type capturedSchema struct {
	tables map[string]*dependentTable
	views  map[string]string
}

func (c *connection) loadCapturedSchema() error {
	schema := &capturedSchema{tables: map[string]*dependentTable{}, views: map[string]string{}}
	err := c.visitRows(dependentIndexesQuery, func(row []string) error {
		name, index, isUnique, rootPage := foldName(row[0]), row[1], row[2] == "1", row[3]
		table := schema.tables[name]
		if table == nil {
			table = &dependentTable{}
			schema.tables[name] = table
		}
		table.indexes, table.rootPages = append(table.indexes, index), append(table.rootPages, rootPage)
		table.hasUniqueIndex, table.hasDependentKey = table.hasUniqueIndex || isUnique, table.hasDependentKey || rootPage == ""
		return nil
	})
	if err == nil && len(schema.tables) > 0 {
		err = c.visitRows("SELECT type, tbl_name, rootpage, sql FROM main.sqlite_schema", func(row []string) error {
			if name := foldName(row[1]); row[0] == "view" {
				schema.views[name] = foldName(row[3])
			} else if table := schema.tables[name]; table != nil && table.hasDependentKey {
				table.rootPages = append(table.rootPages, row[2])
			}
			return nil
		})
	}
	if err == nil {
		c.capturedSchema = schema
	}
	return err
}

func containsName(sql, name string) bool {
	return strings.Contains(sql, quotePattern.ReplaceAllString(name, ""))
}

// expandViews returns sql, folded and without quotes, followed by each view that it may use.
func (s *capturedSchema) expandViews(sql string) string {
	text, unused := quotePattern.ReplaceAllString(foldName(sql), ""), maps.Clone(s.views)
	for previousCount := -1; previousCount != len(unused); {
		previousCount = len(unused)
		for name, definition := range unused {
			if containsName(text, name) {
				text += " " + quotePattern.ReplaceAllString(definition, "")
				delete(unused, name)
			}
		}
	}
	return text
}

// guardIndexes precedes the run of the current statement.
func (e *execution) guardIndexes(ctx context.Context) error {
	main := &e.session.connection.files.main
	if isCaptured := e.session.database.options.IsCaptured; isCaptured != nil && main.transaction == nil && isCaptured(main.txid) {
		return e.guardCapturedIndexes()
	}
	return e.guardLegacyIndexes(ctx)
}

func (e *execution) guardCapturedIndexes() error {
	c, sql := e.session.connection, e.getStatementText()
	checksForeignKeys := strings.Contains(foldName(sql), "foreign_key_check")
	if isQuery := e.effect == EffectRead && c.current.keyword != keywordExplain; !isQuery && (c.current.keyword != keywordPragma || !checksForeignKeys) {
		return nil
	}
	if c.capturedSchema == nil {
		if err := c.loadCapturedSchema(); err != nil {
			return err
		}
	}
	schema := c.capturedSchema
	if len(schema.tables) == 0 {
		return nil
	}
	isOpened, err := e.listOpenedRootPages()
	if err != nil {
		return err
	}
	text := schema.expandViews(sql)
	mayRelyOnUniqueness, needsVisibleIndexes := uniquenessPattern.MatchString(text), visibleIndexPattern.MatchString(text)
	hidden, needsHiding := map[string][]string{}, false
	for name, table := range schema.tables {
		isUsed := slices.ContainsFunc(table.rootPages, func(rootPage string) bool { return isOpened[rootPage] }) ||
			table.hasUniqueIndex && (mayRelyOnUniqueness && containsName(text, name) || checksForeignKeys)
		if !table.hasDependentKey && !needsVisibleIndexes {
			hidden[name], needsHiding = table.indexes, needsHiding || isUsed
		} else if isUsed {
			if err := c.verifyCapturedTable(name, table); err != nil {
				return err
			}
		}
	}
	if !needsHiding {
		return nil
	}
	return c.hideIndexes(hidden)
}

// capturedTableChecks holds the results of verifyCapturedTable at one txid.
type capturedTableChecks struct {
	mutex    sync.Mutex
	txid     chain.Txid
	isIntact map[string]bool
}

func (k *capturedTableChecks) get(txid chain.Txid, table string) (isIntact, isKnown bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	isIntact, isKnown = k.isIntact[table]
	return isIntact, isKnown && k.txid == txid
}

func (k *capturedTableChecks) set(txid chain.Txid, table string, isIntact bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isIntact == nil || k.txid != txid {
		k.txid, k.isIntact = txid, map[string]bool{}
	}
	k.isIntact[table] = isIntact
}

func (c *connection) verifyCapturedTable(name string, table *dependentTable) (err error) {
	checks, txid := &c.database.capturedChecks, c.files.main.txid
	isIntact, isKnown := checks.get(txid, name)
	if !isKnown {
		if isIntact, err = c.verifyIndexes(map[string][]string{name: table.indexes}); err != nil {
			return err
		}
		checks.set(txid, name, isIntact)
	}
	if isIntact {
		return nil
	}
	return newError(resultCodeNames[sqlite3.ERROR], "at txid %d, table %.100q has a primary key or an index that this statement needs, and that fails "+
		"PRAGMA integrity_check here, as when the application has replaced a collation or a function; "+
		"open a download in the application", txid, name)
}
