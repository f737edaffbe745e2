package localcopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

func TestAbsentPagesOfClosedFilesTakeNoDiskSpace(t *testing.T) {
	local := NewDisk(Options{FS: vfs.OS, Config: &config.Config{DataDir: t.TempDir()}}).GetCopy(chain.NewTenantID())
	require.NoError(t, pagestore.InstallSparse(vfs.OS, local.GetDirectory(), 4096, chain.Position{PageCount: 10_000}))
	sizeBytes, err := local.MeasureDatabase(4096)
	require.NoError(t, err)
	require.Zero(t, sizeBytes)
}
