package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// replicaBytes is the space above the reserve on a small replica. A transaction of bulkBytes exceeds both.
const replicaBytes, bulkBytes = 100 << 20, 130_000_000

var bulkInsert = fmt.Sprintf("INSERT INTO items SELECT randomblob(1e6) FROM generate_series(1, %d)", bulkBytes/1_000_000)

// runWithSmallReplicas limits the disks of smallCount of the owner's two log replicas. The owner and each of those
// have a neighbor that commits all the time. It fails if one of those commits fails or waits.
func runWithSmallReplicas(t *testing.T, smallCount int, scenario func(*fixture)) {
	settings := config.Default()
	settings.MinFreeDiskBytes = reserveBytes
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 3}, func(f *fixture) {
		f.createTenant(0)
		machines, maxUsedBytes := []*cluster.Machine{f.owner}, map[*cluster.Machine]int64{}
		for _, machine := range f.Machines {
			if machine != f.owner && len(machines) <= smallCount {
				machines = append(machines, machine)
				maxUsedBytes[machine] = machine.Disk.UsedBytes() + replicaBytes
				machine.Disk.SetCapacity(maxUsedBytes[machine] + reserveBytes)
			}
		}
		usedReserve := f.watchDiskUse(maxUsedBytes)
		for _, machine := range machines {
			f.createNeighbor("on-"+machine.ID, machine)
		}
		finished := make(chan struct{})
		waitForNeighbors := startCall(func() (any, error) {
			for index := 0; ; index++ {
				select {
				case <-finished:
					return nil, nil
				case <-time.After(20 * time.Millisecond):
				}
				tenant, startTime := "on-"+machines[index%len(machines)].ID, time.Now()
				if err := f.insertBytes(tenant, 100); err != nil || time.Since(startTime) > time.Second {
					return nil, fmt.Errorf("a commit of %s took %s: %w", tenant, time.Since(startTime), err)
				}
			}
		})
		scenario(f)
		time.Sleep(30 * time.Second)
		close(finished)
		require.NoError(f.t, waitForNeighbors())
		require.False(f.t, usedReserve.Load(), "a replica had less than min_free_disk_bytes free")
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestBulkTransactionLeavesDiskSpaceToTheTenantsOfItsReplica(t *testing.T) {
	runWithSmallReplicas(t, 1, func(f *fixture) {
		f.commit(bulkInsert)
		f.requireRowCount(f.admin, bulkBytes/1_000_000)
	})
}

func TestTransactionThatNoReplicaCanStoreIsRefused(t *testing.T) {
	runWithSmallReplicas(t, 2, func(f *fixture) {
		_, err := f.admin.ExecuteSQL(f.ctx, name, bulkInsert)
		f.requireCode(failure.BacklogFull, err)
		require.ErrorContains(f.t, err, "no log replica has disk space")
		f.waitUntil(func() error {
			_, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(5e6))")
			return err
		})
		f.requireRowCount(f.admin, 1)
	})
}

func TestBacklogThatNoReplicaCanStoreRefusesOnlyItsTenant(t *testing.T) {
	const rowBytes = 100_000
	runWithSmallReplicas(t, 2, func(f *fixture) {
		f.refuseUploads("/")
		var err error
		for range bulkBytes / rowBytes {
			if _, err = f.admin.ExecuteSQL(f.ctx, name, fmt.Sprintf("INSERT INTO items VALUES (randomblob(%d))", rowBytes)); err != nil {
				break
			}
		}
		f.requireCode(failure.BacklogFull, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "DELETE FROM items"))
		f.endStoreFaults()
	})
}
