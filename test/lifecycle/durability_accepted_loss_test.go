package lifecycle_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// commitUnpublishedRow leaves f.owner cut off from the store, with a commit that its database file holds.
func (f *fixture) commitUnpublishedRow() (unblock func()) {
	unblock = f.owner.BlockStore()
	f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(100))"))
	time.Sleep(2 * config.Default().IdleTimeout)
	return unblock
}

// loseDisks erases the disks of machines, and accepts the loss of their logs.
func (f *fixture) loseDisks(machines []*cluster.Machine) {
	for _, machine := range machines {
		release := machine.KeepDown()
		machine.Kill()
		machine.Disk.Erase()
		release()
	}
	for _, machine := range machines {
		f.acceptLoss(machine)
	}
	for _, machine := range machines {
		f.waitUntilReady(machine)
	}
}

// requireGaps checks a tenant of rowCount rows that has had gapCount losses and no commit since the first.
func (f *fixture) requireGaps(rowCount, gapCount int) {
	f.t.Helper()
	f.requireRowCount(f.admin, rowCount)
	survivor := chain.Txid(rowCount + 1)
	f.commit("INSERT INTO items VALUES (randomblob(100))")
	status := f.waitForStatus()
	require.Equal(f.t, survivor+chain.Txid(gapCount)*manifest.GapTxidCount+1, status.CommitTxid)
	require.Len(f.t, status.Lost, gapCount)
	require.NoError(f.t, f.checkEveryTxid())
	_, err := f.restorePoint(chain.AtTxid(survivor + 1))
	f.requireCode(failure.ObjectMissing, err)
}

func (f *fixture) requireQuarantineProblem(machine *cluster.Machine, expectedCount int) {
	f.t.Helper()
	health, err := f.connect(machine).GetHealth(f.ctx)
	require.NoError(f.t, err)
	require.Contains(f.t, health.Problems,
		fmt.Sprintf("%d copies in quarantine/, retired/ or salvaged/ of data_dir hold commits that no backup has",
			expectedCount))
}

func TestCrashWhileCommittingAGapAddsItOnce(t *testing.T) {
	for copyIndex := range 2 {
		t.Run(fmt.Sprint("copy-", copyIndex), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				defer f.commitUnpublishedRow()()
				f.killNode(f.owner)
				f.loseDisks(f.Machines[1:])
				hasCrashed := f.runAfterPut(fmt.Sprint(f.id, "/manifest.", copyIndex), (*cluster.Machine).Kill)
				f.acceptLoss(f.owner)
				f.requireGaps(3, 1)
				require.True(f.t, hasCrashed.Load())
			})
		})
	}
}

func TestSecondLossDirectlyAfterAGapAddsAnother(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for range 2 {
			f.loseDisks(f.Machines)
			f.waitForStatus()
		}
		f.requireGaps(3, 2)
	})
}

func TestFormerOwnerRetiresAFileWithLostCommits(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		unblock := f.commitUnpublishedRow()
		restartNode := f.killNode(f.owner)
		unblock()
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.requireGaps(3, 1)
		restartNode()
		f.waitForRetiredFile(f.owner)
		f.requireQuarantineProblem(f.owner, 2) // The other one is the log.
	})
}

func TestAcceptLossFreesATenantOfAnObsoleteStreamWithoutAnIndex(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		obsolete := f.readManifest().Owner.Stream
		f.refuseUploads("/manifest")
		restartNode := f.killNode(f.owner)
		time.Sleep(2 * config.Default().FailoverTimeout)
		restartNode()
		f.deleteRegister(pack.IndexKey(obsolete))
		for _, machine := range f.Machines {
			machine.Kill() // This ends the claims that have read the index.
		}
		f.refuseUploads()
		time.Sleep(time.Minute)
		require.Equal(f.t, obsolete, f.readManifest().Owner.Stream)

		f.acceptLoss(f.owner)
		f.requireGaps(3, 1)
	})
}

func TestGapExpiresWithTheGenerationBeforeIt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		settings := config.Default()
		settings.Retention = time.Minute
		for _, machine := range f.Machines {
			machine.SetSettings(settings)
			f.killNode(machine)()
		}
		f.createTenant(3)
		f.loseDisks(f.Machines)
		f.requireGaps(3, 1)
		f.waitUntil(func() error {
			if current := f.readManifest(); len(current.Gaps)+len(current.Lost) > 0 {
				return errors.New("the gap is still recorded")
			}
			return nil
		})
		_, err := f.restorePoint(chain.AtTxid(5))
		f.requireCode(failure.PointExpired, err)
		require.NoError(f.t, f.checkTxids(f.waitForStatus().CommitTxid))
	})
}

