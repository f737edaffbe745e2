package simulation

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

// One in databaseCheckPeriod changes of a tenant's files is preceded by checkDatabaseFiles.
const databaseCheckPeriod = 4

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
	if next := lastcopy.DecodeManifest(replace.Key, replace.NewContent); next != nil {
		r.countManifestChange(next)
		for _, held := range listHeldObjects(next) {
			r.heldKeys.Store(held.Key, nil)
		}
	}
	if replace.IsDelete {
		r.trace.Printf("store", "%s deletes %s", replace.Client, strings.TrimPrefix(replace.Key, cluster.KeyPrefix))
	}
}

func (r *run) beforeFileCall(machine *cluster.Machine, call memfs.Call) error {
	if !call.Operation.IsMutation() {
		return nil
	}
	if call.Operation == memfs.Remove && (strings.HasSuffix(call.Path, "/database.sqlite") ||
		strings.HasSuffix(call.Path, ".log")) {
		r.trace.Printf(machine.ID, "remove %s", call.Path)
	}
	if planned := r.nextSyncFailure.Load(); planned != nil && planned.machine == machine &&
		call.Operation == memfs.Sync && strings.Contains(call.Path, planned.pathPattern) {
		r.nextSyncFailure.Store(nil)
		r.trace.Printf("fault", "fail the fsync of %s on %s", call.Path, machine.ID)
		if planned.isFatal {
			time.AfterFunc(time.Nanosecond, machine.Kill)
		}
		return memfs.PartialSyncError{Seed: planned.seed}
	}
	if id, isTenantFile := parseTenantID(call.Path); isTenantFile && rand.IntN(databaseCheckPeriod) == 0 {
		r.checkDatabaseFiles(machine, cluster.DataDirectory+"/tenants/"+id.String(), rand.Uint64())
	}
	description := "file " + string(call.Operation) + " " + cmp.Or(call.NewPath, call.Path)
	if !r.schedule.handleEvent(event{machine, description}) {
		r.oracle.BeforeFileCall(machine.ID, call)
	}
	return nil
}

func (r *run) afterStoreRequest(machine *cluster.Machine, method, key string) {
	r.lastRequestTimes.Store(history.TrimCopySuffix(key), time.Now())
	if method == http.MethodPut && strings.Contains(key, "/segments/") {
		// A hedged upload may end after its writer has read the segment back.
		if _, isRepeated := r.uploadedSegments.LoadOrStore(key, nil); isRepeated {
			return
		}
	}
	r.schedule.handleEvent(event{machine, "after " + method + " " + key})
}
