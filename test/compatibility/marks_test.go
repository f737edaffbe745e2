package compatibility_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// expectedRestore is an in-place restore with an idempotency key, and its first result.
type expectedRestore struct {
	Request  adminapi.RestoreRequest `json:"request"`
	UndoTxid chain.Txid              `json:"undo_txid"`
	Receipt  adminapi.Receipt        `json:"receipt"`
}

func (g *generator) createMark(name string, txid chain.Txid, request adminapi.MarkRequest) {
	request.Txid = &txid
	mark, err := g.admin.CreateMark(g.t.Context(), name, request)
	require.NoError(g.t, err)
	g.tenants[name].Marks = append(g.tenants[name].Marks, mark)
}

// writeMarks marks an archived txid, a txid inside a segment and one that a restore has discarded.
func (g *generator) writeMarks() {
	g.createMark("archived", 3, adminapi.MarkRequest{Name: "archived"})
	g.createMark("levels", 6, adminapi.MarkRequest{Name: "compacted"})
	g.createMark("switched", 3, adminapi.MarkRequest{Name: "discarded"})
}

func (g *generator) restoreInPlace(name string, txid chain.Txid) {
	request := adminapi.RestoreRequest{Point: adminapi.Point{Txid: &txid}, IdempotencyKey: "restore-" + name}
	result, err := g.admin.RequestRestore(g.t.Context(), name, request)
	require.NoError(g.t, err)
	g.recordState(name)
	g.tenants[name].Restores = append(g.tenants[name].Restores, expectedRestore{request, result.UndoTxid, result.Receipt})
}

func requireStoredMarks(t *testing.T, store objectstore.Store, name string, expected *expectedTenant) {
	for _, mark := range expected.Marks {
		position, err := openReader(t, store, name).Resolve(t.Context(), chain.Point{Mark: mark.Name})
		require.NoError(t, err, "mark %s of %s", mark.Name, name)
		require.Equal(t, expected.States[mark.Receipt.Txid-expected.States[0].Txid].Checksum, position.Checksum, name)
	}
}

// requireMarksAndRestores lists the marks, and repeats each restore, which must commit nothing.
func (c testCluster) requireMarksAndRestores(name string, expected *expectedTenant) {
	t, ctx := c.t, c.t.Context()
	listed, err := c.admin.ListMarks(ctx, name)
	require.NoError(t, err)
	require.ElementsMatch(t, expected.Marks, listed.Marks, name)
	for _, first := range expected.Restores {
		before := c.exportState(name)
		result, err := c.admin.RequestRestore(ctx, name, first.Request)
		require.NoError(t, err)
		require.True(t, result.Repeated, name)
		require.Equal(t, first, expectedRestore{first.Request, result.UndoTxid, result.Receipt}, name)
		require.Equal(t, before, c.exportState(name), name)
	}
}
