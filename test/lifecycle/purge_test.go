package lifecycle_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/residue"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// purgeFixture has a tenant with a marker in its rows, and on each node a neighbour that shares its packs and logs.
type purgeFixture struct {
	*fixture
	search residue.Search
	// neighbours has the receipt of each commit of each other tenant, by name.
	neighbours map[string][]adminapi.Receipt
}

var confirmedPurge = adminapi.PurgeRequest{Confirm: name}

func runWithNeighbours(t *testing.T, settings config.Config, runSteps func(*purgeFixture)) {
	runWithSettings(t, settings, func(base *fixture) {
		f := &purgeFixture{fixture: base, neighbours: map[string][]adminapi.Receipt{}}
		f.createTenant(1)
		f.search = residue.Search{Tenant: f.id, Marker: []byte(rand.Text())}
		for _, machine := range f.Machines {
			neighbour := "neighbour-of-" + machine.ID
			f.requireSuccess(f.admin.CreateTenant(f.ctx, neighbour, adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.MoveTenant(f.ctx, neighbour, machine.ID))
			f.commitToNeighbour(neighbour, "CREATE TABLE items(payload)")
		}
		f.writeMarker()
		runSteps(f)
	})
}

func (f *purgeFixture) commitToNeighbour(neighbour, sql string) {
	f.t.Helper()
	f.waitUntil(func() error {
		_, err := f.admin.ExecuteSQL(f.ctx, neighbour, sql)
		return err
	})
	receipt, err := f.admin.ExportTenant(f.ctx, neighbour, new(bytes.Buffer))
	require.NoError(f.t, err)
	f.neighbours[neighbour] = append(f.neighbours[neighbour], receipt)
}

func (f *purgeFixture) commitToNeighbours() {
	for neighbour := range f.neighbours {
		f.commitToNeighbour(neighbour, "INSERT INTO items VALUES (randomblob(100))")
	}
}

// writeMarker commits between two commits of each neighbour, within one pack interval.
func (f *purgeFixture) writeMarker() {
	f.commitToNeighbours()
	f.waitUntil(func() error {
		_, err := f.admin.ExecuteSQL(f.ctx, name, fmt.Sprintf("INSERT INTO items VALUES ('%s')", f.search.Marker))
		return err
	})
	f.commitToNeighbours()
	f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
}

// findResidue returns the objects, and the files of machines, that hold the tenant's data.
func (f *purgeFixture) findResidue(machines ...*cluster.Machine) []string {
	found, err := f.search.FindObjects(f.ctx, f.CloneStore())
	require.NoError(f.t, err)
	for _, machine := range machines {
		// What a power loss would bring back counts too.
		for _, disk := range []*memfs.Disk{machine.Disk.Clone(), machine.Disk.CloneDurable()} {
			paths, err := f.search.FindFiles(disk.NewProcess(nil), cluster.DataDirectory)
			require.NoError(f.t, err)
			for _, file := range paths {
				found = append(found, machine.ID+":"+file)
			}
		}
	}
	return found
}

func (f *purgeFixture) waitUntilErased() {
	f.t.Helper()
	f.waitUntil(func() error {
		time.Sleep(2 * time.Second)
		if found := f.findResidue(f.Machines...); len(found) > 0 {
			return fmt.Errorf("the tenant's data remains in %q", found)
		}
		return nil
	})
}

// requireIntactNeighbours commits to each neighbour, and restores each of its commits from the store.
func (f *purgeFixture) requireIntactNeighbours() {
	f.t.Helper()
	f.commitToNeighbours()
	for neighbour, receipts := range f.neighbours {
		status, err := f.admin.SyncTenant(f.ctx, neighbour)
		require.NoError(f.t, err)
		require.Empty(f.t, status.Lost)
		reader, err := restore.Open(f.ctx, f.CloneStore(), status.ID)
		require.NoError(f.t, err)
		for _, receipt := range receipts {
			result, err := reader.Verify(f.ctx, chain.AtTxid(receipt.Txid), restore.Options{})
			require.NoError(f.t, err, neighbour)
			require.Equal(f.t, receipt.Checksum, result.Position.Checksum, neighbour)
		}
	}
}

// requireCompletePurge requires that nothing remains at the time of the receipt.
func (f *purgeFixture) requireCompletePurge(address string, request adminapi.PurgeRequest) adminapi.PurgeResult {
	f.t.Helper()
	receipt, err := f.admin.PurgeTenant(f.ctx, address, request)
	require.NoError(f.t, err)
	require.True(f.t, receipt.IsComplete, "%+v", receipt)
	require.Len(f.t, receipt.Nodes, len(f.Machines))
	require.Empty(f.t, f.findResidue(f.Machines...))
	f.requireIntactNeighbours()
	return receipt
}

func (f *purgeFixture) deleteTenant() {
	f.t.Helper()
	f.waitForStatus()
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
}

func requireAnyPart(t *testing.T, values []string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		require.Contains(t, strings.Join(values, "\n"), part)
	}
}

