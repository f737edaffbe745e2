package mirror_test

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// laggingStore lists an object only once it is older than lag.
type laggingStore struct {
	objectstore.Store
	lag time.Duration
}

func (s laggingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		for object, err := range s.Store.List(ctx, prefix, startAfter) {
			if time.Since(object.LastModified) > s.lag && !yield(object, err) {
				return
			}
		}
	}
}

// unretirableStore fails the write that commits a promotion.
type unretirableStore struct{ objectstore.Store }

func (s unretirableStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if layout.ClusterRecord.Matches(key) && bytes.Contains(data, []byte(clusterrecord.StateRetired)) {
		return "", errKilled
	}
	return s.Store.Put(ctx, key, data, options)
}

func TestMoveFromAnOriginalThatListsASegmentAsLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.publishRows("shop", 3)
	f.mirrorOnce()
	f.compactTenants("shop")
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	require.NoError(t, f.Nodes[0].Stop())
	first := f.readSourceManifest(id).Generations[0]
	ref := first.Segments[0]
	key, lost := ref.Objects[0].Key, chain.Range{FromTxid: ref.FirstTxid, ToTxid: ref.Last.Txid - 1}
	f.editManifest(f.openSource(), id, func(m *manifest.Manifest) {
		m.Damaged = []manifest.Damage{{Key: key, Kind: manifest.KindSegment, Code: failure.ObjectMissing, Generation: first.ID, Range: lost}}
		m.Lost = []manifest.LostRange{{Range: lost, Generation: first.ID, Key: key, Code: failure.ObjectMissing}}
	})
	original, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())

	for _, action := range []string{memstore.DamageDelete, memstore.DamageFlip, memstore.DamageUnreadable} {
		runInMemory(t, "keeps the mirror's substitute after "+action, func(t *testing.T) {
			source, target := original.loadActive(t), mirrored.load(t)
			require.NoError(t, source.Damage(key, action))
			_, err := newPromotion(source, target).Run(t.Context())
			require.NoError(t, err)
			for _, expected := range f.histories[id] {
				require.NoError(t, verifyState(t.Context(), target, id, expected))
			}
		})
		runInMemory(t, "names it after "+action, func(t *testing.T) {
			source := original.loadActive(t)
			require.NoError(t, source.Damage(key, action))
			report, err := newPromotion(source, memstore.New()).Run(t.Context())
			require.NoError(t, err)
			require.Len(t, report.DamagedObjects, 1)
			assert.Equal(t, key, report.DamagedObjects[0].Key)
			assert.NoError(t, report.CheckObjects())
		})
	}
}

func TestMoveKeepsThePointsThatARollbackHasTakenFromTheOriginal(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, OnExit: ignoreExit})
	ids := map[string]chain.TenantID{}
	for _, name := range []string{"continued", "behind", "uncompacted"} {
		ids[name] = f.createTenant(name)
		f.compactTenants(name)
	}
	rollBack := f.prepareRollback()
	former := map[string]state{}
	for name := range ids {
		former[name] = f.publishRows(name, 2)
	}
	f.compactTenants("continued", "behind")
	f.mirrorOnce()
	rollBack()
	f.insertRows("continued", 3)
	f.compactTenants("continued")

	require.NoError(t, runCommand(f.newPromoteCommand("--force"), new(storemove.PromotionReport)))
	f.restartOnTarget()
	for name, id := range ids {
		branches := f.readSourceManifest(id).Branches
		require.Len(t, branches, 1, name)
		f.requireRestore(former[name], name, "--branch", strconv.FormatUint(branches[0].Revision, 10))
		f.requireRestore(f.publishRows(name, 1), name)
	}
}

func TestMoveWaitsUntilListingsShowTheLastRecords(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	require.NoError(t, f.Nodes[0].Stop())
	original := readImage(t, f.openSource())
	runInMemory(t, "lag of 10 s", func(t *testing.T) {
		source, target := original.loadActive(t), memstore.New()
		time.Sleep(time.Minute)
		auditKeys := slices.DeleteFunc(source.Keys(), func(key string) bool { return !layout.AuditObject.Matches(key) })
		require.NotEmpty(t, auditKeys)
		for _, key := range auditKeys {
			f.requireSuccess(source.Put(t.Context(), key, original[key], objectstore.PutOptions{}))
		}
		_, err := newPromotion(laggingStore{source, 10 * time.Second}, target).Run(t.Context())
		require.NoError(t, err)
		assert.Subset(t, target.Keys(), auditKeys)
	})
	runInMemory(t, "lag of an hour", func(t *testing.T) {
		source := original.loadActive(t)
		time.Sleep(2 * time.Hour)
		_, err := newPromotion(laggingStore{source, time.Hour}, memstore.New()).Run(t.Context())
		require.ErrorContains(t, err, "the move is undone")
		require.ErrorContains(t, err, "--stop-timeout")
	})
}

func TestMirrorErasesAPurgedTenantFromThePacksOfAnAbortedMove(t *testing.T) {
	const marker = "personal-data-4711"
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id, kept := f.createTenant("shop"), f.createTenant("kept")
	f.requireSuccess(f.tryCommit("shop", "INSERT INTO items VALUES ('"+marker+"')"))
	f.publishRows("kept", 1)
	f.mirrorOnce()
	require.NoError(t, f.Nodes[0].Stop())
	promotion := storemove.Promotion{
		Source:      storemove.Bucket{URL: f.Info.Store.URL, Store: unretirableStore{f.openSource()}},
		Target:      storemove.Bucket{URL: f.target.URL, Store: f.openTarget()},
		StopTimeout: waitTimeout,
	}
	_, err := promotion.Run(t.Context())
	require.ErrorIs(t, err, errKilled)
	require.NotEmpty(t, f.listETags(f.openTarget(), layout.Pack.FormatKey(firstStream.Node, firstStream.Number)))
	require.NotEmpty(t, f.listETags(f.openTarget(), catalog.MirrorIndexKey(firstStream)))

	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.requireSuccess(f.admin.PurgeTenant(t.Context(), "shop", adminapi.PurgeRequest{Confirm: "shop"}))
	require.Zero(t, f.mirrorOnce().CountTenants(mirror.StateFailed))
	for key, data := range readImage(t, f.openTarget()) {
		assert.False(t, strings.Contains(string(data), marker), "%s has a row of tenant %s", key, id)
	}
	for _, expected := range f.histories[kept] {
		require.NoError(t, verifyState(t.Context(), f.openTarget(), kept, expected))
	}
}
