package lifecycle_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// outageDuration exceeds every timeout of a move.
const outageDuration = 40 * time.Second

// createCompactedTenant makes a tenant with one row, for which no background job writes the manifest.
func (f *fixture) createCompactedTenant() {
	f.createTenant(1)
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	time.Sleep(time.Minute)
	for _, machine := range f.Machines {
		f.requireRowCount(f.connect(machine), 1)
	}
}

func (f *fixture) startOutage() {
	require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
}

func (f *fixture) endOutage() { require.NoError(f.t, f.Store.SetFaults(1)) }

// executeThroughEveryNode sends sql once through each node.
func (f *fixture) executeThroughEveryNode(sql string) (err error) {
	for _, machine := range f.Machines {
		_, requestErr := f.connect(machine).ExecuteSQL(f.ctx, name, sql)
		err = errors.Join(err, requestErr)
	}
	return err
}

// moveWithFault moves the tenant to target, and calls fault once the source has written the object with keySuffix.
// It returns after outageDuration.
func (f *fixture) moveWithFault(target *cluster.Machine, keySuffix string, fault func()) (wait func() error) {
	return f.moveWithTrigger(target, f.runAfterPut(keySuffix, func(*cluster.Machine) { fault() }))
}

// moveWithTrigger is moveWithFault for an installed hook that sets hasRun.
func (f *fixture) moveWithTrigger(target *cluster.Machine, hasRun *atomic.Bool) (wait func() error) {
	wait = startCall(func() (any, error) { return f.connect(f.owner).MoveTenant(f.ctx, name, target.ID) })
	time.Sleep(outageDuration)
	require.True(f.t, hasRun.Load())
	return wait
}

func (f *fixture) requireRowsSurvive(expected int) {
	f.requireRowCount(f.admin, expected)
	f.insertRows(1)
	require.NoError(f.t, f.checkEveryTxid())
	owner := f.FindMachine(f.waitForStatus().Owner)
	f.useOtherNode(owner)
	defer f.killNode(owner)()
	f.waitForFailover(owner)
	f.requireRowCount(f.admin, expected+1)
}

func (f *fixture) startChange(change string) (wait func() error) {
	return startCall(func() (any, error) {
		if change == "deletion" {
			return f.admin.DeleteTenant(f.ctx, name)
		}
		return f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID)
	})
}

func TestChangeThatAnOutageStopsBeforeItsWriteIsRefused(t *testing.T) {
	for _, change := range []string{"move", "deletion"} {
		t.Run(change, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				// The outage begins with the read that precedes the source's write.
				require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
					Fault: emulator.FaultUnavailable, Client: f.owner.ID, KeyContains: catalog.ManifestKey(f.id),
				}))
				hasStarted := new(atomic.Bool)
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
					if machine == f.owner && strings.HasPrefix(key, catalog.ManifestKey(f.id)) && !hasStarted.Swap(true) {
						f.startOutage()
					}
				})))
				wait := f.startChange(change)
				time.Sleep(outageDuration)
				require.True(f.t, hasStarted.Load())
				require.NoError(f.t, f.executeThroughEveryNode("INSERT INTO items VALUES (1)"))
				f.requireCode(failure.Unavailable, wait())
				f.endOutage()
				time.Sleep(2 * time.Minute)
				require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)
				f.requireRowsSurvive(1 + len(f.Machines))
			})
		})
	}
}

func TestOwnerRecreatesALostManifestAfterAWithdrawnHandoff(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultUnavailable, Client: f.owner.ID, KeyContains: catalog.ManifestKey(f.id),
		}))
		_, err := f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID)
		require.ErrorContains(f.t, err, "withdrawn")
		f.deleteRegister(catalog.ManifestKey(f.id))
		f.endOutage()
		f.waitUntil(func() error {
			_, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
			return err
		})
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		f.requireRowsSurvive(1)
	})
}

// runAfterConfirmedPut calls action once, just before f.owner receives the response that confirms its next write of key:
// that of the PUT, or that of the read-back if another node or an earlier attempt has stored the object first.
func (f *fixture) runAfterConfirmedPut(key string, action func()) (hasRun *atomic.Bool) {
	hasRun, isReadingBack := new(atomic.Bool), new(atomic.Bool)
	f.responseHook.Store(new(responseHook(func(machine *cluster.Machine, method, requestKey string, status int) {
		switch {
		case machine != f.owner || requestKey != key:
		case method == "PUT" && status == http.StatusPreconditionFailed:
			isReadingBack.Store(true)
		case status == http.StatusOK && (method == "PUT" || isReadingBack.Load()) && hasRun.CompareAndSwap(false, true):
			action()
		}
	})))
	return hasRun
}

// healBeforeSourceWritesWitness makes another client of the store write the witness of the next change of the manifest first.
// A hedged PUT lets the source continue meanwhile, so a later fault must wait for that client.
func (f *fixture) healBeforeSourceWritesWitness() (waitForHeal func()) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	healed := make(chan struct{})
	f.runAfterPut(catalog.ManifestKey(f.id)+".1", func(*cluster.Machine) {
		defer close(healed)
		_, err := catalog.ReadVerified(f.ctx, store, f.id)
		assert.NoError(f.t, err)
	})
	return func() { <-healed }
}

