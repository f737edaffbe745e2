package workload

const (
	topicCount      = 64
	largeValueBytes = 128 << 10
	bulkRowBytes    = 2000
)

// OLTP rewrites the 400-byte text and the indexed column of one row, and appends a 133-byte event.
var OLTP = &Workload{
	Name: "oltp", PageSize: 4096, RateFactor: 1, rowBytes: 469, eventBytes: 133,
	tableSQL: "CREATE TABLE items (id INTEGER PRIMARY KEY, score INTEGER, body TEXT)",
	indexSQL: "CREATE INDEX items_score ON items (score)",
	buildRow: func(g *generator, id int64) Statement {
		return newStatement("INSERT INTO items VALUES (?, ?, ?)", id, g.drawInteger(), g.drawText(400))
	},
	buildChanges: func(g *generator) []Statement {
		return []Statement{newStatement("UPDATE items SET score = ?, body = ? WHERE id = ?", g.drawInteger(), g.drawText(400), g.drawKey())}
	},
}

// appendOnly appends one 220-byte event.
var appendOnly = &Workload{
	Name: "append", PageSize: 8192, RateFactor: 1, rowBytes: 234, eventBytes: 220,
	buildRow:     func(g *generator, _ int64) Statement { return newStatement(insertEventSQL, int64(0), g.drawText(220)) },
	buildChanges: func(*generator) []Statement { return nil },
}

// indexed inserts a row with a random primary key and four secondary indexes.
var indexed = &Workload{
	Name: "indexed", PageSize: 4096, RateFactor: 1, rowBytes: 400,
	tableSQL: "CREATE TABLE orders (id TEXT NOT NULL, customer INTEGER, reference TEXT, total INTEGER, due INTEGER, note TEXT)",
	indexSQL: `CREATE UNIQUE INDEX orders_id ON orders (id); CREATE INDEX orders_customer ON orders (customer, due);
		CREATE INDEX orders_reference ON orders (reference); CREATE INDEX orders_total ON orders (total);
		CREATE INDEX orders_due ON orders (due)`,
	buildRow:     func(g *generator, _ int64) Statement { return buildOrder(g) },
	buildChanges: func(g *generator) []Statement { return []Statement{buildOrder(g)} },
}

func buildOrder(g *generator) Statement {
	return newStatement("INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?)",
		g.drawIdentifier(), g.drawKey(), g.drawIdentifier(), g.drawInteger(), g.drawInteger(), g.drawText(180))
}

// queue deletes the three oldest jobs of a topic and inserts three, with auto_vacuum.
var queue = &Workload{
	Name: "queue", PageSize: 1024, RateFactor: 0.5, rowBytes: 390,
	tableSQL: "PRAGMA auto_vacuum = FULL; CREATE TABLE jobs (id INTEGER PRIMARY KEY, topic INTEGER, body TEXT)",
	indexSQL: "CREATE INDEX jobs_topic ON jobs (topic)",
	buildRow: func(g *generator, _ int64) Statement { return buildJob(g, g.drawRank(topicCount)) },
	buildChanges: func(g *generator) []Statement {
		topic := g.drawRank(topicCount)
		return []Statement{
			newStatement("DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE topic = ? ORDER BY id LIMIT 3)", topic),
			buildJob(g, topic), buildJob(g, topic), buildJob(g, topic),
		}
	},
}

func buildJob(g *generator, topic int64) Statement {
	return newStatement("INSERT INTO jobs (topic, body) VALUES (?, ?)", topic, g.drawText(100+g.random.IntN(400)))
}

// largeValues replaces a value of 64 to 192 KiB.
var largeValues = &Workload{
	Name: "large-values", PageSize: 65536, RateFactor: 0.02, rowBytes: largeValueBytes * 11 / 10,
	tableSQL:     "CREATE TABLE files (id INTEGER PRIMARY KEY, content BLOB)",
	buildRow:     buildLargeValue,
	buildChanges: func(g *generator) []Statement { return []Statement{buildLargeValue(g, g.drawKey())} },
}

func buildLargeValue(g *generator, id int64) Statement {
	return newStatement("REPLACE INTO files VALUES (?, CAST(? AS BLOB))", id, g.drawText(largeValueBytes/2+g.random.IntN(largeValueBytes)))
}

// search replaces a document in a full-text index.
var search = &Workload{
	Name: "search", PageSize: 16384, RateFactor: 0.1, rowBytes: 900,
	tableSQL:     "CREATE VIRTUAL TABLE documents USING fts5(body)",
	buildRow:     buildDocument,
	buildChanges: func(g *generator) []Statement { return []Statement{buildDocument(g, g.drawKey())} },
}

func buildDocument(g *generator, id int64) Statement {
	return newStatement("REPLACE INTO documents (rowid, body) VALUES (?, ?)", id, g.drawText(600))
}

// documents changes the length of one field in a JSON document that spans pages. A trigger keeps the old value.
var documents = &Workload{
	Name: "documents", PageSize: 2048, RateFactor: 0.25, HeldOut: true, rowBytes: 5600,
	tableSQL: `CREATE TABLE profiles (id INTEGER PRIMARY KEY, document TEXT);
		CREATE TABLE revisions (profile INTEGER REFERENCES profiles, status TEXT)`,
	indexSQL: `CREATE INDEX profiles_rank ON profiles (document ->> 'rank');
		CREATE TRIGGER keep_revision AFTER UPDATE ON profiles
		BEGIN INSERT INTO revisions VALUES (old.id, old.document ->> 'status'); END`,
	buildRow: func(g *generator, id int64) Statement {
		return newStatement("INSERT INTO profiles VALUES (?, json_object('intro', ?, 'rank', ?, 'status', '', 'notes', ?))",
			id, g.drawText(1000+g.random.IntN(2000)), g.drawInteger(), g.drawText(3000))
	},
	buildChanges: func(g *generator) []Statement {
		return []Statement{newStatement(
			"UPDATE profiles SET document = json_set(document, '$.rank', ?, '$.status', ?) WHERE id = ?",
			g.drawInteger(), g.drawText(10+g.random.IntN(200)), g.drawKey())}
	},
}

// counters changes a few bytes in each of eight rows of a WITHOUT ROWID table.
var counters = &Workload{
	Name: "counters", PageSize: 512, RateFactor: 0.5, HeldOut: true, rowBytes: 85,
	tableSQL: "CREATE TABLE counters (id INTEGER PRIMARY KEY, total INTEGER, label TEXT) WITHOUT ROWID",
	buildRow: func(g *generator, id int64) Statement {
		return newStatement("INSERT INTO counters VALUES (?, ?, ?)", id, g.drawInteger(), g.drawText(60))
	},
	buildChanges: func(g *generator) (statements []Statement) {
		for range 8 {
			statements = append(statements, newStatement("UPDATE counters SET total = total + ? WHERE id = ?", 1+g.drawRank(1000), g.drawKey()))
		}
		return statements
	},
}

// NewBulk returns a workload of which each transaction inserts byteCount bytes that compress to a half.
func NewBulk(byteCount int64) *Workload {
	bulk := *OLTP
	bulk.Name = "bulk"
	bulk.buildChanges = func(*generator) []Statement {
		return []Statement{newStatement(
			"WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < ?) "+
				"INSERT INTO items (score, body) SELECT n, hex(randomblob(?)) FROM series", byteCount/bulkRowBytes, int64(bulkRowBytes/2))}
	}
	return &bulk
}
