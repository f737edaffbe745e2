package simulation

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/invariant"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
	"bilberry.dev/bilberry/internal/tools/simulation/replay"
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
	clock     *cluster.TrueClock
	plan      plan
	trace     *trace.Trace
	recorder  *recorder
	cluster   *cluster.Cluster
	schedule  *schedule
	oracle    *lastcopy.Oracle
	versions  recordVersions
	monitor   *invariant.Monitor
	faultState
	// purgeRandom is nil unless the seed purges tenants. completedPurges is set before the final audits.
	purgeRandom     *rand.Rand
	completedPurges []chain.TenantID
	// purgeCalls maps each purge that has begun and was not refused to its tenant id.
	purgeCalls sync.Map

	// tokens maps a tenant id to its token, and ledgers a database checksum to its *ledger.Ledger.
	tokens, ledgers sync.Map
	// manifests maps a tenant id to the last *manifest.Manifest that replaced another.
	manifests sync.Map
	// claims maps the id of each claimed tenant, as text, to the manifest of its last claim.
	claims sync.Map
	// heldKeys has the objects that have outlived their generation for the sake of a fork.
	heldKeys sync.Map
	// uploadedSegments has the key of each segment for which a PUT has ended.
	uploadedSegments sync.Map
	// lastRequestTimes maps the key of a record to the time of the last request for it.
	lastRequestTimes sync.Map
	// recordStates maps the key of a record copy to its last state, and transitions to one that no event has named yet.
	recordStates, transitions sync.Map
	staleListingCount         atomic.Int64
	bulkWriteCount            atomic.Int64
	isDraining                atomic.Bool
	nextSyncFailure           atomic.Pointer[syncFailure]
}

// faultState belongs to the goroutine that runs the schedule.
type faultState struct {
	diskState diskState
	// damagedMachine has a log with a flipped byte, which may stay unnoticed through a recovery.
	damagedMachine *cluster.Machine
	images         map[*cluster.Machine][]diskImage
	rollbacks      []recordRollback
	storeRules     []*emulator.Rule
	lostRecords    []lostRecord
	// lostMachine never returns.
	lostMachine   *cluster.Machine
	hasWrongClock bool
}

// Run simulates seed and writes its trace to output. It must be called in a testing/synctest bubble,
// and once per process, because it replaces the default logger and libraries keep channels of the bubble.
func Run(ctx context.Context, seed uint64, output io.Writer) Result {
	random, events, clock := rand.New(rand.NewPCG(seed, seed)), trace.New(output), &cluster.TrueClock{}
	events.Clock = clock.Now
	r := &run{
		lifetime: ctx, startTime: clock.Now(), clock: clock, plan: drawPlan(random), trace: events,
		recorder: newRecorder(events, clock), schedule: &schedule{trace: events},
		purgeRandom: newPurgeRandom(seed),
		versions:    recordVersions{contents: map[string][][]byte{}},
		faultState:  faultState{images: map[*cluster.Machine][]diskImage{}},
	}
	slog.SetDefault(events.NewLogger(r.checkLogRecord, r.countLogRecord))
	events.Printf("plan", "seed=%d %s", seed, r.plan)
	r.oracle, r.monitor = r.newOracle(), r.newMonitor()
	var err error
	r.cluster, err = cluster.Start(ctx, cluster.Options{
		Seed: seed, NodeCount: r.plan.nodeCount, Settings: r.plan.settings, Trace: events, Clock: clock,
		StoreHooks:        emulator.Hooks{OnRequest: r.beforeStoreRequest, BeforeReplace: r.beforeReplace},
		BeforeFileCall:    r.beforeFileCall,
		AfterStoreRequest: r.afterStoreRequest,
		OnProcessChange:   r.recordProcessChange,
		MaxWastedLogBytes: r.plan.maxWastedLogBytes,
	})
	if err != nil {
		r.recorder.reportViolation("simulation_error", "%v", err)
		return r.recorder.getResult()
	}
	for _, machine := range r.cluster.Machines {
		machine.SetMaxSyncDuration(r.plan.maxSyncDuration)
	}
	rounds, endRounds := context.WithCancel(ctx)
	go r.announceStalls(rounds)
	mirrored := r.startMirror(seed)
	isStopped := actor{r, random}.runRounds()
	if mirrored != nil {
		mirrored.finishRun(isStopped)
	}
	endRounds()
	if !r.cluster.Close(exitTimeout) {
		r.recorder.reportViolation("goroutine_leak", "a killed node did not return from node.Run")
	}
	for _, violation := range judge.New(r.recorder.cloneHistory()).FindViolations() {
		r.recorder.reportViolation(violation.Kind, "%s", violation.Detail)
	}
	time.Sleep(exitTimeout)
	if stacks := listOtherGoroutines(); len(stacks) > 0 {
		r.recorder.reportViolation("goroutine_leak", "%d goroutines remain:\n%s", len(stacks), strings.Join(stacks, "\n\n"))
	}
	events.Printf("plan", "end after %d scheduling decisions", replay.CountDecisions())
	return r.recorder.getResult()
}

// listOtherGoroutines returns the stacks of the bubble's goroutines, except those of the caller and of package testing.
func listOtherGoroutines() []string {
	buffer := make([]byte, 4<<20)
	stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")[1:]
	return slices.DeleteFunc(stacks, func(stack string) bool {
		header, _, _ := strings.Cut(stack, "\n")
		return !strings.Contains(header, "synctest bubble") || strings.Contains(stack, "synctest.Test") ||
			strings.Contains(stack, "synctest.testingSynctestTest")
	})
}
