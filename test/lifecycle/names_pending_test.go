package lifecycle_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// A creation or fork answers while its name is still pending. These tests fail it between its rounds and after its reply.

func (f *fixture) readManifestOf(id chain.TenantID) *manifest.Manifest {
	current, err := catalog.ReadManifest(f.ctx, f.CloneStore(), id)
	require.NoError(f.t, err)
	return current.Manifest
}

func (f *fixture) waitForCompletion(id chain.TenantID) {
	f.t.Helper()
	f.waitUntil(func() error {
		current := f.readManifestOf(id)
		if current.PendingName != nil {
			return errors.New("the name is pending")
		}
		_, err := f.CloneStore().Get(f.ctx, catalog.HolderKey(current.Name))
		return err
	})
	time.Sleep(time.Second) // The witness follows.
}

// createElsewhere calls create with new names until another node than f.owner gets the tenant, whose name stays pending.
func (f *fixture) createElsewhere(create func(newName string) adminapi.TenantStatus) adminapi.TenantStatus {
	for index := 0; ; index++ {
		// No pin gets a witness, and the new tenant gets neither a holder nor a snapshot.
		f.refuseUploads("name-holders/", catalog.GetBoundPrefix(f.id), catalog.WitnessKey(f.id), "/snapshots/")
		if status := create(fmt.Sprint("new-", index)); status.Owner != f.owner.ID {
			require.NotNil(f.t, f.readManifestOf(status.ID).PendingName)
			return status
		}
		f.endStoreFaults()
		time.Sleep(time.Minute)
	}
}

func (f *fixture) forkTenant(forkName string) adminapi.TenantStatus {
	fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, forkName, chain.AtTxid(3), "7d")
	require.NoError(f.t, err)
	return fork.TenantStatus
}

func (f *fixture) createEmptyTenant(newName string) adminapi.TenantStatus {
	status, err := f.admin.CreateTenant(f.ctx, newName, adminapi.CreateRequest{})
	require.NoError(f.t, err)
	return status
}

func (f *fixture) loseMachine(id string) {
	machine := f.FindMachine(id)
	machine.CutPower(1)
	f.useOtherNode(machine, f.owner)
}

func TestAcknowledgedTenantSurvivesItsMachineAndItsBinding(t *testing.T) {
	for label, create := range map[string]func(*fixture, string) adminapi.TenantStatus{
		"creation": (*fixture).createEmptyTenant, "fork": (*fixture).forkTenant,
	} {
		for lostCopyCount := range 3 {
			t.Run(fmt.Sprint(label, " without ", lostCopyCount, " copies"), func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(3)
					created := f.createElsewhere(func(newName string) adminapi.TenantStatus { return create(f, newName) })
					f.loseMachine(created.Owner)
					f.endStoreFaults()
					f.damageObjects(emulator.DamageDelete, register.CopyKeys(catalog.NameKey(created.Name))[:lostCopyCount]...)
					_, err := f.admin.CreateTenant(f.ctx, created.Name, adminapi.CreateRequest{})
					f.requireCode(failure.TenantExists, err)

					f.waitForCompletion(created.ID)
					require.False(f.t, f.readManifestOf(created.ID).IsDeleted())
					f.requireSuccess(f.admin.ExecuteSQL(f.ctx, created.Name, "CREATE TABLE later(value)"))
					status, err := f.admin.SyncTenant(f.ctx, created.Name)
					require.NoError(f.t, err)
					require.Equal(f.t, created.CommitTxid+1, status.BackupTxid)
				})
			})
		}
	}
}

func TestPinThatIsRolledBackBeforeItsWitnessIsRepeated(t *testing.T) {
	for _, forkState := range []string{"running", "lost", "lost after a commit"} {
		t.Run(forkState, func(t *testing.T) {
			runWithNodes(t, 7, func(f *fixture) {
				f.createTenant(3)
				var rollBack func()
				fork := f.createElsewhere(func(newName string) adminapi.TenantStatus {
					rollBack = f.saveManifest()
					return f.forkTenant(newName)
				})
				if forkState == "lost after a commit" {
					f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
					f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
				}
				if forkState != "running" {
					f.loseMachine(fork.Owner)
					time.Sleep(20 * time.Second) // It may have been a log replica of the source's owner.
				}
				restartNode := f.killNode(f.owner)
				rollBack()
				require.False(f.t, f.readManifest().HasPin(fork.ID, 3))
				f.endStoreFaults()
				restartNode()

				f.waitForCompletion(fork.ID)
				require.True(f.t, f.readManifest().HasPin(fork.ID, 3))
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.expireHistory(name)
				require.NoError(f.t, f.checkForkBases(adminapi.ForkResult{TenantStatus: fork, Receipt: adminapi.Receipt{Txid: 3}}))
			})
		})
	}
}

