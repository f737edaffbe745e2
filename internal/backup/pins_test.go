package backup

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestConcurrentPinsShareAManifestWrite(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		const forkCount = 20
		d := n.createDatabase()
		n.store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			time.Sleep(70 * time.Millisecond)
			return apply()
		})
		writeCount := n.service.Stats().ManifestWriteCount
		var pinning sync.WaitGroup
		for range forkCount {
			pinning.Go(func() {
				fork := chain.NewTenantID()
				err := d.tenant.Pin(n.ctx, manifest.Pin{Fork: fork, Txid: d.getHead().position.Txid})
				assert.NoError(t, err)
				assert.True(t, slices.ContainsFunc(d.tenant.Manifest().Pins, func(pin manifest.Pin) bool { return pin.Fork == fork }))
			})
		}
		pinning.Wait()
		require.Len(t, d.tenant.Manifest().Pins, forkCount)
		require.LessOrEqual(t, n.service.Stats().ManifestWriteCount, writeCount+2)
	})
}