func TestPurgeErasesFormerOwnersReplicasAndStandbysAndANodeThatReturns(t *testing.T) {
	settings := config.Default()
	settings.StandbySizeBytes = 1
	runWithNeighbours(t, settings, func(f *purgeFixture) {
		f.moveTenant(f.Machines[1])
		f.writeMarker()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(20000000))"))
		f.waitForStandby(nil)
		restartNode := f.killNode(f.Machines[1])
		f.waitForFailover(f.Machines[1])
		f.writeMarker()
		f.deleteTenant()
		requireAnyPart(t, f.findResidue(f.Machines...), "/packs/", "/segments/", "node-1:/data/log/", "node-2:/data/tenants/", "/data/replicas/")

		receipt, err := f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
		require.NoError(t, err)
		require.False(t, receipt.IsComplete)
		require.Equal(t, []string{"node-1", "node-3", "node-4"}, receipt.Nodes)
		require.Len(t, receipt.PendingNodes, 1)
		require.Equal(t, "node-2", receipt.PendingNodes[0].Node)
		require.Empty(t, f.findResidue(f.Machines[0], f.Machines[2], f.Machines[3]))

		restartNode()
		f.waitUntilErased()
		f.waitUntil(func() error {
			if ids, err := catalog.ListPurgeNotices(f.ctx, f.CloneStore(), layout.NodePurgeNotice.FormatKey("node-2")); err != nil || len(ids) > 0 {
				return errors.New("the notice remains")
			}
			return nil
		})
		require.Equal(t, receipt.PurgedAt, f.requireCompletePurge(name, confirmedPurge).PurgedAt)
		_, err = f.admin.RestoreTenant(f.ctx, name, chain.Point{})
		f.requireCode(failure.TenantNotFound, err)
	})
}

func TestPurgeLeavesNothingInAnyStateOfTheTenant(t *testing.T) {
	for state, prepare := range map[string]func(*purgeFixture) (address string){
		"dormant": func(f *purgeFixture) string {
			f.waitUntilDormant()
			return name
		},
		"expired": func(f *purgeFixture) string {
			f.applyRetention(time.Second)
			time.Sleep(settleDuration)
			require.True(f.t, f.readManifest().IsTombstone())
			return name
		},
		"reused": func(f *purgeFixture) string {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
			f.commitToNeighbour(name, "CREATE TABLE items(payload)")
			_, err := f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
			f.requireCode(failure.Conflict, err)
			return "id:" + f.id.String()
		},
		"files that only an operator removed": func(f *purgeFixture) string {
			restartNode := f.killNode(f.Machines[1])
			files := f.Machines[1].Disk.NewProcess(nil)
			for _, file := range []string{
				"source-copies/" + name + ".4096", "salvaged/" + f.id.String() + "-1-abcdefgh.sqlite", "retired/" + f.id.String() + "-3-1.records/end",
			} {
				file = path.Join(cluster.DataDirectory, file)
				require.NoError(f.t, errors.Join(vfs.CreateDirectory(files, path.Dir(file)), vfs.WriteFile(files, file, f.search.Marker)))
			}
			restartNode()
			requireAnyPart(f.t, f.findResidue(f.Machines[1]), "/source-copies/", "/salvaged/", ".records/")
			return name
		},
		"stale listings": func(f *purgeFixture) string {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultStaleListing, Method: "LIST"}))
			return name
		},
		"restarted cluster": func(f *purgeFixture) string {
			for _, machine := range f.Machines {
				machine.Kill()
			}
			time.Sleep(settleDuration)
			return name
		},
	} {
		t.Run(state, func(t *testing.T) {
			settings := config.Default()
			if state == "dormant" {
				settings.DormantAfter, settings.GCGrace = dormantAfter, 2*time.Second
			}
			runWithNeighbours(t, settings, func(f *purgeFixture) {
				f.deleteTenant()
				address := prepare(f)
				require.NotEmpty(t, f.findResidue(f.Machines...))
				f.requireCompletePurge(address, confirmedPurge)
				require.True(t, f.readManifest().IsPurged())
			})
		})
	}
}

