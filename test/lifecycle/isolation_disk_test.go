package lifecycle_test

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	neighbor = "neighbor"
	// Each disk has usableBytes above reserveBytes, which is min_free_disk_bytes.
	usableBytes  = 256 << 20
	reserveBytes = 16 << 20
)

// runOnSmallDisks runs scenario with the tenant and a neighbor on the owner. It fails if a node uses its disk's reserve.
func runOnSmallDisks(t *testing.T, scenario func(*fixture)) {
	settings := config.Default()
	settings.MinFreeDiskBytes = reserveBytes
	runWithSettings(t, settings, func(f *fixture) {
		usedReserve := f.limitDisks()
		scenario(f)
		require.False(f.t, usedReserve.Load(), "a disk had less than min_free_disk_bytes free")
	})
}

func (f *fixture) createNeighbor(tenant string, machine *cluster.Machine) {
	f.requireSuccess(f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{}))
	f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, machine.ID))
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "CREATE TABLE items(payload)"))
}

func (f *fixture) limitDisks() (usedReserve *atomic.Bool) {
	f.createTenant(0)
	f.createNeighbor(neighbor, f.owner)
	maxUsedBytes := map[*cluster.Machine]int64{}
	for _, machine := range f.Machines {
		maxUsedBytes[machine] = machine.Disk.UsedBytes() + usableBytes
		machine.Disk.SetCapacity(maxUsedBytes[machine] + reserveBytes)
	}
	return f.watchDiskUse(maxUsedBytes)
}

func (f *fixture) watchDiskUse(maxUsedBytes map[*cluster.Machine]int64) (usedReserve *atomic.Bool) {
	usedReserve = new(atomic.Bool)
	f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, _ memfs.Call) error {
		if limit, found := maxUsedBytes[machine]; found && machine.Disk.UsedBytes() > limit {
			usedReserve.Store(true)
		}
		return nil
	})))
	return usedReserve
}

func (f *fixture) insertBytes(tenant string, byteCount int) error {
	_, err := f.admin.ExecuteSQL(f.ctx, tenant, fmt.Sprintf("INSERT INTO items VALUES (zeroblob(%d))", byteCount))
	return err
}

// growUntilRefused inserts rows until one is refused although the checkpoints have had time to finish.
func (f *fixture) growUntilRefused(tenant string, byteCount int) {
	for refusalCount, rowCount := 0, 0; refusalCount < 3; rowCount++ {
		require.Less(f.t, rowCount, 2*usableBytes/byteCount)
		if err := f.insertBytes(tenant, byteCount); err == nil {
			refusalCount = 0
		} else {
			f.requireCode(failure.BacklogFull, err)
			refusalCount++
			time.Sleep(time.Second)
		}
	}
}

func TestUnboundedInsertIsRefusedBeforeItUsesTheDiskReserve(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		_, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items SELECT zeroblob(100000) FROM generate_series(1, 1e9)")
		f.requireCode(failure.BacklogFull, err)
		require.ErrorContains(f.t, err, "resource limit reached: disk")
		require.NoError(f.t, f.insertBytes(neighbor, 100_000))
		f.commit("INSERT INTO items VALUES (zeroblob(20e6))")
		f.requireRowCount(f.admin, 1)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestForksOfOneOwnerTokenShareItsDiskSpace(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		f.commit("INSERT INTO items VALUES (zeroblob(12e6))")
		for _, machine := range f.Machines {
			f.createNeighbor("large-"+machine.ID, machine)
			for range 3 {
				require.NoError(f.t, f.insertBytes("large-"+machine.ID, 25e6))
				time.Sleep(time.Second)
			}
		}
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		var calls []func() error
		for index := range 100 {
			calls = append(calls, startCall(func() (adminapi.ForkResult, error) {
				return f.NewClient(f.owner, token.Token).ForkTenant(f.ctx, name, fmt.Sprint("fork-", index), chain.Point{})
			}))
		}
		forksByNode, refusalCount := map[string][]string{}, 0
		for index, wait := range calls {
			if err := wait(); err != nil {
				f.requireCode(failure.BacklogFull, err)
				refusalCount++
			} else if status, err := f.admin.GetStatus(f.ctx, fmt.Sprint("fork-", index)); err == nil {
				forksByNode[status.Owner] = append(forksByNode[status.Owner], status.Name)
			}
		}
		require.Positive(f.t, refusalCount)
		fullest := slices.MaxFunc(f.Machines, func(a, b *cluster.Machine) int {
			return len(forksByNode[a.ID]) - len(forksByNode[b.ID])
		})
		require.Greater(f.t, len(forksByNode[fullest.ID]), 10)

		// Each fork is smaller than the neighbor, so only their common share leaves it room.
		for _, fork := range forksByNode[fullest.ID] {
			f.growUntilRefused(fork, 100_000)
		}
		for range 10 {
			require.NoError(f.t, f.insertBytes("large-"+fullest.ID, 100_000))
		}
	})
}

