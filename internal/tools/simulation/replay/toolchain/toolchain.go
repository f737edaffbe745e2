// Package toolchain holds the edits of the standard library that package replay needs.
// They are anchored in the source of Go 1.26, and fail on a release that has changed an anchor.
package toolchain

import (
	"context"
	_ "embed" // for the added source files
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/tools/overlay"
)

var (
	//go:embed scheduler.go.txt
	schedulerSource string
	//go:embed map_hash.go.txt
	mapHashSource string
)

// BuildOverlay returns the edited standard library of the go command in PATH.
func BuildOverlay(ctx context.Context) (overlay.Overlay, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("go env GOROOT: %w", err)
	}
	sourceDirectory := filepath.Join(strings.TrimSpace(string(output)), "src")
	files := overlay.Overlay{
		filepath.Join(sourceDirectory, "runtime/replay.go"):               schedulerSource,
		filepath.Join(sourceDirectory, "internal/runtime/maps/replay.go"): mapHashSource,
	}
	files[filepath.Join(sourceDirectory, "internal/sync/replay.go")] =
		strings.Replace(mapHashSource, "package maps", "package sync", 1)
	edits := slices.Concat(listSchedulerEdits(), listRandomnessEdits(), listMapEdits(), listLockEdits())
	if err := files.Apply(sourceDirectory, edits...); err != nil {
		return nil, fmt.Errorf("exact replay does not support this Go release: %w", err)
	}
	return files, nil
}

func replace(file, anchor, replacement string) overlay.Edit {
	return overlay.Edit{File: file, Anchor: anchor, Replacement: replacement}
}

// insertAfter adds no line break, so tracebacks keep the line numbers of the installed source.
func insertAfter(file, anchor, code string) overlay.Edit { return replace(file, anchor, anchor+code) }

func listSchedulerEdits() []overlay.Edit {
	const file = "runtime/proc.go"
	const parkEnd = "if bubble != nil {\n\t\tbubble.decActive()\n\t}\n\n\tschedule()"
	const requeueCondition = "if preempted && sched.gcwaiting.Load() {"
	return []overlay.Edit{
		insertAfter(file, "func runqput(pp *p, gp *g, next bool) {", "if replay.tryEnqueue(gp) { return };"),
		// Goroutines outside the bubble come first, or a busy bubble would starve them.
		replace(file, "// global runq\n",
			"if sched.runq.empty() { if next := replay.activateNext(); next != nil { return next, false, false } }\n"),
		replace(file, parkEnd, "replay.recordPark(gp);"+parkEnd),
		insertAfter(file, "func goexit0(gp *g) {", "replay.deactivate(gp);"),
		replace(file, requeueCondition,
			"if !preempted && replay.deactivate(gp) { replay.tryEnqueue(gp) } else "+requeueCondition),
		// The allocator yields here when a preemption is pending, which depends on real time.
		insertAfter(file, "func goschedguarded_m(gp *g) {\n\tif !canPreemptM(gp.m)", "|| replay.active.ptr() == gp"),
		insertAfter("runtime/coro.go", "setGNoWB(&mp.curg, gnext)",
			"; if replay.controls(gnext) { replay.active.set(gnext) }"),
	}
}

func listRandomnessEdits() []overlay.Edit {
	return []overlay.Edit{
		replace("runtime/select.go", "cheaprandn(uint32(norder + 1))", "replayRand() % uint64(norder+1)"),
		// A select visits its channels in the order of their addresses, and each timer that it adds to the heap draws a value.
		replace("runtime/select.go", "if c.timer != nil {\n\t\t\tblockTimerChan(c)",
			"}; for _, index := range pollorder { if c := scases[index].c; c.timer != nil {\n\t\t\tblockTimerChan(c)"),
		replace("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(replayRand())"),
		// A pending stack scan leaves stopped timers in the heap, and only a timer that is added again draws a value.
		insertAfter("runtime/time.go", "if gp.preemptStop", "&& !replay.controls(gp)"),
		replace("math/rand/rand.go", " runtime.rand\n", " runtime.replayRand\n"),
		replace("math/rand/v2/rand.go", " runtime.rand\n", " runtime.replayRand\n"),
		// Map seeds and iteration offsets draw nothing, so a cache that the collector empties changes no schedule.
		insertAfter("runtime/rand.go", "\nfunc rand() uint64 {", "if replay.controls(getg()) { return replay.peek() };"),
	}
}

func listMapEdits() []overlay.Edit {
	const directory = "internal/runtime/maps/"
	edits := []overlay.Edit{
		{File: "runtime/alg.go", Anchor: "bootstrapRand()", Replacement: "replayScramble(uint64(i))", IsRepeated: true},
		replace("internal/sync/hashtriemap.go", "ht.keyHash = mapType.Hasher",
			"ht.keyHash = func(key unsafe.Pointer, _ uintptr) uintptr { return hashRepeatably(mapType, key, 0) }"),
		// A full table of colliding keys would be split without end.
		replace(directory+"table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 1 << 13"),
	}
	for _, name := range []string{"map", "table", "runtime", "runtime_fast32", "runtime_fast64", "runtime_faststr"} {
		edits = append(edits, overlay.Edit{
			File: directory + name + ".go", Anchor: "typ.Hasher(", Replacement: "hashRepeatably(typ, ", IsRepeated: true,
		})
	}
	return edits
}

func listLockEdits() []overlay.Edit {
	const yield, importRuntime = "runtime.YieldBeforeLock();", `"runtime";`
	return []overlay.Edit{
		insertAfter("sync/mutex.go", "import (", importRuntime),
		insertAfter("sync/mutex.go", "func (m *Mutex) Lock() {", yield),
		insertAfter("sync/rwmutex.go", "import (", importRuntime),
		insertAfter("sync/rwmutex.go", "func (rw *RWMutex) RLock() {", yield),
		// A mutex changes its handoff order after a wait of 1 ms, which must be simulated time.
		insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {",
			"if gp := getg(); replay.controls(gp) { return gp.bubble.now };"),
		// Time passes while goroutines wait for a mutex, so its holder may make a slow file call.
		insertAfter("runtime/runtime2.go", "return isIdleInSynctest[w]", "|| w.isMutexWait()"),
		// Otherwise the collector decides whether a pool calls New.
		replace("sync/pool.go", "runtime_registerPoolCleanup(poolCleanup)", ""),
	}
}
