package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

var firstStream = chain.StreamID{Node: "node-1", Number: 1}

// hiddenKeyStore reports the keys that isHidden selects as absent.
type hiddenKeyStore struct {
	objectstore.Store
	isHidden func(key string) bool
}

func (s hiddenKeyStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if s.isHidden(key) {
		return objectstore.Object{}, objectstore.ErrNotFound
	}
	return s.Store.Get(ctx, key)
}

// frozenManifestStore lets a mirror copy packs, and no manifest.
type frozenManifestStore struct{ objectstore.Store }

func (s frozenManifestStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if layout.Manifest.Matches(key) {
		return "", errKilled
	}
	return s.Store.Put(ctx, key, data, options)
}

func (f *fixture) mirrorOnlyPacks() {
	f.requireSuccess(runPass(f.t.Context(), f.openSource(), frozenManifestStore{f.openTarget()}))
}

func (f *fixture) publishRows(name string, count int) state {
	last := f.insertRows(name, count)
	f.requireSuccess(f.admin.SyncTenant(f.t.Context(), name))
	return last
}

func TestUncompactedCommitsForksAndRewindsSurviveADrillAndARecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	shop, idle := f.createTenant("shop"), f.createTenant("idle")
	earlier := f.publishRows("shop", 2)
	f.mirrorOnce()
	f.insertRows("shop", 1)
	f.requireSuccess(f.tryCommit("shop", "INSERT INTO items VALUES (randomblob(20000000))"))
	f.insertRows("shop", 1)
	fork := f.forkTenant("shop", "preview", "1h")
	forked := f.publishRows("preview", 2)
	idleTime := time.Now()
	f.requireSuccess(f.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(earlier.Txid)))
	rewound, err := f.recordState("shop")
	require.NoError(t, err)
	last, idleState := f.publishRows("shop", 2), f.histories[idle][1]
	f.waitUntil(func() error {
		f.mirrorOnce()
		_, err := f.restoreFrom(f.target, "idle", selectTime(idleTime)...)
		return err
	})
	f.requireRestore(idleState, "idle", selectTime(idleTime)...)
	f.requireRestore(rewound, "shop", selectTime(rewound.Timestamp)...)
	f.destroyCluster()

	f.Info.Store = f.target
	f.target.URL = emulatortest.Start(t, "none", 1).URL
	f.mirrorOnce()
	report := f.recoverTarget()
	assert.Equal(t, last.Txid, findTenant(report, shop).LastTxid)
	assert.Equal(t, forked.Txid, findTenant(report, fork).LastTxid)
	assert.False(t, findTenant(report, idle).CompleteThrough.Before(idleTime))
	assert.Empty(t, f.listETags(f.openTarget(), layout.MirrorIndex.FormatKey()))
	f.startRecoveredCluster(1, nil)
	for _, tenant := range report.Tenants {
		f.requireExactPrefix(tenant)
	}
}

func TestPacksThatWereCollectedDuringAnOutageHoldTheClosedTime(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"gc_grace": "1s"}})
	f.createTenant("shop")
	f.createTenant("idle")
	mirrored := map[string]state{"shop": f.publishRows("shop", 1), "idle": f.publishRows("idle", 1)}
	f.mirrorOnce()
	missed := map[string]state{"shop": f.publishRows("shop", 1), "idle": f.publishRows("idle", 1)}
	packs := f.listETags(f.openSource(), pack.KeyPrefix(firstStream))
	f.compactTenants("shop", "idle")
	last := f.publishRows("shop", 1)
	f.waitUntil(func() error {
		for key := range f.listETags(f.openSource(), pack.KeyPrefix(firstStream)) {
			if packs[key] != "" {
				return fmt.Errorf("%s remains", key)
			}
		}
		return nil
	})

	f.mirrorOnlyPacks()
	for name, expected := range mirrored {
		f.requireRestore(expected, name)
		for _, limit := range []time.Time{missed[name].Timestamp, last.Timestamp} {
			_, err := f.restoreFrom(f.target, name, selectTime(limit)...)
			requireCode(t, failure.NotBackedUp, err)
		}
	}
	f.mirrorOnce()
	f.requireRestore(missed["idle"], "idle", selectTime(last.Timestamp)...)
	f.requireRestore(last, "shop", selectTime(last.Timestamp)...)
}

