package simulation

// This file holds the faults that keep the cluster in a state which is otherwise too brief for a timer to fire in it.

import (
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// holdFaults keeps faults in effect while action runs, and then for a time between half of limit and limit.
func (a actor) holdFaults(limit time.Duration, action func(), faults ...injection) injection {
	for _, injected := range faults {
		a.schedule.add(injected)
	}
	action()
	time.Sleep(limit/2 + drawDuration(a.random, limit/2))
	for _, injected := range faults {
		a.schedule.heal(injected.description)
	}
	return injection{description: "end the lasting fault"}
}

// isolateReplicas cuts an owner off from the replicas of its log, so that only another node could acknowledge.
func (a actor) isolateReplicas() injection {
	nodes := a.listLogNodes(a.findTenantID(a.plan.names[0]))
	if len(nodes) < 2 {
		return injection{}
	}
	var links []network.Link
	for _, replica := range nodes[1:] {
		// The replicas still hear the owner, and do not replace it.
		links = append(links, network.Link{From: replica, To: nodes[0]})
	}
	return a.holdFaults(6*time.Second, func() {}, a.blockLinks(links))
}

// hideSeal leaves an owner only its packs, from which to learn that its replicas have sealed its log.
func (a actor) hideSeal() injection {
	owner := a.pickOwner()
	links := slices.DeleteFunc(a.cluster.ListLinks(owner), func(link network.Link) bool {
		return a.cluster.FindMachine(link.From) == nil || a.cluster.FindMachine(link.To) == nil
	})
	return a.holdFaults(8*time.Second, func() {}, a.blockLinks(links),
		a.addStoreRule(emulator.Rule{Fault: emulator.FaultTimeout, KeyContains: "/index", Client: owner.ID}))
}

// delayHydration restarts an owner just after its tenant is claimed, and keeps
// the other nodes from completing a hydration. So the former copy meets a sparse one.
func (a actor) delayHydration() injection {
	name, owner := a.plan.names[0], a.pickOwner()
	failure, others := a.killNode(owner), a.listOtherMachines(owner)
	a.trace.Printf("fault", "%s", failure.description)
	var stalls []injection
	claim := trigger{prefix: "after PUT " + a.findTenantID(name).KeyPrefix(), pattern: " owned"}
	a.runAfterEvent(claim, 15*time.Second, func() {
		for _, machine := range others {
			stalls = append(stalls, injection{
				description: "stall the sparse state files of " + machine.ID, heal: machine.StallFiles(sparseFileName),
				isStall: true,
			})
		}
	})
	failure.heal()
	return a.holdFaults(8*time.Second, func() {
		// The former owner keeps its files anyway until segments hold its log.
		caller{a.run, pickOne(a.random, others...), 3 * time.Second}.compactTenant(name)
	}, stalls...)
}

// stallSnapshot keeps a snapshot pending, with chunks in the store, for as long as a sweep of orphans takes to be due.
func (a actor) stallSnapshot() injection {
	torn := a.addStoreRule(emulator.Rule{Fault: emulator.FaultPartial, KeyContains: "/snapshots/"})
	return a.holdFaults(25*time.Second, func() {
		caller{a.run, a.pickOwner(), time.Second}.snapshotTenant(a.plan.names[0])
	}, torn)
}

// throttleFork fails the requests for a new fork's objects, as a store does that throttles one prefix.
func (a actor) throttleFork() injection {
	name := formatForkName(a.random.IntN(forkNameCount))
	a.pickCaller().deleteTenant(name)
	fork := a.pickCaller().forkTenant(a.plan.names[0], name, chain.Point{}, pickOne(a.random, 0, a.drawLifetime()))
	if fork.Err != nil {
		return injection{}
	}
	return a.holdFaults(25*time.Second, func() {},
		a.addStoreRule(emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: fork.Status.ID.KeyPrefix()}))
}

// delayIntactCopy rolls back one of the two disks that hold the last commits, and lets the other one return last.
func (a actor) delayIntactCopy() injection {
	nodes := a.listLogNodes(a.findTenantID(a.plan.names[0]))
	if a.diskState != disksIntact || a.damagedMachine != nil || len(nodes) < 3 || a.plan.idleName == a.plan.names[0] {
		return injection{}
	}
	a.diskState = oneDiskDamaged
	rolledBack, late := a.cluster.FindMachine(nodes[0]), a.cluster.FindMachine(nodes[1])
	outage, lagging := a.partitionFromStore(rolledBack), a.killNode(a.cluster.FindMachine(nodes[2]))
	if a.random.IntN(3) == 0 {
		rolledBack, late = late, rolledBack
	}
	a.schedule.add(outage)
	a.schedule.add(lagging)
	image := captureImage(rolledBack)
	caller{a.run, rolledBack, time.Second}.writeEntry(a.plan.names[0], a.findTenantID(a.plan.names[0]), false)
	return a.holdFaults(8*time.Second, func() {
		crash := a.crashAndDamageDisk(rolledBack, func() string {
			a.recordDiskFault(rolledBack, history.DiskFault{Kind: history.DiskReplacement}, rolledBack.ListFiles("")...)
			rolledBack.Disk.RestoreImage(image.Image)
			return fmt.Sprintf("roll its disk back by %s", time.Since(image.time))
		})
		a.schedule.add(crash)
		for _, injected := range []injection{crash, outage, lagging} {
			a.schedule.heal(injected.description)
		}
	}, a.killNode(late))
}

func (a actor) listOtherMachines(machine *cluster.Machine) []*cluster.Machine {
	return slices.DeleteFunc(slices.Clone(a.cluster.Machines), func(other *cluster.Machine) bool { return other == machine })
}
