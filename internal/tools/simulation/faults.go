package simulation

import (
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// stopTimeout is how long a node may take to stop cleanly before it is killed.
const stopTimeout = time.Minute

// injection is a fault that is in effect.
type injection struct {
	// description is empty if the fault did not apply.
	description string
	// heal is nil for a fault that leaves nothing to undo.
	heal func()
	// isStall is set if the fault delays the requests of a running node.
	isStall bool
}

// fault is one kind of fault. A seed enables it with probability.
type fault struct {
	name        string
	probability float64
	inject      func(actor) injection
}

func (f fault) String() string { return f.name }

// machineFault applies to one machine and does not wait, so it can interrupt a store request or a file call.
type machineFault func(actor, *cluster.Machine) injection

func (f machineFault) injectAnywhere(a actor) injection { return f(a, a.pickMachine()) }

func listFaults() []fault {
	return []fault{
		{"kill", 0.35, machineFault(actor.killNode).injectAnywhere},
		{"power_loss", 0.2, machineFault(actor.cutPower).injectAnywhere},
		{"crash_all", 0.15, actor.crashAllNodes},
		{"stop", 0.15, actor.stopNode},
		{"pause", 0.15, machineFault(actor.pauseNode).injectAnywhere},
		{"partition", 0.2, actor.partitionNetwork},
		{"isolate_replicas", 0.08, actor.isolateReplicas},
		{"hidden_seal", 0.11, actor.hideSeal},
		{"reset", 0.08, machineFault(actor.resetConnections).injectAnywhere},
		{"store_partition", 0.15, machineFault(actor.partitionFromStore).injectAnywhere},
		{"store_outage", 0.25, actor.startStoreOutage},
		{"store_faults", 0.35, actor.addStoreFault},
		{"torn_uploads", 0.12, actor.tearUploads},
		{"store_trigger", 0.3, actor.armStoreTrigger},
		{"file_trigger", 0.15, actor.armFileTrigger},
		{"hydration_trigger", 0.2, actor.armHydrationTrigger},
		{"slow_hydration", 0.1, actor.delayHydration},
		{"stalled_snapshot", 0.08, actor.stallSnapshot},
		{"throttled_fork", 0.06, actor.throttleFork},
		{"interrupted_restart", 0.15, actor.interruptRestart},
		{"corrupt_upload", 0.12, actor.armCorruptUpload},
		{"damage_data", 0.5, actor.damageDataObject},
		{"damage_record", 0.25, actor.damageRecordCopy},
		{"lose_record", 0.12, actor.damageBothCopies},
		{"roll_back_index", 0.14, actor.rollBackIndex},
		{"roll_back_manifest", 0.08, actor.rollBackManifest},
		{"roll_back_name", 0.08, actor.rollBackName},
		{"erase_disk", 0.12, actor.eraseDisk},
		{"erase_disks", 0.1, actor.eraseSeveralDisks},
		{"accept_loss_early", 0.1, actor.acceptLossEarly},
		{"fail_fsync", 0.18, actor.failNextSync},
		{"roll_back_disk", 0.15, actor.rollBackDisk},
		{"late_intact_copy", 0.11, actor.delayIntactCopy},
		{"flip_log", 0.15, actor.flipLogByte},
		{"flip_file", 0.08, actor.flipTenantByte},
		{"lose_writes", 0.06, actor.loseTenantWrites},
		{"full_disk", 0.06, machineFault(actor.fillDisk).injectAnywhere},
		{"slow_disk", 0.15, machineFault(actor.slowDisk).injectAnywhere},
		{"clock_step", 0.12, actor.stepOneClock},
		{"node_clocks_step", 0.06, actor.stepNodeClocks},
		{"store_clock_step", 0.06, actor.stepStoreClock},
		{"suspension", 0.08, actor.suspendMachines},
		{"other_settings", 0.1, actor.changeSettings},
		{"promotion", 0.1, actor.rehearsePromotion},
		{"lose_cluster_record", 0.06, actor.loseClusterRecord},
	}
}

func (a actor) killNode(machine *cluster.Machine) injection {
	a.countSparseCrash(machine)
	release := machine.KeepDown()
	machine.Kill()
	return injection{description: "kill " + machine.ID, heal: release}
}

func (a actor) cutPower(machine *cluster.Machine) injection {
	a.countSparseCrash(machine)
	return injection{description: "cut the power of " + machine.ID, heal: machine.CutPower(a.random.Uint64())}
}

// crashAllNodes leaves a separate injection for each node, so that they return at different times.
func (a actor) crashAllNodes() injection {
	crash := pickOne[machineFault](a.random, actor.killNode, actor.cutPower)
	for _, machine := range a.cluster.Machines {
		a.schedule.add(crash(a, machine))
	}
	return injection{description: "all nodes are down"}
}

func (a actor) stopNode() injection {
	machine := a.pickMachine()
	release := machine.KeepDown()
	a.trace.Printf("fault", "send SIGTERM to %s", machine.ID)
	machine.Stop(stopTimeout)
	return injection{description: "stop " + machine.ID, heal: release}
}

func (a actor) pauseNode(machine *cluster.Machine) injection {
	return injection{description: "pause " + machine.ID, heal: machine.Pause(), isStall: true}
}

func (a actor) resetConnections(machine *cluster.Machine) injection {
	a.cluster.Network.ResetConnections(machine.ID)
	return injection{description: "reset the connections of " + machine.ID}
}

// partitionNetwork blocks one or both directions between a node and some or all others. Clients reach every node.
func (a actor) partitionNetwork() injection {
	machine := a.pickMachine()
	directions := pickOne(a.random, "in", "out", "both", "both")
	var links []network.Link
	for _, other := range pickSubset(a.random, a.listOtherMachines(machine), pickOne(a.random, 0.5, 1)) {
		if directions != "in" {
			links = append(links, network.Link{From: machine.ID, To: other.ID})
		}
		if directions != "out" {
			links = append(links, network.Link{From: other.ID, To: machine.ID})
		}
	}
	return a.blockLinks(links)
}

func (a actor) blockLinks(links []network.Link) injection {
	return injection{description: fmt.Sprintf("block the links %v", links), heal: a.cluster.Network.Block(links...),
		isStall: true}
}

func (a actor) partitionFromStore(machine *cluster.Machine) injection {
	return injection{description: "partition " + machine.ID + " from the store", heal: machine.BlockStore(), isStall: true}
}

func (a actor) startStoreOutage() injection {
	return a.addStoreRule(emulator.Rule{Fault: pickOne(a.random, emulator.FaultUnavailable, emulator.FaultUnavailable,
		emulator.FaultTimeout)})
}

// keyPatterns select the kinds of objects. The empty one selects all.
var keyPatterns = []string{"", "/packs/", "/snapshots/", "/segments/", "/manifest", "witnesses/", "names/", "/index"}

func (a actor) addStoreFault() injection {
	rule := emulator.Rule{
		Fault:       pickOne(a.random, emulator.ListFaults()...),
		Probability: new(pickOne(a.random, 0.1, 0.5, 1, 1)),
		KeyContains: pickOne(a.random, keyPatterns...),
		Client:      pickOne(a.random, "", "", a.pickMachine().ID),
	}
	switch rule.Fault {
	case emulator.FaultUnavailable, emulator.FaultLostResponse:
		rule.Method = pickOne(a.random, "", "PUT")
	case emulator.FaultDelayedApply, emulator.FaultSlowStream:
		rule.DelayMilliseconds = pickOne(a.random, 200.0, 2000, 15000)
	case emulator.FaultCorruptRead:
		// A small object that arrives with the same wrong byte several times in a row is indistinguishable from a damaged one.
		rule.Probability = new(min(*rule.Probability, 0.2))
	case emulator.FaultStaleListing:
		rule.KeyContains = ""
	}
	return a.addStoreRule(rule)
}

func (a actor) tearUploads() injection {
	return a.addStoreRule(emulator.Rule{
		Fault:       pickOne(a.random, emulator.FaultPartial, emulator.FaultFalseSuccess),
		KeyContains: pickOne(a.random, "", "/manifest", "/index"),
	})
}

func (a actor) addStoreRule(rule emulator.Rule) injection {
	if rule.Fault == emulator.FaultTimeout {
		rule.DelayMilliseconds = 20_000
	}
	description := fmt.Sprintf("store fault %s method=%q key=%q client=%q delay_ms=%v", rule.Fault, rule.Method,
		rule.KeyContains, rule.Client, rule.DelayMilliseconds)
	if rule.Probability != nil {
		description += fmt.Sprintf(" probability=%v", *rule.Probability)
	}
	a.storeRules = append(a.storeRules, &rule)
	a.applyStoreRules()
	return injection{description: description, isStall: true, heal: func() {
		a.storeRules = slices.DeleteFunc(a.storeRules, func(other *emulator.Rule) bool { return other == &rule })
		a.applyStoreRules()
	}}
}

func (a actor) applyStoreRules() {
	rules := make([]emulator.Rule, len(a.storeRules))
	for index, rule := range a.storeRules {
		rules[index] = *rule
	}
	if err := a.cluster.Store.SetFaults(a.random.Int64(), rules...); err != nil {
		a.recorder.reportViolation("simulation_error", "%v", err)
	}
}

// changeSettings restarts a node with much shorter periods than the others have.
func (a actor) changeSettings() injection {
	machine, settings := a.pickMachine(), a.plan.settings
	settings.Retention, settings.GCGrace = pickOne(a.random, 4*time.Second, 15*time.Second), pickOne(a.random,
		time.Second, 5*time.Second)
	settings.CompactionInterval, settings.PackInterval = 2*time.Second, pickOne(a.random, 100*time.Millisecond, time.Second)
	machine.SetSettings(settings)
	machine.Stop(stopTimeout)
	description := fmt.Sprintf("restart %s with retention=%s gc_grace=%s pack_interval=%s", machine.ID,
		settings.Retention, settings.GCGrace, settings.PackInterval)
	return injection{description: description, heal: func() {
		machine.SetSettings(a.plan.settings)
		machine.Stop(stopTimeout)
	}}
}
