package simulation

// This file holds the faults that wait for a particular store request or file call.

import (
	"net/http"
	"strings"
	"sync"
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
	pattern := "streams/" + machine.ID + "/"
	a.trace.Printf("fault", "restart %s", machine.ID)
	machine.Stop(pickOne(a.random, 0, stopTimeout, stopTimeout))
	for _, faults := range [][]machineFault{{actor.pauseNode, actor.pauseNode, actor.cutPower}, {actor.killNode}} {
		injector, selected, duration := a.split(), pickOne(a.random, faults...), drawDuration(a.random, 8*time.Second)
		interruptions := make(chan injection, 1)
		armed := a.schedule.arm(&trigger{"after PUT", pattern, a.random.IntN(4), func(event) injection {
			interruption := selected(injector, machine)
			interruption.heal = sync.OnceFunc(interruption.heal)
			interruptions <- interruption
			return interruption
		}})
		select {
		case interruption := <-interruptions:
			time.Sleep(duration)
			a.trace.Printf("heal", "%s", interruption.description)
			interruption.heal()
		case <-time.After(5 * time.Second):
		}
		armed.heal()
	}
	return injection{description: "interrupt the restart of " + machine.ID}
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
