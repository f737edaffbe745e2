package mirror_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// removeTargetObject deletes the only object under prefix. putBack stores it again.
func (f *fixture) removeTargetObject(prefix string) (key string, putBack func()) {
	store := f.openTarget()
	keys := slices.Collect(maps.Keys(f.listETags(store, prefix)))
	require.Len(f.t, keys, 1)
	object, err := store.Get(f.t.Context(), keys[0])
	require.NoError(f.t, err)
	require.NoError(f.t, store.Delete(f.t.Context(), keys[0]))
	return store.BucketKey(keys[0]), func() { f.requireSuccess(store.Put(f.t.Context(), keys[0], object.Data, objectstore.PutOptions{})) }
}

func (f *fixture) verifyAndRestoreHistory(name string, id chain.TenantID) {
	f.waitUntil(func() error {
		_, err := f.admin.VerifyTenant(f.t.Context(), name)
		return err
	})
	for _, expected := range f.histories[id] {
		f.requireRestore(expected, name, selectTxid(expected)...)
	}
}

func TestSegmentThatReturnsAfterARecoveryRestoresItsPointsMarksAndForks(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	shop := f.createTenant("shop")
	marked := f.insertRows("shop", 2)
	f.requireSuccess(f.admin.CreateMark(t.Context(), "shop", adminapi.MarkRequest{Name: "release"}))
	f.compactTenants("shop")
	fork := f.forkTenant("shop", "preview", "1h")
	f.insertRows("preview", 1)
	f.compactTenants("preview")
	f.publishRows("preview", 1)
	last := f.publishRows("shop", 2)
	f.mirrorOnce()
	f.destroyCluster()
	key, putBack := f.removeTargetObject(layout.Segment.FormatKey(shop))

	for _, flag := range []string{"--dry-run", "--force"} {
		stopped, err := f.tryRecover(flag)
		requireCode(t, failure.ObjectMissing, err)
		assert.Equal(t, key, failure.From(err).Key)
		assert.Len(t, stopped.UnusableObjects, 2)
		assert.Empty(t, stopped.ClusterID)
	}
	report := f.recoverIncompleteTarget()
	tenant := findTenant(report, shop)
	assert.Equal(t, []any{chain.Txid(0), last.Txid, key}, []any{tenant.LastTxid, tenant.LastKnownTxid, tenant.EndsBefore})
	assert.Equal(t, recovery.StateDamaged, findTenant(report, fork).State)
	f.startRecoveredCluster(1, map[string]string{"gc_grace": "1s"})
	f.requireContinuation(tenant, f.histories[shop][0])
	for _, name := range []string{"shop", "preview"} {
		_, err := f.restoreFrom(f.target, name, selectTxid(last)...)
		requireCode(t, failure.ObjectMissing, err)
		assert.Equal(t, key, failure.From(err).Key)
	}

	putBack()
	f.verifyAndRestoreHistory("shop", shop)
	f.requireRestore(marked, "shop", "--mark", "release")
	f.verifyAndRestoreHistory("preview", fork)
	f.waitUntil(func() error {
		_, err := f.tryCommit("preview", insertStatement)
		return err
	})
}

func TestMirroredCommitsThatReturnAfterARecoveryRestore(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.publishRows("shop", 2)
	f.mirrorOnce()
	key, putBack := f.removeTargetObject(layout.MirrorData.FormatKey(firstStream.Node, firstStream.Number))
	f.publishRows("shop", 2)
	f.mirrorOnce()
	f.destroyCluster()

	tenant := findTenant(f.recoverIncompleteTarget(), id)
	require.Equal(t, key, tenant.EndsBefore)
	f.startRecoveredCluster(1, map[string]string{"gc_grace": "1s"})
	f.requireContinuation(tenant, f.histories[id][0])
	putBack()
	f.verifyAndRestoreHistory("shop", id)
}
