package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/invariant"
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
		if request.Method == http.MethodGet && (strings.Contains(key, "/segments/") || strings.Contains(key, "/snapshots/")) {
			r.monitor.RecordRead(identifyProcess(machine), key)
		}
		if request.Fault == emulator.FaultStaleListing {
			r.staleListingCount.Add(1)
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
	key := strings.TrimPrefix(replace.Key, cluster.KeyPrefix)
	if next := lastcopy.DecodeIndex(key, replace.NewContent); next != nil {
		r.monitor.BeforeIndexWrite(parseStreamID(key), next)
		r.recordTransition(key, next.Epoch, next.State.String())
	}
	if next := lastcopy.DecodeManifest(replace.Key, replace.NewContent); next != nil {
		r.monitor.BeforeManifestWrite(replace.Client, next)
		r.recordTransition(key, next.Owner.Epoch, "owned")
		r.countManifestChange(next)
		for _, held := range listHeldObjects(next) {
			r.heldKeys.Store(held.Key, nil)
		}
	}
	if replace.IsDelete {
		r.trace.Printf("store", "%s deletes %s", replace.Client, key)
		r.monitor.BeforeObjectDeletion(replace.Client, key)
	}
}

// recordTransition lets the event that ends the write of the record copy at key name its state, if that is new.
func (r *run) recordTransition(key string, epoch uint64, state string) {
	current := fmt.Sprint(epoch, state)
	if previous, _ := r.recordStates.Swap(key, current); previous != current && (previous != nil || epoch > 1) {
		r.transitions.Store(key, state)
	}
}

// inspectPack reads only the packs of an epoch whose recovery has begun, since no other has a seal.
func (r *run) inspectPack(key string) {
	id := parseStreamID(key)
	slot, _ := pack.ParseKey(id, key)
	state, isKnown := r.recordStates.Load(pack.IndexKey(id) + ".1")
	if !isKnown || state == fmt.Sprint(slot.Epoch, pack.StateOpen.String()) {
		return
	}
	object, _ := r.cluster.CloneStore().Get(r.lifetime, key)
	if stored, err := pack.Decode(object.Data); err == nil {
		r.monitor.RecordPack(stored)
	}
}

func identifyProcess(machine *cluster.Machine) invariant.Process {
	return invariant.Process{Node: machine.ID, Number: machine.GetProcessNumber()}
}

func (r *run) newMonitor() *invariant.Monitor {
	return invariant.New(invariant.Options{
		DataDirectory: cluster.DataDirectory,
		GetDisk:       func(node string) *memfs.Disk { return r.cluster.FindMachine(node).Disk },
		GetFaults:     r.recorder.cloneFaults,
		Report: func(violation history.Violation) {
			r.recorder.reportViolation(violation.Kind, "%s", violation.Detail)
		},
	})
}

func (r *run) beforeFileCall(machine *cluster.Machine, call memfs.Call) error {
	if !call.Operation.IsMutation() {
		return nil
	}
	if call.Operation == memfs.Remove && (strings.HasSuffix(call.Path, "/database.sqlite") ||
		strings.HasSuffix(call.Path, ".log")) {
		r.trace.Printf(machine.ID, "remove %s", call.Path)
	}
	if call.Operation == memfs.Rename && strings.Contains(call.NewPath, ".relocated-") {
		r.recorder.addCount("log.relocated")
	}
	if planned := r.nextSyncFailure.Load(); planned != nil && planned.machine == machine &&
		call.Operation == memfs.Sync && strings.Contains(call.Path, planned.pathPattern) {
		r.nextSyncFailure.Store(nil)
		r.monitor.RecordFailedSync(machine.ID, call.Path)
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
	// A trigger may have killed the process, whose call then fails.
	if process := identifyProcess(machine); process.Number != 0 {
		r.monitor.BeforeFileCall(process, call)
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
	description := "after " + method + " " + key
	if method == http.MethodPut && strings.HasSuffix(key, ".1") {
		r.saveVersion(history.TrimCopySuffix(key))
	}
	if method == http.MethodPut && strings.Contains(key, "/packs/") {
		r.inspectPack(key)
	}
	if method == http.MethodPut {
		if state, isNew := r.transitions.LoadAndDelete(key); isNew {
			description += " " + state.(string)
		}
	}
	r.schedule.handleEvent(event{machine, description})
}