func TestForkOfAPointNearItsExpiryAnswersAfterItsPinIsWitnessed(t *testing.T) {
	for label, prepare := range map[string]func(*fixture){
		"short retention": func(f *fixture) {
			f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "11h"}))
		},
		"deleted source": func(f *fixture) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) },
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				prepare(f)
				fork := f.forkTenant("copy")
				require.Nil(f.t, f.readManifestOf(fork.ID).PendingName)
				object, err := f.CloneStore().Get(f.ctx, catalog.WitnessKey(f.id))
				require.NoError(f.t, err)
				witness, err := catalog.DecodeManifestCopy(f.id, object.Data)
				require.NoError(f.t, err)
				require.True(f.t, witness.Manifest.HasPin(fork.ID, 3))
			})
		})
	}
}

func TestOneOfManyCreatorsWinsANameAndTheOthersExpire(t *testing.T) {
	runScenario(t, func(f *fixture) {
		const nameCount, creatorCount = 20, 4
		// Requests that take effect late give each creator a chance at each copy.
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultSlowStream, Method: http.MethodPut, KeyContains: "names/", Probability: new(0.5), DelayMilliseconds: 40,
		}))
		splitCount := 0
		for index := range nameCount {
			newName := fmt.Sprint("contested-", index)
			var mutex sync.Mutex
			var winners []chain.TenantID
			writeCount := 0
			f.responseHook.Store(new(responseHook(func(_ *cluster.Machine, method, key string, status int) {
				mutex.Lock()
				defer mutex.Unlock()
				if method == http.MethodPut && status == http.StatusOK && strings.HasPrefix(key, catalog.NameKey(newName)) {
					writeCount++
				}
			})))
			var creators sync.WaitGroup
			for creator := range creatorCount {
				creators.Go(func() {
					status, err := f.connect(f.Machines[creator]).CreateTenant(f.ctx, newName, adminapi.CreateRequest{})
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						winners = append(winners, status.ID)
					} else {
						assert.Equal(f.t, failure.TenantExists, failure.CodeOf(err), err)
					}
				})
			}
			creators.Wait()
			bound, err := catalog.ResolveName(f.ctx, f.CloneStore(), newName)
			require.NoError(f.t, err)
			require.Equal(f.t, []chain.TenantID{bound}, winners)
			mutex.Lock()
			splitCount += min(1, writeCount-2)
			mutex.Unlock()
		}
		require.Positive(f.t, splitCount, "no two creators have won one copy each")

		time.Sleep(2 * time.Hour)
		require.Equal(f.t, nameCount, f.countRetainedTenants())
	})
}

func (f *fixture) countRetainedTenants() (count int) {
	for _, key := range f.listKeysWithPrefix("tenants/") {
		if text, isManifest := strings.CutSuffix(strings.TrimPrefix(key, "tenants/"), "/manifest.1"); isManifest {
			var id chain.TenantID
			require.NoError(f.t, id.UnmarshalText([]byte(text)))
			if !f.readManifestOf(id).IsTombstone() {
				count++
			}
		}
	}
	return count
}

// The loser's write of copy 1 is valid and wins the tie, so only the holder or the directory shows the winner.
func TestCreatorThatFillsALostCopyOfTheWinnersBindingIsRefused(t *testing.T) {
	for _, hasHolder := range []bool{true, false} {
		t.Run(fmt.Sprint("holder ", hasHolder), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				if !hasHolder {
					f.refuseUploads("name-holders/")
				}
				// The loser has checked the name, and gets no response for its manifest until the winner's copy is lost.
				var loserKey atomic.Pointer[string]
				held, released := make(chan struct{}), make(chan struct{})
				f.hook.Store(new(storeHook(func(_ *cluster.Machine, _, key string) {
					if strings.HasSuffix(key, "/manifest.0") && loserKey.CompareAndSwap(nil, &key) {
						close(held)
					}
					if heldKey := loserKey.Load(); heldKey != nil && key == *heldKey {
						<-released
					}
				})))
				waitForLoser := startCall(func() (adminapi.TenantStatus, error) {
					return f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				})
				<-held
				winner := f.createEmptyTenant(name)
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE items AS SELECT 1"))
				time.Sleep(time.Second)
				f.damageObjects(emulator.DamageDelete, catalog.NameKey(name)+".1")
				close(released)
				f.requireCode(failure.TenantExists, waitForLoser())
				f.endStoreFaults()
				f.waitForCompletion(winner.ID)
				require.Equal(f.t, winner.ID, f.requireOneTenant())
				f.requireRowCount(f.admin, 1)
			})
		})
	}
}

