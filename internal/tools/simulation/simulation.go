// Package simulation runs whole nodes under simulated time, with a seeded mix of every operation
// and every fault, and checks the promises. docs/simulation.md describes it.
package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

const (
	maxViolationsPerKind = 3
	// exitTimeout is how long the goroutines of a killed node may take to end.
	exitTimeout = 10 * time.Minute
)

// Result is the outcome of one seed.
type Result struct {
	Violations []history.Violation `json:"violations"`
	// Counts shows what the run covered: calls by kind and outcome, faults by kind, and compared files.
	Counts map[string]int `json:"counts"`
}

// run is the state of one seed.
type run struct {
	lifetime  context.Context
	startTime time.Time
	plan      plan
	trace     *trace.Trace
	recorder  *recorder
	cluster   *cluster.Cluster
	schedule  *schedule
	oracle    *lastcopy.Oracle
	faultState

	// tokens maps a tenant id to its token, and ledgers a database checksum to its *ledger.Ledger.
	tokens, ledgers sync.Map
	// lastRequestTimes maps the key of a record to the time of the last request for it.
	lastRequestTimes sync.Map
	bulkWriteCount   atomic.Int64
	isDraining       atomic.Bool
	// failingDisk is the machine whose next fsync fails.
	failingDisk atomic.Pointer[cluster.Machine]
}

// faultState belongs to the goroutine that runs the schedule.
type faultState struct {
	diskState diskState
	// damagedMachine has a log with a flipped byte or a failed fsync, which may stay unnoticed through a recovery.
	damagedMachine *cluster.Machine
	images         map[*cluster.Machine][]diskImage
	storeRules     []*emulator.Rule
	lostRecords    []lostRecord
	// destroyedMachine never returns.
	destroyedMachine *cluster.Machine
	hasWrongClock    bool
}

// Run simulates seed and writes its trace to output. It must be called in a testing/synctest bubble,
// and once per process, because it replaces the default logger and libraries keep channels of the bubble.
func Run(ctx context.Context, seed uint64, output io.Writer) Result {
	random, events := rand.New(rand.NewPCG(seed, seed)), trace.New(output)
	slog.SetDefault(events.NewLogger())
	r := &run{
		lifetime: ctx, startTime: time.Now(), plan: drawPlan(random), trace: events, recorder: newRecorder(events),
		schedule: &schedule{trace: events}, faultState: faultState{images: map[*cluster.Machine][]diskImage{}},
	}
	events.Printf("plan", "seed=%d %s", seed, r.plan)
	r.oracle = r.newOracle()
	var err error
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Seed: seed, NodeCount: r.plan.nodeCount, Settings: r.plan.settings, Trace: events,
		StoreHooks:     emulator.Hooks{OnRequest: r.beforeStoreRequest, BeforeReplace: r.beforeReplace},
		BeforeFileCall: r.beforeFileCall,
		AfterStoreRequest: func(machine *cluster.Machine, method, key string) {
			r.lastRequestTimes.Store(history.TrimCopySuffix(key), time.Now())
			r.schedule.handleEvent(event{machine, "after " + method + " " + key})
		},
	})
	if err != nil {
		r.recorder.reportViolation("simulation_error", err.Error())
		return r.recorder.getResult()
	}
	rounds, endRounds := context.WithCancel(ctx)
	go r.announceStalls(rounds)
	actor{r, random}.runRounds()
	endRounds()
	if !r.cluster.Close(exitTimeout) {
		r.recorder.reportViolation("goroutine_leak", "a killed node did not return from node.Run")
	}
	for _, violation := range judge.New(r.recorder.cloneHistory()).FindViolations() {
		r.recorder.reportViolation(violation.Kind, violation.Detail)
	}
	time.Sleep(exitTimeout)
	if stacks := listOtherGoroutines(); len(stacks) > 0 {
		r.recorder.reportViolation("goroutine_leak", fmt.Sprintf("%d goroutines remain:\n%s", len(stacks), strings.Join(stacks, "\n\n")))
	}
	return r.recorder.getResult()
}

// runRounds alternates faults under load with recovery, and ends with an audit.
func (a actor) runRounds() {
	isRecovered := a.waitUntilRecovered(false) && a.createFirstTenants()
	for round := 1; isRecovered && round <= a.plan.roundCount; round++ {
		a.trace.Printf("plan", "round %d", round)
		stopWorkload := a.startWorkload()
		time.Sleep(drawDuration(a.random, 8*time.Second))
		a.runFaults()
		stopWorkload()
		// Without a verification, damage stays undetected into the next round.
		isRecovered = a.waitUntilRecovered(round == a.plan.roundCount || a.random.IntN(3) == 0)
	}
	if isRecovered && a.plan.destroysMachine && a.damagedMachine == nil {
		isRecovered = a.destroyMachine()
	}
	if isRecovered {
		a.auditRecoveredCluster()
	}
	a.auditStore()
}