// loseLogReplicas makes f.owner, which keeps its disk, continue after a gap that compaction cannot reach yet.
func (f *fixture) loseLogReplicas() {
	f.refuseUploads("/segments/")
	release := f.owner.KeepDown()
	f.owner.Kill()
	f.loseDisks(f.Machines[1:])
	release()
	f.acceptLoss(f.owner)
	f.requireGaps(3, 1)
	require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)
	require.Zero(f.t, f.readManifest().Compacted.Txid)
}

func TestUncompactedTailAcrossAGapIsNotDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.loseLogReplicas()
		report, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, report.OK, "%+v", report)
	})
}

func TestLogBelowAGapRepairsAPackAfterARestart(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[1]
		f.loseLogReplicas()
		f.damageObjects(emulator.DamageDelete, key)
		f.killNode(f.owner)()
		f.refuseUploads()
		f.waitUntil(f.checkEveryTxid)
	})
}

func TestGenerationAfterAGapNamesTheOneThatHoldsTheSurvivor(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		f.refuseUploads("/snapshots/", "/segments/")
		waitForSnapshot := startCall(func() (adminapi.TenantStatus, error) { return f.admin.SnapshotTenant(f.ctx, name) })
		time.Sleep(time.Second)
		f.damageObjects(emulator.DamageDelete, key)
		f.loseDisks(f.Machines)
		require.Error(f.t, waitForSnapshot())
		f.refuseUploads()
		f.requireRowCount(f.admin, 1)

		generations, err := f.admin.ListGenerations(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, generations[1].Superseded, "its base, txid 4, is lost")
		require.Equal(f.t, manifest.ReasonAcceptedLoss, generations[2].Reason)
		require.Equal(f.t, adminapi.Parent{Tenant: name, TenantID: f.id, Generation: generations[0].ID, Txid: 2},
			*generations[2].Parent)
	})
}

func TestFormerOwnerRetiresTheRecordsOfALostPack(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		f.refuseUploads("/segments/")
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		restartNode := f.killNode(f.owner)
		f.damageObjects(emulator.DamageDelete, key)
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.refuseUploads()
		f.requireRowCount(f.admin, 1)
		restartNode()
		f.waitUntilFilesAreRemoved(f.owner)

		f.requireQuarantineProblem(f.owner, 1)
		checksums := f.readRetiredRecords(f.owner)
		require.Equal(f.t, map[chain.Txid]chain.Checksum{3: f.checksums[3], 4: f.checksums[4]}, checksums)
	})
}

// readRetiredRecords returns the checksum after each transaction that machine has retired.
func (f *fixture) readRetiredRecords(machine *cluster.Machine) map[chain.Txid]chain.Checksum {
	checksums := map[chain.Txid]chain.Checksum{}
	for _, path := range machine.ListFiles("retired/") {
		if filepath.Ext(path) != ".log" {
			continue
		}
		retired, err := logfile.Open(machine.Disk.NewProcess(nil), filepath.Dir(path), 0)
		require.NoError(f.t, err)
		for entry, err := range nodelog.ReadEntries(retired.ReadFrames, retired.Start(), retired.End()) {
			require.NoError(f.t, err)
			checksums[entry.Record.Txid] = entry.Record.Checksum
		}
		require.NoError(f.t, retired.Close())
	}
	return checksums
}

func TestIntactPackInAGapIsKeptUntilTheGapExpires(t *testing.T) {
	for streamState, isAbandoned := range map[string]bool{"open": false, "abandoned": true} {
		t.Run(streamState, func(t *testing.T) {
			runScenario(t, func(f *fixture) { f.requirePackInGapIsKept(isAbandoned) })
		})
	}
}

func (f *fixture) requirePackInGapIsKept(isAbandoned bool) {
	settings := config.Default()
	settings.Retention, settings.GCGrace = 10*time.Minute, time.Second
	for _, machine := range f.Machines {
		machine.SetSettings(settings)
		f.killNode(machine)()
	}
	f.createTenant(3)
	keys := f.listKeys(manifest.KindPack)
	f.refuseUploads("/segments/")
	time.Sleep(30 * time.Second) // The stream index covers the packs.
	restartNode := f.killNode(f.owner)
	f.owner.Disk.Erase()
	f.damageObjects(emulator.DamageDelete, keys[2])
	f.loseDisks(f.Machines[1:])
	f.acceptLoss(f.owner)
	if !isAbandoned {
		restartNode()
	}
	f.refuseUploads()
	f.requireRowCount(f.admin, 1)

	time.Sleep(settings.Retention / 2)
	require.NotEmpty(f.t, f.readManifest().Gaps)
	require.NotEmpty(f.t, f.listKeysWithPrefix(keys[3]))
	report, err := f.admin.VerifyTenant(f.ctx, name)
	require.NoError(f.t, err)
	require.True(f.t, report.OK, "%+v", report)

	time.Sleep(settings.Retention)
	require.Empty(f.t, f.readManifest().Gaps)
	require.Empty(f.t, f.listKeysWithPrefix(keys[3]))
}
