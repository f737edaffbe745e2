package pagestore

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

var errCrashed = errors.New("process crashed")

// injectFault returns fault from the operation at faultIndex, not counting reads.
// errCrashed also fails all later operations. The result reports whether the index was reached.
func (f *fixture) injectFault(faultIndex int, fault error) (wasInjected func() bool) {
	var count atomic.Int64
	f.files.setHook(func(operation, _ string) error {
		if operation == "read" {
			return nil
		}
		if index := int(count.Add(1)) - 1; index == faultIndex || index > faultIndex && errors.Is(fault, errCrashed) {
			return fault
		}
		return nil
	})
	return func() bool {
		f.files.setHook(nil)
		return int(count.Load()) > faultIndex
	}
}

// forEachFaultIndex calls run with each fault index and several seeds, until it reports that no fault occurred.
func forEachFaultIndex(t *testing.T, run func(f *fixture, faultIndex int) bool) {
	t.Parallel()
	seedCount := uint64(2)
	if isLongRun {
		seedCount = 32
	}
	faultIndex := 0
	defer func() { t.Log("last fault index:", faultIndex) }()
	for wasInjected := true; wasInjected; faultIndex++ {
		for seed := range seedCount {
			f := newFixture(t, spillAfterFourPages, func(f *fixture) { f.random = rand.New(rand.NewPCG(seed, uint64(faultIndex))) })
			f.disableAutomaticCheckpoints()
			wasInjected = run(f, faultIndex)
			f.closeStore()
			require.Zero(t, f.files.openCount)
		}
	}
	require.Greater(t, faultIndex, 5)
}

// listWorkloadSteps returns small, spilled, shrinking and regrowing commits,
// with checkpoints and snapshot views. It records acknowledged views in snapshots.
func (f *fixture) listWorkloadSteps(snapshots map[string]chain.Txid) []func() error {
	commit := func(firstPage, lastPage, pageCount int) func() error {
		return func() error { return f.tryCommit(firstPage, lastPage, pageCount) }
	}
	createView := func(name string) func() error {
		return func() error {
			txid, err := f.createSnapshotView(name)
			if err == nil {
				snapshots[name] = txid
			}
			return err
		}
	}
	removeView := func() error {
		delete(snapshots, "first")
		return f.store.RemoveSnapshotView("first")
	}
	checkpoint := func() error { return f.store.Checkpoint(context.Background()) }
	return []func() error{
		commit(2, 3, 8), commit(7, 9, 9), createView("first"),
		commit(1, 2, 9), checkpoint,
		commit(8, 16, 16), commit(9, 9, 16), createView("second"),
		commit(2, 3, 5), checkpoint,
		commit(5, 7, 12), checkpoint, removeView,
		commit(4, 4, 12), checkpoint,
	}
}

func (f *fixture) checkRecovery(snapshots map[string]chain.Txid) (openedTxid chain.Txid) {
	openedTxid = f.restartStore()
	for name, txid := range snapshots {
		f.checkSnapshotView(name, txid)
	}
	return openedTxid
}

func TestPowerLossAtEveryFileOperationLosesNoDurableTransaction(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		snapshots := map[string]chain.Txid{}
		stopFault := f.injectFault(faultIndex, errCrashed)
		err := runSteps(f.listWorkloadSteps(snapshots)...)
		require.Equal(t, stopFault(), errors.Is(err, errCrashed))
		f.closeStore()

		// Recovery is itself interrupted, after a crash with or without power loss.
		if f.random.IntN(2) == 0 {
			f.losePower()
		}
		stopFault = f.injectFault(f.random.IntN(40), errCrashed)
		if openErr := f.openStore(); openErr != nil {
			require.ErrorIs(t, openErr, errCrashed)
		}
		stopFault()

		f.losePower()
		f.checkRecovery(snapshots)
		f.commitPages(1, 20, 20)
		f.runCheckpoint()
		f.losePower()
		f.checkRecovery(snapshots)
		return err != nil
	})
}

func TestPowerLossAfterRecoveryFromProcessCrash(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		f.commitPages(7, 9, 9)
		stopFault := f.injectFault(faultIndex, errCrashed)
		err := f.store.Checkpoint(t.Context())
		stopFault()
		f.restartStore()
		require.NoError(t, f.files.Sync(storePath))
		f.losePower()
		f.restartStore()
		return err != nil
	})
}

func TestFailedWriteOrFsyncAtEveryFileOperationIsRepairedByRewriting(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		snapshots := map[string]chain.Txid{}
		view := f.store.BeginRead()
		defer view.Close()
		stopFault := f.injectFault(faultIndex, syscall.EIO)
		for _, step := range f.listWorkloadSteps(snapshots) {
			if err := step(); err != nil {
				require.ErrorIs(t, err, syscall.EIO)
				f.checkCurrentState()
				require.NoError(t, step())
				if f.random.IntN(2) == 0 {
					break
				}
			}
			f.checkView(view)
		}
		wasInjected := stopFault()
		f.checkLog()
		f.losePower()
		f.checkRecovery(snapshots)
		return wasInjected
	})
}

func TestPowerLossDuringInstallLeavesOldNewOrNoDatabase(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		_, err := f.createSnapshotView("old")
		require.NoError(t, err)
		f.closeStore()
		f.history = append(f.history, f.generateDatabase(8))
		f.files.writeFile(sourcePath, f.history[1])
		stopFault := f.injectFault(faultIndex, errCrashed)
		_, err = installDatabase(t.Context(), f.getDirectory(), sourcePath, chain.Position{Txid: 1, Time: 10})
		wasInjected := stopFault()
		require.Equal(t, wasInjected, err != nil)

		f.files.simulatePowerLoss(f.random)
		if err = f.openStore(); wasInjected && errors.Is(err, fs.ErrNotExist) {
			return true
		}
		require.NoError(t, err)
		f.checkCurrentState()
		if !wasInjected {
			require.EqualValues(t, 1, f.store.Position().Txid)
		}
		require.Equal(t, f.store.Position().Txid == 0, len(f.store.SnapshotViewNames()) == 1)
		return wasInjected
	})
}
