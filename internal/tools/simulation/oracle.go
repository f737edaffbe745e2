package simulation

import (
	"context"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

// point is one txid of one tenant.
type point struct {
	tenant chain.TenantID
	txid   chain.Txid
}

func (r *run) newOracle() *lastcopy.Oracle {
	return lastcopy.New(lastcopy.Options{
		KeyPrefix:  cluster.KeyPrefix,
		CloneStore: func() *memstore.Store { return r.cluster.CloneStore() },
		Disks: func() map[string]*memfs.Disk {
			disks := map[string]*memfs.Disk{}
			for _, machine := range r.cluster.Machines {
				disks[machine.ID] = machine.Disk
			}
			return disks
		},
		IsRetained: func(tenant chain.TenantID, txid chain.Txid) bool {
			return !r.mayBePurged(tenant) && r.recorder.isRetained(tenant, txid)
		},
		Report: func(violation lastcopy.Violation) {
			r.recorder.reportViolation("last_copy_"+string(violation.Kind), "%s", violation.Detail)
		},
	})
}

// announceStalls tells the oracle, until ctx ends, whenever a fault may delay a node between a check and its action.
func (r *run) announceStalls(ctx context.Context) {
	const interval = time.Second
	for contextutil.Sleep(ctx, interval) {
		if r.schedule.hasStall() {
			r.oracle.ExtendEvidence(interval)
		}
	}
}

// notePoints records the point that call shows to be the latest of a live tenant. The caller holds the mutex.
func (r *recorder) notePoints(call *history.Call) {
	switch {
	case call.Status != nil && call.Status.DeletedAt == nil:
		// A status has the last durable txid, which a commit of any age may be about to replace.
		selected := point{call.Status.ID, call.Status.CommitTxid}
		currentTime := r.findEarlierCurrentTime(selected)
		if call.Kind == history.Create || call.Kind == history.Import || call.Kind == history.Fork ||
			call.Kind == history.Restore && call.Status.CommitTxid > call.UndoTxid {
			currentTime = call.Start
		}
		if _, isKnown := r.currentTimes[selected]; !isKnown {
			r.currentTimes[selected] = currentTime
		}
	case call.State != nil && (call.Kind == history.Write || call.Kind == history.Read):
		r.currentTimes[point{call.Tenant, call.State.Txid}] = call.Start
	}
}

// findEarlierCurrentTime returns the last time at which a txid below selected was the latest, so selected was not replaced yet.
func (r *recorder) findEarlierCurrentTime(selected point) time.Time {
	latest := r.startTime
	for other, currentTime := range r.currentTimes {
		if other.tenant == selected.tenant && other.txid < selected.txid && currentTime.After(latest) {
			latest = currentTime
		}
	}
	return latest
}

// isRetained reports whether a client saw the point as the latest one within the shortest retention of any tenant.
func (r *recorder) isRetained(tenant chain.TenantID, txid chain.Txid) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	currentTime, found := r.currentTimes[point{tenant, txid}]
	age := r.clock.Now().Sub(currentTime)
	return found && age+judge.ClockTolerance < slices.Min(slices.Collect(maps.Values(r.history.Retentions)))
}
