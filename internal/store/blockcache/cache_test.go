package blockcache_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/blockcache"
)

func TestScanOfBlocksEvictsNoIndex(t *testing.T) {
	cache, index := blockcache.New(1<<20), blockcache.Key{Kind: blockcache.Index}
	cache.Add(index, "index", 700<<10)
	for part := range int64(100) {
		cache.Add(blockcache.Key{Part: part}, "block", 100<<10)
		require.LessOrEqual(t, cache.GetUsage().Reserved, int64(1<<20))
	}
	for key, isExpected := range map[blockcache.Key]bool{index: true, {Part: 99}: true, {Part: 0}: false} {
		_, ok := blockcache.Await[string](t.Context(), cache, key)
		require.Equal(t, isExpected, ok, key)
	}
	cache.Add(blockcache.Key{Kind: blockcache.Index, Part: 1}, "index", 700<<10)
	_, ok := blockcache.Await[string](t.Context(), cache, index)
	require.False(t, ok, "indexes exceed their capacity")
}

func TestOverlappingMissesLoadEachKeyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := blockcache.New(1 << 20)
		var loadCount atomic.Int64
		var readers sync.WaitGroup
		for first := range int64(10) {
			keys := []blockcache.Key{{Part: first}, {Part: (first + 1) % 10}}
			readers.Go(func() {
				load := func(missing []int, store blockcache.StoreFunc[int64]) error {
					time.Sleep(time.Second)
					for _, index := range missing {
						loadCount.Add(1)
						store(index, keys[index].Part, 8)
					}
					return nil
				}
				values, err := blockcache.LoadAll(t.Context(), cache, keys, load)
				assert.NoError(t, err)
				assert.Equal(t, []int64{keys[0].Part, keys[1].Part}, values)
			})
		}
		readers.Wait()
		require.EqualValues(t, 10, loadCount.Load())
	})
}

func TestWaiterSharesAnOutageButNotACancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, expectedErr := range []error{errors.New("outage"), nil} {
			cache := blockcache.New(1 << 20)
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				_, _ = blockcache.Load(ctx, cache, blockcache.Key{}, func() (int, int64, error) {
					if time.Sleep(time.Second); expectedErr == nil {
						cancel()
					}
					return 0, 0, errors.Join(expectedErr, ctx.Err())
				})
			}()
			synctest.Wait()
			succeed := func() (int, int64, error) { return 7, 8, nil }
			_, err := blockcache.Load(t.Context(), cache, blockcache.Key{}, succeed)
			require.ErrorIs(t, err, expectedErr)
			value, err := blockcache.Load(t.Context(), cache, blockcache.Key{}, succeed)
			require.NoError(t, err)
			require.Equal(t, 7, value)
			cancel()
		}
	})
}
