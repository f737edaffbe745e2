package importer_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestDialectOfViewsAndTriggersIsReported(t *testing.T) {
	const nested = "json_object('items', (SELECT json_group_array(price) FROM lines))"
	for definition, expectedCodes := range map[string][]string{
		"INDEX by_price ON lines (price)":                                                       nil,
		"VIEW invoice AS SELECT 'Due: ' || sum(price) FROM lines":                               {"real_to_text"},
		"TRIGGER copy AFTER INSERT ON lines BEGIN UPDATE lines SET label = price; END":          {"real_to_text"},
		"VIEW document AS SELECT " + nested:                                                     {"real_to_text", "subquery_json_is_text"},
		"TRIGGER copy AFTER INSERT ON lines BEGIN UPDATE lines SET label = " + nested + "; END": {"real_to_text", "subquery_json_is_text"},
	} {
		_, report, err := prepareInput(t, adminapi.FormatDump, []byte("CREATE TABLE lines (price REAL, label TEXT); CREATE "+definition+";"))
		require.NoError(t, err, definition)
		require.Equal(t, expectedCodes, listCodes(report.Differences), definition)
	}
}

func TestFinalRollbackIsAcceptedOnlyIfItDiscardsNoRow(t *testing.T) {
	const dump = "BEGIN; CREATE TABLE notes (body); INSERT INTO notes VALUES ('first'); COMMIT; BEGIN; CREATE TABLE scratch (a);"
	_, report, err := prepareInput(t, adminapi.FormatDump, []byte(dump+"ROLLBACK;"))
	require.NoError(t, err)
	require.EqualValues(t, 1, report.RowCount)
	_, _, err = prepareInput(t, adminapi.FormatDump, []byte(dump+"INSERT INTO scratch VALUES (1); ROLLBACK;"))
	requireRefusal(t, err, "ends with ROLLBACK")
}

func TestFileOfTursoIsRefusedWithItsFeature(t *testing.T) {
	const schema = "CREATE TABLE posts (body); CREATE INDEX search ON posts (body); CREATE VIEW bodies AS SELECT 1;" +
		"CREATE TABLE flags (flag INT) STRICT;"
	mvccFile := makeStockFile(t, schema)
	copy(mvccFile[18:], []byte{255, 255})
	for feature, content := range map[string][]byte{
		"an index method":     makeStockFile(t, schema+editSchema("ON posts", "ON posts USING fts")),
		"a materialized view": makeStockFile(t, schema+editSchema("CREATE VIEW", "CREATE MATERIALIZED VIEW")),
		"STRICT":              makeStockFile(t, schema+editSchema("flag INT", "flag boolean")),
		"MVCC mode":           mvccFile,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDatabase, content)
		requireRefusal(t, err, feature)
		require.ErrorContains(t, err, "the program that wrote it")
	}
}

func TestShellCommandsForOutputAreIgnored(t *testing.T) {
	ignored := []string{".nullvalue NULL", ".separator ,", ".width 12 30", ".stats off", ".eqp off", ".tables", ".output log.txt"}
	for _, command := range append(ignored, ".read other.sql", ".quit", ".open other.db") {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(command+"\nCREATE TABLE courses (code);\n"))
		require.Equal(t, slices.Contains(ignored, command), err == nil, "%s: %v", command, err)
	}
}

func TestRowsOfAnUnloadedVirtualTableAreRefusedWithARemedy(t *testing.T) {
	_, _, err := prepareInput(t, adminapi.FormatDump, []byte(`BEGIN; PRAGMA writable_schema=ON;
		INSERT INTO sqlite_master VALUES ('table', 'pages', 'pages', 0, 'CREATE VIRTUAL TABLE pages USING fts5(body)');
		INSERT INTO "pages" VALUES ('hello'); COMMIT;`))
	requireRefusal(t, err, "import the file itself")
}
