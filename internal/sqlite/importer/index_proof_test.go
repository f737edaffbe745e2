package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// mixedValue gives each storage class, with equal numbers and texts in several forms, and texts that overflow a page.
const mixedValue = `CASE (value * %d) %% 13 WHEN 0 THEN NULL WHEN 1 THEN value / 7 WHEN 2 THEN value / 7 * 1.0 WHEN 3 THEN -value / 8.0
	WHEN 4 THEN 9223372036854775807 - value WHEN 5 THEN 9223372036854775808.0 * (value %% 3 - 1) WHEN 6 THEN 'k' || (value / 50)
	WHEN 7 THEN 'K' || (value / 50) WHEN 8 THEN 'k' || (value / 50) || ' ' WHEN 9 THEN CAST(value / 9 AS BLOB)
	WHEN 10 THEN 'a' || char(0) || (value %% 11) WHEN 11 THEN format('%%.*c', value * 3, 'x') ELSE value %% 2 END`

var fillMixed = fmt.Sprintf("INSERT OR IGNORE INTO t(id, a, b) SELECT value - 99, "+mixedValue+", "+mixedValue+
	" FROM generate_series(1, 300);", 1, 5)

var provableSchemas = map[string]string{
	"plain": "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); CREATE INDEX i ON t(b, id); CREATE INDEX j ON t(a DESC, b);",
	"collations": `CREATE TABLE t(id, a COLLATE NOCASE, b REAL); CREATE INDEX i ON t(a, b DESC);
		CREATE INDEX j ON t(a COLLATE RTRIM);`,
	"unique": "CREATE TABLE t(id INT PRIMARY KEY, a COLLATE NOCASE, b UNIQUE, UNIQUE (a, b));",
	"generated columns": `CREATE TABLE t(v AS (id + 1), id INTEGER PRIMARY KEY DESC, s AS (id * 2) STORED, a, b);
		CREATE INDEX i ON t(s, b);`,
	"without rowids": `CREATE TABLE t(a, b, id, PRIMARY KEY (id DESC, a COLLATE NOCASE)) WITHOUT ROWID;
		CREATE INDEX i ON t(b); CREATE UNIQUE INDEX j ON t(a);`,
	"only a primary key": "CREATE TABLE t(a, b, id PRIMARY KEY) WITHOUT ROWID;",
	"virtual tables": `CREATE TABLE t(id, a, b); CREATE VIRTUAL TABLE f USING fts5(a); CREATE VIRTUAL TABLE r USING rtree(id, x, y);
		CREATE TRIGGER copy BEFORE INSERT ON t BEGIN
			INSERT INTO f VALUES ('term' || new.id); INSERT INTO r VALUES (new.id, new.id, new.id + 1); SELECT raise(IGNORE);
		END;`,
}

func createFile(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "upload")
	sqlite, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(fts5.Register(sqlite), rtree.Register(sqlite)))
	require.NoError(t, sqlite.Exec("PRAGMA synchronous=OFF; PRAGMA page_size=512;"+script))
	require.NoError(t, sqlite.Close())
	return path
}

// inspectFile fails if the schema is damaged.
func inspectFile(t *testing.T, path string, inspect func(*connection)) error {
	return withFile(vfs.OS, path, func(file vfs.File) error {
		return withConnection(t.Context(), file, Options{FS: vfs.OS, MemoryBytes: 64 << 20}, func(c *connection) error {
			inspect(c)
			return nil
		})
	})
}

func listUnprovedTables(t *testing.T, path string) (names []string) {
	require.NoError(t, inspectFile(t, path, func(c *connection) {
		proofs, err := planIndexProofs(c)
		require.NoError(t, err)
		require.NoError(t, runIndexProofs(t.Context(), c, proofs))
		for _, proof := range proofs {
			if !proof.isProved() {
				names = append(names, proof.name)
			}
		}
	}))
	return names
}

