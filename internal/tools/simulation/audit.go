package simulation

import (
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
)

const (
	// closingDelay is the age from which every second must restore from the store alone.
	closingDelay = 10 * time.Second
	// maxDenseTxids bounds the txids that the audit lists between two known ones. An accepted loss skips more.
	maxDenseTxids   = 200
	timeSampleCount = 6
)

// auditRecoveredCluster checks that time is closed while the nodes are idle, and after they have stopped cleanly.
func (a actor) auditRecoveredCluster() {
	idleTime := time.Now().Add(time.Second)
	time.Sleep(time.Second + closingDelay + judge.ClockTolerance)
	a.restoreClosedTime(idleTime)
	stopTime := time.Now().Add(-judge.ClockTolerance)
	var stops sync.WaitGroup
	for _, machine := range a.cluster.Machines {
		machine.KeepDown()
		delay := drawDuration(a.random, time.Second)
		stops.Go(func() {
			time.Sleep(delay)
			if !machine.Stop(stopTimeout) {
				a.recorder.reportViolation("stop_timeout", machine.ID+" did not stop in a healthy cluster within "+stopTimeout.String())
			}
		})
	}
	stops.Wait()
	a.restoreClosedTime(stopTime)
}

func (a actor) restoreClosedTime(instant time.Time) {
	for _, name := range a.listNames() {
		if last := a.recorder.findStatus(name); last != nil && last.Kind == history.Sync && last.Status.ID == a.readBinding(name) {
			a.restoreFromStore(history.RestoreClosedTime, last.Status, chain.AtTime(chain.TimeOf(instant)), last)
		}
	}
}

// auditStore restores every published txid and some times of every tenant, also of those whose name was reused.
func (a actor) auditStore() {
	calls := a.recorder.cloneHistory().Calls
	for _, last := range a.recorder.listStatuses() {
		status := last.Status
		isDeleted := false
		if current := a.readManifest(status.ID); current != nil {
			isDeleted = current.DeletedAt != 0
		}
		for _, txid := range listKnownTxids(calls, status.ID) {
			// A deletion publishes every commit.
			if txid <= status.BackupTxid || isDeleted {
				a.restoreFromStore(history.RestorePublished, status, chain.AtTxid(txid), last)
			}
		}
		for range timeSampleCount {
			a.restoreFromStore(history.RestoreTime, status, a.pickTime(status), last)
		}
	}
}

// listKnownTxids returns the txids of the tenant id that any call returned or listed, and those between them.
func listKnownTxids(calls []*history.Call, id chain.TenantID) []chain.Txid {
	known := map[chain.Txid]bool{}
	for _, call := range calls {
		if call.Tenant == id && call.State != nil {
			known[call.State.Txid] = true
		}
		if status := call.Status; status != nil && status.ID == id {
			for _, span := range append([]adminapi.Range{{FromTxid: status.BackupTxid, ToTxid: status.CommitTxid}}, status.Restorable...) {
				known[span.FromTxid], known[span.ToTxid] = true, true
			}
		}
	}
	var txids []chain.Txid
	for _, txid := range slices.Sorted(maps.Keys(known)) {
		if len(txids) > 0 && txid-txids[len(txids)-1] <= maxDenseTxids {
			for between := txids[len(txids)-1] + 1; between < txid; between++ {
				txids = append(txids, between)
			}
		}
		txids = append(txids, txid)
	}
	return txids
}
