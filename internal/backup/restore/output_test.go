package restore

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestDirectOutputOfAnUnalignedSizeIsExact(t *testing.T) {
	const pageSize, pageCount = 512, minDirectSize/512 + 3
	f := newFixture(t, memstore.New(), historytest.New(1, pageSize, pageCount))
	f.addSnapshot()
	_, err := f.openReader().ToFile(t.Context(), chain.Point{}, f.output, Options{})
	require.NoError(t, err)
	expected := make([]byte, pageSize*pageCount)
	require.NoError(t, f.GetState(0).ReadPages(t.Context(), 1, expected))
	actual, err := os.ReadFile(f.output)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDirectOutputFailsIfItsDiskSpaceIsRefused(t *testing.T) {
	f := newFixture(t, memstore.New(), historytest.New(1, 4096, minDirectSize/4096))
	f.addSnapshot()
	files := resource.ScratchFS{FS: vfs.OrOS(nil), Pool: resource.NewPool(resource.Disk, minDirectSize/2), Owner: "backup"}
	_, err := f.openReader().ToFile(t.Context(), chain.Point{}, f.output, Options{FS: files})
	require.ErrorIs(t, err, resource.ErrExhausted)
}
