package simulation

// This file holds the last round of a seed: one fault in a healthy cluster, which the operator does not undo.

import (
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/control/rebalance"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// lastRound injects its fault while the clients run.
type lastRound struct {
	name   string
	inject func(actor)
}

func (r lastRound) String() string { return r.name }

func listLastRounds() []lastRound {
	return []lastRound{
		{"destroy_machine", actor.destroyMachine},
		{"fail_machine", actor.failMachine},
		{"fail_during_restart", actor.failMachineDuringRestart},
		{"fail_during_restart", actor.failMachineDuringRestart}, // It has the most interleavings.
		{"remove_node", actor.removeDestroyedNode},
		{"degrade_disk", actor.degradeDisk},
		{"step_every_clock", actor.stepEveryClockBriefly},
	}
}

// runLastRound reports whether the remaining machines recovered.
func (a actor) runLastRound(round lastRound) bool {
	// A drain ends with a restart, and failMachineDuringRestart decides when one happens.
	a.isDraining.Store(true)
	stopWorkload := a.startWorkload()
	time.Sleep(drawDuration(a.random, 3*time.Second))
	a.recorder.addCount("fault." + round.name)
	round.inject(a)
	time.Sleep(drawDuration(a.random, 10*time.Second))
	stopWorkload()
	return a.waitUntilRecovered(true)
}

func (a actor) loseMachine(machine *cluster.Machine, fail machineFault) {
	a.lostMachine = machine
	a.trace.Printf("fault", "%s for good", fail(a, a.lostMachine).description)
}

func (a actor) destroyDisk(machine *cluster.Machine) injection {
	return a.crashAndDamageDisk(machine, a.eraseFiles(machine))
}

func (a actor) destroyMachine() { a.loseMachine(a.pickMachine(), actor.destroyDisk) }

func (a actor) failMachine() { a.loseMachine(a.pickMachine(), a.pickFailure()) }

func (a actor) pickFailure() machineFault {
	return pickOne[machineFault](a.random, actor.killNode, actor.cutPower, actor.pauseNode, actor.destroyDisk)
}

// failMachineDuringRestart fails one machine at any moment of a step of a rolling upgrade.
func (a actor) failMachineDuringRestart() {
	failing := pickOne(a.random, a.pickOwner(), a.pickOwner(), a.pickMachine())
	restarted := pickOne(a.random, append(a.listOtherMachines(failing), a.pickMachine())...)
	if a.random.IntN(3) == 0 {
		a.newOperator().drainNode(restarted.ID)
	}
	var restart sync.WaitGroup
	downtime := drawDuration(a.random, 3*time.Second)
	restart.Go(func() {
		a.trace.Printf("operator", "restart %s after %s", restarted.ID, downtime)
		defer restarted.KeepDown()()
		restarted.Stop(stopTimeout)
		time.Sleep(downtime)
	})
	time.Sleep(drawDuration(a.random, pickOne(a.random, 500*time.Millisecond, 4*time.Second)))
	a.loseMachine(failing, a.pickFailure())
	restart.Wait()
}

// removeDestroyedNode needs an operator, since the lost disk might hold more than the others, but loses nothing.
func (a actor) removeDestroyedNode() {
	a.crashAllNodes()
	a.destroyMachine()
	a.healFaults()
	for deadline := time.Now().Add(livenessTimeout); time.Now().Before(deadline); {
		time.Sleep(drawDuration(a.random, 5*time.Second))
		if a.newOperator().removeNode(a.lostMachine.ID).Err == nil {
			return
		}
	}
	a.recorder.reportViolation("remove_failed", "%s was not removed within %s", a.lostMachine.ID, livenessTimeout)
}

// degradeDisk lasts until the node has moved tenants away by itself.
func (a actor) degradeDisk() {
	machine := a.pickMachine()
	a.schedule.add(a.limitDiskSpeed(machine, 300*time.Millisecond))
	time.Sleep(5 * rebalance.Interval)
	a.healFaults()
}

func (a actor) stepEveryClockBriefly() {
	a.schedule.add(a.stepEveryClock())
	time.Sleep(drawDuration(a.random, 10*time.Second))
	a.schedule.healOne(a.random)
}
