package stream_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// seedCountVariable overrides the number of seeds of TestSeededFaults.
const seedCountVariable = "BILBERRY_STREAM_SEEDS"

// newFaultHook delays every request, and fails a fifth of them in various ways.
func (f *fixture) newFaultHook(seed uint64) memstore.Hook {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 2))
	return func(ctx context.Context, request memstore.Request, apply func() error) error {
		mutex.Lock()
		fault, delay := random.IntN(20), time.Duration(random.ExpFloat64()*float64(100*time.Millisecond))
		mutex.Unlock()
		if err := sleepContext(ctx, delay); err != nil {
			return err
		}
		switch {
		case fault > 3 || request.Method == http.MethodGet && delay < 400*time.Millisecond:
			return apply()
		case fault == 0:
			_ = apply()
		case fault == 1 && (request.Method == http.MethodPut || request.Method == http.MethodDelete):
			time.AfterFunc(30*delay, func() { _ = apply() })
		case fault == 2 && request.Method == http.MethodPut && strings.Contains(request.Key, "/packs/"):
			_, _ = f.store.Put(f.getFaultFreeContext(), request.Key, []byte("BBPK"), objectstore.PutOptions{IfAbsent: true})
		}
		return errInjected
	}
}

// raceSealers recovers the epoch with two sealers and opens the next one. The old writer is not stopped.
func (f *fixture) raceSealers(tenants []*tenantModel) {
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			err := errInjected
			for errors.Is(err, errInjected) || failure.CodeOf(err) == failure.Unavailable {
				err = f.recoverEpoch(f.writer, f.writer.log.End())
			}
			assert.NoError(f, err)
		})
	}
	group.Go(func() {
		for f.resumeSyncAndFlush(tenants[0]) == nil {
			time.Sleep(packInterval)
		}
	})
	group.Wait()
	for _, tenant := range tenants {
		tenant.openParts = nil
		f.checkComplete(tenant)
	}
	f.openEpoch()
}

func (f *fixture) runRandomStep(tenants []*tenantModel) {
	tenant := tenants[f.random.IntN(len(tenants))]
	switch choice := f.random.IntN(100); {
	case choice < 45:
		f.commit(tenant)
	case choice < 68:
		time.Sleep(time.Duration(f.random.ExpFloat64() * float64(2*packInterval)))
	case choice < 78:
		f.checkTail(tenant)
	case choice < 84:
		f.writer.SetCompacted(tenant.id, tenant.observedTxid)
	case choice < 86:
		f.appendParts(tenant, 2)
	case choice < 87:
		f.appendParts(tenant, bulkPartCount)
	case choice < 90:
		tenant.openParts = nil
	case choice < 92:
		tenant.openParts = nil
		f.writer.log.Detach(tenant.id, 1, tenant.head)
		f.writer.log.Attach(tenant.id, 1, tenant.head)
		require.NoError(f, f.resumeSyncAndFlush(tenant))
	case choice < 94:
		f.writer.log.SetClockOffset(time.Duration(f.random.IntN(20)-10) * time.Second)
	case choice < 97:
		f.writer.log.SetSyncPaused(choice == 94)
	case choice < 98:
		f.writer.stop()
		f.raceSealers(tenants)
	default:
		f.raceSealers(tenants)
	}
}

func (f *fixture) resumeSyncAndFlush(tenant *tenantModel) error {
	f.writer.log.SetSyncPaused(false)
	return f.writer.Flush(f.Context(), tenant.id)
}

func TestSeededFaults(t *testing.T) {
	for seed := range testenv.ReadUint(t, seedCountVariable, 20) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runWithWriter(t, func(f *fixture) {
				f.random, f.options.GCGrace = rand.New(rand.NewPCG(seed, 1)), 2*time.Second
				tenants := []*tenantModel{f.attachTenant(), f.attachTenant(), f.attachTenant()}
				f.restartWriter()
				f.setHook(f.newFaultHook(seed))
				for range 300 {
					f.runRandomStep(tenants)
				}
				for _, tenant := range tenants {
					require.NoError(f, f.resumeSyncAndFlush(tenant))
					f.checkComplete(tenant)
				}
			})
		})
	}
}

// TestCrashAtEachRequest cuts a node off from the store at its nth request, for every n, while it
// ships, compacts, collects and recovers. Another node must then recover everything.
func TestCrashAtEachRequest(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		t.Run(fmt.Sprintf("applied=%t", isApplied), func(t *testing.T) {
			t.Parallel()
			for crashIndex, hasCrashed := int64(1), true; hasCrashed; crashIndex++ {
				runWithWriter(t, func(f *fixture) { hasCrashed = f.runUntilCrash(crashIndex, isApplied) })
			}
		})
	}
}

func (f *fixture) runUntilCrash(crashIndex int64, isApplied bool) (hasCrashed bool) {
	f.options.GCGrace = 2 * time.Second
	f.restartWriter()
	var requestCount atomic.Int64
	f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		// A crash during a read leaves the same objects as one before the next write.
		if request.Method == http.MethodGet {
			return apply()
		}
		count := requestCount.Add(1)
		if count < crashIndex {
			return apply()
		}
		if count == crashIndex && isApplied {
			_ = apply()
		}
		return errInjected
	})
	tenants := []*tenantModel{f.attachTenant(), f.attachTenant()}
	f.commitPacks(tenants[0], 2)
	f.appendParts(tenants[1], bulkPartCount)
	f.commitPacks(tenants[1], 2)
	f.writer.SetCompacted(tenants[0].id, f.checkTail(tenants[0]).Head.Txid)
	f.waitUntilIdle()
	f.commitPacks(tenants[0], 2)
	f.writer.stop()
	f.commit(tenants[0])
	_ = f.recoverEpoch(f.writer, f.writer.log.End()) // It fails after the crash.

	f.store.SetHook(nil)
	f.raceSealers(tenants)
	for _, tenant := range tenants {
		f.writer.SetCompacted(tenant.id, tenant.head.Txid)
	}
	advanceTime(2 * gcGrace)
	seals := f.writer.Index().Seals
	require.Equal(f, []string{seals[0].Key(streamID), seals[1].Key(streamID)}, f.listPacks())
	return requestCount.Load() >= crashIndex
}
