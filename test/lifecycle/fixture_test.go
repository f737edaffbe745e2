// Package lifecycle_test follows tenants through changes of owner, name and existence,
// on whole nodes with default settings under simulated time.
//
// The prefix of a file's name is the guarantee that its tests check:
//
//   - durability: no acknowledged write is lost, and no txid gets a second meaning.
//   - timestamps: a time selects the last commit at or before it, or is refused.
//   - restore: an in-place restore and past SQL are exact, and a restore can be undone.
//   - forks: a fork is exact and independent of its source.
//   - last_copy: the last intact copy of a retained point is never destroyed.
//   - repair: damage is found, and repaired or listed as lost.
//   - records: a lost or rolled-back record in the store loses no history.
//   - names: a name has one live tenant.
//   - retention: history expires on time and never early.
//   - availability: tenants are served through moves, stops and faults without an operator.
//   - isolation: no tenant exhausts a node.
//   - access: a token reaches only what it was issued for.
//   - sql: a stream and a tenant keep their SQL settings.
//   - cost: request counts do not grow with the cluster.
package lifecycle_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/scenario"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

const (
	waitTimeout = 3 * time.Minute
	name        = "shop"
)

// storeHook follows a node's store request, before the node gets the response.
type storeHook func(machine *cluster.Machine, method, key string)

// responseHook is a storeHook that also gets the HTTP status.
type responseHook func(machine *cluster.Machine, method, key string, status int)

// fileHook precedes a node's file system call, which fails with its error.
type fileHook func(*cluster.Machine, memfs.Call) error

type fixture struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	// jobs controls the background jobs of all nodes.
	jobs *task.Runner
	// owner has the tenant after createTenant, and admin talks to another node.
	owner *cluster.Machine
	admin *client.Client
	id    chain.TenantID
	// checksums has the checksum of the live database after each txid.
	checksums    map[chain.Txid]chain.Checksum
	hook         atomic.Pointer[storeHook]
	fileHook     atomic.Pointer[fileHook]
	responseHook atomic.Pointer[responseHook]
	// putHook is that of runAfterPutResponse.
	putHook atomic.Pointer[responseHook]
	// hasDamagedPage is set once createUnrecoverablePoint has damaged the files of owner.
	hasDamagedPage bool
}

func runScenario(t *testing.T, runSteps func(*fixture)) {
	runWithSettings(t, config.Default(), runSteps)
}

func runWithSettings(t *testing.T, settings config.Config, runSteps func(*fixture)) {
	runWithOptions(t, cluster.Options{Settings: settings}, runSteps)
}

func runWithOptions(t *testing.T, options cluster.Options, runSteps func(*fixture)) {
	scenario.Run(t, func(t *testing.T, events *trace.Trace) {
		jobs := new(task.Runner)
		f := &fixture{t: t, ctx: t.Context(), jobs: jobs, checksums: map[chain.Txid]chain.Checksum{}}
		var err error
		f.Cluster, err = cluster.Start(task.WithRunner(f.ctx, jobs), cluster.Options{
			Seed: 1, NodeCount: cmp.Or(options.NodeCount, 4), Settings: options.Settings,
			Descriptors: options.Descriptors, StoreProfile: options.StoreProfile, Trace: events,
			BeforeFileCall: func(machine *cluster.Machine, call memfs.Call) error {
				if hook := f.fileHook.Load(); hook != nil {
					return (*hook)(machine, call)
				}
				return nil
			},
			AfterStoreResponse: func(machine *cluster.Machine, method, key string, status int) {
				for _, slot := range []*atomic.Pointer[responseHook]{&f.putHook, &f.responseHook} {
					if hook := slot.Load(); hook != nil {
						(*hook)(machine, method, key, status)
					}
				}
			},
			AfterStoreRequest: func(machine *cluster.Machine, method, key string) {
				if hook := f.hook.Load(); hook != nil {
					(*hook)(machine, method, key)
				}
			},
		})
		require.NoError(t, err)
		defer func() {
			require.True(t, f.Close(time.Minute))
			time.Sleep(10 * time.Minute) // Idle connections end.
		}()
		f.owner, f.admin = f.Machines[0], f.connect(f.Machines[len(f.Machines)-1])
		for _, machine := range f.Machines {
			f.waitUntilReady(machine)
		}
		time.Sleep(time.Minute) // Every node learns of the others.
		runSteps(f)
	})
}

