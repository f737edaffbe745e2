package importer

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

func TestReadaheadFileReadsWhatItsFileHolds(t *testing.T) {
	const pageSize, pageCount = 4096, 100
	require.NoError(t, withFile(vfs.OS, filepath.Join(t.TempDir(), "file"), func(file vfs.File) error {
		buffered, source := &readaheadFile{File: file}, rand.NewChaCha8([32]byte{})
		random, expected, actual := rand.New(source), make([]byte, pageSize), make([]byte, pageSize)
		for step, offset := 0, int64(0); step < 5000; step, offset = step+1, offset+pageSize {
			switch random.IntN(40) {
			case 0:
				require.NoError(t, buffered.Truncate(random.Int64N(pageCount*pageSize)))
			case 1, 2, 3, 4:
				_, _ = source.Read(actual)
				_, err := buffered.WriteAt(actual, offset)
				require.NoError(t, err)
			case 5, 6, 7:
				offset = random.Int64N(pageCount) * pageSize
			}
			expectedCount, expectedError := file.ReadAt(expected, offset)
			count, err := buffered.ReadAt(actual, offset)
			require.Equal(t, expectedError, err)
			require.Equal(t, expected[:expectedCount], actual[:count])
		}
		return nil
	}))
}
