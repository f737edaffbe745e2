package lifecycle_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// interceptFiles passes the file system calls of machine to intercept, until the next hook is stored.
func (f *fixture) interceptFiles(machine *cluster.Machine, intercept func(memfs.Call) error) {
	f.fileHook.Store(new(fileHook(func(caller *cluster.Machine, call memfs.Call) error {
		if caller != machine {
			return nil
		}
		return intercept(call)
	})))
}

// failDisk makes every file system call of machine return EIO.
func (f *fixture) failDisk(machine *cluster.Machine) {
	f.interceptFiles(machine, func(memfs.Call) error { return syscall.EIO })
}

// hangSyncs blocks the fsyncs of machine whose path contains part, until resume is called.
func (f *fixture) hangSyncs(machine *cluster.Machine, part string) (resume func()) {
	resumed := make(chan struct{})
	f.interceptFiles(machine, func(call memfs.Call) error {
		if call.Operation == memfs.Sync && strings.Contains(call.Path, part) {
			<-resumed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(resumed) })
}

// requireFailoverWithin requires another node to own the tenant after timeout of simulated time, with its rows.
func (f *fixture) requireFailoverWithin(timeout time.Duration, rowCount int) {
	f.t.Helper()
	time.Sleep(timeout)
	require.NotEqual(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node, "the owner after %s", timeout)
	f.requireRowCount(f.admin, rowCount)
}

func (f *fixture) requireProblem(machine *cluster.Machine, expected string) {
	f.t.Helper()
	health, err := f.connect(machine).GetHealth(f.ctx)
	require.NoError(f.t, err)
	require.Contains(f.t, fmt.Sprint(health.Problems), expected)
}

func (f *fixture) requireUnchangedOwner() {
	f.t.Helper()
	owner := f.readManifest().Owner.Stream
	require.Equal(f.t, f.owner.ID, owner.Node)
	require.EqualValues(f.t, 1, owner.Number)
}

func TestIdleNodeWithAFailedDiskLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * time.Minute) // The database closes.
		f.failDisk(f.owner)
		f.requireFailoverWithin(15*time.Second, 3)
		f.requireProblem(f.owner, "the disk of data_dir has failed")

		f.fileHook.Store(nil)
		f.waitUntilReady(f.owner)
		f.moveTenant(f.owner)
		f.requireRowCount(f.admin, 3)
	})
}

func TestFailedLogWriteDoesNotDelayTheFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.failDisk(f.owner)
		_, err := f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE other(payload)")
		require.Error(f.t, err)
		f.requireFailoverWithin(10*time.Second, 3)
		f.fileHook.Store(nil)
	})
}

func TestNodeWhoseDiskHangsLosesItsTenants(t *testing.T) {
	for subtest, part := range map[string]string{"log": "/log/", "idle": "/sync-probe"} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				resume := f.hangSyncs(f.owner, part)
				defer resume()
				if subtest == "log" {
					wait := startCall(func() (any, error) { return f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE other(payload)") })
					defer func() { require.Error(f.t, wait()) }()
				}
				f.requireFailoverWithin(35*time.Second, 3)
				health, err := f.connect(f.owner).GetHealth(f.ctx)
				require.NoError(f.t, err)
				require.False(f.t, health.Ready)
				resume()
				f.waitUntilReady(f.owner)
			})
		})
	}
}

func TestNodeWithASlowDiskKeepsItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		for range 5 {
			resume := f.hangSyncs(f.owner, "/sync-probe")
			time.Sleep(19 * time.Second)
			resume()
			time.AfterFunc(15*time.Second, f.hangSyncs(f.owner, "/log/"))
			f.insertRows(1)
		}
		// While the log advances, the probe may take any time.
		defer f.hangSyncs(f.owner, "/sync-probe")()
		for range 10 {
			time.Sleep(10 * time.Second)
			f.insertRows(1)
		}
		f.requireUnchangedOwner()
	})
}

