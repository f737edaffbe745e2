package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestNodeThatStopsBetweenTwoEpochsSealsItsLog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		id := f.readManifest().Owner.Stream
		var hasFailed, hasStopped atomic.Bool
		stopped := make(chan bool, 1)
		// A node reads its record again between two epochs.
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			isBetweenEpochs := hasFailed.Load() && machine == f.owner && method == "GET" &&
				strings.Contains(key, getRecordKey(f.owner))
			if isBetweenEpochs && hasStopped.CompareAndSwap(false, true) {
				go func() { stopped <- f.owner.Stop(time.Minute) }()
				time.Sleep(time.Second)
			}
		})))
		release := f.owner.KeepDown()
		defer release()
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if machine == f.owner && call.Operation == memfs.Sync && strings.Contains(call.Path, "/log/") &&
				hasFailed.CompareAndSwap(false, true) {
				return syscall.EIO
			}
			return nil
		})))
		_, _ = f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)") // It may commit on the replicas.
		require.True(f.t, <-stopped)

		index, err := stream.ReadIndex(f.ctx, f.CloneStore(), id)
		require.NoError(f.t, err)
		require.Equal(f.t, pack.StateSealed, index.State)
	})
}
