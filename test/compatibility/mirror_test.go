package compatibility_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/inspect"
)

const (
	mirrorArchiveName    = "mirror.zip"
	recoveredArchiveName = "recovered.zip"
)

// addMirrorArchives adds to files a mirror of the store, and the cluster that is recovered from it.
func (g *generator) addMirrorArchives(files map[string][]byte) {
	ctx, target := g.t.Context(), memstore.New()
	addObjects := func(archive *zip.Writer) error {
		for _, key := range target.Keys() {
			object, err := target.Get(ctx, key)
			require.NoError(g.t, err)
			file, err := archive.Create(key)
			require.NoError(g.t, err)
			g.requireSuccess(file.Write(object.Data))
		}
		return nil
	}
	process, err := mirror.New(ctx, clustertest.OpenStore(g.t, g.Info.Store), target, mirror.Options{})
	require.NoError(g.t, err)
	report, err := process.RunPass(ctx)
	require.NoError(g.t, err)
	require.Empty(g.t, report.Tenants)
	files[mirrorArchiveName] = g.buildArchive(addObjects)
	g.requireSuccess(recovery.Recover(ctx, target, "s3://recovered"))
	files[recoveredArchiveName] = g.buildArchive(addObjects)
}

func TestStoredMirrorAndItsRecoveryRestoreEveryPublishedTxid(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, fixture storedFixture) {
		if _, err := os.Stat(filepath.Join(fixture.directory, mirrorArchiveName)); err != nil {
			t.Skip("the fixture has no mirror")
		}
		for _, archiveName := range []string{mirrorArchiveName, recoveredArchiveName} {
			store := memstore.New()
			fixture.uploadArchive(t, archiveName, store)
			for _, key := range store.Keys() {
				_, err := inspect.DescribeObject(t.Context(), store, key)
				require.NoError(t, err, key)
			}
			_, err := recovery.Recover(t.Context(), store, "s3://recovered-again")
			require.NoError(t, err)
			fixture.requireStoredRecords(t, store)
			for name, expected := range fixture.tenants {
				requireSourceTimes(t, store, name, expected)
				requireStoredMarks(t, store, name, expected)
				id, err := catalog.ResolveName(t.Context(), store, name)
				require.NoError(t, err)
				reader, err := restore.Open(t.Context(), store, id)
				require.NoError(t, err)
				for _, state := range expected.States[:expected.PublishedTxid-expected.States[0].Txid+1] {
					result, err := reader.Verify(t.Context(), chain.AtTxid(state.Txid), restore.Options{})
					require.NoError(t, err, name)
					require.Equal(t, state.Checksum, result.Position.Checksum, name)
				}
			}
		}
	})
}
