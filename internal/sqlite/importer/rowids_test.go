package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func makeStockDump(t *testing.T, script string) []byte {
	return []byte(runStock(t, writeFile(t, makeStockFile(t, script)), ".dump"))
}

func TestFullTextIndexIsRebuiltWhateverTheSpellingOfItsOptions(t *testing.T) {
	for _, options := range []string{"-- the text\n content='notes'", "/* , content='' */ content=notes", "cont=[notes]"} {
		path, report, err := prepareInput(t, adminapi.FormatDump, makeStockDump(t, `CREATE TABLE notes (body);
			INSERT INTO notes VALUES ('apple'), ('banana'), ('cherry'); DELETE FROM notes WHERE body = 'apple';
			CREATE VIRTUAL TABLE search USING fts5(body, `+options+`); INSERT INTO search (search) VALUES ('rebuild');`))
		require.NoError(t, err, options)
		_, session := openTenant(t, path)
		require.Equal(t, "banana", queryText(t, session, "SELECT body FROM search('banana')"), options)
		require.NotContains(t, listCodes(report.Differences), "new_rowids", options)
	}
}

func TestPartialFullTextIndexIsKeptIfItsKeysAreUnchanged(t *testing.T) {
	for _, test := range []struct{ key, content string }{{"INTEGER PRIMARY KEY", "post_text"}, {"INT UNIQUE", "posts"}} {
		path, report, err := prepareInput(t, adminapi.FormatDump, makeStockDump(t, `CREATE TABLE settings (value);
			INSERT INTO settings VALUES (1); CREATE TABLE posts (id `+test.key+`, body);
			INSERT INTO posts VALUES (1, 'price list'), (5, 'price draft'); CREATE VIEW post_text AS SELECT id, body FROM posts;
			CREATE VIRTUAL TABLE search USING fts5(body, content=`+test.content+`, content_rowid=id);
			INSERT INTO search (rowid, body) VALUES (1, 'price list');`))
		require.NoError(t, err, test)
		_, session := openTenant(t, path)
		require.Equal(t, "price list", queryText(t, session, "SELECT body FROM search('price')"), test)
		require.Empty(t, report.Changes, test)
	}
}

func TestContentlessIndexOverNewRowIDsIsReported(t *testing.T) {
	_, report, err := prepareInput(t, adminapi.FormatDump, makeStockDump(t, `CREATE TABLE notes (body);
		INSERT INTO notes VALUES ('apple'); CREATE VIRTUAL TABLE search USING fts5(body, -- no text
		content="");`))
	require.NoError(t, err)
	require.Contains(t, listCodes(report.Differences), "new_rowids")
}

func TestRenumberingDumpIsRefusedIfAViewOrTriggerNamesARowID(t *testing.T) {
	const trigger = "TRIGGER audit AFTER INSERT ON history "
	for definition, isRefused := range map[string]bool{
		trigger + "WHEN EXISTS (SELECT 1 FROM accounts WHERE rowid = new.account) BEGIN SELECT 1; END": true,
		trigger + "BEGIN SELECT RAISE(IGNORE) FROM accounts WHERE OID = new.account; END":              true,
		"TRIGGER audit INSERT ON accounts BEGIN SELECT new /* key */ . [_rowid_]; END":                 true,
		trigger + "BEGIN UPDATE history SET account = new.rowid; END":                                  false,
		trigger + "BEGIN UPDATE history SET account = last_insert_rowid(); END":                        true,
		`VIEW owners AS SELECT owner FROM history JOIN accounts a ON a."rowid" = account`:              true,
		trigger + "BEGIN UPDATE history SET account = 'new.rowid' /* rowid */ FROM accounts; END":      false,
		"VIEW owners AS SELECT rowid FROM 'Accounts'":                                                  true,
		"VIEW owners AS SELECT a.oid FROM main.[ACCOUNTS] a":                                           true,
		"VIEW owners AS SELECT owner AS rowid_owner FROM accounts":                                     false,
	} {
		schema := "CREATE TABLE accounts (owner); CREATE TABLE history (account); CREATE " + definition + ";"
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(schema))
		require.NoError(t, err, "no row is renumbered: %s", definition)
		_, _, err = prepareInput(t, adminapi.FormatDump, []byte(schema+"INSERT INTO accounts VALUES ('ann');"))
		if isRefused {
			require.ErrorContains(t, err, "--allow new_rowids", definition)
		} else {
			require.NoError(t, err, definition)
		}
	}
}

func TestDumpThatStatesItsRowIDsIsAccepted(t *testing.T) {
	for _, insert := range []string{
		"INSERT OR IGNORE INTO 'accounts'(_rowid_, 'owner') VALUES (5, 'ann')",
		"REPLACE INTO main.accounts\n ( owner, \"rowid\" ) VALUES ('ann', 5)",
	} {
		path, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE accounts (owner); CREATE TABLE history (account);`+
			insert+`; CREATE TRIGGER audit AFTER INSERT ON accounts BEGIN INSERT INTO history VALUES (new.rowid); END;`))
		require.NoError(t, err, insert)
		_, session := openTenant(t, path)
		require.Equal(t, "5", queryText(t, session, "SELECT rowid FROM accounts"), insert)
	}
}

func TestRowIDOfATableThatKeepsItsRowIDsIsAccepted(t *testing.T) {
	const script = `CREATE TABLE posts (id INTEGER PRIMARY KEY, body); CREATE TABLE "Versions" (version TEXT PRIMARY KEY);
		CREATE VIRTUAL TABLE search USING fts5(body, content=posts, content_rowid=id);
		CREATE TRIGGER index_post AFTER INSERT ON posts BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.body); END;
		INSERT INTO posts VALUES (5, 'apple'); INSERT INTO versions VALUES ('1');
		CREATE VIRTUAL TABLE version_search USING fts5(version, content=versions);
		CREATE VIRTUAL TABLE contentless USING fts5(version, content='');`
	const trigger = "CREATE TRIGGER audit AFTER UPDATE ON posts BEGIN UPDATE posts SET body = "
	for definition, isRefused := range map[string]bool{
		"": false,
		"CREATE VIEW matches AS SELECT rowid FROM search('apple');":      false,
		"CREATE VIEW numbers AS SELECT oid FROM main.'VERSIONS';":        true,
		"CREATE VIEW numbers AS SELECT rowid FROM version_search('1');":  true,
		"CREATE VIEW numbers AS SELECT rowid FROM contentless('1');":     true,
		trigger + "(SELECT max(rowid) FROM [versions]); END;":            true,
		trigger + "last_insert_rowid(); END;":                            true,
		"CREATE TRIGGER t DELETE ON versions BEGIN SELECT old.oid; END;": true,
		"CREATE TRIGGER t DELETE ON versions BEGIN SELECT 1; END;":       false,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, makeStockDump(t, script+definition))
		if isRefused {
			require.ErrorContains(t, err, "--allow new_rowids", definition)
		} else {
			require.NoError(t, err, definition)
		}
	}
}
