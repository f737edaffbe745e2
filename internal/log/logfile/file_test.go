package logfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
)

func FuzzReadFileHeader(f *testing.F) {
	f.Add(encodeHeader(fileMagic, 4096))
	path := filepath.Join(f.TempDir(), "log")
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if decoded, ok, _ := readFileHeader(vfs.OS, path); ok {
			require.True(t, bytes.HasPrefix(data, encodeHeader(fileMagic, decoded.start)))
		}
	})
}