// destroyMachine removes a machine of a healthy cluster for good, and reports whether the others recovered.
func (a actor) destroyMachine() bool {
	// This prevents drains. Each ends with a restart, after which a log waits for all of its copies.
	a.isDraining.Store(true)
	stopWorkload := a.startWorkload()
	time.Sleep(drawDuration(a.random, 3*time.Second))
	a.destroyedMachine = a.pickMachine()
	a.recorder.addCount("fault.destroy_machine")
	a.trace.Printf("fault", "%s for good", a.crashAndDamageDisk(a.destroyedMachine, eraseFiles(a.destroyedMachine)).description)
	time.Sleep(drawDuration(a.random, 10*time.Second))
	stopWorkload()
	return a.waitUntilRecovered(true)
}

func (a actor) createFirstTenants() bool {
	for _, name := range a.plan.names {
		var call *history.Call
		if a.random.IntN(2) == 0 {
			call = a.newOperator().importTenant(name)
		} else {
			call = a.newOperator().createTenant(name, a.drawCreateRequest())
		}
		if call.Err != nil {
			a.recorder.reportViolation("tenant_unavailable", "before any fault: "+call.String())
			return false
		}
	}
	return true
}

// listNames returns the names of the plan, and those that have a binding or have had a status.
func (r *run) listNames() []string {
	names := slices.Clone(r.plan.names)
	for _, key := range r.cluster.CloneStore().Keys() {
		if rest, isBinding := strings.CutPrefix(key, "names/"); isBinding {
			names = append(names, strings.Split(rest, "/")[0])
		}
	}
	for _, last := range r.recorder.listStatuses() {
		names = append(names, last.Status.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *run) beforeStoreRequest(request emulator.RequestEvent) {
	machine := r.cluster.FindMachine(request.Client)
	if machine == nil {
		return
	}
	for _, bucketKey := range request.Keys {
		key := strings.TrimPrefix(bucketKey, cluster.KeyPrefix)
		if history.IsRecordCopy(key) {
			r.lastRequestTimes.Store(history.TrimCopySuffix(key), time.Now())
		}
		if id, isTenantKey := parseTenantID(key); isTenantKey && request.Method == http.MethodPut {
			r.recordRetention(id, machine.GetSettings().Retention)
		}
		if request.Fault != "" && request.Fault != emulator.FaultUnavailable {
			r.trace.Printf("store", "inject %s into %s %s of %s", request.Fault, request.Method, key, request.Client)
		}
		r.schedule.handleEvent(event{machine, "before " + request.Method + " " + key})
	}
}

// recordRetention keeps the setting of the first node that writes an object of the tenant id.
func (r *run) recordRetention(id chain.TenantID, retention time.Duration) {
	r.recorder.changeHistory(func(h *history.History) {
		if _, isKnown := h.Retentions[id]; !isKnown {
			h.Retentions[id] = retention
		}
	})
}

func (r *run) beforeReplace(replace emulator.ReplaceEvent) {
	r.oracle.BeforeReplace(replace)
	if replace.IsDelete {
		r.trace.Printf("store", "%s deletes %s", replace.Client, strings.TrimPrefix(replace.Key, cluster.KeyPrefix))
	}
}

func (r *run) beforeFileCall(machine *cluster.Machine, call memfs.Call) error {
	// File calls take no simulated time, so only this lets other goroutines run in between.
	if rand.IntN(4) == 0 {
		runtime.Gosched()
	}
	if !call.Operation.IsMutation() {
		return nil
	}
	if call.Operation == memfs.Remove && (strings.HasSuffix(call.Path, "/database.sqlite") || strings.HasSuffix(call.Path, ".log")) {
		r.trace.Printf(machine.ID, "remove %s", call.Path)
	}
	if call.Operation == memfs.Sync && r.failingDisk.CompareAndSwap(machine, nil) {
		r.trace.Printf("fault", "fail the fsync of %s on %s", call.Path, machine.ID)
		r.oracle.BeforeDiskDamage(machine.ID)
		return syscall.EIO
	}
	if !r.schedule.handleEvent(event{machine, "file " + string(call.Operation) + " " + call.Path}) {
		r.oracle.BeforeFileCall(machine.ID, call)
	}
	return nil
}

// listOtherGoroutines returns the stacks of the bubble's goroutines, except those of the caller and of package testing.
func listOtherGoroutines() []string {
	buffer := make([]byte, 4<<20)
	stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")[1:]
	return slices.DeleteFunc(stacks, func(stack string) bool {
		header, _, _ := strings.Cut(stack, "\n")
		return !strings.Contains(header, "synctest bubble") || strings.Contains(stack, "synctest.Test") || strings.Contains(stack, "synctest.testingSynctestTest")
	})
}
