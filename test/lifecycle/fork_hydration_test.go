package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestFirstWriteOfALargeForkPrecedesItsHydration(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "GET" && strings.Contains(key, secondChunk) {
				readCount.Add(1)
			}
		})))
		f.createFork(name, "copy", "")
		require.Zero(f.t, readCount.Load(), "the write needs no page of that chunk")
		f.waitForForkStatus("copy", func(status adminapi.TenantStatus) bool { return status.Hydrated })
		require.Positive(f.t, readCount.Load())
	})
}
