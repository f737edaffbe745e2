package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const memoryStoreURL = "s3://memory"

var errKilled = errors.New("the process was killed")

// bucketImage is the content of a bucket.
type bucketImage map[string][]byte

func readImage(t *testing.T, store objectstore.Store) bucketImage {
	image := bucketImage{}
	for listed, err := range store.List(t.Context(), "", "") {
		require.NoError(t, err)
		if object, err := store.Get(t.Context(), listed.Key); !errors.Is(err, objectstore.ErrNotFound) {
			require.NoError(t, err)
			image[listed.Key] = object.Data
		}
	}
	return image
}

func (image bucketImage) load(t *testing.T) *memstore.Store {
	store := memstore.New()
	for key, data := range image {
		_, err := store.Put(t.Context(), key, data, objectstore.PutOptions{})
		require.NoError(t, err)
	}
	return store
}

// interruptedStore runs interrupt before its write with number firstNumber, and before each later one.
type interruptedStore struct {
	objectstore.Store
	firstNumber int64
	interrupt   func() error
	writeCount  atomic.Int64
}

func (s *interruptedStore) countWrite() error {
	if s.writeCount.Add(1) >= s.firstNumber {
		return s.interrupt()
	}
	return nil
}

func (s *interruptedStore) wasInterrupted() bool { return s.writeCount.Load() >= s.firstNumber }

func (s *interruptedStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if err := s.countWrite(); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, options)
}

func (s *interruptedStore) Delete(ctx context.Context, keys ...string) error {
	if err := s.countWrite(); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys...)
}

// runAtEachWrite calls attempt with 1, 2 and so on, in simulated time, until it reports that it has made fewer writes.
func runAtEachWrite(t *testing.T, attempt func(t *testing.T, writeNumber int64) (wasInterrupted bool)) {
	now, writeNumber := time.Now(), int64(0)
	for wasInterrupted := true; wasInterrupted && !t.Failed(); {
		writeNumber++
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			wasInterrupted = attempt(t, writeNumber)
		})
	}
	require.Greater(t, writeNumber, int64(20), "the last interrupted write")
}

// createTenantsOfEachKind leaves a merge, a shared fork, a reused name and uncompacted commits.
func (f *fixture) createTenantsOfEachKind() {
	f.createTenant("shop")
	f.insertRows("shop", 2)
	f.forkTenant("shop", "preview", "1h")
	f.createTenant("reused")
	f.requireSuccess(f.admin.DeleteTenant(f.t.Context(), "reused"))
	f.createTenant("reused")
	f.compactTenants("shop", "preview", "reused")
	for _, name := range []string{"shop", "preview"} {
		f.insertRows(name, 2)
		f.requireSuccess(f.admin.SyncTenant(f.t.Context(), name))
	}
}

func (f *fixture) requireRecoveredInMemory(t *testing.T, store objectstore.Store, report recovery.Report) {
	for _, tenant := range report.Tenants {
		if tenant.State == recovery.StateAbsent {
			continue
		}
		reader, err := restore.Open(t.Context(), store, tenant.ID)
		require.NoError(t, err)
		require.Len(t, reader.Manifest().Gaps, 1)
		result, err := reader.Verify(t.Context(), chain.Point{}, restore.Options{RequirePins: true})
		require.NoError(t, err)
		require.Equal(t, tenant.ContinuedTxid, result.Position.Txid)
		require.True(t, slices.ContainsFunc(f.histories[tenant.ID], func(recorded state) bool {
			return recorded.Txid == tenant.LastTxid && recorded.Checksum == result.Position.Checksum
		}), "%+v", tenant)
		if tenant.State == recovery.StateLive {
			bound, err := catalog.ResolveName(t.Context(), store, tenant.Name)
			require.NoError(t, err)
			require.Equal(t, tenant.ID, bound)
		}
	}
}

