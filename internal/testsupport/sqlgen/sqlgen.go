// Package sqlgen generates seeded random SQL for tests that compare database bytes.
//
// The statements are deterministic (no random(), no clock), and none fails when
// they are run in order on one connection to a database without objects named
// gen_*. They cover DDL, rollbacks, savepoints, cache spills, overflow pages,
// FTS5, R-Tree, VACUUM and changes of the auto_vacuum mode. The database stays
// below a few tens of megabytes.
package sqlgen

import (
	"fmt"
	"math/rand/v2"
)

const tableCount = 4

// schema is the generator's model of the database, which follows rollbacks.
type schema struct {
	tables           [tableCount]table
	hasVirtualTables bool
}

type table struct {
	exists           bool
	addedColumnCount int
}

// Generator produces one deterministic sequence of transactions.
type Generator struct {
	random     *rand.Rand
	schema     schema
	statements []string
}

// New returns the Generator of seed.
func New(seed uint64) *Generator {
	return &Generator{random: rand.New(rand.NewPCG(seed, 0))}
}

// NextTransaction returns statements that start and end in autocommit mode and
// commit at most once, in the last statement.
func (g *Generator) NextTransaction() []string {
	g.statements = nil
	if g.random.IntN(6) == 0 {
		g.emit("PRAGMA cache_size=%d", chooseOne(g, 5, 5, 30, -2000))
	}
	switch percentile := g.random.IntN(100); {
	case percentile < 4:
		g.emit("VACUUM")
	case percentile < 6:
		g.emit("PRAGMA auto_vacuum=%d", g.random.IntN(3)) // to or from 0, it applies at the next VACUUM
	case percentile < 10:
		g.emit("PRAGMA incremental_vacuum(%d)", g.random.IntN(50))
	case percentile < 35:
		g.emitTableChange()
	default:
		g.emitExplicitTransaction()
	}
	return g.statements
}

func (g *Generator) emit(format string, arguments ...any) {
	g.statements = append(g.statements, fmt.Sprintf(format, arguments...))
}

func chooseOne[T any](g *Generator, options ...T) T { return options[g.random.IntN(len(options))] }

func (g *Generator) emitExplicitTransaction() {
	initialSchema := g.schema
	g.emit("BEGIN %s", chooseOne(g, "DEFERRED", "IMMEDIATE", "EXCLUSIVE"))
	g.emitChanges(0)
	if g.random.IntN(5) == 0 {
		g.schema = initialSchema
		g.emit("ROLLBACK")
	} else {
		g.emit("COMMIT")
	}
}

func (g *Generator) emitChanges(depth int) {
	for range 1 + g.random.IntN(5) {
		switch percentile := g.random.IntN(100); {
		case percentile < 20 && depth < 2:
			g.emitSavepoint(depth + 1)
		case percentile >= 90 && (g.schema.hasVirtualTables || depth == 0):
			// SQLite fails the rest of a transaction after ROLLBACK TO has undone
			// the creation of an FTS5 table with pending rows.
			g.emitVirtualTableChange()
		case percentile >= 87:
			g.emit("PRAGMA user_version=%d", g.random.IntN(3))
		default:
			g.emitTableChange()
		}
	}
}

func (g *Generator) emitSavepoint(depth int) {
	initialSchema := g.schema
	g.emit("SAVEPOINT level_%d", depth)
	g.emitChanges(depth)
	if g.random.IntN(2) == 0 {
		g.schema = initialSchema
		g.emit("ROLLBACK TO level_%d", depth)
	}
	g.emit("RELEASE level_%d", depth)
}