func TestPurgeNamesForksAndMarksAndChangesNothingUntilTheyAreDecided(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		requireRefusal := func(request adminapi.PurgeRequest, code failure.Code, parts ...string) {
			t.Helper()
			_, err := f.admin.PurgeTenant(f.ctx, name, request)
			f.requireCode(code, err)
			requireAnyPart(t, []string{err.Error()}, parts...)
			require.NoError(t, f.checkEveryTxid())
		}
		f.requireSuccess(f.admin.ForkTenantWithExpiry(f.ctx, name, "preview", chain.Point{}, "1h"))
		f.requireSuccess(f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.AtTxid(2), ""))
		f.requireSuccess(f.admin.CreateMark(f.ctx, name, adminapi.MarkRequest{Name: "audit"}))
		requireRefusal(confirmedPurge, failure.Conflict, "is live")
		f.deleteTenant()
		time.Sleep(time.Minute) // The permanent fork uploads its snapshot.
		requireRefusal(adminapi.PurgeRequest{Confirm: "other"}, failure.InvalidRequest, `"confirm": "shop"`)
		requireRefusal(confirmedPurge, failure.Conflict, "preview", "copy", "audit")
		planned, err := f.admin.PurgeTenant(f.ctx, name, adminapi.PurgeRequest{IsDryRun: true})
		require.NoError(t, err)
		require.Equal(t, []string{"audit"}, planned.Marks)
		require.Len(t, planned.Forks, 2)
		require.Contains(t, planned.Refusal, "preview")

		decided := adminapi.PurgeRequest{Confirm: name, KeepsForks: true, DeletesMarks: true}
		requireRefusal(decided, failure.Conflict, "preview")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "preview"))
		requireRefusal(decided, failure.Conflict, "preview")
		f.requireSuccess(f.admin.PurgeTenant(f.ctx, "preview", adminapi.PurgeRequest{Confirm: "preview"}))
		requireRefusal(adminapi.PurgeRequest{Confirm: name, KeepsForks: true}, failure.Conflict, "audit")
		requireRefusal(adminapi.PurgeRequest{Confirm: name, DeletesMarks: true}, failure.Conflict, "copy")

		f.neighbours["copy"] = []adminapi.Receipt{{Txid: 2, Checksum: f.checksums[2]}}
		receipt := f.requireCompletePurge(name, decided)
		require.Len(t, receipt.Forks, 1)
		require.Equal(t, "copy", receipt.Forks[0].Name)
	})
}

func TestPurgeThatLosesPowerAtAnyStepIsFinishedByARepetitionAndCostsNoNeighbourACommit(t *testing.T) {
	// Each step is the nth removal or rename of a file, or deletion of an object, on any node.
	for step := int64(1); step <= 9; step++ {
		t.Run(fmt.Sprint("step-", step), func(t *testing.T) {
			runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
				f.deleteTenant()
				var stepCount atomic.Int64
				reached := make(chan struct{})
				countStep := func() {
					if stepCount.Add(1) == step {
						close(reached)
					}
				}
				f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
					if method == "DELETE" || method == "POST" || method == "PUT" && strings.Contains(key, "/manifest.0") {
						countStep()
					}
				})))
				f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
					if call.Operation == memfs.Remove && strings.HasSuffix(call.Path, ".log") {
						countStep()
					}
					return nil
				})))
				waitForPurge := startCall(func() (adminapi.PurgeResult, error) { return f.admin.PurgeTenant(f.ctx, name, confirmedPurge) })
				select {
				case <-reached:
				case <-time.After(time.Minute):
					f.t.Fatalf("the purge has only %d steps", stepCount.Load())
				}
				for index, machine := range f.Machines {
					time.AfterFunc(time.Second, machine.CutPower(uint64(step)+uint64(index)))
				}
				_ = waitForPurge() // Its outcome is unknown.
				for _, machine := range f.Machines {
					f.waitUntilReady(machine)
				}
				f.requireCompletePurge(name, confirmedPurge)
			})
		})
	}
}

func TestPurgeNamesAPackThatIsANeighboursOnlyCopyAndKeepsIt(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		neighbour, err := f.admin.GetStatus(f.ctx, "neighbour-of-"+f.owner.ID)
		require.NoError(t, err)
		f.deleteTenant()
		require.NoError(t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: neighbour.ID.KeyPrefix() + "segments/"}))
		_, err = f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
		f.requireCode(failure.OutcomeUnknown, err)
		require.ErrorContains(t, err, "/packs/")
		f.requireIntactNeighbours()
		f.refuseUploads()
		f.requireCompletePurge(name, confirmedPurge)
	})
}

func TestPurgeErasesOnlyItsOwnCommitsFromTheQuarantine(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		neighbour := "neighbour-of-" + f.owner.ID
		lost := residue.Search{Marker: []byte(rand.Text())}
		unblock := f.owner.BlockStore()
		for tenant, marker := range map[string][]byte{name: f.search.Marker, neighbour: lost.Marker} {
			f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, tenant, fmt.Sprintf("INSERT INTO items VALUES ('%s')", marker)))
		}
		restartNode := f.killNode(f.owner)
		unblock()
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		restartNode()
		requireAnyPart(t, f.findResidue(f.owner), "/quarantine/")
		f.deleteTenant()
		clear(f.neighbours) // Each has lost its unpublished commits.
		f.requireCompletePurge(name, confirmedPurge)
		lost.Tenant = chain.NewTenantID()
		paths, err := lost.FindFiles(f.owner.Disk.Clone().NewProcess(nil), cluster.DataDirectory+"/quarantine")
		require.NoError(t, err)
		require.NotEmpty(t, paths)
	})
}