func TestRecoveryThatIsKilledAtAnyWriteGivesTheSameResultWhenRepeated(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenantsOfEachKind()
	f.mirrorOnce()
	require.NoError(t, f.Nodes[0].Kill())
	for _, image := range []bucketImage{readImage(t, f.openTarget()), readImage(t, f.openSource())} {
		runAtEachWrite(t, func(t *testing.T, writeNumber int64) bool {
			store := image.load(t)
			expected, err := recovery.Preview(t.Context(), store, memoryStoreURL)
			require.NoError(t, err)
			require.Len(t, expected.Tenants, 4)
			require.Equal(t, image, readImage(t, store))

			killed := &interruptedStore{Store: store, firstNumber: writeNumber, interrupt: func() error { return errKilled }}
			_, _ = recovery.Recover(t.Context(), killed, memoryStoreURL)
			report, err := recovery.Recover(t.Context(), store, memoryStoreURL)
			require.NoError(t, err)
			require.Equal(t, expected.Tenants, report.Tenants)
			f.requireRecoveredInMemory(t, store, report)
			return killed.wasInterrupted()
		})
	}
}

func TestMirrorThatIsKilledAtAnyWriteRecoversWithoutDamage(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenantsOfEachKind()
	require.NoError(t, f.Nodes[0].Kill())
	source := readImage(t, f.openSource())
	runAtEachWrite(t, func(t *testing.T, writeNumber int64) bool {
		original, target := source.load(t), memstore.New()
		f.requireSuccess(mirror.New(t.Context(), original, target, mirror.Options{}))
		killed := &interruptedStore{Store: target, firstNumber: writeNumber, interrupt: func() error { return errKilled }}
		_, _ = runPass(t.Context(), original, killed)

		abandoned := readImage(t, target).load(t)
		report, err := recovery.Recover(t.Context(), abandoned, memoryStoreURL)
		require.NoError(t, err)
		f.requireRecoveredInMemory(t, abandoned, report)

		resumed, err := runPass(t.Context(), original, target)
		require.NoError(t, err)
		require.Empty(t, resumed.Tenants)
		report, err = recovery.Recover(t.Context(), target, memoryStoreURL)
		require.NoError(t, err)
		require.Len(t, report.Tenants, 4)
		f.requireRecoveredInMemory(t, target, report)
		return killed.wasInterrupted()
	})
}

func runPass(ctx context.Context, source, target objectstore.Store) (mirror.Report, error) {
	running, err := mirror.New(ctx, source, target, mirror.Options{Grace: time.Nanosecond})
	if err != nil {
		return mirror.Report{}, err
	}
	return running.RunPass(ctx)
}

// The pause follows the process's check of the cluster record, as it does for a request that is delayed in the network.
func TestMirrorThatIsPausedAtAnyWriteChangesNoObjectOfARecoveredOrPromotedCluster(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenantsOfEachKind()
	f.mirrorOnce()
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "reused"))
	f.createTenant("reused")
	f.createTenant("new")
	f.compactTenants("shop", "preview", "new")
	require.NoError(t, f.Nodes[0].Stop())
	source, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())

	recoverTarget := func(ctx context.Context, _, target objectstore.Store) error {
		_, err := recovery.Recover(ctx, target, memoryStoreURL)
		return err
	}
	for _, takeOver := range []func(ctx context.Context, source, target objectstore.Store) error{recoverTarget, promoteTarget} {
		runAtEachWrite(t, func(t *testing.T, writeNumber int64) bool {
			original, target, resume := source.load(t), mirrored.load(t), make(chan struct{})
			paused := &interruptedStore{Store: target, firstNumber: writeNumber, interrupt: func() error { <-resume; return nil }}
			go func() { _, _ = runPass(t.Context(), original, paused) }()
			synctest.Wait()
			require.NoError(t, takeOver(t.Context(), original, target))
			expected := readImage(t, target)
			close(resume)
			synctest.Wait()

			current := readImage(t, target)
			for _, key := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(current))) {
				if !layout.Probe.Matches(key) && !slices.Equal(expected[key], current[key]) {
					assert.NoError(t, checkUnreferencedAddition(key, expected[key], current[key]), "write %d", writeNumber)
				}
				if layout.Manifest.Matches(key) {
					assert.Empty(t, listMirroredStreams(t, current[key]), "%s after write %d", key, writeNumber)
				}
			}
			return paused.wasInterrupted()
		})
	}
}

