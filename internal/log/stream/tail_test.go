package stream_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func requireDamage(t require.TestingT, err error, key string) {
	require.True(t, failure.IsDamage(err), "error is %v", err)
	require.Equal(t, key, failure.From(err).Key)
}

func TestTailReadTakesTwoRoundTrips(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		const roundTrip = 30 * time.Millisecond
		tenant := f.attachTenant()
		f.setHook(func(ctx context.Context, _ memstore.Request, apply func() error) error {
			return errors.Join(sleepContext(ctx, roundTrip), apply())
		})
		for range 50 {
			f.commit(tenant)
			advanceTime(packInterval - 2*roundTrip)
			start := time.Now()
			_, err := stream.ReadTail(f.Context(), f.store, streamID, tenant.id, 1)
			require.NoError(f, err)
			require.Equal(f, 2*roundTrip, time.Since(start))
		}
	})
}

func TestTailIsCompleteWhileIndexWritesFail(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		f.failPuts("/index")
		tenant := f.attachTenant()
		f.commitPacks(tenant, 100)
		f.checkComplete(tenant)
		require.Zero(f, f.writer.log.ReleasedOffset())
	})
}

func TestLostPackIsNotMistakenForEndOfStream(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate} {
		runWithWriter(t, func(f *fixture) {
			tenant, other, idle := f.attachTenant(), f.attachTenant(), f.attachTenant()
			lostKey := f.getPackKey(f.waitUntilIdle() + 2)
			f.commitPacks(tenant, 3)
			f.commitPacks(other, 1)
			require.NoError(f, f.store.Damage(lostKey, action))

			tail := f.readTail(tenant)
			requireDamage(f, tail.Damage, lostKey)
			require.EqualValues(f, 1, tail.Head.Txid)
			f.observePosition(tenant, tail.Head, tail.ClosedTime)
			requireDamage(f, f.readTail(idle).Damage, lostKey)
			f.checkComplete(other)
		})
	}
}

func TestUnprovenTornPackIsReportedSeparately(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.commit(tenant)
		tornKey := f.getPackKey(f.waitUntilIdle() + 1)
		f.putObject(tornKey, "BBPK")
		requireDamage(f, f.checkComplete(tenant).Unconfirmed, tornKey)
	})
}

func TestPackWrittenDuringProbeIsNotDamage(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		firstKey := f.getPackKey(f.waitUntilIdle() + 1)
		f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodGet && request.Key > firstKey {
				time.Sleep(600 * time.Millisecond)
			}
			return apply()
		})
		result := f.startTailRead(tenant)
		f.commitPacks(tenant, 2)
		tail := <-result
		require.NoError(f, tail.Damage)
		require.Equal(f, tenant.head, tail.Head)
	})
}

func TestPausedReaderDoesNotMistakeCollectedPacksForEndOfStream(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		f.waitUntilIdle()
		f.commitPacks(tenant, 2)
		resumeTime := time.Now().Add(2 * gcGrace)
		f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodGet && strings.Contains(request.Key, "/packs/") {
				time.Sleep(time.Until(resumeTime))
			}
			return apply()
		})
		result := f.startTailRead(tenant)
		f.writer.SetCompacted(tenant.id, 2)
		require.Equal(f, tenant.head, (<-result).Head)
		require.Empty(f, f.listPacks())
	})
}

// startTailRead returns once the read is blocked in the hook.
func (f *fixture) startTailRead(tenant *tenantModel) <-chan stream.Tail {
	result := make(chan stream.Tail, 1)
	go func() {
		tail, err := stream.ReadTail(f.Context(), f.store, streamID, tenant.id, tenant.ownershipEpoch)
		assert.NoError(f, err)
		result <- tail
	}()
	synctest.Wait()
	return result
}
