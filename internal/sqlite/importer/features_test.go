package importer_test

// feature is a part of a real schema. "$rows" in setup stands for a query of random rows (id, word, number, data).
type feature struct {
	setup string
	// write runs on the tenant and in stock SQLite, after which query must return the same text on both.
	write, query string
}

var supportedFeatures = map[string]feature{
	"plain": {
		`CREATE TABLE plain (id INTEGER PRIMARY KEY AUTOINCREMENT, word TEXT COLLATE NOCASE, number, data);
		INSERT INTO plain $rows; CREATE INDEX plain_word ON plain (word DESC); DELETE FROM plain WHERE id % 3 = 0; ANALYZE;`,
		`INSERT INTO plain (word, data) VALUES ('new', zeroblob(9000))`,
		`SELECT group_concat(id || word || hex(data)) FROM (SELECT * FROM plain ORDER BY word, id)`},
	"strict_without_rowid": {
		`CREATE TABLE "odd ""name;" (id INT, word TEXT, number REAL, data BLOB, PRIMARY KEY (word, id)) STRICT, WITHOUT ROWID;
		INSERT INTO "odd ""name;" $rows;`,
		`DELETE FROM "odd ""name;" WHERE id % 2`, `SELECT count(*) || '/' || sum(number > 0.5) FROM "odd ""name;"`},
	"generated": {
		`CREATE TABLE generated (word, size AS (length(word)), loud AS (upper(word)) STORED CHECK (loud <> 'x'));
		INSERT INTO generated SELECT word FROM ($rows); CREATE INDEX generated_size ON generated (size) WHERE word > 'b' /* WHERE */;`,
		`UPDATE generated SET word = word || 'z'`, `SELECT sum(size) || max(loud) FROM generated WHERE word > 'b'`},
	"json_index": {
		`CREATE TABLE documents (body DEFAULT (json_object('id', 0))); CREATE INDEX document_id ON documents (body ->> 'id');
		INSERT INTO documents SELECT json_object('id', id) FROM ($rows);`,
		`INSERT INTO documents DEFAULT VALUES`, `SELECT count(*) FROM documents WHERE body ->> 'id' < 5`},
	"fts5": {
		`CREATE TABLE notes (word); CREATE VIRTUAL TABLE search USING fts5(word, content=notes, tokenize='porter unicode61');
		CREATE VIRTUAL TABLE terms USING fts5vocab(search, row);
		CREATE TRIGGER index_note AFTER INSERT ON notes BEGIN
		  INSERT INTO search (rowid, word) VALUES (new.rowid, CASE WHEN 1 THEN new.word END);
		END;
		INSERT INTO notes SELECT word FROM ($rows);`,
		`INSERT INTO notes VALUES ('ripe berries')`, `SELECT count(*) || (SELECT sum(cnt) FROM terms) FROM search('berry')`},
	"contentless_trigram": {
		`CREATE VIRTUAL TABLE grams USING fts5(word, content='', tokenize=trigram); INSERT INTO grams SELECT word FROM ($rows);`,
		`INSERT INTO grams VALUES ('blueberry')`, `SELECT count(*) FROM grams('err')`},
	"rtree": {
		`CREATE VIRTUAL TABLE boxes USING rtree(id, low, high, +word); INSERT INTO boxes SELECT id, id, id + 2, word FROM ($rows);`,
		`DELETE FROM boxes WHERE low < 3`, `SELECT count(*) || max(word) FROM boxes WHERE high < 50`},
	"double_quotes": {
		`.dbconfig dqs_ddl on
.dbconfig dqs_dml on
		CREATE TABLE quoted (kind DEFAULT "new" CHECK (kind IN ("new", "old"))); CREATE VIEW fresh AS SELECT "a" FROM quoted;`,
		`INSERT INTO quoted DEFAULT VALUES`, `SELECT kind || (SELECT * FROM fresh) FROM quoted`},
	"writable_view": {
		`CREATE TABLE base (word); CREATE VIEW facade AS SELECT word FROM base;
		CREATE TRIGGER facade_insert INSTEAD OF INSERT ON facade BEGIN INSERT INTO base VALUES (new.word || ';'); END;`,
		`INSERT INTO facade VALUES ('a')`, `SELECT word FROM facade`},
	"foreign_keys": {
		`CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE); CREATE TABLE parent (id INTEGER PRIMARY KEY);
		INSERT INTO child SELECT id FROM ($rows); INSERT INTO parent SELECT parent_id FROM child WHERE parent_id <> 2;`,
		`DELETE FROM parent WHERE id % 2`, `SELECT count(*) FROM child`},
	"view_of_a_dropped_table": {
		`CREATE TABLE dropped (a); CREATE VIEW stale AS SELECT a FROM dropped; DROP TABLE dropped;`,
		`DROP VIEW stale`, `SELECT count(*) FROM sqlite_schema WHERE name = 'stale'`},
}

