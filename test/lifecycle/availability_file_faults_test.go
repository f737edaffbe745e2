package lifecycle_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

// failLogAllocation makes the creation of f.owner's next log file return cause, and writes until a commit is refused.
func (f *fixture) failLogAllocation(cause error) {
	f.interceptFiles(f.owner, func(call memfs.Call) error {
		if call.Operation == memfs.Create && strings.Contains(call.Path, "/log/") && strings.HasSuffix(call.Path, ".log") {
			return cause
		}
		return nil
	})
	for range 100 {
		if _, err := f.admin.ExecuteSQL(f.ctx, name, "UPDATE items SET payload = randomblob(30000)"); err != nil {
			require.ErrorContains(f.t, err, "the next log file is not available")
			return
		}
	}
	f.t.Fatal("the log has needed no new file")
}

// failHashFileOpens closes the tenant's database, and denies access to its hash file until that is retired.
func (f *fixture) failHashFileOpens() {
	time.Sleep(2 * time.Minute)
	directory := "/tenants/" + f.id.String()
	f.interceptFiles(f.owner, func(call memfs.Call) error {
		if call.Operation == memfs.Rename && strings.Contains(call.NewPath, "/retired/") {
			f.fileHook.Store(nil)
		} else if strings.Contains(call.Path, directory) && strings.HasSuffix(call.Path, ".hashes") && call.Operation != memfs.Stat {
			return syscall.EACCES
		}
		return nil
	})
}

func (f *fixture) tryRead() error {
	_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1 FROM items")
	return err
}

func TestNodeWhoseLogGetsNoFileLosesItsTenants(t *testing.T) {
	for subtest, cause := range map[string]error{"inodes": syscall.ENOSPC, "quota": syscall.EDQUOT, "permission": syscall.EACCES} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				defer f.fileHook.Store(nil)
				f.failLogAllocation(cause)
				f.requireFailoverWithin(35*time.Second, 3)
			})
		})
	}
}

func TestNodeWhoseLogLacksDescriptorsOrReportedSpaceKeepsItsTenants(t *testing.T) {
	for subtest, cause := range map[string]error{"descriptors": syscall.EMFILE, "space": syscall.ENOSPC} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				defer f.fileHook.Store(nil)
				f.failLogAllocation(cause)
				if subtest == "space" {
					f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes())
				}
				time.Sleep(time.Minute)
				f.requireUnchangedOwner()
				require.NoError(f.t, f.tryRead())
			})
		})
	}
}

func TestCreationsAvoidANodeThatCannotCreateFiles(t *testing.T) {
	for subtest, createTenant := range map[string]func(f *fixture, name string) (owner string){
		"create": func(f *fixture, tenant string) string {
			status, err := f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{})
			require.NoError(f.t, err)
			return status.Owner
		},
		"fork": func(f *fixture, fork string) string { return f.createFork(name, fork, "").Owner },
	} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				faulty := f.Machines[1]
				f.interceptFiles(faulty, func(call memfs.Call) error {
					if call.Operation.IsMutation() && (strings.Contains(call.Path, "/tenants") || strings.Contains(call.Path, "/tmp/")) {
						return syscall.EACCES
					}
					return nil
				})
				for index := range 2 * len(f.Machines) {
					require.NotEqual(f.t, faulty.ID, createTenant(f, fmt.Sprint("new-", index)))
				}
				f.requireProblem(faulty, "the files of a new tenant could not be created")
			})
		})
	}
}

func TestDatabaseWhoseRebuildLacksSpaceMovesToAnotherNode(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.MinFreeDiskBytes = 8 << 20
	runWithSettings(t, settings, func(f *fixture) {
		f.createLargeTenant()
		// The owner has the least load, and still accepts small tenants.
		for index, tenant := range f.createTenants(12, nil) {
			f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, f.Machines[1+index%3].ID))
		}
		time.Sleep(10 * time.Minute) // The database closes, and the log is reclaimed.
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + 4*settings.MinFreeDiskBytes)
		require.NoError(f.t, f.owner.Disk.FlipByte(f.listDatabaseFiles(f.owner, "tenants")[0], 8_900_000))
		_, err := f.admin.ExecuteSQL(f.ctx, name, bulkQuery)
		require.Error(f.t, err)
		f.requireFailoverWithin(time.Minute, 3)
		f.requireWholeDatabase(3)
	})
}

func TestPendingUndoSnapshotDoesNotBlockTheMoveOfADatabaseThatLacksSpace(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.MinFreeDiskBytes = 8 << 20
	runWithSettings(t, settings, func(f *fixture) {
		f.createLargeTenant()
		time.Sleep(10 * time.Minute) // The database closes, and the log is reclaimed.
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + 4*settings.MinFreeDiskBytes)
		require.NoError(f.t, f.owner.Disk.FlipByte(f.listDatabaseFiles(f.owner, "tenants")[0], 8_900_000))
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		f.requireFailoverWithin(time.Minute, 3)
		f.requireWholeDatabase(3)
		require.Nil(f.t, f.readManifest().FindPendingUndoPoint())
	})
}

func TestDatabaseIsRebuiltAfterASingleFailedRequest(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(3)
		f.failHashFileOpens()
		f.requireCode(failure.Unavailable, f.tryRead())
		time.Sleep(65 * time.Second)
		require.NoError(f.t, f.tryRead())
		f.requireUnchangedOwner()
	})
}

func TestDatabaseWhoseFilesWorkAgainIsNotRebuilt(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(3)
		f.failHashFileOpens()
		f.refuseDownloads("/snapshots/")
		defer f.endStoreFaults()
		for range 2 {
			f.requireCode(failure.Unavailable, f.tryRead())
		}
		time.Sleep(1500 * time.Millisecond)
		f.fileHook.Store(nil)
		time.Sleep(time.Second)
		require.NoError(f.t, f.tryRead())
	})
}
