package undo

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const orphanTable = `temp."bilberry orphans"`

func identifyForeignKey(key engine.ForeignKey) engine.Value {
	return newText(chain.FoldName(joinNames("", append([]string{key.Child, key.Parent}, key.ChildColumns...))))
}

// listForeignKeys returns the foreign keys from or to table. With isStaged, that is its copy in the temporary database.
func (s *session) listForeignKeys(table string, isStaged bool) (keys []engine.ForeignKey) {
	if s.err != nil {
		return nil
	}
	var err error
	if isStaged {
		keys, err = s.engine.ListForeignKeysWith(s.timedCtx, table)
	} else {
		keys, err = s.engine.ListForeignKeys(s.timedCtx)
	}
	s.setError(err)
	return slices.DeleteFunc(keys, func(key engine.ForeignKey) bool {
		return !isSameName(key.Child, table) && !isSameName(key.Parent, table)
	})
}

// recordOrphans records the orphans of a live table and of its children, before the table is replaced.
func (s *session) recordOrphans(table string) {
	s.execute("CREATE TABLE " + orphanTable + "(foreign_key, child_values, PRIMARY KEY (foreign_key, child_values)) WITHOUT ROWID")
	for _, key := range s.listForeignKeys(table, false) {
		s.execute("INSERT OR IGNORE INTO "+orphanTable+" SELECT ?, * FROM ("+key.OrphanQuery+")", identifyForeignKey(key))
	}
}

// countNewOrphans returns the number of orphans of keys that were not recorded. It refuses one unless isAllowed is set.
func (s *session) countNewOrphans(keys []engine.ForeignKey, isAllowed bool) (totalCount int64) {
	for _, key := range keys {
		count := s.queryInteger("WITH orphan(child_values) AS ("+key.OrphanQuery+") SELECT count(*) FROM orphan WHERE NOT EXISTS "+
			"(SELECT 1 FROM "+orphanTable+" known WHERE foreign_key = ? AND known.child_values = orphan.child_values)", identifyForeignKey(key))
		if totalCount += count; count > 0 && !isAllowed {
			s.refuse("the database is unchanged, because %d rows of table %.100q would have no parent in %.100q; "+
				"restore their parents first, or set allow_orphans", count, key.Child, key.Parent)
		}
	}
	return totalCount
}

// stageReferences precedes the write lock. It lists the distinct values by which the staged table refers to each other one.
func (r *tableRestore) stageReferences() {
	for number, key := range r.listForeignKeys(r.target, true) {
		if isSameName(key.Parent, r.target) {
			continue
		}
		// The types keep 1 and 1.0 apart, which are different texts to a parent.
		values := joinEach(key.ChildColumns, ", ", func(_ int, name string) string {
			return "+" + quote(name) + " COLLATE BINARY, typeof(" + quote(name) + ")"
		})
		columns := joinEach(key.ChildColumns, ", ", func(index int, _ string) string { return fmt.Sprintf("k%d, type%[1]d", index) })
		name := "temp." + quote(fmt.Sprint("bilberry references ", number))
		r.execute("CREATE TABLE " + name + "(" + columns + ", PRIMARY KEY (" + columns + ")) WITHOUT ROWID")
		r.execute("INSERT OR IGNORE INTO " + name + " SELECT " + values + " FROM temp." + quote(r.target)) // A NULL refers to nothing.
		r.references[string(identifyForeignKey(key).Bytes)] = name
	}
}

func (r *tableRestore) hasOrphans(key engine.ForeignKey) bool {
	query := key.OrphanQuery
	if references := r.references[string(identifyForeignKey(key).Bytes)]; references != "" && key.ParentColumns != nil {
		query = "SELECT 1 FROM " + references + " c LEFT JOIN main." + quote(key.Parent) + " p ON " +
			joinEach(key.ParentColumns, " AND ", func(index int, name string) string { return fmt.Sprintf("p.%s = +c.k%d", quote(name), index) }) +
			" WHERE p." + quote(key.ParentColumns[0]) + " ISNULL"
	}
	return r.queryInteger("SELECT EXISTS ("+query+")") != 0
}

// countStagedOrphans is countNewOrphans for an ordinary table that is not written yet. Without an orphan, it scans neither copy.
func (r *tableRestore) countStagedOrphans() int64 {
	keys := slices.DeleteFunc(r.listForeignKeys(r.target, true), func(key engine.ForeignKey) bool { return !r.hasOrphans(key) })
	if len(keys) > 0 {
		r.recordOrphans(r.target)
	}
	return r.countNewOrphans(keys, r.request.AllowOrphans)
}