// unsupportedFeatures maps the text that a refusal must have to a script. The sqlite3 shell
// has the function sha3, as an application has its own.
var unsupportedFeatures = map[string]string{
	"module fts3":         `CREATE VIRTUAL TABLE unsupported USING fts3(a);`,
	"module fts4":         `CREATE VIRTUAL TABLE unsupported USING fts4(a); INSERT INTO unsupported VALUES ('a');`,
	"module dbstat":       `CREATE VIRTUAL TABLE unsupported USING dbstat;`,
	"collation of_column": `CREATE TABLE unsupported (a COLLATE rtrim);` + editSchema("rtrim", "of_column"),
	"collation of_index": `CREATE TABLE unsupported (a); CREATE INDEX unsupported_a ON unsupported (a COLLATE rtrim);` +
		editSchema("rtrim", "of_index"),
	"collation of_key": `CREATE TABLE unsupported (a PRIMARY KEY COLLATE rtrim) WITHOUT ROWID;` + editSchema("rtrim", "of_key"),
	"function sha3()":  `CREATE TABLE unsupported (a CHECK (sha3(a) <> ''));`,
	"function Sha3()":  `CREATE TABLE unsupported (a, b AS (Sha3(a)) STORED);`,
	"function sHa3()":  `CREATE TABLE unsupported (a); CREATE INDEX unsupported_a ON unsupported (sHa3(a));`,
	"tokenizer words":  `CREATE VIRTUAL TABLE unsupported USING fts5(a, tokenize=ascii);` + editSchema("=ascii", "=words"),
	"RANDOM ROWID":     `CREATE TABLE unsupported (marker);` + editSchema("(marker)", "(a) RANDOM ROWID"),
	"vector index": `CREATE TABLE unsupported (a); CREATE INDEX unsupported_a ON unsupported (typeof(a));` +
		editSchema("typeof(", "libsql_vector_idx("),
}

// unusableObjects maps the text that a difference must have to a script.
var unusableObjects = map[string]string{
	"function dbstat":   `CREATE VIEW unsupported AS SELECT * FROM dbstat;`,
	"collation of_view": `CREATE VIEW unsupported AS SELECT name FROM sqlite_schema ORDER BY name COLLATE of_view;`,
	"function SHA3()":   `CREATE TABLE unsupported (a DEFAULT (SHA3(1)));`,
	"function on_write": `CREATE TABLE unsupported (a, b); CREATE TRIGGER b AFTER UPDATE OF b ON unsupported BEGIN SELECT on_write(); END;`,
	"function on_read":  `CREATE VIEW unsupported AS SELECT on_read(1);`,
	"function of_module": `CREATE TABLE unsupported (a);
		CREATE TRIGGER b AFTER INSERT ON unsupported BEGIN SELECT * FROM of_module(new.a); END;`,
	"foreign key mismatch":       `CREATE TABLE unsupported (a, b REFERENCES unsupported (a));`,
	"no such table: main.absent": `CREATE TABLE unsupported (a REFERENCES absent);`,
	"violate a constraint":       `PRAGMA ignore_check_constraints=ON; CREATE TABLE t (a CHECK (a)); INSERT INTO t VALUES (0);`,
	"internal table": `CREATE TABLE items (a); CREATE VIRTUAL TABLE search USING fts5(a);
		CREATE TRIGGER t AFTER DELETE ON items BEGIN DELETE FROM marker; END;` + editSchema("marker", "search_docsize"),
	"-wal file": `PRAGMA journal_mode=WAL;`,
}
