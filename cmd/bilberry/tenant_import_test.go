package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileThatChangesDuringTheUploadIsNotSentWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shop.db")
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	input, size, err := openImportFile(path)
	require.NoError(t, err)
	defer input.Close()
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	byteCount, err := io.Copy(io.Discard, input)
	require.ErrorContains(t, err, "changed during the upload")
	require.Less(t, byteCount, size)
}