func TestExpiredDataLeavesTheLogsOfAnIdleClusterWithoutAPurge(t *testing.T) {
	settings := config.Default()
	settings.GCGrace, settings.CompactionInterval = 5*time.Second, 10*time.Second
	runWithNeighbours(t, settings, func(f *purgeFixture) {
		f.deleteTenant()
		f.applyRetention(time.Second)
		requireAnyPart(t, f.findResidue(f.Machines...), "/data/log/", "/data/replicas/")
		time.Sleep(3 * time.Minute)
		// Only a purge makes the removal of retired files durable at once.
		require.Empty(t, slices.DeleteFunc(f.findResidue(f.Machines...), func(file string) bool { return strings.Contains(file, "/data/retired/") }))
		f.killNode(f.owner)()
		f.requireIntactNeighbours()
	})
}

func TestFormerOwnerDoesNotRebuildAPurgedTenantInAnEmptiedBucket(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		resume := f.owner.Pause()
		f.waitForFailover(f.owner)
		f.deleteTenant()
		receipt, err := f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
		require.NoError(t, err)
		require.Len(t, receipt.PendingNodes, 1)
		f.killNode(f.Machines[1])() // A later process knows of the purge too.
		f.emptyBucket()
		resume()
		time.Sleep(time.Minute)
		require.Empty(t, f.findResidue())
		_, err = f.connect(f.owner).ExecuteSQL(f.ctx, name, "SELECT * FROM items")
		require.Error(t, err)
	})
}

func TestRestoreThatReadTheManifestBeforeAPurgeResolvesNoTimeWithoutItsUncertainRanges(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		earlier, point := f.readManifest(), chain.AtTime(chain.TimeOf(time.Now()))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(10 * time.Second)
		store := f.CloneStore()
		f.deleteTenant()
		f.requireSuccess(f.admin.PurgeTenant(f.ctx, name, confirmedPurge))
		f.requireSuccess(restore.NewReader(store, earlier, nil).Resolve(f.ctx, point))
		// The reader has fetched the rest before the purge.
		for _, key := range register.CopyKeys(catalog.ManifestKey(f.id)) {
			tombstone, err := f.CloneStore().Get(f.ctx, key)
			require.NoError(t, err)
			f.requireSuccess(store.Put(f.ctx, key, tombstone.Data, objectstore.PutOptions{}))
		}
		_, err := restore.NewReader(store, earlier, nil).Resolve(f.ctx, point)
		f.requireCode(failure.PointExpired, err)
	})
}

func TestAuditLogHasAPurgeByIDUnderItsNameAndNoDoubleQuotedString(t *testing.T) {
	settings := config.Default()
	settings.AuditAdminTokenSQL = true
	runWithSettings(t, settings, func(f *fixture) {
		status, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{TenantSettings: adminapi.TenantSettings{DoubleQuotedStrings: new(true)}})
		require.NoError(t, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, `CREATE TABLE "people" AS SELECT "Ada Lovelace" AS email`))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.PurgeTenant(f.ctx, "id:"+status.ID.String(), confirmedPurge))
		page, err := f.admin.ReadAuditLog(f.ctx, adminapi.AuditQuery{Tenant: name}, "", 100)
		require.NoError(t, err)
		var text strings.Builder
		for _, record := range page.Records {
			fmt.Fprintln(&text, record.Action, record.Outcome, string(record.Details))
		}
		requireAnyPart(t, []string{text.String()}, "purge started", "purge ok", "people")
		require.NotContains(t, text.String(), "Lovelace")
	})
}

func TestPurgedTenantIsNotFoundThroughACachedRoute(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		for _, machine := range f.Machines {
			f.requireSuccess(f.connect(machine).ResolvePoint(f.ctx, name, chain.Point{}))
		}
		f.requireSuccess(f.admin.PurgeTenant(f.ctx, name, confirmedPurge))
		// The last owner loads the tombstone again, and keeps it until it has repeated the end of the expiry.
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "PUT" && strings.HasSuffix(key, ".bound") {
				time.Sleep(time.Minute)
			}
		})))
		for _, machine := range f.Machines {
			_, err := f.connect(machine).RestoreTenant(f.ctx, name, chain.Point{})
			f.requireCode(failure.TenantNotFound, err)
			require.ErrorContains(t, err, "purged")
		}
	})
}
