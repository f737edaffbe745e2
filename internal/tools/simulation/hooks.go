package simulation

import (
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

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
	if call.Operation == memfs.Remove && (strings.HasSuffix(call.Path, "/database.sqlite") ||
		strings.HasSuffix(call.Path, ".log")) {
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

func (r *run) afterStoreRequest(machine *cluster.Machine, method, key string) {
	r.lastRequestTimes.Store(history.TrimCopySuffix(key), time.Now())
	r.schedule.handleEvent(event{machine, "after " + method + " " + key})
}