func TestTenantAtItsDiskLimitCanReadDeleteAndDrop(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		f.commit("CREATE TABLE dropped AS SELECT zeroblob(1e6)")
		f.growUntilRefused(name, 500_000)
		require.NoError(f.t, f.insertBytes(neighbor, 100_000))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "SELECT count(*) FROM items"))
		f.commit("DELETE FROM items WHERE rowid % 2 = 0")
		f.commit("INSERT INTO items VALUES (zeroblob(500000))") // It reuses freed pages.

		// Something else now uses most of the reserve.
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + reserveBytes/2)
		time.Sleep(time.Second)
		f.requireCode(failure.BacklogFull, f.insertBytes(name, 1))
		f.commit("DROP TABLE dropped")
		f.requireSuccess(f.admin.ExecuteBatch(f.ctx, name, []client.Statement{{SQL: "DELETE FROM items"}}))
		f.requireRowCount(f.admin, 0)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestDeletingATenantAtItsDiskLimitFreesItsSpaceAndKeepsItsBackup(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		f.growUntilRefused(name, 500_000)
		receipt, err := f.admin.ExportTenant(f.ctx, name, new(bytes.Buffer))
		require.NoError(f.t, err)
		f.checksums[receipt.Txid] = receipt.Checksum
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		deletedAt := time.Now()
		f.waitUntilFilesAreRemoved(f.owner)
		require.Less(f.t, time.Since(deletedAt), 20*time.Second, "the eviction waited for an interval")
		require.NoError(f.t, f.checkEveryTxid())
		require.NoError(f.t, f.insertBytes(neighbor, 20<<20))
	})
}

// fillDiskWithHistory leaves a history that exceeds both a restore's memory and the space that stays free.
func (f *fixture) fillDiskWithHistory(statement string) {
	f.createTenant(1)
	for range 24 {
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, statement))
	}
	time.Sleep(2 * time.Minute) // The log is released.
	require.Len(f.t, f.readManifest().Generations, 1)
	f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + config.Default().MinFreeDiskBytes)
}

func TestDeletedTenantIsEvictedAlthoughItsHistoryCannotSpill(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.fillDiskWithHistory("INSERT INTO items VALUES (randomblob(5e6))")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.waitUntilFilesAreRemoved(f.owner)
		f.requireSuccess(f.restorePoint(chain.Point{}))
	})
}

func TestFullNodeIsDrainedAlthoughItsProofCannotSpill(t *testing.T) {
	for pages, statement := range map[string]string{
		"many-ranges": "INSERT INTO items VALUES (randomblob(5e6))",
		"one-range":   "UPDATE items SET payload = randomblob(5e6)",
	} {
		t.Run(pages, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.fillDiskWithHistory(statement)
				ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
				defer cancel()
				f.requireSuccess(f.admin.DrainNode(ctx, f.owner.ID))
				f.requireEmptyNode(f.owner)
			})
		})
	}
}

func (f *fixture) sumReservedDiskBytes() (total float64) {
	pattern := regexp.MustCompile(`(?m)^bilberry_resource_reserved\{resource="disk"\} (.+)$`)
	for _, machine := range f.Machines {
		text, err := f.ReadMetrics(machine)
		require.NoError(f.t, err)
		amount, err := strconv.ParseFloat(pattern.FindStringSubmatch(text)[1], 64)
		require.NoError(f.t, err)
		total += amount
	}
	return total
}

func TestForkCountsInItsShareThroughoutItsHydration(t *testing.T) {
	runScenario(t, func(f *fixture) {
		const sizeBytes = 40e6
		f.createTenant(0)
		f.commit("INSERT INTO items VALUES (zeroblob(40e6))")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(10 * time.Minute) // The source's log is released.
		sourceBytes := f.sumReservedDiskBytes()
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "fork", chain.Point{}))
		for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			require.Greater(f.t, f.sumReservedDiskBytes()-sourceBytes, sizeBytes*0.95)
		}
		status, err := f.admin.GetStatus(f.ctx, "fork")
		require.NoError(f.t, err)
		require.True(f.t, status.Hydrated)
	})
}

func TestDeletionFreesADiskThatIsTooFullForACheckpoint(t *testing.T) {
	settings := config.Default()
	settings.MinFreeDiskBytes, settings.Rebalance = reserveBytes, false
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		f.createNeighbor(neighbor, f.owner)
		f.commit("INSERT INTO items VALUES (zeroblob(60e6))")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(2 * time.Minute) // The log is released.
		f.commit("INSERT INTO items VALUES (zeroblob(500e3))")
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes())

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.waitUntilFilesAreRemoved(f.owner)
		time.Sleep(time.Minute)
		f.waitUntilFilesAreRemoved(f.owner) // The release of the log has not rebuilt them.
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, neighbor, "INSERT INTO items VALUES (1)"))

		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + 4*usableBytes)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		result, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT sum(length(payload)) FROM items")
		require.NoError(f.t, err)
		require.EqualValues(f.t, 60_500_000, result.Rows[0][0])
	})
}

func TestReadersOfDifferentImagesLeaveDiskSpaceForWrites(t *testing.T) {
	runOnSmallDisks(t, func(f *fixture) {
		const tableBytes = 9 << 20 // A transaction of this size starts a checkpoint.
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE counters AS WITH RECURSIVE numbers(n) AS "+
			"(SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 2304) SELECT 1000 AS counter, zeroblob(4000) FROM numbers"))
		var err error
		for index := 0; err == nil && index < usableBytes/tableBytes; index++ {
			f.openReadTransactions(1)
			_, err = f.admin.ExecuteSQL(f.ctx, name, "UPDATE counters SET counter = counter + 1")
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(f.t, err)
	})
}