func (f *fixture) connect(machine *cluster.Machine) *client.Client {
	return f.NewClient(machine, cluster.AdminToken)
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	deadline, err := time.Now().Add(waitTimeout), check()
	for ; err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(250 * time.Millisecond)
	}
	require.NoError(f.t, err)
}

func (f *fixture) waitUntilReady(machine *cluster.Machine) {
	f.t.Helper()
	f.waitUntil(func() error {
		health, err := f.connect(machine).GetHealth(f.ctx)
		if err == nil && !health.Ready {
			return fmt.Errorf("node %s is not ready: %q", machine.ID, health.Problems)
		}
		return err
	})
}

func (f *fixture) waitForStatus() (status adminapi.TenantStatus) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		status, err = f.admin.GetStatusIncludingDeleted(f.ctx, name)
		return err
	})
	return status
}

// requireSuccess takes the results of a client call.
func (f *fixture) requireSuccess(_ any, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

func (f *fixture) requireCode(expected failure.Code, err error) {
	f.t.Helper()
	require.Equal(f.t, expected, failure.CodeOf(err), "error: %v", err)
}

// createTenant makes the tenant on f.owner, with a table at txid 1 and rowCount rows.
// It imports an empty database, so that the first snapshot has an object, whose damage is a loss.
func (f *fixture) createTenant(rowCount int) {
	status, err := f.importEmptyTenant()
	require.NoError(f.t, err)
	f.fillTenant(status, rowCount)
}

func (f *fixture) importEmptyTenant() (adminapi.TenantStatus, error) {
	path := filepath.Join(f.t.TempDir(), "empty.sqlite")
	require.NoError(f.t, engine.CreateFile(vfs.OS, path, 4096, 0))
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return f.admin.ImportTenant(f.ctx, name, bytes.NewReader(content), int64(len(content)))
}

// fillTenant moves the empty tenant of status to f.owner, and adds the table and the rows.
func (f *fixture) fillTenant(status adminapi.TenantStatus, rowCount int) {
	f.id = status.ID
	f.moveTenant(f.owner)
	if status.Owner != f.owner.ID {
		f.waitUntilFilesAreRemoved(f.FindMachine(status.Owner))
	}
	f.commit("CREATE TABLE items(payload)")
	f.insertRows(rowCount)
}

func (f *fixture) moveTenant(target *cluster.Machine) {
	f.t.Helper()
	f.requireSuccess(f.admin.MoveTenant(f.ctx, name, target.ID))
}

// insertRows publishes each row in a pack of its own.
func (f *fixture) insertRows(count int) {
	for range count {
		f.commit("INSERT INTO items VALUES (randomblob(100))")
	}
}

func (f *fixture) commit(sql string) {
	f.t.Helper()
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, sql))
	receipt, err := f.admin.ExportTenant(f.ctx, name, new(bytes.Buffer))
	require.NoError(f.t, err)
	f.checksums[receipt.Txid] = receipt.Checksum
	f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
}

func (f *fixture) requireRowCount(admin *client.Client, expected int) {
	f.t.Helper()
	var result client.Result
	f.waitUntil(func() (err error) {
		result, err = admin.ExecuteSQL(f.ctx, name, "SELECT 1 FROM items")
		return err
	})
	require.Len(f.t, result.Rows, expected)
}

func (f *fixture) readManifest() *manifest.Manifest {
	current, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
	require.NoError(f.t, err)
	return current.Manifest
}

// restorePoint restores point from the store alone.
func (f *fixture) restorePoint(point chain.Point) (restore.Result, error) {
	reader, err := restore.Open(f.ctx, f.CloneStore(), f.id)
	if err != nil {
		return restore.Result{}, err
	}
	return reader.Verify(f.ctx, point, restore.Options{})
}

// checkTxids returns nil if each of txids restores to the state that the live database had.
func (f *fixture) checkTxids(txids ...chain.Txid) (err error) {
	for _, txid := range txids {
		result, restoreErr := f.restorePoint(chain.AtTxid(txid))
		if restoreErr == nil && result.Position.Checksum != f.checksums[txid] {
			f.t.Fatalf("txid %d restores with checksum %s, expected %s", txid, result.Position.Checksum, f.checksums[txid])
		}
		err = errors.Join(err, restoreErr)
	}
	return err
}

func (f *fixture) checkEveryTxid() (err error) {
	for txid := range f.checksums {
		err = errors.Join(err, f.checkTxids(txid))
	}
	return err
}

