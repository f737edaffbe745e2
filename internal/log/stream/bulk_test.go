package stream_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestBulkTransactionDoesNotDelayOtherTenants(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		bulk, other := f.attachTenant(), f.attachTenant()
		f.failPuts("/segments/")
		bulkOffset := f.writer.log.End()
		f.appendParts(bulk, bulkPartCount)
		f.commit(bulk)
		bulkTime := bulk.head.Time
		for range 40 {
			f.commit(bulk)
			f.commitPacks(other, 1)
			require.Zero(f, f.measureLag(other))
		}
		require.Equal(f, bulkTime-1, f.checkTail(bulk).ClosedTime)
		require.Equal(f, bulkOffset, f.writer.log.ReleasedOffset())

		f.store.SetHook(nil)
		require.NoError(f, f.writer.Flush(f.Context(), bulk.id))
		require.NotNil(f, f.checkComplete(bulk).Pieces[0].Segment)
		f.waitUntilIdle()
		require.Equal(f, f.writer.log.End(), f.writer.log.ReleasedOffset())
	})
}

func TestBulkTransactionIsUploadedBeforeItCommits(t *testing.T) {
	stream.UseDefaultTenantInlineBytes(t)
	runWithWriter(t, func(f *fixture) {
		tenant := f.attachTenant()
		for range 200 {
			f.appendPart(tenant, chain.RecordPatchLimit, false)
			advanceTime(packInterval / 10)
		}
		uploadedKeys, flushTime := f.listKeys("/segments/"), chain.Now()
		require.NotEmpty(f, uploadedKeys)
		require.NoError(f, f.writer.Flush(f.Context(), tenant.id))
		require.GreaterOrEqual(f, f.checkTail(tenant).ClosedTime, flushTime)

		f.commitPacks(tenant, 2)
		require.NoError(f, f.writer.Flush(f.Context(), tenant.id))
		require.Contains(f, uploadedKeys, f.checkComplete(tenant).Pieces[0].Segment.Objects[0].Key)
	})
}

func TestUncommittedBulkTransactionsDoNotBlockCommittedOne(t *testing.T) {
	runWithWriter(t, func(f *fixture) {
		var tenant *tenantModel
		for range 10 {
			tenant = f.attachTenant()
			f.appendParts(tenant, bulkPartCount)
			advanceTime(packInterval)
		}
		f.commit(tenant)
		advanceTime(2 * packInterval)
		f.checkComplete(tenant)
	})
}

func TestAbortedTransactionIsNeverPublished(t *testing.T) {
	for _, partCount := range []int{2, bulkPartCount} {
		for _, pause := range []time.Duration{0, time.Second} {
			runWithWriter(t, func(f *fixture) {
				tenant := f.attachTenant()
				for range 2 {
					f.appendParts(tenant, partCount)
					time.Sleep(pause)
					tenant.openParts = nil
					f.appendParts(tenant, partCount)
					f.commit(tenant)
				}
				f.appendParts(tenant, partCount)
				time.Sleep(pause)
				f.writer.log.Attach(tenant.id, 1, tenant.head)
				f.waitUntilIdle()
				f.checkComplete(tenant)
				require.Equal(f, f.writer.log.End(), f.writer.log.ReleasedOffset())
			})
		}
	}
}

// slowStore gives a PUT the median latency and the bandwidth of S3, and never answers during an outage.
// Like objectstore.Client, it gives up after 15 s, and replaces the unanswered request of a hedged PUT within 2 s
// plus the time that it allows for draining the socket buffer.
type slowStore struct {
	objectstore.Store
	outageEnd     atomic.Int64
	maxPackLength atomic.Int64
}

func (s *slowStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	delay := 70*time.Millisecond + time.Duration(len(data))*time.Second/45e6
	if remaining := time.Duration(s.outageEnd.Load() - int64(chain.Now())); remaining > 0 {
		drainTime := time.Duration(min(len(data), 4<<20)) * time.Microsecond
		if delay += remaining + 2*time.Second + drainTime; options.HedgeAfter == 0 || delay > 15*time.Second {
			return "", errors.Join(errInjected, sleepContext(ctx, 15*time.Second))
		}
	}
	if strings.Contains(key, "/packs/") && int64(len(data)) > s.maxPackLength.Load() {
		s.maxPackLength.Store(int64(len(data)))
	}
	if err := sleepContext(ctx, delay); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, options)
}

func TestLagRecoversAfterOutageWithCommitTimesIntact(t *testing.T) {
	stream.UseDefaultTenantInlineBytes(t)
	runWithWriter(t, func(f *fixture) {
		tenants := make([]*tenantModel, 50)
		for position := range tenants {
			tenants[position] = f.attachTenant()
		}
		store := &slowStore{Store: f.store}
		f.writerStore = store
		f.restartWriter()
		outageEnd := time.Now().Add(61 * time.Second)
		store.outageEnd.Store(outageEnd.UnixNano())

		var recoveryTime time.Duration
		for time.Since(outageEnd) < 8*time.Second {
			for range 200 {
				f.commit(tenants[0])
			}
			for _, tenant := range tenants {
				if f.commit(tenant); f.measureLag(tenant) >= 2*time.Second {
					recoveryTime = time.Since(outageEnd) + 100*time.Millisecond
				}
			}
			advanceTime(100 * time.Millisecond)
		}
		f.Logf("lag under 2 s after %s; largest pack %d bytes", recoveryTime, store.maxPackLength.Load())
		require.Less(f, recoveryTime, 5*time.Second)
		require.Less(f, store.maxPackLength.Load(), int64(16<<20))
		require.Positive(f, f.writer.Stats().SegmentCount, "the busy tenant's backlog has a segment of its own")
		f.waitUntilIdle()
		for _, tenant := range tenants[:3] {
			f.checkComplete(tenant)
		}
	})
}

// BenchmarkShipping measures the rate at which a writer ships a durable backlog of small transactions.
func BenchmarkShipping(b *testing.B) {
	stream.UseDefaultTenantInlineBytes(b)
	for _, tenantCount := range []int{1, 50, 2500} {
		b.Run(fmt.Sprintf("tenants=%d", tenantCount), func(b *testing.B) {
			log, tenants := streamtest.NewLog(0), make([]chain.TenantID, tenantCount)
			for position := range tenants {
				tenants[position] = chain.NewTenantID()
				log.Attach(tenants[position], 1, chain.Position{})
			}
			for count := range b.N {
				offset := count * smallPatchSize % (len(randomBytes) - smallPatchSize)
				log.Append(tenants[count%tenantCount], chain.Record{
					Position: chain.Position{Txid: chain.Txid(count/tenantCount + 1), PageCount: 1}, Final: true,
					Patches: []chain.PagePatch{{Page: 1, Data: randomBytes[offset : offset+smallPatchSize]}},
				})
			}
			writer, err := stream.OpenEpoch(b.Context(), memstore.New(), streamID, 1, nil)
			require.NoError(b, err)
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			b.ResetTimer()
			err = writer.Run(ctx, log, stream.Options{OnPublished: func(chain.TenantID) {
				if writer.Stats().TransactionCount == int64(b.N) {
					cancel()
				}
			}})
			require.ErrorIs(b, err, context.Canceled)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "txn/s")
		})
	}
}