func TestTargetServesACommittedMoveWithoutTheStore(t *testing.T) {
	for _, scope := range []string{"every node", "target", "every node after a concurrent heal"} {
		t.Run(scope, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				waitForHeal := func() {}
				if scope == "every node after a concurrent heal" {
					waitForHeal = f.healBeforeSourceWritesWitness()
				}
				target, endFault := f.Machines[1], f.endOutage
				wait := f.moveWithTrigger(target, f.runAfterConfirmedPut(catalog.WitnessKey(f.id), func() {
					waitForHeal()
					if scope == "target" {
						endFault = target.BlockStore()
					} else {
						f.startOutage()
					}
				}))
				require.NoError(f.t, f.executeThroughEveryNode("INSERT INTO items VALUES (1)"))
				endFault()
				require.NoError(f.t, wait())
				f.requireRowsSurvive(1 + len(f.Machines))
			})
		})
	}
}

func TestTargetCommitsAMoveWhoseSourceHasLostTheStore(t *testing.T) {
	for _, firstWrite := range []string{"applied", "refused"} {
		t.Run(firstWrite, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				if firstWrite == "refused" {
					f.refuseUploads(catalog.ManifestKey(f.id))
				}
				var unblock func()
				wait := f.moveWithTrigger(f.Machines[1], f.runAfterPutResponse(catalog.ManifestKey(f.id)+".0", firstWrite == "applied", func(*cluster.Machine) {
					unblock = f.owner.BlockStore()
					f.endOutage()
				}))
				require.Equal(f.t, f.Machines[1].ID, f.readManifest().Owner.Stream.Node)
				require.NoError(f.t, f.executeThroughEveryNode("INSERT INTO items VALUES (1)"))
				unblock()
				require.NoError(f.t, wait())
				f.requireRowsSurvive(1 + len(f.Machines))
			})
		})
	}
}

func TestOutageDuringTheWriteOfAHandoffRefusesWritesAndLosesNothing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.moveWithFault(f.Machines[1], catalog.ManifestKey(f.id)+".0", f.startOutage)
		require.NoError(f.t, f.executeThroughEveryNode("SELECT * FROM items"))
		_, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
		f.requireCode(failure.Unavailable, err)
		require.ErrorContains(f.t, err, "is being moved or deleted")
		f.endOutage()
		time.Sleep(time.Minute)
		require.Equal(f.t, f.Machines[1].ID, f.waitForStatus().Owner)
		f.requireRowsSurvive(1)
	})
}

func TestOutageDuringTheWriteOfADeletionRefusesRequestsAndLosesNothing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		hasRun := f.runAfterPut(catalog.ManifestKey(f.id)+".0", func(*cluster.Machine) { f.startOutage() })
		f.startChange("deletion")
		time.Sleep(outageDuration)
		require.True(f.t, hasRun.Load())
		for _, sql := range []string{"SELECT * FROM items", "INSERT INTO items VALUES (1)"} {
			_, err := f.admin.ExecuteSQL(f.ctx, name, sql)
			f.requireCode(failure.Unavailable, err)
			require.ErrorContains(f.t, err, "is being moved or deleted")
		}
		f.endOutage()
		time.Sleep(time.Minute)
		require.True(f.t, f.readManifest().IsDeleted())
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestChangeWhoseWriteArrivesLateIsNotWithdrawn(t *testing.T) {
	for _, change := range []string{"move", "deletion"} {
		t.Run(change, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				// Every write of the manifest fails, but those of the source take effect later.
				key := catalog.ManifestKey(f.id)
				require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
					Fault: emulator.FaultDelayedApply, Method: "PUT", Client: f.owner.ID, KeyContains: key,
					DelayMilliseconds: float64(2 * outageDuration.Milliseconds()),
				}, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: key}))
				wait := f.startChange(change)
				time.Sleep(outageDuration)
				for _, machine := range f.Machines {
					_, err := f.connect(machine).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
					f.requireCode(failure.Unavailable, err)
				}
				isApplied := func() bool { return f.readManifest().IsDeleted() || f.readManifest().Owner.Stream.Node != f.owner.ID }
				require.False(f.t, isApplied())
				time.Sleep(outageDuration + 5*time.Second)
				require.True(f.t, isApplied())
				f.endOutage()
				require.NoError(f.t, wait())
				if change == "move" {
					f.requireRowsSurvive(1)
				}
			})
		})
	}
}

func TestSourceOfAnUnresolvedHandoffServesNoStaleRead(t *testing.T) {
	for _, successor := range []string{"target", "claimer"} {
		t.Run(successor, func(t *testing.T) {
			runWithNodes(t, 5, func(f *fixture) {
				f.createCompactedTenant()
				target, source := f.Machines[1], f.connect(f.owner)
				f.moveWithFault(target, catalog.ManifestKey(f.id)+".0", f.startOutage)
				f.requireSuccess(source.ExecuteSQL(f.ctx, name, "SELECT * FROM items"))

				// The source learns nothing of what follows, and its log replicas still confirm it.
				defer f.owner.BlockStore()()
				if successor == "claimer" {
					defer target.Pause()()
				}
				stop, staleCount, committedCount := make(chan struct{}), new(atomic.Int64), new(atomic.Int64)
				defer close(stop)
				go func() {
					for {
						select {
						case <-stop:
							return
						case <-time.After(20 * time.Millisecond):
						}
						go func() {
							expected := 1 + int(committedCount.Load())
							if result, err := source.ExecuteSQL(f.ctx, name, "SELECT * FROM items"); err == nil && len(result.Rows) < expected {
								staleCount.Add(1)
							}
						}()
					}
				}()
				f.endOutage()
				entry := f.connect(target)
				if successor == "claimer" {
					entry = f.connect(f.waitForFailover(target))
				}
				for range 20 {
					f.waitUntil(func() error {
						_, err := entry.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
						return err
					})
					committedCount.Add(1)
					time.Sleep(50 * time.Millisecond)
				}
				require.Zero(f.t, staleCount.Load())
			})
		})
	}
}
