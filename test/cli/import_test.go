package cli_test

import (
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportADumpFromStandardInput(t *testing.T) {
	s, _ := startShop(t)
	const dump = "CREATE TABLE a (id INTEGER PRIMARY KEY, parent REFERENCES a); INSERT INTO a VALUES (1, 7);\n"
	assert.Contains(t, s.withInput(dump).run("tenant", "import", "copy", "-", "--dry-run"), "foreign keys are enforced")
	s.withInput(dump+"CREATE VIRTUAL TABLE b USING fts4(c);").requireFailure(2, "module fts4", "tenant", "import", "copy", "-")
	s.requireFailure(3, "copy", "tenant", "status", "copy")
	assert.Contains(t, s.withInput(dump).run("tenant", "import", "copy", "-"), "rows without a parent")
	assert.Equal(t, "parent\n7\n", s.run("sql", "copy", "SELECT parent FROM a"))
}

func TestOnlyAHotJournalBlocksImportAndExport(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "export", "shop", "-o", "shop.db")
	s.writeFile("shop.db-journal", append(make([]byte, 28), "pages of a finished transaction"...))
	s.run("tenant", "import", "copy", "shop.db")
	s.run("tenant", "export", "shop", "-o", "shop.db", "--force")
	s.writeFile("shop.db-journal", append([]byte("\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"), make([]byte, 512)...))
	s.requireFailure(2, "hot journal", "tenant", "import", "second", "shop.db")
}

func TestReplacedFileKeepsItsOwnerAndMode(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "sync", "shop")
	path, owner := s.getPath("shop.db"), os.Geteuid()
	if owner == 0 {
		owner = 1000
	}
	for _, command := range []string{"restore shop", "tenant export shop", "tenant export shop --txid 1"} {
		s.writeFile("shop.db", nil)
		require.NoError(t, os.Chown(path, owner, -1))
		require.NoError(t, os.Chmod(path, 0o664))
		s.run(strings.Fields(command + " -o shop.db --force")...)
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.Equal(t, fs.FileMode(0o664), info.Mode(), command)
		assert.EqualValues(t, owner, info.Sys().(*syscall.Stat_t).Uid, command)
	}
}

func TestScriptLargerThanTheRequestLimitLoadsQuietly(t *testing.T) {
	s, _ := startShopWithSettings(t, map[string]string{"max_request_bytes": "1MiB"})
	inserts := "BEGIN;\n" + strings.Repeat("INSERT INTO numbers VALUES (1);\n", 40_000)
	s.run("sql", "shop", "CREATE TABLE numbers (value)")
	s.withInput(inserts+"SELEKT;\nCOMMIT;").requireFailure(1, "statement 40002 (line 40002", "sql", "shop")
	assert.Equal(t, "total\n40000\nRan 40,003 statements, 40,000 rows changed, txid 4\n",
		s.withInput(inserts+"COMMIT; SELECT count(*) total FROM numbers;").run("sql", "shop"))
}

func TestScriptFailsAtTheShellsErrorComment(t *testing.T) {
	s, _ := startShop(t)
	s.withInput("BEGIN;\nCREATE TABLE part (a);\n/****** CORRUPTION ERROR *******/\nCOMMIT;\n").
		requireFailure(2, "omits data", "sql", "shop")
	s.requireFailure(1, "no such table", "sql", "shop", "SELECT * FROM part")
}

func TestScriptMaySetForeignKeysWithoutAWrite(t *testing.T) {
	s, _ := startShop(t)
	assert.Contains(t, s.run("sql", "shop", "PRAGMA foreign_keys=OFF; SELECT 'enforced=' || foreign_keys FROM pragma_foreign_keys"),
		"enforced=0")
}
