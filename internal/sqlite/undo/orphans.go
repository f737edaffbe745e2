package undo

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// orphanBaseline holds the orphans that a table and its children had before the table was replaced.
type orphanBaseline struct{ session *session }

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

func (s *session) recordOrphans(table string) orphanBaseline {
	s.execute("CREATE TABLE " + orphanTable + "(foreign_key, child_values, PRIMARY KEY (foreign_key, child_values)) WITHOUT ROWID")
	for _, key := range s.listForeignKeys(table, false) {
		s.execute("INSERT OR IGNORE INTO "+orphanTable+" SELECT ?, * FROM ("+key.OrphanQuery+")", identifyForeignKey(key))
	}
	return orphanBaseline{s}
}

// countNew returns the number of orphans of keys that were not recorded. It refuses one unless isAllowed is set.
func (b orphanBaseline) countNew(keys []engine.ForeignKey, isAllowed bool) (totalCount int64) {
	for _, key := range keys {
		count := b.session.queryInteger("WITH orphan(child_values) AS ("+key.OrphanQuery+") SELECT count(*) FROM orphan WHERE NOT EXISTS "+
			"(SELECT 1 FROM "+orphanTable+" known WHERE foreign_key = ? AND known.child_values = orphan.child_values)", identifyForeignKey(key))
		if totalCount += count; count > 0 && !isAllowed {
			b.session.refuse("the database is unchanged, because %d rows of table %.100q would have no parent in %.100q; "+
				"restore their parents first, or set allow_orphans", count, key.Child, key.Parent)
		}
	}
	return totalCount
}
