package sqlgen

import "fmt"

const keyCount = 1000

// emitTableChange emits exactly one statement on an ordinary table.
func (g *Generator) emitTableChange() {
	index := g.random.IntN(tableCount)
	model, name := &g.schema.tables[index], fmt.Sprintf("gen_table_%d", index)
	switch percentile := g.random.IntN(100); {
	case !model.exists:
		model.exists = true
		g.emit("CREATE TABLE %s(id INTEGER PRIMARY KEY, number, label TEXT, payload BLOB)%s", name, chooseOne(g, "", "", " WITHOUT ROWID"))
	case percentile < 45:
		g.emitInsert(name)
	case percentile < 58:
		g.emit("UPDATE %s SET number = number + %d WHERE %s", name, g.random.IntN(4), g.buildPredicate())
	case percentile < 70:
		g.emit("UPDATE %s SET payload = %s WHERE %s", name, g.buildBlob(chooseOne(g, 20, 2000)), g.buildPredicate())
	case percentile < 84:
		g.emit("DELETE FROM %s WHERE %s", name, g.buildPredicate())
	case percentile < 87:
		g.emit("DELETE FROM %s", name)
	default:
		g.emitSchemaChange(name, model)
	}
}

// emitInsert inserts or replaces many short rows, or a few that overflow a page of any size.
func (g *Generator) emitInsert(name string) {
	maxPayloadBytes := chooseOne(g, 30, 30, 500, 8000, 150_000)
	first := g.random.IntN(keyCount)
	last := first + g.random.IntN(min(200, 300_000/maxPayloadBytes))
	g.emit("WITH RECURSIVE keys(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM keys WHERE id < %d) "+
		"INSERT OR REPLACE INTO %s(id, number, label, payload) SELECT id, %s %% 500, 'label ' || %s, %s FROM keys",
		first, last, name, g.buildHash(), g.buildHash(), g.buildBlob(maxPayloadBytes))
}

func (g *Generator) emitSchemaChange(name string, model *table) {
	column := chooseOne(g, "number", "label")
	switch variant := g.random.IntN(9); {
	case variant < 4:
		g.emit("CREATE INDEX IF NOT EXISTS %[1]s_%[2]s ON %[1]s(%[2]s)", name, column)
	case variant == 4:
		g.emit("DROP INDEX IF EXISTS %s_%s", name, column)
	case variant == 5 && model.addedColumnCount > 0:
		model.addedColumnCount--
		g.emit("ALTER TABLE %s DROP COLUMN added_%d", name, model.addedColumnCount)
	case variant < 7:
		g.emit("ALTER TABLE %s ADD COLUMN added_%d DEFAULT %d", name, model.addedColumnCount, g.random.IntN(1000))
		model.addedColumnCount++
	default:
		*model = table{}
		g.emit("DROP TABLE %s", name)
	}
}

func (g *Generator) emitVirtualTableChange() {
	if !g.schema.hasVirtualTables {
		g.schema.hasVirtualTables = true
		g.emit("CREATE VIRTUAL TABLE gen_search USING fts5(body)")
		g.emit("CREATE VIRTUAL TABLE gen_ranges USING rtree(id, low, high)")
	}
	key, value := g.random.IntN(50), g.random.IntN(10_000)
	if g.random.IntN(2) == 0 {
		g.emit("INSERT OR REPLACE INTO gen_search(rowid, body) VALUES (%d, 'word%d word%d common')", key, value, value%7)
	} else {
		g.emit("INSERT OR REPLACE INTO gen_ranges VALUES (%d, %d, %d)", key, value, value+key)
	}
}

func (g *Generator) buildPredicate() string {
	if g.random.IntN(3) == 0 {
		return fmt.Sprintf("id %% %d = 0", 1+g.random.IntN(8))
	}
	first := g.random.IntN(keyCount)
	return fmt.Sprintf("id BETWEEN %d AND %d", first, first+g.random.IntN(keyCount/3))
}

// buildHash returns an expression that maps id to a pseudo-random number below 2^31.
func (g *Generator) buildHash() string {
	return fmt.Sprintf("((id * %d + %d) %% 2147483647)", g.random.Int32(), g.random.Int32())
}

// buildBlob returns an expression for a blob shorter than maxBytes whose content and length depend on id.
func (g *Generator) buildBlob(maxBytes int) string {
	return fmt.Sprintf("unhex(replace(hex(zeroblob(%s %% %d)), '00', printf('%%08x%%06x', %s, id)))", g.buildHash(), maxBytes/7+1, g.buildHash())
}
