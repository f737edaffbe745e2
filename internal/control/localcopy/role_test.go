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
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestFilesOfALostClaimBecomeAStandbyOnlyIfTheirCheckpointIsTheHead(t *testing.T) {
	settings, history := &config.Config{DataDir: t.TempDir(), NodeID: "former"}, historytest.New(1, 512, 2)
	local := NewDisk(Options{FS: vfs.OS, Config: settings}).GetCopy(chain.NewTenantID())
	require.NoError(t, pagestore.InstallSparse(vfs.OS, local.GetDirectory(), 512, history.GetHead()))
	pages, err := pagestore.Open(local.GetDirectory(), pagestore.Options{
		OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return history.GetState(0), nil },
	})
	require.NoError(t, err)
	defer pages.Close()
	history.Commit(2, 2)
	require.NoError(t, pages.Replay(t.Context(), history.ReadRecords(0, 1)))
	current := &manifest.Manifest{Owner: manifest.Ownership{Stream: chain.StreamID{Node: "next"}, Start: history.GetHead()}}

	require.ErrorIs(t, local.checkRole(current, pages, history.GetHead()), errStaleFiles)
	require.NoError(t, pages.Checkpoint(t.Context()))
	require.NoError(t, local.checkRole(current, pages, history.GetHead()))
}

func TestRetiredFilesOfASmallTenantWaitForAnOwnerThatMayHaveStartedSparse(t *testing.T) {
	notHydrated := failure.Errorf(failure.NotBackedUp, "the owner is not hydrated")
	disk := NewDisk(Options{
		Config:               &config.Config{SparseThresholdBytes: 1 << 20},
		CheckOwnerIsHydrated: func(context.Context, *manifest.Manifest) error { return notHydrated },
	})
	id, parent := chain.NewTenantID(), &manifest.Parent{Tenant: chain.NewTenantID()}
	var owner manifest.Ownership
	checkOwner := func(first manifest.Generation) error {
		current := &manifest.Manifest{Tenant: id, PageSize: 4096, Owner: owner, Generations: []manifest.Generation{first}}
		reader := restore.NewReader(nil, current, nil)
		return (&collection{Copy: disk.GetCopy(id), reader: reader, directories: []string{"retired"}}).checkOwner(t.Context())
	}
	require.ErrorIs(t, checkOwner(manifest.Generation{Parent: parent}), notHydrated)
	require.ErrorIs(t, checkOwner(manifest.Generation{Parent: parent, Snapshot: &manifest.Snapshot{}}), notHydrated)
	require.NoError(t, checkOwner(manifest.Generation{Parent: parent, IsShared: true}))
	require.ErrorIs(t, checkOwner(manifest.Generation{}), notHydrated, "a snapshot may have replaced a large history")
	notHydrated = failure.Errorf(failure.Unavailable, "the owner does not answer")
	require.NoError(t, checkOwner(manifest.Generation{}))
	owner.Start.PageCount = 1 << 20
	require.ErrorIs(t, checkOwner(manifest.Generation{}), notHydrated, "the tenant has shrunk")
}
