package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestForkGoesToTheOnlyNodeThatHasSpaceForIt(t *testing.T) {
	settings := config.Default()
	settings.MinFreeDiskBytes = reserveBytes
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		for range 20 {
			require.NoError(f.t, f.insertBytes(name, 5e6))
		}
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		time.Sleep(time.Minute)
		setFreeBytes := func(machine *cluster.Machine, freeBytes int64) {
			machine.Disk.SetCapacity(machine.Disk.UsedBytes() + reserveBytes + freeBytes)
			time.Sleep(10 * time.Second)
		}
		for _, machine := range f.Machines {
			setFreeBytes(machine, 90e6)
		}
		_, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{})
		f.requireCode(failure.BacklogFull, err)

		machine := f.Machines[2]
		for index := range len(f.Machines) {
			setFreeBytes(machine, 2*usableBytes)
			fork, err := f.admin.ForkTenant(f.ctx, name, fmt.Sprint("copy-", index), chain.Point{})
			require.NoError(f.t, err)
			require.Equal(f.t, machine.ID, fork.Owner)
		}
	})
}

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
