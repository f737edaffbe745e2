package mirror_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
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
			stream := f.readSourceManifest(id).Owner.Stream
			f.waitUntil(func() error {
				index, err := catalog.ReadMirrorIndex(t.Context(), target, stream)
				if err == nil && (index.Tenants[id] == nil || !index.Tenants[id].HasReached(1, 1, 0)) {
					return fmt.Errorf("the index of %s lacks txid 1", stream)
				}
				return err
			})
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