func TestMirroredPiecesAreDeletedOnlyOnceTheMirroredManifestHasThem(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	last := f.publishRows("shop", 3)
	f.mirrorOnce()
	assert.Zero(t, f.mirrorOnce().CopiedObjectCount, "objects that a second process has copied again")
	dataPrefix := layout.MirrorData.FormatKey(firstStream.Node, firstStream.Number)
	bundles := f.listETags(f.openTarget(), dataPrefix)
	require.Len(t, bundles, 1)
	f.compactTenants("shop")
	f.waitUntil(func() error {
		index, err := stream.ReadIndex(t.Context(), f.openSource(), firstStream)
		for id, tenant := range index.Tenants {
			if tenant.HasPieces() {
				return fmt.Errorf("the stream has pieces of %s", id)
			}
		}
		return err
	})
	for range 3 {
		f.mirrorOnlyPacks()
	}
	f.requireRestore(last, "shop")

	f.requireSuccess(f.openTarget().Put(t.Context(), dataPrefix+"abandoned", []byte("upload"), objectstore.PutOptions{}))
	for range 3 {
		f.requireSuccess(runPass(t.Context(), f.openSource(), f.openTarget()))
	}
	assert.Empty(t, f.listETags(f.openTarget(), dataPrefix))
	f.requireRestore(last, "shop", selectTime(last.Timestamp)...)
}

func TestUncompactedTxidsThatARollbackReusesAreNotMixedAndStayInABranch(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.compactTenants("shop")
	rollBack := f.prepareRollback()
	former := f.publishRows("shop", 2)
	f.mirrorOnce()

	rollBack()
	f.publishRows("shop", 2)
	last := f.publishRows("shop", 2)
	f.mirrorOnlyPacks()
	f.requireRestore(former, "shop")
	_, err := f.restoreFrom(f.target, "shop", selectTime(last.Timestamp)...)
	requireCode(t, failure.NotBackedUp, err)
	assert.GreaterOrEqual(t, f.simulateLagAfterOneMinute(t), time.Minute)

	f.compactTenants("shop")
	report := f.waitUntilMirrorHasNoGarbage("shop")
	assert.LessOrEqual(t, f.simulateLagAfterOneMinute(t), 15*time.Second)
	require.Equal(t, 1, report.CountBranches())
	f.requireRestore(last, "shop")
	f.requireRestore(former, "shop", "--branch", strconv.FormatUint(report.Tenants[0].Branches[0], 10))
}

// simulateLagAfterOneMinute runs a follower on copies of both stores.
func (f *fixture) simulateLagAfterOneMinute(t *testing.T) (lag time.Duration) {
	mirrored, original, now := readImage(t, f.openTarget()), readImage(t, f.openSource()), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		running, _ := startFollower(t, original.load(t), mirrored.load(t), mirror.Options{})
		time.Sleep(time.Minute)
		lag = running.GetLag()
	})
	return lag
}

// stoppedSource is the bucket of a killed node, to whose stream a test appends.
type stoppedSource struct {
	*memstore.Store
	t      *testing.T
	tenant chain.TenantID
	index  pack.Index
}

// appendPack stores next in the following slot, with a closed time that is one minute later.
func (s *stoppedSource) appendPack(next pack.Pack) {
	next.Stream, next.ID, next.ClosedTime = firstStream, pack.ID{Epoch: s.index.Epoch, Sequence: s.index.Mark + 1}, s.index.ClosedTime.Add(time.Minute)
	if next.Times == nil {
		next.Times = &pack.Times{}
	}
	_, err := s.Put(s.t.Context(), next.Key(firstStream), next.Encode(pack.NewBody()), objectstore.PutOptions{})
	require.NoError(s.t, err)
	s.index.Apply(&next)
}

func (s *stoppedSource) replaceRegister(key string, change func(data []byte) ([]byte, error)) {
	_, err := register.Update(s.t.Context(), s, key, func(value register.Value) ([]byte, error) { return change(value.Data) })
	require.NoError(s.t, err)
}

