package backup

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// holdSegmentUploads counts the uploads of segments from now on, and delays them until release is called.
func (n *node) holdSegmentUploads() (uploadCount *atomic.Int64, release func()) {
	uploadCount, released := new(atomic.Int64), make(chan struct{})
	n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		if request.Method == http.MethodPut && strings.Contains(request.Key, "/segments/") {
			uploadCount.Add(1)
			select {
			case <-released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return apply()
	})
	return uploadCount, func() { close(released) }
}

func TestConcurrencyOfCompactionsFollowsTheSizeOfTheirTails(t *testing.T) {
	for logBytes, expectedCount := range map[int64]int64{100 << 10: 32, 8 << 20: 8, 1 << 30: 2} {
		options := Options{Workers: 2, CompactionInterval: time.Minute, MeasureLogBytes: func(chain.TenantID) int64 { return logBytes }}
		runNode(t, options, func(t *testing.T, n *node) {
			for range 40 {
				n.createDatabase()
			}
			uploadCount, release := n.holdSegmentUploads()
			for _, d := range n.databases {
				n.commitResize(d, 4)
			}
			advanceClock(2 * time.Minute)
			require.Equal(t, expectedCount, uploadCount.Load(), "logBytes is %d", logBytes)
			release()
			advanceClock(time.Second)
			for _, d := range n.databases {
				require.EqualValues(t, 1, d.getReleasedTxid())
				n.requireExactHistory(d)
			}
		})
	}
}

func TestBatchesOfOneTenantAreCompactedConcurrently(t *testing.T) {
	runNode(t, Options{Workers: 4, CompactionInterval: 24 * time.Hour}, func(t *testing.T, n *node) {
		// A batch ends at 4,096 pieces as it does at 32 MiB, and the pieces take less memory.
		const pieceCount = 4200
		d := n.createDatabase()
		n.failRequests(http.MethodPut, "/segments/")
		for range pieceCount {
			n.commitResize(d, 4)
			require.NoError(t, n.writer.Flush(n.ctx, d.id))
		}
		uploadCount, release := n.holdSegmentUploads()
		advanceClock(36 * time.Hour)
		concurrentCount := uploadCount.Load()
		release()
		advanceClock(time.Minute)
		require.EqualValues(t, pieceCount, d.tenant.Manifest().Compacted.Txid)
		var violation error
		if concurrentCount < 2 {
			violation = fmt.Errorf("%d of %d uploads run at once", concurrentCount, uploadCount.Load())
		}
		knownbug.ExpectFailure(t, "w403", "^1 of [2-9] uploads run at once", violation)
	})
}