// listKeys returns the objects of kind that a restore of the latest point reads, in replay order.
func (f *fixture) listKeys(kind manifest.ObjectKind) (keys []string) {
	result, err := f.restorePoint(chain.Point{})
	require.NoError(f.t, err)
	for _, object := range result.Objects {
		if object.Kind == kind {
			keys = append(keys, object.Key)
		}
	}
	require.NotEmpty(f.t, keys)
	return keys
}

func (f *fixture) damageObjects(action string, keys ...string) {
	for _, key := range keys {
		require.NoError(f.t, f.Store.Damage(emulator.Damage{Key: cluster.KeyPrefix + key, Action: action}))
	}
}

func (f *fixture) deleteRegister(key string) {
	f.damageObjects(emulator.DamageDelete, register.CopyKeys(key)...)
}

// refuseUploads fails every PUT of a key that contains one of parts, until the next call.
func (f *fixture) refuseUploads(parts ...string) {
	var rules []emulator.Rule
	for _, part := range parts {
		rules = append(rules, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: part})
	}
	require.NoError(f.t, f.Store.SetFaults(1, rules...))
}

// runAfterPut calls action once, after the next successful PUT of a key that ends with suffix and before its sender learns the result.
func (f *fixture) runAfterPut(suffix string, action func(*cluster.Machine)) (hasRun *atomic.Bool) {
	return f.runAfterPutResponse(suffix, true, action)
}

// runAfterPutResponse is runAfterPut for a successful PUT, or for a refused one if isSuccess is false.
func (f *fixture) runAfterPutResponse(suffix string, isSuccess bool, action func(*cluster.Machine)) (hasRun *atomic.Bool) {
	hasRun = new(atomic.Bool)
	f.putHook.Store(new(responseHook(func(machine *cluster.Machine, method, key string, status int) {
		if method == "PUT" && (status == http.StatusOK) == isSuccess && strings.HasSuffix(key, suffix) && hasRun.CompareAndSwap(false, true) {
			action(machine)
		}
	})))
	return hasRun
}

// holdSnapshotReads calls action at the owner's next read of the tenant's snapshot, and holds all such reads until it returns.
func (f *fixture) holdSnapshotReads(action func()) {
	ended, hasStarted := make(chan struct{}), new(atomic.Bool)
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		if machine != f.owner || method != "GET" || !strings.HasPrefix(key, f.id.KeyPrefix()+"snapshots/") {
			return
		}
		if hasStarted.CompareAndSwap(false, true) {
			defer close(ended)
			action()
		} else {
			<-ended
		}
	})))
}

// killNode kills the node on machine, and returns a function that starts it again.
func (f *fixture) killNode(machine *cluster.Machine) (restartNode func()) {
	release := machine.KeepDown()
	machine.Kill()
	return func() {
		release()
		f.waitUntilReady(machine)
	}
}

func (f *fixture) waitForFailover(from *cluster.Machine) *cluster.Machine {
	f.t.Helper()
	f.waitUntil(func() error {
		if f.readManifest().Owner.Stream.Node == from.ID {
			return errors.New("the tenant has not been claimed")
		}
		return nil
	})
	return f.FindMachine(f.readManifest().Owner.Stream.Node)
}

// listDatabaseFiles returns the tenant's database files in a subdirectory of data_dir.
func (f *fixture) listDatabaseFiles(machine *cluster.Machine, subdirectory string) []string {
	return slices.DeleteFunc(machine.ListFiles(subdirectory+"/"+f.id.String()), func(path string) bool {
		return !strings.HasSuffix(path, "/database.sqlite")
	})
}

func (f *fixture) hasDatabaseFile(machine *cluster.Machine) bool {
	return len(f.listDatabaseFiles(machine, "tenants"))+len(f.listDatabaseFiles(machine, "retired")) > 0
}

func (f *fixture) waitUntilFilesAreRemoved(machine *cluster.Machine) {
	f.t.Helper()
	f.waitUntil(func() error {
		if f.hasDatabaseFile(machine) {
			return fmt.Errorf("node %s still has the database", machine.ID)
		}
		return nil
	})
}

// startCall runs call concurrently, and returns a function that waits for its error.
func startCall[Result any](call func() (Result, error)) (wait func() error) {
	result := make(chan error, 1)
	go func() {
		_, err := call()
		result <- err
	}()
	return func() error { return <-result }
}

// useOtherNode directs admin to the last node that is none of excluded.
func (f *fixture) useOtherNode(excluded ...*cluster.Machine) {
	for _, machine := range f.Machines {
		if !slices.Contains(excluded, machine) {
			f.admin = f.connect(machine)
		}
	}
}
