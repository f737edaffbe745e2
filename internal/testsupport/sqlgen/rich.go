package sqlgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// RichOptions excludes kinds of statements from a RichGenerator.
type RichOptions struct {
	// OmitsAlterations leaves out ALTER TABLE, DROP TABLE and the copying of a table to a new definition.
	OmitsAlterations   bool
	OmitsVacuum        bool
	OmitsVirtualTables bool
}

// RichGenerator produces transactions on random schemas, for tests that compare rows. Its tables have each kind of key,
// collation, affinity, default and generated column, and may have unique indexes, triggers and cascading foreign keys.
// Like those of Generator, its statements are deterministic and do not fail, with or without PRAGMA foreign_keys.
// The names of its objects start with rich_.
type RichGenerator struct {
	base    *Generator
	options RichOptions
	schema  richSchema
	// nameCount makes names unique. It does not follow rollbacks.
	nameCount int
}

type richSchema struct {
	tables           []richTable
	hasVirtualTables bool
}

func (s richSchema) clone() richSchema {
	s.tables = slices.Clone(s.tables)
	for index := range s.tables {
		s.tables[index].extraColumns = slices.Clone(s.tables[index].extraColumns)
	}
	return s
}

// NewRich returns the RichGenerator of seed.
func NewRich(seed uint64, options RichOptions) *RichGenerator {
	return &RichGenerator{base: &Generator{random: rand.New(rand.NewPCG(seed, 1))}, options: options}
}

// NextTransaction returns statements that start and end in autocommit mode and commit at most once, in the last statement.
func (g *RichGenerator) NextTransaction() []string {
	g.base.statements = nil
	switch percentile := g.drawBelow(100); {
	case percentile < 3 && !g.options.OmitsVacuum:
		g.emit("VACUUM")
	case percentile < 6 && !g.options.OmitsVacuum:
		g.emit("PRAGMA incremental_vacuum(%d)", g.drawBelow(50))
	default:
		g.emit("BEGIN")
		for range chooseOne(g.base, 1, 1, 1, 2, 4) {
			g.emitStep()
		}
		g.emit("COMMIT")
	}
	return g.base.statements
}

func (g *RichGenerator) emit(format string, arguments ...any) { g.base.emit(format, arguments...) }

func (g *RichGenerator) drawBelow(limit int) int { return g.base.random.IntN(limit) }

func (g *RichGenerator) newName(prefix string) string {
	g.nameCount++
	return fmt.Sprint(prefix, g.nameCount)
}

func (g *RichGenerator) emitStep() {
	switch percentile := g.drawBelow(100); {
	case percentile < 8 && !g.options.OmitsVirtualTables:
		g.emitVirtualTableChange()
	case percentile >= 92:
		initialSchema := g.schema.clone()
		g.emit("SAVEPOINT step")
		g.emitTableChange()
		if g.drawBelow(2) == 0 {
			g.schema = initialSchema
			g.emit("ROLLBACK TO step")
		}
		g.emit("RELEASE step")
	default:
		g.emitTableChange()
	}
}

func (g *RichGenerator) emitTableChange() {
	index := g.drawBelow(tableCount)
	if index >= len(g.schema.tables) {
		g.emitCreation()
		return
	}
	table := &g.schema.tables[index]
	switch percentile := g.drawBelow(100); {
	case percentile < 30:
		g.emitInsert(table)
	case percentile < 70:
		g.emitUpdate(table)
	case percentile < 83:
		g.emit("DELETE FROM %s WHERE %s", table.name, g.buildPredicate())
	case percentile < 85:
		g.emit("DELETE FROM %s", table.name)
	case percentile < 90 || g.options.OmitsAlterations:
		g.emitIndexChange(table)
	default:
		g.emitAlteration(index)
	}
}

// emitVirtualTableChange uses FTS5 tables with their own and with external content, and an R-Tree.
func (g *RichGenerator) emitVirtualTableChange() {
	if !g.schema.hasVirtualTables {
		g.schema.hasVirtualTables = true
		const remove = "INSERT INTO rich_note_search(rich_note_search, rowid, body) VALUES ('delete', old.id, old.body);"
		const add = "INSERT INTO rich_note_search(rowid, body) VALUES (new.id, new.body);"
		g.emit("CREATE VIRTUAL TABLE rich_search USING fts5(title, body)")
		g.emit("CREATE VIRTUAL TABLE rich_ranges USING rtree(id, low, high, +label)")
		g.emit("CREATE TABLE rich_notes(id INTEGER PRIMARY KEY, body TEXT)")
		g.emit("CREATE VIRTUAL TABLE rich_note_search USING fts5(body, content=rich_notes, content_rowid=id)")
		g.emit("CREATE TRIGGER rich_notes_insert AFTER INSERT ON rich_notes BEGIN %s END", add)
		g.emit("CREATE TRIGGER rich_notes_update AFTER UPDATE ON rich_notes BEGIN %s %s END", remove, add)
		g.emit("CREATE TRIGGER rich_notes_delete AFTER DELETE ON rich_notes BEGIN %s END", remove)
	}
	first := g.drawBelow(200)
	series, words := buildSeries(first, first+g.drawBelow(80)), fmt.Sprintf("'word' || (%s %% 50) || ' common'", g.base.buildHash())
	switch g.drawBelow(5) {
	case 0:
		g.emit("%s INSERT OR REPLACE INTO rich_search(rowid, title, body) SELECT id, 'title ' || id, %s FROM keys", series, words)
	case 1:
		g.emit("%s INSERT OR REPLACE INTO rich_ranges SELECT id, id %% %d / 3.0, 500 + id %% 7, %s FROM keys", series, 1+g.drawBelow(90), words)
	case 2:
		g.emit("%s INSERT INTO rich_notes SELECT id, %s FROM keys WHERE true ON CONFLICT DO UPDATE SET body = excluded.body", series, words)
	default:
		g.emit("DELETE FROM %s WHERE rowid BETWEEN %d AND %d", chooseOne(g.base, "rich_search", "rich_ranges", "rich_notes"), first, first+20)
	}
}

// buildSeries returns a WITH clause for a table named keys, whose column id runs from first to last.
func buildSeries(first, last int) string {
	return fmt.Sprintf("WITH RECURSIVE keys(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM keys WHERE id < %d)", first, last)
}
