package stream_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/log/stream"
)

func (f *fixture) listOwnSegments() []string { return f.listKeys(streamID.KeyPrefix() + "segments/") }

func TestRefusedBulkTransactionIsStoredUnderTheStreamUntilItIsCompacted(t *testing.T) {
	for label, restartsWriter := range map[string]bool{"same epoch": false, "next epoch": true} {
		t.Run(label, func(t *testing.T) {
			runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
				tenant := f.attachTenant()
				f.failPuts(tenant.id.KeyPrefix())
				f.commitBulk(tenant)
				advanceTime(3 * gcGrace)
				require.Equal(f, f.writer.log.End(), f.writer.Index().ShippedOffset)
				keys := f.listOwnSegments()
				require.Equal(f, keys[0], f.checkComplete(tenant).Pieces[0].Segment.Objects[0].Key)

				f.writer.SetCompacted(tenant.id, tenant.head.Txid)
				require.NoError(f, f.writer.FlushIndex(f.Context()))
				if restartsWriter {
					f.restartWriter()
				}
				advanceTime(gcGrace - time.Second)
				require.Equal(f, keys, f.listOwnSegments())
				advanceTime(2 * gcGrace)
				require.Empty(f, f.listOwnSegments())
			})
		})
	}
}

func TestBulkTransactionStaysUnderTheTenantInAnOutageAndInFormat4(t *testing.T) {
	for format, refusedKeys := range map[int]string{formatgate.RecordFormat: "/", formatgate.RecordFormat - 1: "tenants/"} {
		runWithRecorder(t, format, func(f *timedFixture) {
			tenant := f.attachTenant()
			f.waitUntilIdle()
			f.failPuts(refusedKeys)
			f.commitBulk(tenant)
			advanceTime(time.Minute)
			f.store.SetHook(nil)
			advanceTime(time.Minute)
			f.checkComplete(tenant)
			require.Empty(f, f.listOwnSegments())
		})
	}
}

func TestSealStoresBulkTransactionsUnderTheStreamAndItsCollectorDeletesThem(t *testing.T) {
	runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
		tenant := f.attachTenant()
		f.waitUntilIdle()
		f.writer.stop()
		f.failPuts(tenant.id.KeyPrefix())
		f.commitBulk(tenant)
		f.sealEpoch()
		require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, f.writer.Epoch()))
		collect := func(compactedTxid chain.Txid) bool {
			isDone, err := stream.CollectAbandoned(f.Context(), f.store, streamID, nil, gcGrace,
				func(context.Context, chain.TenantID) (chain.Txid, error) { return compactedTxid, nil }, nil)
			require.NoError(f, err)
			return isDone
		}
		for range 3 {
			require.False(f, collect(0))
			advanceTime(gcGrace)
		}
		f.checkComplete(tenant)
		require.False(f, collect(tenant.head.Txid))
		advanceTime(gcGrace - time.Second)
		require.False(f, collect(tenant.head.Txid))
		require.NotEmpty(f, f.listOwnSegments())
		advanceTime(time.Second)
		require.True(f, collect(tenant.head.Txid))
		require.Empty(f, f.listOwnSegments())
	})
}

func (f *fixture) commitBulk(tenant *tenantModel) {
	f.appendParts(tenant, bulkPartCount)
	f.commit(tenant)
}
