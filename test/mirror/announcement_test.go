package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// unlistedStore has empty listings.
type unlistedStore struct{ objectstore.Store }

func (unlistedStore) List(context.Context, string, string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(func(objectstore.ObjectInfo, error) bool) {}
}

// observedStore calls onPut before each write.
type observedStore struct {
	objectstore.Store
	onPut func(ctx context.Context, key string) error
}

func (s observedStore) Put(
	ctx context.Context,
	key string,
	data []byte,
	options objectstore.PutOptions,
) (string, error) {
	if err := s.onPut(ctx, key); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, options)
}

func (f *fixture) waitUntilMirrored(name string, isExpected func(*manifest.Manifest) bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		mirrored, err := catalog.ReadManifestByName(f.t.Context(), f.openTarget(), name)
		if err == nil && !isExpected(mirrored) {
			return fmt.Errorf("the mirrored manifest of %s is %+v", name, mirrored)
		}
		return err
	})
}

func TestShardsFindEveryManifestChangeAndStreamWithoutAListing(t *testing.T) {
	const shardCount = 2
	f := startFixture(t, devcluster.Options{})
	for index := range uint32(shardCount) {
		options := mirror.Options{Shard: mirror.Shard{Index: index, Count: shardCount}}
		startFollower(t, unlistedStore{f.openSource()}, f.openTarget(), options)
	}
	var names []string
	for index := range 6 {
		names = append(names, fmt.Sprintf("tenant-%d", index))
		f.createTenant(names[index])
		f.insertRows(names[index], 1)
	}
	f.forkTenant(names[0], "preview", "1h")
	f.waitUntilMirrored("preview", (*manifest.Manifest).IsShared)
	f.compactTenants(names...)
	for _, name := range names {
		f.waitUntilMirrored(name, func(m *manifest.Manifest) bool { return m.Compacted.Txid == 2 })
	}
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), names[1]))
	f.waitUntilMirrored(names[1], (*manifest.Manifest).IsDeleted)
}

func TestNoCommitThatFollowsARevocationOrDeletionIsMirroredBeforeIt(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	shop, deleted := f.createTenant("shop"), f.createTenant("deleted")
	target := f.openTarget()
	var laterTxid, checkCount atomic.Uint64
	// The check runs between the writes of the two copies of an index, of which readers use the first.
	startFollower(t, unlistedStore{f.openSource()}, observedStore{target, func(ctx context.Context, key string) error {
		if !layout.MirrorIndex.Matches(key) || !strings.HasSuffix(key, ".1") || laterTxid.Load() == 0 {
			return nil
		}
		reader, err := restore.Open(ctx, target, shop)
		if err != nil {
			return err
		}
		other, err := catalog.ReadManifest(ctx, target, deleted)
		head, _, headErr := reader.Head(ctx)
		if err = errors.Join(err, headErr); err == nil && head.Txid >= chain.Txid(laterTxid.Load()) {
			assert.NotZero(t, reader.Manifest().Tokens.Epoch)
			assert.True(t, other.Manifest.IsDeleted())
			checkCount.Add(1)
		}
		return err
	}}, mirror.Options{})
	for _, name := range []string{"shop", "deleted"} {
		f.waitUntilMirrored(name, func(*manifest.Manifest) bool { return true })
	}

	f.requireSuccess(f.admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{All: true}))
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "deleted"))
	laterTxid.Store(uint64(f.publishRows("shop", 1).Txid))
	f.waitUntil(func() error {
		if checkCount.Load() == 0 {
			return errors.New("no index has the later commit")
		}
		return nil
	})
}