func TestNodeWithADiskFaultKeepsServingWhileNoOtherCan(t *testing.T) {
	for subtest, injectFault := range map[string]func(*fixture){
		"store outage": func(f *fixture) {
			f.interceptFiles(f.owner, failSyncProbe)
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
		},
		"every disk": func(f *fixture) {
			f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error { return failSyncProbe(call) })))
		},
	} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				injectFault(f)
				for range 30 {
					time.Sleep(2 * time.Second)
					f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
				}
				f.requireProblem(f.owner, "the disk of data_dir has failed")
				f.requireUnchangedOwner()
				f.endStoreFaults()
			})
		})
	}
}

func failSyncProbe(call memfs.Call) error {
	if strings.HasSuffix(call.Path, "/sync-probe") {
		return syscall.EIO
	}
	return nil
}

func TestNodeThatRestartsOnAFullDiskLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.interceptFiles(f.owner, func(call memfs.Call) error {
			if strings.Contains(call.Path, "/log/") && call.Operation == memfs.Allocate {
				return syscall.ENOSPC
			}
			return nil
		})
		f.owner.Kill()
		f.requireFailoverWithin(40*time.Second, 3)
		f.fileHook.Store(nil)
	})
}

func TestNodeThatCannotLoadATenantLosesIt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.interceptFiles(f.owner, func(call memfs.Call) error {
			if strings.Contains(call.Path, "/tenants/"+f.id.String()) {
				return syscall.EIO
			}
			return nil
		})
		f.owner.Kill()
		f.requireRowCount(f.admin, 3)
		require.NotEqual(f.t, f.owner.ID, f.waitForStatus().Owner)
		f.fileHook.Store(nil)
	})
}

func TestNodeThatFailsAfterOpeningEachEpochLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.interceptFiles(f.owner, func(call memfs.Call) error {
			if call.Operation == memfs.Open && strings.Contains(call.Path, "/log/0000000001-0000000001/") {
				return syscall.EACCES
			}
			return nil
		})
		f.owner.Kill()
		f.requireFailoverWithin(30*time.Second, 3)
		f.fileHook.Store(nil)
		f.waitUntilReady(f.owner)
	})
}

func TestNodeThatCrashesAfterEachStartLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for range 5 {
			f.owner.Kill()
			f.waitUntilReady(f.owner)
		}
		f.requireUnchangedOwner()
		// The next process crashes too, before any other node has claimed the tenant.
		hasCrashed := f.runAfterPut(pack.AbandonmentKey(f.readManifest().Owner.Stream), (*cluster.Machine).Kill)
		f.owner.Kill()
		f.requireFailoverWithin(10*time.Second, 3)
		require.True(f.t, hasCrashed.Load())
	})
}

func TestOwnerThatAcceptsNoConnectionsLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var others []string
		for _, machine := range f.Machines[1:] {
			others = append(others, machine.ID)
		}
		// One node that cannot connect may be at fault itself.
		unblock := f.Network.BlockInbound(f.owner.ID, others[:1]...)
		time.Sleep(2 * time.Minute)
		f.requireUnchangedOwner()
		unblock()

		defer f.Network.BlockInbound(f.owner.ID, others...)()
		f.requireFailoverWithin(45*time.Second, 3)
		f.requireProblem(f.owner, "cannot connect to this node's advertise_url")
	})
}

func TestDatabaseWithAFileThatCannotBeOpenedIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.failHashFileOpens()
		f.requireRowCount(f.admin, 3)
		f.requireUnchangedOwner()
	})
}

func TestSecondFaultOfANodeMovesItsTenantsAgain(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		for range 2 {
			unblock := f.Network.BlockInbound(f.owner.ID, f.Machines[1].ID, f.Machines[2].ID, f.Machines[3].ID)
			time.AfterFunc(time.Minute, unblock)
			f.requireFailoverWithin(50*time.Second, 3)
			time.Sleep(20 * time.Second)
			f.moveTenant(f.owner)
		}
	})
}

func TestStoppingNodeWhoseDiskHangsLosesItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer f.hangSyncs(f.owner, "")()
		calls.Go(func() { _, _ = f.connect(f.owner).ExportTenant(f.ctx, name, io.Discard) }) // The stop waits for it.
		time.Sleep(time.Second)
		calls.Go(func() { f.owner.Stop(10 * time.Minute) })
		f.requireFailoverWithin(35*time.Second, 3)
	})
}
