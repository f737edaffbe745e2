package patch

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"
)

const sqlitePageSize = 4096

type pageChange struct {
	page              uint32
	previous, current []byte
}

// rowGenerator produces JSON with a random id and Zipf-distributed words.
type rowGenerator struct {
	*rand.Rand
	words *rand.Zipf
}

func (g rowGenerator) generateText(size int) string {
	var words strings.Builder
	for words.Len() < size {
		fmt.Fprintf(&words, "%x ", g.words.Uint64()*2654435761%(1<<24))
	}
	return fmt.Sprintf(`'{"id":"%016x","text":"%s"}'`, g.Uint64(), words.String())
}

var workloads = map[string]func(g rowGenerator, rowCount int) string{
	"oltp": func(g rowGenerator, rowCount int) string {
		id := 1 + g.IntN(rowCount)
		return fmt.Sprintf("UPDATE accounts SET balance = %d, note = %s WHERE id = %d; INSERT INTO events VALUES (NULL, %d, %s)",
			g.Int32(), g.generateText(140+g.IntN(100)), id, id, g.generateText(40))
	},
	"append": func(g rowGenerator, _ int) string {
		return fmt.Sprintf("INSERT INTO events VALUES (NULL, 1, %s)", g.generateText(180))
	},
	"indexed": func(g rowGenerator, _ int) string {
		return fmt.Sprintf("INSERT INTO accounts VALUES (NULL, %d, %s)", g.Int32(), g.generateText(140+g.IntN(100)))
	},
}

// captureChanges runs workload on SQLite and returns the page changes in its WAL.
func captureChanges(t testing.TB, workload string, rowCount, transactionCount int) []pageChange {
	path := filepath.Join(t.TempDir(), "workload.sqlite")
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	defer connection.Close()
	execute := func(sql string) { require.NoError(t, connection.Exec(sql)) }
	random := rand.New(rand.NewPCG(1, 2))
	generator := rowGenerator{Rand: random, words: rand.NewZipf(random, 1.2, 1, 5000)}

	execute(`PRAGMA synchronous = OFF; PRAGMA cache_size = -65536; BEGIN;
		CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, note);
		CREATE INDEX accounts_balance ON accounts (balance);
		CREATE TABLE events (id INTEGER PRIMARY KEY, account, body)`)
	for range rowCount {
		execute(workloads["indexed"](generator, rowCount))
	}
	execute("COMMIT; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")
	for range transactionCount {
		execute("BEGIN;" + workloads[workload](generator, rowCount) + ";COMMIT")
	}

	database, err := os.ReadFile(path)
	require.NoError(t, err)
	images := map[uint32][]byte{}
	for image := range slices.Chunk(database, sqlitePageSize) {
		images[uint32(len(images)+1)] = image
	}
	wal, err := os.ReadFile(path + "-wal")
	require.NoError(t, err)
	const walHeaderSize, frameHeaderSize = 32, 24
	var changes []pageChange
	for frame := range slices.Chunk(wal[walHeaderSize:], frameHeaderSize+sqlitePageSize) {
		page := binary.BigEndian.Uint32(frame)
		changes = append(changes, pageChange{page: page, previous: images[page], current: frame[frameHeaderSize:]})
		images[page] = frame[frameHeaderSize:]
	}
	return changes
}

// measureCompressedSize returns the zstd size of the encoded changes, with
// page numbers and lengths, in batches of 2,000 pages.
func measureCompressedSize(t testing.TB, changes []pageChange, encode func(pageChange) []byte) int {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	size := 0
	for batch := range slices.Chunk(changes, 2000) {
		var data []byte
		for _, change := range batch {
			encoded := encode(change)
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(change.page)), uint64(len(encoded)))
			data = append(data, encoded...)
		}
		size += len(compressor.EncodeAll(data, nil))
	}
	return size
}

func encodeAsPatch(change pageChange) []byte {
	return new(Encoder).Encode(nil, change.previous, change.current)
}

func encodeAsFullPage(change pageChange) []byte { return change.current }

func TestPatchesOfSQLitePagesAreExactAndSmall(t *testing.T) {
	const transactionCount = 500
	changes := captureChanges(t, "oltp", 10_000, transactionCount)
	for _, change := range changes {
		require.Equal(t, change.current, applyPatch(t, sqlitePageSize, change.previous, encodeAsPatch(change)))
	}
	require.Less(t, measureCompressedSize(t, changes, encodeAsPatch)/transactionCount, 450, "compressed bytes per transaction")
}

// BenchmarkSQLitePages reports time per page and compressed bytes per transaction.
func BenchmarkSQLitePages(b *testing.B) {
	const rowCount, transactionCount = 400_000, 20_000
	for _, workload := range []string{"oltp", "append", "indexed"} {
		b.Run(workload, func(b *testing.B) {
			changes := captureChanges(b, workload, rowCount, transactionCount)
			b.Run("encode", func(b *testing.B) {
				var encoder Encoder
				var patch []byte
				for index := 0; b.Loop(); index++ {
					change := changes[index%len(changes)]
					patch = encoder.Encode(patch[:0], change.previous, change.current)
				}
				b.ReportMetric(float64(len(changes))/transactionCount, "pages/txn")
				b.ReportMetric(float64(measureCompressedSize(b, changes, encodeAsPatch))/transactionCount, "patch-B/txn")
				b.ReportMetric(float64(measureCompressedSize(b, changes, encodeAsFullPage))/transactionCount, "full-page-B/txn")
			})
			b.Run("apply", func(b *testing.B) {
				var patches [][]byte
				for _, change := range changes {
					patches = append(patches, encodeAsPatch(change))
				}
				page := make([]byte, sqlitePageSize)
				for index := 0; b.Loop(); index++ {
					if err := Apply(page, changes[index%len(changes)].previous, patches[index%len(changes)]); err != nil {
						b.Fatal(err)
					}
				}
			})
		})
	}
}
