package generation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestEveryCreatedDatabaseIsRegeneratedFromItsChecksum(t *testing.T) {
	for pageSize := 512; pageSize <= 65536; pageSize *= 2 {
		for autoVacuum := range 3 {
			path := filepath.Join(t.TempDir(), "database")
			require.NoError(t, engine.CreateFile(vfs.OS, path, pageSize, autoVacuum))
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			base := chain.Position{PageCount: 1, Checksum: chain.SumPages(1, expected, pageSize)}
			first, actual := manifest.Generation{Reason: manifest.ReasonCreate, Base: base}, make([]byte, pageSize)
			source := RegenerateEmptyBase(first, pageSize)
			require.NotNil(t, source, "page size %d, auto_vacuum %d, header %x", pageSize, autoVacuum, expected[:108])
			require.NoError(t, source.ReadPages(t.Context(), 1, actual))
			require.Equal(t, expected, actual)

			first.Base.Checksum.Lo++
			require.Nil(t, RegenerateEmptyBase(first, pageSize))
		}
	}
}