func TestTornSecondCopyOfAnInterruptedCreationLeavesTheNameUsable(t *testing.T) {
	for _, prefix := range []string{"tenants/", "names/"} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				var restartNode func()
				f.refuseUploads(map[string]string{"tenants/": "/manifest.0", "names/": catalog.NameKey(name) + ".0"}[prefix])
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
					if method == http.MethodPut && strings.HasPrefix(key, prefix) && strings.HasSuffix(key, ".1") {
						f.hook.Store(nil)
						f.owner, restartNode = machine, f.killNode(machine)
						f.damageObjects(emulator.DamageTruncate, key)
					}
				})))
				_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
				f.requireCode(failure.OutcomeUnknown, err)
				f.endStoreFaults()
				f.useOtherNode(f.owner)
				retried := f.createEmptyTenant(name)
				restartNode()
				time.Sleep(time.Minute)
				require.Equal(f.t, retried.ID, f.requireOneTenant())
				f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID)) // It waits for the interrupted creation to be resolved.
			})
		})
	}
}

func TestForkWhosePointExpiresBeforeItsPinIsDeletedAndFreesItsName(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.insertRows(1)
		time.Sleep(10 * time.Minute)
		// The fork has resolved its point, and checks its name until that point has expired.
		// A hedged request waits on a channel, because a wait for a mutex would stop the simulated time.
		var hasStarted atomic.Bool
		expired := make(chan struct{})
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, _, key string) {
			if key == catalog.NameKey("copy")+".0" {
				if hasStarted.CompareAndSwap(false, true) {
					f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
					f.waitUntil(func() error {
						if !f.readManifest().IsBeforeHistory(2) {
							return errors.New("txid 2 has not expired")
						}
						return nil
					})
					close(expired)
				}
				<-expired
			}
		})))
		_, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.AtTxid(2))
		f.requireCode(failure.PointExpired, err)
		refused, err := catalog.ResolveName(f.ctx, f.CloneStore(), "copy")
		require.NoError(f.t, err, "the binding runs beside the pin")
		require.True(f.t, f.readManifestOf(refused).IsDeleted())
		f.createFork(name, "copy", "")
		time.Sleep(2 * time.Hour)
		require.True(f.t, f.readManifestOf(refused).IsTombstone())
	})
}

func TestDeletionDirectlyAfterACreationLeavesTheNameToItsSuccessor(t *testing.T) {
	runScenario(t, func(f *fixture) {
		var last adminapi.TenantStatus
		for index := range 5 {
			if index > 0 {
				f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
			}
			last = f.createEmptyTenant(name)
		}
		f.waitForCompletion(last.ID)
		f.deleteRegister(catalog.NameKey(name))
		bound, err := catalog.ResolveName(f.ctx, f.CloneStore(), name)
		require.NoError(f.t, err)
		require.Equal(f.t, last.ID, bound)
	})
}

// createTenantWithSnapshotObject makes an empty tenant as a release before format 5 does.
func (f *fixture) createTenantWithSnapshotObject() adminapi.TenantStatus {
	status := f.createEmptyTenant(name)
	f.waitForCompletion(status.ID)
	defer f.killNode(f.FindMachine(status.Owner))()
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadVerified(f.ctx, store, status.ID)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	first := next.Generations[0]
	chunk := chain.NewObjectRef(snapshot.KeyPrefix(status.ID)+first.ID+"/000000-0", first.Snapshot.Inline)
	f.requireSuccess(store.Put(f.ctx, chunk.Key, first.Snapshot.Inline, objectstore.PutOptions{}))
	first.Snapshot.Chunks, first.Snapshot.Inline = []chain.ObjectRef{chunk}, nil
	f.requireSuccess(catalog.SwapManifest(f.ctx, store, current, next))
	return status
}
