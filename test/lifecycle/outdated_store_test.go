package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func (f *fixture) replaceStore(contents *memstore.Store) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, store.Delete(f.ctx, f.CloneStore().Keys()...))
	for _, key := range contents.Keys() {
		object, err := contents.Get(f.ctx, key)
		require.NoError(f.t, err)
		f.requireSuccess(store.Put(f.ctx, key, object.Data, objectstore.PutOptions{}))
	}
}

func TestOwnerAndQuietReplicasRefuseACopyOfTheStoreThatLacksAChange(t *testing.T) {
	for label, change := range map[string]func(*fixture){
		"revocation": func(f *fixture) {
			f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		},
		"deletion": func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
		"commit": func(f *fixture) {
			f.insertRows(1)
			time.Sleep(12 * time.Second)
		},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				time.Sleep(time.Minute)
				outdated := f.CloneStore()
				index, err := stream.ReadIndex(f.ctx, outdated, f.readManifest().Owner.Stream)
				require.NoError(f.t, err)
				change(f)
				var releases []func()
				for _, machine := range f.Machines {
					releases = append(releases, machine.KeepDown())
					machine.Kill()
				}
				time.Sleep(time.Second)
				f.replaceStore(outdated)
				for _, release := range releases {
					release()
				}
				time.Sleep(time.Minute)
				for _, node := range append(index.Replicas, f.owner.ID) {
					health, _ := f.connect(f.FindMachine(node)).GetHealth(f.ctx)
					require.False(f.t, health.Ready, node)
				}
				require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
			})
		})
	}
}
