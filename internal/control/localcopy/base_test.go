package localcopy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestSparseCopiesProvideARangeBetweenThem(t *testing.T) {
	const pageSize, pageCount = 512, 21
	history, damage := historytest.New(1, pageSize, pageCount), failure.NewMissing("chunk")
	state := history.GetState(0)
	heldPages := map[string][2]uint32{"first": {1, 13}, "second": {9, pageCount}}
	requestPages := func(ctx context.Context, node string, request PageRequest) (PageResponse, error) {
		pages := make([]byte, request.SizeBytes)
		if held := heldPages[node]; request.FirstPage < held[0] || request.FirstPage+uint32(len(pages)/pageSize)-1 > held[1] {
			return PageResponse{}, errNoLocalState
		}
		err := state.ReadPages(ctx, request.FirstPage, pages)
		return PageResponse{pages, pageSize, chain.SumPages(request.FirstPage, pages, pageSize)}, err
	}
	settings := &config.Config{DataDir: t.TempDir()}
	local := NewDisk(Options{FS: vfs.OS, Config: settings, RequestPages: requestPages}).GetCopy(chain.NewTenantID())
	local.files.role.Store(&Role{
		OpenReader: func(context.Context, chain.Txid) (*restore.Reader, error) { return nil, damage },
		ListPeers:  func() []string { return []string{"first", "second"} },
	})
	require.NoError(t, pagestore.InstallSparse(vfs.OS, local.GetDirectory(), pageSize, history.GetHead()))
	pages, err := pagestore.Open(local.GetDirectory(), pagestore.Options{
		OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return state, nil },
	})
	require.NoError(t, err)
	defer pages.Close()

	expected, actual := make([]byte, pageCount*pageSize), make([]byte, pageCount*pageSize)
	require.NoError(t, state.ReadPages(t.Context(), 1, expected))
	require.NoError(t, newBase(local, pages, history.GetHead()).ReadPages(t.Context(), 1, actual))
	require.Equal(t, expected, actual)

	heldPages["second"] = [2]uint32{15, pageCount}
	require.ErrorIs(t, newBase(local, pages, history.GetHead()).ReadPages(t.Context(), 1, actual), damage)
}
