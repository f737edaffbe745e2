package engine

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/resource"
)

// An orphan is identified by its child table, its parent table and its key's values, all of which survive a rebuild.
// PRAGMA foreign_key_check gives only rowids, and refuses a parent that has no unique index yet.

// orphanEntryBytes is the charge for one entry of an orphanSet.
const orphanEntryBytes = 48

// rowSource passes each row of the query sql to visit as text.
type rowSource func(sql string, visit func(row []string) error) error

// tablePair has the folded names of the tables of a foreign key.
type tablePair struct{ child, parent string }

// foreignKey is one foreign key of the main database.
type foreignKey struct {
	tablePair
	childColumns  []string
	parentColumns []string // "" for a column that the parent lacks
	hasParent     bool
	isDeferrable  bool // may be true for a key that is not
	// childSchema and parentSchema are the databases of the two tables.
	childSchema, parentSchema string
}

// mainTables selects the name, the definition and the database of each table.
const mainTables = "SELECT name, sql, 'main' AS schema_name FROM main.sqlite_schema WHERE type = 'table'"

func listForeignKeys(source rowSource) ([]*foreignKey, error) {
	return listForeignKeysAmong(source, mainTables)
}

// listForeignKeysAmong takes a query with the columns of mainTables.
func listForeignKeysAmong(source rowSource, tables string) (keys []*foreignKey, err error) {
	sql := `SELECT t.name, k."table", CAST(k.seq AS TEXT), k."from", CASE WHEN p.name NOTNULL THEN coalesce(
			(SELECT name FROM builtin.pragma_table_xinfo(p.name, p.schema_name)
				WHERE name = k."to" COLLATE NOCASE OR k."to" ISNULL AND pk = k.seq + 1), '')
			ELSE '' END, CAST(p.name NOTNULL AS TEXT), CAST(instr(lower(t.sql), 'deferred') > 0 AS TEXT),
			t.schema_name, coalesce(p.schema_name, '')
		FROM (` + tables + `) t CROSS JOIN builtin.pragma_foreign_key_list(t.name, t.schema_name) k
		LEFT JOIN (` + tables + `) p ON p.name = k."table" COLLATE NOCASE
		ORDER BY t.name, k.id, k.seq`
	err = source(sql, func(row []string) error {
		if row[2] == "0" {
			keys = append(keys, &foreignKey{
				tablePair: tablePair{foldName(row[0]), foldName(row[1])}, hasParent: row[5] == "1", isDeferrable: row[6] == "1",
				childSchema: row[7], parentSchema: row[8],
			})
		}
		key := keys[len(keys)-1]
		key.childColumns, key.parentColumns = append(key.childColumns, row[3]), append(key.parentColumns, row[4])
		return nil
	})
	return keys, err
}

// buildJoin joins the child table c with its parent table p by operator. The parent must have the key's columns.
func (k *foreignKey) buildJoin(operator string) string {
	var matches []string
	for index, name := range k.childColumns {
		// As in a foreign key, only the parent's affinity and collation apply.
		matches = append(matches, "p."+sqlite3.QuoteIdentifier(k.parentColumns[index])+" = +c."+sqlite3.QuoteIdentifier(name))
	}
	return k.childSchema + "." + sqlite3.QuoteIdentifier(k.child) + " c " + operator + " " + k.parentSchema + "." + sqlite3.QuoteIdentifier(k.parent) +
		" p ON " + strings.Join(matches, " AND ")
}

// buildOrphanQuery returns a query for the values of each row that has no parent, as one text.
func (k *foreignKey) buildOrphanQuery() string {
	var values, conditions []string
	for _, name := range k.childColumns {
		column := "c." + sqlite3.QuoteIdentifier(name)
		values, conditions = append(values, "hex("+column+")"), append(conditions, column+" NOTNULL")
	}
	tables := k.childSchema + "." + sqlite3.QuoteIdentifier(k.child) + " c"
	if !slices.Contains(k.parentColumns, "") {
		tables = k.buildJoin("LEFT JOIN")
		conditions = append(conditions, "p."+sqlite3.QuoteIdentifier(k.parentColumns[0])+" ISNULL")
	}
	return "SELECT " + strings.Join(values, " || ',' || ") + " FROM " + tables + " WHERE " + strings.Join(conditions, " AND ")
}

// isUnchecked reports whether SQLite may have missed a violation of key in the session's transaction.
func (s *Session) isUnchecked(key *foreignKey) bool {
	changes := s.transaction.tableChanges.get(key.child) | s.transaction.tableChanges.get(key.parent)
	isDeferred := key.isDeferrable || s.connection.mayDeferForeignKeys
	return changes&tableDropped != 0 || changes&tableWritten != 0 && isDeferred
}

