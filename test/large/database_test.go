//go:build linux

package large_test

import (
	"cmp"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// seedSizeBytes is far above the size of a compressed block, so repeating the seed does not help compression.
	seedSizeBytes  = 10e6
	maxScore       = 1e9
	deallocateStep = 64 << 20
)

// buildLargeFile repeats the rows of a small OLTP database. Their scores ascend,
// which avoids sorting the index and is several times faster than workload.BuildFile.
func (f *fixture) buildLargeFile(path string) {
	seed := f.large
	seed.SizeBytes = seedSizeBytes
	require.NoError(f.t, workload.BuildFile(f.t.Context(), seed, path))
	database, err := workload.OpenDatabase(path, `PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY;
		CREATE TEMP TABLE seed AS SELECT 1.0 * id / (SELECT max(id) FROM items) AS fraction, body FROM items`)
	require.NoError(f.t, err)
	copyCount := f.large.SizeBytes / seedSizeBytes
	for index := range copyCount {
		require.NoError(f.t, database.ExecuteStatement(workload.Statement{
			SQL:       "INSERT INTO items (score, body) SELECT CAST((? + fraction) * ? AS INTEGER), body FROM seed",
			Arguments: []any{index, maxScore / copyCount},
		}))
	}
	require.NoError(f.t, database.Close())
}

func (f *fixture) importLargeTenant() {
	path, startTime := filepath.Join(f.createDirectory(*databaseDirectory), "source.sqlite"), time.Now()
	f.buildLargeFile(path)
	f.logRate("build", time.Since(startTime))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(f.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(f.t, err)
	f.t.Logf("tenant %s has %d bytes", f.large.Name, info.Size())
	require.GreaterOrEqual(f.t, info.Size(), f.large.SizeBytes)

	startTime = time.Now()
	status, err := f.Nodes[0].ImportTenant(f.t.Context(), f.large.Name, &deallocatingReader{file: file}, info.Size())
	require.NoError(f.t, err)
	f.logRate("import", time.Since(startTime))
	f.selectOwner(status.Owner)
}

// deallocatingReader frees the part of file that it has read, so that an import needs space for one copy.
type deallocatingReader struct {
	file                          *os.File
	readOffset, deallocatedOffset int64
}

func (r *deallocatingReader) Read(buffer []byte) (int, error) {
	count, err := r.file.Read(buffer)
	if r.readOffset += int64(count); r.readOffset-r.deallocatedOffset >= deallocateStep {
		err = cmp.Or(err, unix.Fallocate(int(r.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, r.deallocatedOffset, deallocateStep))
		r.deallocatedOffset += deallocateStep
	}
	return count, err
}
