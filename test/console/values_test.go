package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesHaveTrueLengthsAndVisibleDifferences(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL("CREATE TABLE \"notes\u202e\"(body)")
	insertion := f.executeSQL("INSERT INTO \"notes\u202e\"" + ` VALUES (printf('%.100c', '''') || '😀'), (zeroblob(300)),
		('a' || char(0, 8238) || 'b'), (CAST(x'636166e9' AS TEXT))`)
	f.executeSQL(`INSERT INTO orders VALUES (1, printf('%.500c', 'a') || ' paid')`)
	update := f.executeSQL(`UPDATE orders SET payload = printf('%.500c', 'a') || ' void'`)
	expectedValues := []string{"(101 characters)", "(300 bytes)", "'a' || char(0, 8238) || 'b'", "CAST(x'636166e9' AS TEXT)"}

	b := f.openPage("#tenant=shop")
	b.waitForText("#commits", `notes\u202e`)
	b.inspectCommit(update.Txid)
	b.waitForText("#diff del summary", " paid' (505 characters)")
	b.waitForText("#diff ins summary", " void' (505 characters)")
	b.inspectCommit(insertion.Txid)
	for _, expected := range expectedValues {
		require.Contains(t, b.readText("#diff"), expected)
	}
	b.clickElement("#show-tables")
	b.clickElement(".browse")
	b.waitForText("#query-result", "4 rows")
	for _, expected := range expectedValues {
		require.Contains(t, b.readText("#query-result"), expected)
	}

	for _, example := range [][2]string{
		{"select 41 + 1; /* c */", "42"}, {"select ';' || '--'; -- it's\n;", "';--'"}, {"select 1; select 2", "more than one statement"},
		{"SELECT char(65533), '', x'', NULL, 1.0, 9007199254740993", "'\ufffd'\t''\tx''\tNULL\t1.0\t9007199254740993"},
		{"WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 35) SELECT n, zeroblob(1000000) FROM s", "1,000,000 bytes"},
	} {
		b.runQuery(example[0])
		b.waitForText("#query-result", example[1])
	}
}
