package mirror_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// a601, a602, a603
func TestCommitsBehindAnUnusableObjectSurviveAMoveAndAMirror(t *testing.T) {
	dataPrefix := layout.MirrorData.FormatKey(firstStream.Node, firstStream.Number)
	for name, test := range map[string]struct{ isSegmentLost, isMoved bool }{
		"segment and move":           {true, true},
		"mirrored commit and mirror": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{NodeCount: 1})
			id := f.createTenant("shop")
			f.publishRows("shop", 2)
			lostPrefix := dataPrefix
			if test.isSegmentLost {
				f.compactTenants("shop")
				lostPrefix = layout.Segment.FormatKey(id)
			}
			f.mirrorOnce()
			recovered := f.openTarget()
			keys := slices.Collect(maps.Keys(f.listETags(recovered, lostPrefix)))
			require.Len(t, keys, 1)
			lost, err := recovered.Get(t.Context(), keys[0])
			require.NoError(t, err)
			f.publishRows("shop", 2)
			f.mirrorOnce()
			f.destroyCluster()
			require.NoError(t, recovered.Delete(t.Context(), keys[0]))
			f.recoverIncompleteTarget()
			assert.Empty(t, f.listETags(recovered, layout.MirrorIndex.FormatKey()), "a purge fails while these objects exist")

			f.startRecoveredCluster(1, nil)
			f.waitUntil(func() error {
				_, err := f.admin.VerifyTenant(t.Context(), "shop")
				return err
			})
			f.target = startStores(t, "", 1)[0]
			f.mirrorOnce()
			if test.isMoved {
				assert.NoError(t, runCommand(f.newPromoteCommand("--dry-run"), new(any)))
				require.NoError(t, f.Nodes[0].Stop())
				require.NoError(t, runCommand(f.newPromoteCommand("--force"), new(any)))
			} else {
				require.NoError(t, f.Nodes[0].Stop())
				f.recoverTarget()
			}
			f.startRecoveredCluster(1, nil)
			f.requireSuccess(f.openTarget().Put(t.Context(), keys[0], lost.Data, objectstore.PutOptions{}))
			f.verifyAndRestoreHistory("shop", id)
		})
	}
}

func TestRecoveryKeepsOnlyTheMirroredObjectsThatItCannotRead(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.publishRows("shop", 2)
	f.compactTenants("shop")
	f.mirrorOnce()
	segmentKeys := slices.Collect(maps.Keys(f.listETags(f.openTarget(), layout.Segment.FormatKey(id))))
	readable := f.publishRows("shop", 2)
	f.mirrorOnce()
	dataPrefix := layout.MirrorData.FormatKey(firstStream.Node, firstStream.Number)
	readableKeys := f.listETags(f.openTarget(), dataPrefix)
	f.publishRows("shop", 2)
	f.mirrorOnce()
	unreadableKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(f.listETags(f.openTarget(), dataPrefix))),
		func(key string) bool { return readableKeys[key] != "" })
	require.Len(t, unreadableKeys, 1)
	mirrored := readImage(t, f.openTarget())

	runInMemory(t, "with a missing segment and an unreadable piece", func(t *testing.T) {
		store := mirrored.load(t)
		segment, err := store.Get(t.Context(), segmentKeys[0])
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), segmentKeys[0]))
		require.NoError(t, store.Damage(unreadableKeys[0], memstore.DamageUnreadable))
		report, err := recovery.RecoverAcceptingLoss(t.Context(), store, "memory")
		require.NoError(t, err)
		assert.Equal(t, unreadableKeys, slices.Collect(maps.Keys(f.listETags(store, layout.MirrorIndex.FormatKey()))))

		f.requireSuccess(store.Put(t.Context(), segmentKeys[0], segment.Data, objectstore.PutOptions{}))
		branch, err := mirror.OpenBranch(t.Context(), store, id, findTenant(report, id).Branches[0])
		require.NoError(t, err)
		require.NoError(t, verifyState(t.Context(), branch, id, readable))
	})
}