func (f *fixture) stopSource(t *testing.T, tenant chain.TenantID) (openSource func(*testing.T) *stoppedSource) {
	require.NoError(t, f.Nodes[0].Kill())
	image := readImage(t, f.openSource())
	return func(t *testing.T) *stoppedSource {
		source := &stoppedSource{Store: image.load(t), t: t, tenant: tenant}
		var err error
		source.index, err = stream.ReadPublishedIndex(t.Context(), source, firstStream)
		require.NoError(t, err)
		return source
	}
}

func TestClosedTimeOfTheMirrorPassesNoSealGapOrUncertainRange(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	last := chain.TimeOf(f.publishRows("shop", 2).Timestamp)
	openSource := f.stopSource(t, id)
	early := []clock.UncertainRange{{First: last, Last: last, Offset: time.Hour}}
	for name, test := range map[string]struct {
		change   func(*stoppedSource)
		expected failure.Code
	}{
		"heartbeat": {change: func(s *stoppedSource) { s.appendPack(pack.Pack{}) }},
		"pack of a fenced writer": {expected: failure.NotBackedUp, change: func(s *stoppedSource) {
			s.appendPack(pack.Pack{SealedIndex: new(s.index.Clone())})
			s.appendPack(pack.Pack{})
		}},
		"absent slot": {expected: failure.NotBackedUp, change: func(s *stoppedSource) {
			s.index.Mark++
			s.appendPack(pack.Pack{})
		}},
		"gap": {expected: failure.NotBackedUp, change: func(s *stoppedSource) {
			base := s.index.Tenants[id].Head
			base.Txid += manifest.GapTxidCount
			s.appendPack(pack.Pack{Events: []pack.Event{{Kind: pack.EventAttach, Tenant: id, OwnershipEpoch: 2, Head: base}}})
		}},
		"attachment of a later owner": {expected: failure.NotBackedUp, change: func(s *stoppedSource) {
			s.appendPack(pack.Pack{Events: []pack.Event{{Kind: pack.EventAttach, Tenant: id, OwnershipEpoch: 2, Head: s.index.Tenants[id].Head}}})
		}},
		"clock of the writer": {expected: failure.NotBackedUp, change: func(s *stoppedSource) {
			s.appendPack(pack.Pack{Times: &pack.Times{Writer: []clock.UncertainRange{{First: last + 1, Last: last.Add(time.Hour), Offset: -time.Hour}}}})
		}},
		"range in a pack": {expected: failure.TimestampUncertain, change: func(s *stoppedSource) {
			s.appendPack(pack.Pack{Times: &pack.Times{Tenants: pack.TenantRanges{id: early}}})
		}},
		"range in a collected pack": {expected: failure.TimestampUncertain, change: func(s *stoppedSource) {
			s.index.Mark++
			s.appendPack(pack.Pack{})
			s.replaceRegister(pack.IndexKey(firstStream), func([]byte) ([]byte, error) { return s.index.Encode(), nil })
			s.replaceRegister(catalog.ManifestKey(id), func(data []byte) ([]byte, error) {
				m, err := manifest.Decode(data)
				require.NoError(s.t, err)
				m.UncertainTimes = early
				return manifest.Encode(m)
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			source, target := openSource(t), memstore.New()
			limit := source.index.ClosedTime.Add(time.Second)
			_, err := runPass(t.Context(), source, target)
			require.NoError(t, err)
			test.change(source)
			_, err = runPass(t.Context(), source, frozenManifestStore{target})
			require.NoError(t, err)

			reader, err := restore.Open(t.Context(), target, id)
			require.NoError(t, err)
			position, err := reader.Resolve(t.Context(), chain.AtTime(limit))
			if test.expected != "" {
				requireCode(t, test.expected, err)
				return
			}
			require.NoError(t, err)
			assert.Equal(t, last, position.Time)
		})
	}
}

// packCountingStore counts the successful reads of each pack.
type packCountingStore struct {
	objectstore.Store
	mutex      sync.Mutex
	readCounts map[string]int
	// absentCount counts the reads of a slot that has no pack yet.
	absentCount int
}

func (s *packCountingStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	object, err := s.Store.Get(ctx, key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && layout.Pack.Matches(key) {
		s.readCounts[key]++
	} else if layout.Pack.Matches(key) {
		s.absentCount++
	}
	return object, err
}

func TestFollowerReadsEachPackOnceAndStoresThemInOneObject(t *testing.T) {
	const packCount = 6
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	var last state
	for range packCount {
		last = f.publishRows("shop", 1)
	}
	openSource, now := f.stopSource(t, id), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		source, target := openSource(t), memstore.New()
		counting := &packCountingStore{Store: source, readCounts: map[string]int{}}
		running, err := mirror.New(t.Context(), counting, target, mirror.Options{})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { assert.NoError(t, running.Follow(ctx)) }()
		for range packCount {
			source.appendPack(pack.Pack{})
			time.Sleep(15 * time.Second)
			assert.LessOrEqual(t, running.GetLag(), 15*time.Second)
		}
		synctest.Wait()

		require.GreaterOrEqual(t, len(counting.readCounts), 2*packCount)
		assert.Equal(t, 1, slices.Max(slices.Collect(maps.Values(counting.readCounts))))
		assert.Len(t, slices.DeleteFunc(slices.Collect(maps.Keys(readImage(t, target))), func(key string) bool { return !layout.MirrorData.Matches(key) }), 1)
		reader, err := restore.Open(t.Context(), target, id)
		require.NoError(t, err)
		head, closedTime, err := reader.Head(t.Context())
		require.NoError(t, err)
		assert.Equal(t, last.Txid, head.Txid)
		assert.Equal(t, source.index.ClosedTime, closedTime)
	})
}

// prepareRollback returns a function that rolls back the store and the only node to their current disks.
func (f *fixture) prepareRollback() (rollBack func()) {
	node, store, nodeBackup, storeBackup := f.Nodes[0], f.Stores[0], f.t.TempDir(), f.t.TempDir()
	runWhileStopped := func(change func() error) {
		require.NoError(f.t, errors.Join(node.Stop(), store.Stop(), change(), store.Restart(f.t.Context()), node.Restart(f.t.Context())))
	}
	runWhileStopped(func() error { return errors.Join(node.CopyDisk(nodeBackup), store.CopyDisk(storeBackup)) })
	return func() {
		runWhileStopped(func() error { return errors.Join(node.RestoreDisk(nodeBackup), store.RestoreDisk(storeBackup)) })
	}
}

func TestPieceThatTheSourceRepairsIsCopiedAfterLaterOnesAndCountsAsLagUntilThen(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	lost := f.publishRows("shop", 1)
	last := f.publishRows("shop", 1)
	require.NoError(t, f.Nodes[0].Stop())
	image, now := readImage(t, f.openSource()), time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		source, target := image.load(t), memstore.New()
		index, err := stream.ReadIndex(t.Context(), source, firstStream)
		require.NoError(t, err)
		pieces := index.Tenants[id].Pieces
		key := pieces[slices.IndexFunc(pieces, func(piece pack.Piece) bool { return piece.LastTxid == lost.Txid })].Pack.Key(firstStream)
		require.NoError(t, source.Delete(t.Context(), key))
		running, stop := startFollower(t, source, target, mirror.Options{})
		time.Sleep(time.Minute)
		assert.GreaterOrEqual(t, running.GetLag(), time.Minute)
		stop()

		_, err = source.Put(t.Context(), key, image[key], objectstore.PutOptions{})
		require.NoError(t, err)
		running, _ = startFollower(t, source, target, mirror.Options{})
		time.Sleep(time.Minute)
		assert.LessOrEqual(t, running.GetLag(), 15*time.Second)
		reader, err := restore.Open(t.Context(), target, id)
		require.NoError(t, err)
		result, err := reader.Verify(t.Context(), chain.Point{}, restore.Options{})
		require.NoError(t, err)
		assert.Equal(t, last.Checksum, result.Position.Checksum)
	})
}
