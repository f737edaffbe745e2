package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// fleet has one tenant for each machine, which has the machine's id as its name.
type fleet struct {
	*fixture
	rowCount int
}

func runWithFleet(t *testing.T, nodeCount int, scenario func(*fleet)) {
	runWithOptions(t, cluster.Options{Settings: config.Default(), NodeCount: nodeCount}, func(base *fixture) {
		f := &fleet{fixture: base}
		for _, machine := range f.Machines {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, machine.ID, adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, machine.ID, "CREATE TABLE items(id INTEGER PRIMARY KEY)"))
		}
		f.spreadTenants()
		scenario(f)
	})
}

// spreadTenants gives each node its tenant, once every log has all its replicas.
func (f *fleet) spreadTenants() {
	for _, machine := range f.Machines {
		f.waitForProblem(machine, "")
	}
	for _, machine := range f.Machines {
		f.requireSuccess(f.admin.MoveTenant(f.ctx, machine.ID, machine.ID))
	}
	f.requireWritable()
}

// requireWritable adds a row to each tenant, and checks that none has lost a row or skipped a txid.
func (f *fleet) requireWritable() {
	f.t.Helper()
	f.rowCount++
	for _, machine := range f.Machines {
		f.waitUntil(func() error {
			_, err := f.admin.ExecuteSQL(f.ctx, machine.ID, fmt.Sprintf("INSERT OR IGNORE INTO items VALUES (%d)", f.rowCount))
			return err
		})
		result, err := f.admin.ExecuteSQL(f.ctx, machine.ID, "SELECT id FROM items")
		require.NoError(f.t, err)
		require.Len(f.t, result.Rows, f.rowCount)
		status, err := f.admin.GetStatus(f.ctx, machine.ID)
		require.NoError(f.t, err)
		require.EqualValues(f.t, f.rowCount+1, status.CommitTxid)
	}
}

// waitForProblem returns the health of machine once one of its problems contains text, or with "" once it has none.
func (f *fleet) waitForProblem(machine *cluster.Machine, text string) (health adminapi.Health) {
	f.t.Helper()
	f.waitUntil(func() (err error) {
		health, err = f.connect(machine).GetHealth(f.ctx)
		problems := strings.Join(health.Problems, "; ")
		if err == nil && (!strings.Contains(problems, text) || (text == "") != (problems == "")) {
			return fmt.Errorf("node %s has the problems %q, expected %q", machine.ID, problems, text)
		}
		return err
	})
	return health
}

func (f *fleet) stopNode(machine *cluster.Machine) (start func()) {
	start = machine.KeepDown()
	require.True(f.t, machine.Stop(time.Minute))
	return start
}

func (f *fleet) listNodeIDs(machine *cluster.Machine) (ids []string) {
	nodes, err := f.connect(machine).ListNodes(f.ctx)
	require.NoError(f.t, err)
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// findOwnerWithReplica returns a machine whose log has a copy on replica, or else any other machine.
func (f *fleet) findOwnerWithReplica(replica *cluster.Machine) *cluster.Machine {
	summary, err := f.admin.GetFleet(f.ctx)
	require.NoError(f.t, err)
	nodes := slices.DeleteFunc(summary.Nodes, func(node adminapi.FleetNode) bool { return node.ID == replica.ID })
	index := slices.IndexFunc(nodes, func(node adminapi.FleetNode) bool {
		return slices.Contains(node.Replicas, replica.ID)
	})
	return f.FindMachine(nodes[max(index, 0)].ID)
}

// maintenanceSteps perform planned work on subject, and call fail at the step that their keys name.
// They return a function that starts subject, if they leave it down.
var maintenanceSteps = map[string]func(f *fleet, subject *cluster.Machine, fail func()) (start func()){
	"before-stop": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		fail()
		f.stopNode(subject)()
		return func() {}
	},
	"while-stopped": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		defer f.stopNode(subject)()
		fail()
		return func() {}
	},
	"after-restart": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		f.stopNode(subject)()
		f.waitUntilReady(subject)
		fail()
		return func() {}
	},
	"after-drain": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		f.requireSuccess(f.admin.DrainNode(f.ctx, subject.ID))
		fail()
		return func() { f.stopNode(subject)() }
	},
	"after-power-off": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		f.requireSuccess(f.admin.DrainNode(f.ctx, subject.ID))
		start := subject.CutPower(1)
		subject.Disk.Erase()
		fail()
		return start
	},
	"after-removal": func(f *fleet, subject *cluster.Machine, fail func()) func() {
		f.requireSuccess(f.admin.DrainNode(f.ctx, subject.ID))
		start := f.stopNode(subject)
		subject.Disk.Erase()
		f.requireSuccess(f.admin.RemoveNode(f.ctx, subject.ID))
		fail()
		return start
	},
}