// requireSameVerdict reports whether SQLite finds the file intact.
func requireSameVerdict(t *testing.T, path, description string) (isIntact bool) {
	_ = inspectFile(t, path, func(c *connection) {
		problems, violations, err := runCheck(c, "integrity_check")
		isIntact = err == nil && len(problems) == 0
		fastProblems, fastViolations, err := runFastChecks(c)
		require.Equal(t, isIntact, err == nil && len(fastProblems) == 0, "%s: %q, %q", description, problems, fastProblems)
		if isIntact {
			require.Equal(t, violations, fastViolations, description)
		}
	})
	return isIntact
}

func TestPlainIndexesAreProved(t *testing.T) {
	for name, schema := range provableSchemas {
		require.Empty(t, listUnprovedTables(t, createFile(t, schema+fillMixed)), name)
	}
}

func TestOtherIndexesAreLeftToSQLite(t *testing.T) {
	const create = "CREATE TABLE t(id, a, b, v AS (id + 1));"
	for _, script := range []string{
		create + "CREATE INDEX i ON t(id + 1);", create + "CREATE INDEX i ON t(v);",
		create + "CREATE INDEX i ON t(id) WHERE 1;", "PRAGMA encoding='UTF-16le';" + create + "CREATE INDEX i ON t(a);",
		create + fillMixed + "ALTER TABLE t ADD c DEFAULT 7; CREATE INDEX i ON t(c);",
		create + "INSERT INTO t(a) VALUES (zeroblob(2000000)); CREATE INDEX i ON t(b);",
	} {
		path := createFile(t, script+fillMixed)
		require.Equal(t, []string{"t"}, listUnprovedTables(t, path), script)
		require.True(t, requireSameVerdict(t, path, script))
	}
}

func TestIndexThatBreaksItsDefinitionIsNotProved(t *testing.T) {
	for _, table := range []string{"t", "7"} {
		for _, definition := range []string{
			"UNIQUE INDEX i ON %q(a)", "INDEX i ON %q(a DESC)", "INDEX i ON %q(a COLLATE NOCASE)", "INDEX i ON %q(b)",
			"INDEX i ON %q(a, b)", "INDEX i ON %q(a || b)",
		} {
			// The violations of CHECK exceed the limit of messages.
			for _, check := range []string{"1", "id > 100"} {
				path := createFile(t, fmt.Sprintf(`PRAGMA ignore_check_constraints=ON; CREATE TABLE t(id CHECK (%s), a, b); %s
					ALTER TABLE t RENAME TO x; ALTER TABLE x RENAME TO %[3]q; CREATE INDEX i ON %[3]q(a); PRAGMA writable_schema=ON;
					UPDATE sqlite_schema SET sql = 'CREATE %s' WHERE name = 'i'`, check, fillMixed, table, fmt.Sprintf(definition, table)))
				require.False(t, requireSameVerdict(t, path, definition), "%s of %s", definition, table)
			}
		}
	}
}

func TestRepeatedNullInAUniqueNotNullColumnIsRefused(t *testing.T) {
	path := createFile(t, `CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES (NULL), (NULL); PRAGMA writable_schema=ON;
		UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a NOT NULL UNIQUE)' WHERE name = 't'`)
	require.False(t, requireSameVerdict(t, path, "two NULL values"))
}

func TestFastChecksAgreeWithSQLiteOnDamagedFiles(t *testing.T) {
	for name, schema := range provableSchemas {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, random := createFile(t, schema+fillMixed), rand.New(rand.NewPCG(1, 2))
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			damagedCount := 0
			for range 400 {
				// Page 1 has the schema, and most bytes of an overflow page are alike.
				offset, change := 1024+random.IntN(len(content)-1024), byte(1)<<random.IntN(8)
				if content[offset] == 'x' && random.IntN(10) > 0 {
					continue
				}
				content[offset] ^= change
				require.NoError(t, os.WriteFile(path, content, 0o600))
				if !requireSameVerdict(t, path, fmt.Sprintf("offset %d, change %d", offset, change)) {
					damagedCount++
				}
				content[offset] ^= change
			}
			require.Greater(t, damagedCount, 10)
		})
	}
}