// listMirroredStreams returns the streams whose mirrored indexes a reader of the manifest in registerCopy uses.
func listMirroredStreams(t *testing.T, registerCopy []byte) []chain.StreamID {
	value, err := register.DecodeCopy(registerCopy)
	require.NoError(t, err)
	decoded, err := manifest.Decode(value.Data)
	require.NoError(t, err)
	if decoded.Mirror == nil {
		return nil
	}
	return decoded.Mirror.Streams
}

// checkUnreferencedAddition accepts what a delayed create-only request can add: a data object, the fence
// of an unknown tenant, or the index of a mirrored stream, which only a mirrored manifest refers to.
func checkUnreferencedAddition(key string, previous, current []byte) error {
	kind, _ := layout.ClassifyKey(key)
	if previous == nil && (kind.CopyOrder == layout.CopyData || kind == layout.MirrorData || kind == layout.MirrorIndex) {
		return nil
	}
	if value, err := register.DecodeCopy(current); previous == nil && kind == layout.Manifest && err == nil {
		if added, err := manifest.Decode(value.Data); err == nil && added.GetState() == manifest.Fence {
			return nil
		}
	}
	return fmt.Errorf("%s has changed from %d to %d bytes", key, len(previous), len(current))
}

func promoteTarget(ctx context.Context, source, target objectstore.Store) error {
	record, err := clusterrecord.Read(ctx, source)
	if err != nil {
		return err
	}
	frozen := record.Record
	frozen.State = clusterrecord.StateFrozen
	if _, err = clusterrecord.Swap(ctx, source, record, frozen); err == nil {
		_, err = mirror.CopyExact(ctx, source, target)
	}
	if err != nil {
		return err
	}
	mirrored, err := clusterrecord.Read(ctx, target)
	if err == nil {
		_, err = clusterrecord.Activate(ctx, target, memoryStoreURL, mirrored, frozen.NewPromotedRecord())
	}
	return errors.Join(err, mirror.DeleteMirroredStreams(ctx, target))
}

func TestCommandsRefuseBucketsThatTheyMustNotChange(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.compactTenants("shop")
	var report recovery.Report
	requireCode(t, failure.Conflict, runCommand(f.newCommand(f.Info.Store, "cluster", "recover", "--force"), &report))
	_, err := f.tryRecover("--force")
	requireCode(t, failure.NotFound, err)
	for _, arguments := range [][]string{{"--shard", "2/2"}, {"--shard", "1"}, {"--to", f.Info.Store.URL}, {"--to", ""}} {
		_, err = f.tryMirrorOnce(arguments...)
		requireCode(t, failure.InvalidRequest, err)
	}

	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), layout.ClusterRecord.Matches))
	copied := f.listETags(f.openTarget(), "")
	_, err = f.tryMirrorOnce()
	requireCode(t, failure.Conflict, err)
	_, err = f.tryRecover()
	requireCode(t, failure.InvalidRequest, err)
	require.Equal(t, copied, f.listETags(f.openTarget(), ""))

	first := f.recoverTarget()
	recovered := f.listETags(f.openTarget(), "")
	_, err = f.tryMirrorOnce()
	requireCode(t, failure.Conflict, err)
	second := f.recoverTarget()
	assert.True(t, second.WasFinished)
	assert.Equal(t, first.Tenants, second.Tenants)
	assert.Equal(t, recovered, f.listETags(f.openTarget(), ""))
}