func TestOneFailureDuringMaintenanceNeedsNoOperator(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for step := range maintenanceSteps {
			for _, fault := range []string{"crash", "machine-loss"} {
				t.Run(fmt.Sprintf("%d-nodes-%s-%s", nodeCount, fault, step), func(t *testing.T) {
					runWithFleet(t, nodeCount, func(f *fleet) {
						for _, subject := range f.Machines {
							f.failDuringMaintenance(subject, step, fault)
						}
					})
				})
			}
		}
	}
}

func (f *fleet) failDuringMaintenance(subject *cluster.Machine, step, fault string) {
	failed, startFailed := f.findOwnerWithReplica(subject), func() {}
	f.useOtherNode(subject, failed)
	startSubject := maintenanceSteps[step](f, subject, func() {
		if fault == "crash" {
			failed.Kill()
		} else {
			startFailed = failed.CutPower(1)
		}
	})
	// The only forced wait: one of three machines remains, and a commit needs two disks. Any second node ends it.
	if len(f.Machines) == 3 && fault == "machine-loss" && (step == "after-power-off" || step == "after-removal") {
		time.Sleep(20 * time.Second)
		startSubject()
		startSubject = func() {}
	}
	f.requireWritable()
	startFailed()
	startSubject()
	f.spreadTenants()
}

// crashAllNodes kills every node, and keeps gone down until the result is called.
func (f *fleet) crashAllNodes(gone *cluster.Machine) (start func()) {
	start = gone.KeepDown()
	for _, machine := range f.Machines {
		machine.Kill()
	}
	f.useOtherNode(gone)
	return start
}

func TestRemovalEndsTheWaitForAMachineThatIsGone(t *testing.T) {
	runWithFleet(t, 3, func(f *fleet) {
		first, gone := f.Machines[0], f.Machines[2]
		start := f.crashAllNodes(gone)
		f.waitUntil(func() error {
			health := f.waitForProblem(first, "bilberry node remove node-3")
			if !slices.Equal(health.WaitingTenants, []string{"node-1", "node-2", "node-3"}) || health.Ready {
				return fmt.Errorf("the health is %+v, expected three waiting tenants", health)
			}
			return nil
		})
		public, err := f.NewClient(first, "").GetHealth(f.ctx)
		require.NoError(f.t, err)
		require.Empty(f.t, public.WaitingTenants)

		_, err = f.admin.RemoveNode(f.ctx, first.ID)
		f.requireCode(failure.Conflict, err)
		_, err = f.admin.RemoveNode(f.ctx, "unknown")
		f.requireCode(failure.NotFound, err)
		for range 2 {
			f.requireSuccess(f.admin.RemoveNode(f.ctx, gone.ID))
		}
		require.Equal(f.t, []string{"node-1", "node-2"}, f.listNodeIDs(first))
		f.requireWritable()

		start()
		f.spreadTenants()
		require.Contains(f.t, f.listNodeIDs(first), gone.ID)
		defer f.crashAllNodes(gone)()
		time.Sleep(time.Minute)
		f.waitForProblem(first, "bilberry node remove node-3") // The removal applied to the earlier registration.
	})
}

func TestRemovedMachineThatReturnsWithMoreCommitsQuarantinesThem(t *testing.T) {
	runWithFleet(t, 3, func(f *fleet) {
		owner, lagging, gone := f.Machines[0], f.Machines[1], f.Machines[2]
		f.requireSuccess(f.admin.SyncTenant(f.ctx, owner.ID))
		image, unblock, startLagging := owner.Disk.CaptureImage(), owner.BlockStore(), lagging.CutPower(1)
		f.requireSuccess(f.connect(owner).ExecuteSQL(f.ctx, owner.ID, "INSERT INTO items VALUES (100)"))
		startOwner, startGone := owner.CutPower(1), gone.CutPower(1)
		owner.Disk.RestoreImage(image)
		unblock()
		startOwner()
		startLagging()
		f.useOtherNode(gone)
		f.waitForProblem(lagging, "bilberry node remove node-3")
		f.requireSuccess(f.admin.RemoveNode(f.ctx, gone.ID))
		f.requireWritable()

		startGone()
		f.waitUntil(func() error {
			if len(gone.ListFiles("quarantine/")) == 0 {
				return errors.New("nothing is quarantined")
			}
			return nil
		})
		f.waitForProblem(gone, "quarantine")
	})
}
