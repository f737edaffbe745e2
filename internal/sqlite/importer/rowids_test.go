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

func TestDumpIsRefusedExactlyIfATriggerStoresItsNewRowIDs(t *testing.T) {
	for body, isRefused := range map[string]bool{
		"INSERT INTO history VALUES (old.rowid)":                                               true,
		`REPLACE INTO "history" VALUES (new /* key */ . [_rowid_])`:                            true,
		"UPDATE OR IGNORE history SET account = new.rowid":                                     true,
		"DELETE FROM history WHERE account = old.rowid":                                        true,
		"INSERT INTO history SELECT rowid FROM accounts WHERE owner = new.owner":               true,
		"INSERT INTO history SELECT accounts.rowid FROM accounts":                              true,
		"INSERT INTO history VALUES (application_function(old.rowid))":                         true,
		"INSERT INTO history SELECT 0 + rowid FROM accounts WHERE rowid = new.rowid":           true,
		"INSERT INTO history SELECT owner FROM accounts WHERE oid = new.rowid":                 true,
		"DELETE FROM history WHERE rowid = old.rowid":                                          true,
		"UPDATE history SET account = (SELECT owner FROM accounts WHERE rowid = new.rowid)":    false,
		"INSERT INTO history VALUES (last_insert_rowid())":                                     true,
		"INSERT INTO history SELECT a.rowid FROM accounts a":                                   true,
		"INSERT INTO history SELECT a.rowid FROM history h JOIN accounts AS a":                 true,
		"INSERT INTO history SELECT coalesce((SELECT NULL FROM history), rowid) FROM accounts": true,
		"INSERT INTO history VALUES ((SELECT max(rowid) FROM accounts))":                       true,
		"UPDATE accounts SET oid = new.rowid WHERE rowid = new.rowid":                          true,
		"UPDATE accounts SET count = rowid":                                                    true,
		"INSERT INTO history SELECT count + rowid FROM accounts":                               true,
		"UPDATE accounts SET owner = iif(rowid = new.rowid, rowid, 0)":                         true,
		"UPDATE accounts SET owner = (rowid = new.rowid)":                                      false,
		"UPDATE accounts SET owner = CASE WHEN rowid <> old.rowid THEN 0 END":                  false,
		"UPDATE accounts SET oid = rowid":                                                      true,
		"INSERT INTO history SELECT count(rowid) FROM accounts":                                false,
		"INSERT INTO history SELECT owner FROM accounts ORDER BY rowid":                        false,
		"INSERT INTO history SELECT a.owner FROM accounts a ORDER BY a.rowid":                  false,
		"INSERT INTO events VALUES (NULL); INSERT INTO history VALUES (last_insert_rowid())":   false,
		"INSERT INTO history VALUES (new.oid)":                                                 false,
		"INSERT INTO history VALUES ('new.rowid') /* new.rowid */":                             false,
		"UPDATE accounts SET oid = 1 WHERE rowid = new.rowid; INSERT INTO history VALUES (1)":  false,
		"DELETE FROM history WHERE rowid IN (SELECT rowid FROM history LIMIT 1)":               false,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`CREATE TABLE accounts (oid, owner); CREATE TABLE history (account);
			INSERT INTO accounts(oid, owner) VALUES (7, 'ann'); INSERT INTO history VALUES (NULL);
			CREATE TABLE events (id INTEGER PRIMARY KEY); INSERT INTO events VALUES (3);
			CREATE TRIGGER audit AFTER UPDATE ON accounts BEGIN `+body+`; END;`))
		if isRefused {
			require.ErrorContains(t, err, "--allow new_rowids", body)
		} else {
			require.NoError(t, err, body)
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
