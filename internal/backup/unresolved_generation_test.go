package backup

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestViewOfACancelledGenerationStaysOnlyIfItsSwapTakesEffect(t *testing.T) {
	for _, takesEffect := range []bool{true, false} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			n.commitTransactions(d, 4)
			require.NoError(t, d.tenant.Compact(n.ctx))
			ctx, cancel := context.WithCancel(n.ctx)
			defer cancel()
			var isCancelled atomic.Bool
			n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
				if request.Method != http.MethodPut || !strings.HasSuffix(request.Key, "/manifest.0") ||
					isCancelled.Swap(true) {
					return apply()
				}
				if takesEffect {
					require.NoError(t, apply())
				}
				cancel()
				return context.Canceled
			})
			id, err := d.tenant.snapshotter.CommitGeneration(ctx, manifest.ReasonSnapshot, nil)
			require.Error(t, err)

			advanceClock(time.Minute)
			generation := d.tenant.Manifest().FindGeneration(id)
			require.Equal(t, takesEffect, generation != nil)
			require.Equal(t, takesEffect, generation != nil && generation.Snapshot != nil)
			_, err = d.OpenSnapshotView(n.ctx, id)
			require.Error(t, err, "the view is removed in the end")
		})
	}
}