// checkOrphans fails if the transaction has added an orphan.
func (s *Session) checkOrphans() error {
	keys, err := listForeignKeys(s.connection.visitRows)
	if err != nil {
		return err
	}
	earlier := earlierOrphans{
		session: s, currentKeys: keys, seed: maphash.MakeSeed(), sets: map[tablePair]orphanSet{},
		memory: s.database.pool.budget.memory.NewAllowance(s.database.readWriteClass.owner, bulkHeapBytes),
	}
	defer earlier.memory.Release()
	for _, key := range keys {
		if !s.isUnchecked(key) {
			continue
		}
		err := s.connection.visitRows(key.buildOrphanQuery(), func(row []string) error {
			if found, err := earlier.takeOrphan(key.tablePair, row[0]); found || err != nil {
				return err
			}
			if !key.hasParent {
				return newDroppedParentError(key)
			}
			return newError(resultCodeNames[sqlite3.CONSTRAINT], "FOREIGN KEY constraint failed: the transaction dropped a parent table, "+
				"and rows of %.100q have lost their parents in %.100q; PRAGMA foreign_key_check lists them", key.child, key.parent)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// orphanSet counts orphans by the hash of their values.
type orphanSet map[uint64]int

// earlierOrphans reads on demand the orphans that existed before a transaction, which must not fail a migration.
// The transaction holds the write lock, so it began with the latest committed state.
type earlierOrphans struct {
	session           *Session
	currentKeys, keys []*foreignKey
	seed              maphash.Seed
	memory            resource.Allowance
	// sets has the pairs that were read. Pairs that a rename has removed or added share the set of the zero pair.
	sets map[tablePair]orphanSet
}

// takeOrphan removes one orphan of pair with values, and reports whether there was one.
func (e *earlierOrphans) takeOrphan(pair tablePair, values string) (found bool, err error) {
	set, isRead := e.sets[pair]
	if !isRead {
		if set, err = e.readSet(pair); err != nil {
			return false, err
		}
		e.sets[pair] = set
	}
	hash := maphash.String(e.seed, values)
	if set[hash] == 0 {
		return false, nil
	}
	set[hash]--
	return true, nil
}

func (e *earlierOrphans) readSet(pair tablePair) (_ orphanSet, err error) {
	if len(e.sets) == 0 {
		if e.keys, err = listForeignKeys(e.session.visitCommittedRows); err != nil {
			return nil, err
		}
	}
	pair = selectPair(pair, e.keys)
	if set, isRead := e.sets[pair]; isRead {
		return set, nil
	}
	set := orphanSet{}
	e.sets[pair] = set
	for _, key := range e.keys {
		if selectPair(key.tablePair, e.currentKeys) != pair {
			continue
		}
		err := e.session.visitCommittedRows(key.buildOrphanQuery(), func(row []string) error {
			hash := maphash.String(e.seed, row[0])
			if set[hash]++; set[hash] > 1 {
				return nil
			}
			return e.memory.Charge(orphanEntryBytes)
		})
		if err != nil {
			return nil, err
		}
	}
	return set, nil
}

// selectPair returns pair if one of keys has it, and otherwise the zero pair.
func selectPair(pair tablePair, keys []*foreignKey) tablePair {
	if slices.ContainsFunc(keys, func(key *foreignKey) bool { return key.tablePair == pair }) {
		return pair
	}
	return tablePair{}
}

// visitCommittedRows is a rowSource for the latest committed state. The columns of sql must be text.
// It uses a read-only session, whose permits no waiting writer holds, within the running statement's timeout.
func (s *Session) visitCommittedRows(sql string, visit func(row []string) error) error {
	ctx, watchdog := s.connection.getContext(), &s.connection.files.watchdog
	reader, err := s.database.OpenSession(ctx, true)
	if err != nil {
		return err
	}
	defer reader.Close()
	s.releaseCPU()
	watchdog.SetWaiting(true)
	defer watchdog.SetWaiting(false)
	_, err = reader.Execute(ctx, &Statement{SQL: sql}, textRowWriter(visit))
	return err
}

// textRowWriter passes rows of text to a function.
type textRowWriter func(row []string) error

func (textRowWriter) WriteColumns([]Column) error { return nil }

func (w textRowWriter) WriteRow(row []Value) error {
	texts := make([]string, len(row))
	for index, value := range row {
		texts[index] = string(value.Bytes)
	}
	return w(texts)
}
