package mirror_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// truncatingStore returns the objects whose keys start with prefix at half their size, while isTruncating is set.
type truncatingStore struct {
	objectstore.Store
	prefix       string
	isTruncating *atomic.Bool
}

func (s truncatingStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	object, err := s.Store.Get(ctx, key)
	if s.isTruncating.Load() && strings.HasPrefix(key, s.prefix) {
		object.Data = object.Data[:len(object.Data)/2]
	}
	return object, err
}

// waitUntilIndexHasCommit waits until the target's index of the owner's stream has the last commit.
func (f *followedFile) waitUntilIndexHasCommit() {
	id, txid, target := f.state.Session.Tenant, f.state.Position.Txid, f.openTarget()
	owner := f.readSourceManifest(id).Owner
	f.waitUntil(func() error {
		index, err := catalog.ReadMirrorIndex(f.t.Context(), target, owner.Stream)
		if err == nil && (index.Tenants[id] == nil || !index.Tenants[id].HasReached(1, txid, 0)) {
			return fmt.Errorf("the index of %s lacks txid %d", owner.Stream, txid)
		}
		return err
	})
}

func TestMirrorOfADamagedManifestResolvesNoUncapturedTime(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		t.Run(fmt.Sprint("isRepaired=", isRepaired), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{NodeCount: 1})
			file, target := f.followFile(), f.openTarget()
			id, missed := file.state.Session.Tenant, chain.Now()
			var isTruncating atomic.Bool
			source := truncatingStore{f.openSource(), "tenants/" + id.String() + "/manifest", &isTruncating}
			_, stopMirror := startFollower(t, source, target, mirror.Options{})
			f.waitUntilMirrored("shop", func(*manifest.Manifest) bool { return true })
			requireRefusal := func(expected failure.Code) {
				_, err := f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
				requireCode(t, expected, err)
			}

			isTruncating.Store(true)
			file.commitPage(true)
			file.waitUntilIndexHasCommit()
			requireRefusal(failure.NotBackedUp)

			if isRepaired {
				isTruncating.Store(false)
				f.waitUntilMirrored("shop", func(m *manifest.Manifest) bool { return !m.MayLackPeriods() })
				requireRefusal(failure.NotCaptured)
				return
			}
			stopMirror()
			f.destroyCluster()
			f.recoverTarget()
			requireRefusal(failure.TimestampUncertain)
		})
	}
}

// failingStore calls onGet before each read, and fails with its error.
type failingStore struct {
	objectstore.Store
	onGet func(key string) error
}

func (s failingStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if err := s.onGet(key); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key)
}

func TestStalledFirstCopyResolvesNoUncapturedTime(t *testing.T) {
	for _, stalledKind := range []*layout.Kind{layout.Manifest, layout.Snapshot} {
		for _, isAbsent := range []bool{false, true} {
			t.Run(fmt.Sprint(stalledKind.Name, ",isAbsent=", isAbsent), func(t *testing.T) {
				f := startFixture(t, devcluster.Options{NodeCount: 1})
				file, target := f.followFile(), f.openTarget()
				id, missed := file.state.Session.Tenant, chain.Now()
				var isUnreadable, isStalled, hasRead atomic.Bool
				prefix := "tenants/" + id.String() + "/manifest"
				source := failingStore{truncatingStore{f.openSource(), prefix, &isUnreadable}, func(key string) error {
					hasRead.CompareAndSwap(false, layout.Manifest.Matches(key))
					if isAbsent && isUnreadable.Load() && (layout.Manifest.Matches(key) || layout.ManifestWitness.Matches(key)) {
						return objectstore.ErrNotFound
					}
					return nil
				}}
				copyMayContinue := make(chan struct{})
				startFollower(t, source, observedStore{target, func(ctx context.Context, key string) error {
					if stalledKind.Matches(key) && isStalled.CompareAndSwap(false, true) {
						contextutil.WaitForEvent(ctx, copyMayContinue)
					}
					return nil
				}}, mirror.Options{})
				require.Eventually(t, isStalled.Load, waitTimeout, 50*time.Millisecond)

				isUnreadable.Store(true)
				file.commitPage(true)
				file.waitUntilIndexHasCommit()
				hasRead.Store(false)
				close(copyMayContinue)
				// The next read of the source's manifest follows whatever the stalled copy makes of its first.
				require.Eventually(t, hasRead.Load, waitTimeout, 50*time.Millisecond)
				restored, err := f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
				require.Error(t, err, "the uncaptured time selects txid %d", restored.Txid)

				isUnreadable.Store(false)
				f.mirrorOnce()
				_, err = f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
				requireCode(t, failure.NotCaptured, err)
			})
		}
	}
}

func TestMirrorThatSkipsAnAnnouncementResolvesNoUncapturedTime(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	file := f.followFile()
	f.mirrorOnce()
	missed := chain.Now()
	file.commitPage(true)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	// The mirror reads no pack directory of an earlier writer.
	require.NoError(t, f.Nodes[0].Kill())
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	file.register()

	var isTruncating atomic.Bool
	isTruncating.Store(true)
	prefix := "tenants/" + file.state.Session.Tenant.String() + "/manifest"
	startFollower(t, truncatingStore{f.openSource(), prefix, &isTruncating}, f.openTarget(), mirror.Options{})
	file.waitUntilIndexHasCommit()
	_, err := f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
	requireCode(t, failure.NotBackedUp, err)

	isTruncating.Store(false)
	f.waitUntilMirrored("shop", func(m *manifest.Manifest) bool { return !m.MayLackPeriods() })
	_, err = f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
	requireCode(t, failure.NotCaptured, err)
}

func TestMirrorThatCannotReadItsOwnManifestResolvesNoUncapturedTime(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	file := f.followFile()
	f.mirrorOnce()
	missed := chain.Now()
	file.commitPage(true)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	running, err := mirror.New(t.Context(), f.openSource(), failingStore{f.openTarget(), func(key string) error {
		if layout.Manifest.Matches(key) {
			return failure.Errorf(failure.Unavailable, "%w", objectstore.ErrUnreadable)
		}
		return nil
	}}, mirror.Options{})
	require.NoError(t, err)
	_, _ = running.RunPass(t.Context()) // It may fail.
	_, err = f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
	requireCode(t, failure.NotBackedUp, err)

	f.mirrorOnce()
	_, err = f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
	requireCode(t, failure.NotCaptured, err)
}
