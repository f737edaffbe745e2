package engine_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/sqlgen"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// TestBytesMatchStockSQLite runs random SQL on the engine and on SQLite's
// default VFS, and compares the two files after each transaction.
//
// Only these bytes may differ, and the stock file is then overwritten with the engine's:
//   - The change counter (bytes 24 to 27 and 92 to 95) after a commit that
//     changes nothing else, which the engine discards.
//   - Freelist leaf pages. SQLite neither journals nor reliably writes them, so
//     their content depends on when the cache spills. After a rollback the stock
//     file keeps spilled bytes there; the engine's state is exactly the previous one.
//   - Space beyond the header's page count, which the default VFS preallocates.
func TestBytesMatchStockSQLite(t *testing.T) {
	for seed := range int(testenv.ReadUint(t, "BILBERRY_SQL_SEEDS", 8)) {
		options := enginetest.Options{PageSize: 512 << (seed % 8), AutoVacuum: seed % 3}
		t.Run(fmt.Sprintf("seed=%d,page_size=%d,auto_vacuum=%d", seed, options.PageSize, options.AutoVacuum), func(t *testing.T) {
			t.Parallel()
			compareWithStock(t, enginetest.Open(t, options), sqlgen.New(uint64(seed)))
		})
	}
}

func compareWithStock(t *testing.T, fixture *enginetest.Fixture, generator *sqlgen.Generator) {
	previous, previousTxid := fixture.ExportBytes(t), fixture.Store.Position().Txid
	path := writeFile(t, previous)
	stock, writer, reader := openStock(t, path), fixture.OpenSession(t), fixture.OpenSession(t)
	require.NoError(t, stock.Exec("PRAGMA synchronous=OFF"))
	for index := range 120 {
		statements := generator.NextTransaction()
		for _, sql := range statements {
			require.NoError(t, stock.Exec(sql), sql)
		}
		txid := executeAll(t, writer, statements...).Txid
		actual := fixture.ExportBytes(t)
		if expected := readFile(t, path); !bytes.Equal(expected, actual) {
			if txid == previousTxid {
				copy(expected[24:28], actual[24:28])
				copy(expected[92:96], actual[92:96])
			}
			requireSamePages(t, expected, actual, fixture.Store.PageSize(), statements)
			require.NoError(t, os.WriteFile(path, actual, 0o600))
			_, err := stock.FileControl("", sqlite3.FCNTL_RESET_CACHE)
			require.NoError(t, err)
		}
		if bytes.Equal(previous, actual) {
			require.Equal(t, previousTxid, txid, statements)
		} else {
			require.Equal(t, previousTxid+1, txid, statements)
		}
		if previous, previousTxid = actual, txid; index%20 == 19 {
			requireValue(t, reader, "PRAGMA integrity_check", "ok")
		}
	}
}

func requireSamePages(t *testing.T, expected, actual []byte, pageSize int, statements []string) {
	expected = expected[:int(binary.BigEndian.Uint32(expected[28:]))*pageSize]
	require.Equal(t, len(expected), len(actual), "file size after %q", statements)
	leaves := listFreelistLeaves(expected, pageSize)
	for offset := 0; offset < len(expected); offset += pageSize {
		page := offset/pageSize + 1
		if !bytes.Equal(expected[offset:][:pageSize], actual[offset:][:pageSize]) && !slices.Contains(leaves, page) {
			t.Fatalf("page %d differs after %q", page, statements)
		}
	}
}

func listFreelistLeaves(file []byte, pageSize int) (leaves []int) {
	readNumber := func(offset int) int { return int(binary.BigEndian.Uint32(file[offset:])) }
	for trunk := readNumber(32); trunk != 0; trunk = readNumber((trunk - 1) * pageSize) {
		start := (trunk - 1) * pageSize
		for index := range readNumber(start + 4) {
			leaves = append(leaves, readNumber(start+8+4*index))
		}
	}
	return leaves
}
