package btree_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bilberry.dev/bilberry/internal/format/btree"
)

const pageSize = 512

func TestTopPagesAreTheSchemaTheRootsAndASecondLevel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "database")
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(connection.Exec(`PRAGMA page_size=512; PRAGMA synchronous=OFF;
		CREATE TABLE small (a UNIQUE); CREATE VIEW rootless AS SELECT 1; CREATE TABLE large (a);
		WITH n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 500) INSERT INTO large SELECT zeroblob(400) FROM n;`),
		connection.Close()))
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	readPage := func(number uint32) []byte { return file[(number-1)*pageSize:][:pageSize] }
	expected := []uint32{1, 2, 3}
	for number := uint32(4); int(number) <= len(file)/pageSize; number++ {
		if readPage(number)[0] == 5 {
			expected = append(expected, number)
		}
	}
	require.Greater(t, len(expected), 8)
	require.ElementsMatch(t, expected, btree.ListTopPages(100, readPage))
	require.Equal(t, expected[:4], btree.ListTopPages(6, readPage))
}

func TestArbitraryPagesGiveABoundedResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		page := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 5, 13, 0x81, 0xff}), pageSize, pageSize).Draw(t,
			"page")
		require.LessOrEqual(t, len(btree.ListTopPages(20, func(uint32) []byte { return page })), 20)
	})
}
