package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestPackWithDamagedDirectorySurvivesSealWithLossAndCollection(t *testing.T) {
	for _, laterPackCount := range []int{0, 3} {
		runWithWriter(t, func(f *fixture) {
			tenant, other := f.attachTenant(), f.attachTenant()
			f.commit(tenant)
			key := f.getPackKey(f.waitUntilIdle() + 1)
			f.failPuts("/index")
			f.commitPacks(tenant, 1)
			f.commitPacks(other, laterPackCount)
			f.writer.stop()
			f.store.SetHook(nil)
			object, err := f.store.Get(f.Context(), key)
			require.NoError(f, err)
			damaged := object.Data[:len(object.Data)-1]
			_, err = f.store.Put(f.Context(), key, damaged, objectstore.PutOptions{})
			require.NoError(f, err)

			f.sealWithoutQuorum(0)
			f.openEpoch()
			f.commitPacks(f.attachTenant(), 1)
			time.Sleep(3 * time.Hour)

			object, err = f.store.Get(f.Context(), key)
			require.NoError(f, err)
			require.Equal(f, damaged, object.Data)
		})
	}
}
