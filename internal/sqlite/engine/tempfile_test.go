package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTemporaryFileShowsNothingOfARecycledBuffer(t *testing.T) {
	const size = 4096
	files := &fileSystem{getTask: new(connection).getTask}
	files.main.database = &Database{options: Options{Limits: Limits{}.applyDefaults()}}
	files.watchdog.heap = new([]byte)
	for range 100 { // A sync.Pool may drop a buffer.
		other, file := &tempFile{files: files}, &tempFile{files: files}
		_, err := other.WriteAt(bytes.Repeat([]byte{0xff}, size), 0)
		require.NoError(t, err)
		require.NoError(t, other.Close())
		_, err = file.WriteAt([]byte{0}, size-1)
		require.NoError(t, err)
		content := make([]byte, size)
		_, err = file.ReadAt(content, 0)
		require.NoError(t, err)
		require.Equal(t, make([]byte, size), content)
	}
}
