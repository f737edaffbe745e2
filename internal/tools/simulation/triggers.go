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

// transitionPatterns select the writes that change the state of a stream or the owner of a tenant.
var transitionPatterns = []string{" recovering", " sealed", " open", " abandoned", " owned"}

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
	pattern, skipCount := pickOne(a.random, append(keyPatterns, "/manifest", "names/")...), a.random.IntN(4)
	if a.random.IntN(4) == 0 {
		prefix, pattern, skipCount = "after PUT", pickOne(a.random, transitionPatterns...), a.random.IntN(2)
	}
	return a.armTrigger(prefix, pattern, skipCount,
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
		pattern := pickOne(a.random, "/index.", " recovering", " sealed", " open", " open")
		if a.runAfterIndexWrite(machine, pattern, pickOne(a.random, 0, 0, 1), func() { interruption = selected(injector, machine) }) {
			a.trace.Printf("fault", "%s", interruption.description)
			// The node returns at some step of the recovery that the others start.
			pattern = pickOne(a.random, " recovering", " sealed", " sealed", " abandoned")
			a.runAfterIndexWrite(machine, pattern, a.random.IntN(2), func() {})
			a.trace.Printf("heal", "%s", interruption.description)
			interruption.heal()
		}
	}
	return injection{description: "interrupt the restart of " + machine.ID}
}

// runAfterIndexWrite calls action as a write with pattern to a stream of machine ends, and reports whether one did soon.
func (a actor) runAfterIndexWrite(machine *cluster.Machine, pattern string, skipCount int, action func()) bool {
	awaited := trigger{prefix: "after PUT streams/" + machine.ID + "/", pattern: pattern, skipCount: skipCount}
	return a.runAfterEvent(awaited, 8*time.Second, action)
}

// runAfterEvent calls action at the event that awaited selects, and reports whether that happened within timeout.
func (a actor) runAfterEvent(awaited trigger, timeout time.Duration, action func()) bool {
	fired := make(chan struct{})
	awaited.inject = func(event) injection {
		action()
		close(fired)
		return injection{description: "continue the fault", heal: func() {}}
	}
	armed := a.schedule.arm(&awaited)
	select {
	case <-fired:
	case <-time.After(timeout):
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
