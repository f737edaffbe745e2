package simulation

// This file holds the faults that wait for a particular store request or file call.

import (
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

func (a actor) armTrigger(prefix, pattern string, skipCount int, faults ...machineFault) injection {
	injector, selected := a.split(), pickOne(a.random, faults...)
	return a.schedule.arm(&trigger{prefix, pattern, skipCount, func(happened event) injection {
		a.recorder.addCount("fault.triggered")
		return selected(injector, happened.machine)
	}})
}

func (a actor) armStoreTrigger() injection {
	prefix := pickOne(a.random, "before ", "after ") +
		pickOne(a.random, http.MethodPut, http.MethodPut, http.MethodPut, "")
	return a.armTrigger(prefix, pickOne(a.random, append(keyPatterns, "/manifest", "names/")...), a.random.IntN(4),
		actor.killNode, actor.killNode, actor.cutPower, actor.pauseNode, actor.partitionFromStore)
}

func (a actor) armFileTrigger() injection {
	return a.armTrigger("file ", pickOne(a.random, "/tenants/", "/tenants/", "/log/", "/replicas/", "rename ",
		"remove ", "fsync "),
		a.random.IntN(pickOne(a.random, 4, 30)), actor.killNode, actor.cutPower, actor.cutPower, actor.fillDisk,
		actor.pauseNode)
}

// armHydrationTrigger interrupts a node while it has a sparse copy.
func (a actor) armHydrationTrigger() injection {
	return a.armTrigger("file ", sparseFileName, a.random.IntN(3),
		actor.killNode, actor.cutPower, actor.partitionFromStore, actor.partitionFromStore, actor.slowDisk)
}

// interruptRestart restarts a node, and interrupts it several times while it seals one epoch and opens the next.
func (a actor) interruptRestart() injection {
	machine := a.pickMachine()
	a.trace.Printf("fault", "restart %s", machine.ID)
	machine.Stop(pickOne(a.random, 0, stopTimeout, stopTimeout))
	for _, faults := range [][]machineFault{{actor.pauseNode, actor.pauseNode, actor.cutPower}, {actor.killNode}} {
		injector, selected := a.split(), pickOne(a.random, faults...)
		var interruption injection
		skipCount := pickOne(a.random, 0, 1, a.random.IntN(6))
		if a.runAfterIndexWrite(machine, skipCount, func() { interruption = selected(injector, machine) }) {
			a.trace.Printf("fault", "%s", interruption.description)
			// The node returns at some step of the recovery that the others start.
			a.runAfterIndexWrite(machine, 2+a.random.IntN(4), func() {})
			a.trace.Printf("heal", "%s", interruption.description)
			interruption.heal()
		}
	}
	return injection{description: "interrupt the restart of " + machine.ID}
}

// runAfterIndexWrite calls action as a write to a stream index of machine ends, and reports whether one did soon.
func (a actor) runAfterIndexWrite(machine *cluster.Machine, skipCount int, action func()) bool {
	fired := make(chan struct{})
	armed := a.schedule.arm(&trigger{"after PUT streams/" + machine.ID + "/", "/index.", skipCount,
		func(event) injection {
			action()
			close(fired)
			return injection{description: "continue the interrupted restart", heal: func() {}}
		}})
	select {
	case <-fired:
	case <-time.After(8 * time.Second):
	}
	armed.heal()
	select {
	case <-fired:
		return true
	default:
		return false
	}
}

// armCorruptUpload damages a segment before its writer gets the store's confirmation. Any later read shows that.
func (a actor) armCorruptUpload() injection {
	injector := a.split()
	return a.schedule.arm(&trigger{"after PUT", "/segments/", a.random.IntN(2), func(happened event) injection {
		key := strings.TrimPrefix(happened.description, "after PUT ")
		description := injector.applyDamage(a.cluster.CloneStore(), key, history.DataObject, emulator.DamageFlip)
		a.oracle.ExpireEvidence(cluster.KeyPrefix + key)
		return injection{description: description, heal: func() {}}
	}})
}
