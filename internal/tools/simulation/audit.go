package simulation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/judge"
)

const (
	// closingDelay is the age from which every second must restore from the store alone.
	closingDelay = 10 * time.Second
	// publicationTimeout is twice the lag that 99% of commits stay under.
	publicationTimeout = 4 * time.Second
	// maxDenseTxids bounds the txids that the audit lists between two known ones. An accepted loss skips more.
	maxDenseTxids   = 200
	timeSampleCount = 6
)

// auditRecoveredCluster checks that time is closed while the nodes are idle, and after they have stopped cleanly.
func (a actor) auditRecoveredCluster() {
	// No loss is at stake now, so this must have no effect.
	a.newOperator().acceptLoss(pickOne(a.random, a.listMachines()...).ID)
	live := a.checkPublication()
	idleTime := a.clock.Now()
	time.Sleep(closingDelay + judge.ClockTolerance)
	a.restoreClosedTime(live, idleTime)
	a.checkForksDeleted(idleTime)
	stopTime := a.clock.Now().Add(-judge.ClockTolerance)
	var stops sync.WaitGroup
	for _, machine := range a.listMachines() {
		machine.KeepDown()
		delay := drawDuration(a.random, time.Second)
		stops.Go(func() {
			time.Sleep(delay)
			if !machine.Stop(stopTimeout) {
				a.recorder.reportViolation("stop_timeout", "healthy %s did not stop within %s", machine.ID, stopTimeout)
			}
		})
	}
	stops.Wait()
	a.restoreClosedTime(live, stopTime)
}

// checkPublication checks that each live tenant publishes a commit without a sync, and links its generations.
// It returns the calls with their statuses.
func (a actor) checkPublication() []*history.Call {
	var writes, statuses []*history.Call
	for _, name := range a.listNames() {
		switch status := a.newOperator().getStatus(name); {
		case status.Err == nil && staysLive(status.Status):
			writes = append(writes, a.newOperator().writeEntry(name, status.Tenant, false))
			a.checkParentLinks(name)
		case status.Err != nil && !isAbsent(status):
			a.recorder.reportViolation("tenant_unavailable", "in a recovered cluster: %s", status)
		}
	}
	time.Sleep(publicationTimeout)
	for _, write := range writes {
		status := a.newOperator().getStatus(write.Name)
		if write.Err != nil || status.Err != nil {
			a.recorder.reportViolation("tenant_unavailable", "in a recovered cluster: %s, then %s", write, status)
			continue
		}
		if status.Status.BackupTxid < write.State.Txid {
			a.recorder.reportViolation("publication_lag", "%s, then %s", write, status)
		}
		if past := a.newOperator().readPast(write.Name, chain.AtTxid(write.State.Txid)); past.Err != nil {
			a.recorder.reportViolation("tenant_unavailable", "in a recovered cluster: %s", past)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func staysLive(status *adminapi.TenantStatus) bool {
	return status.DeletedAt == nil && (status.ExpiresAt == nil || status.ExpiresAt.Sub(status.CreatedAt) > 24*time.Hour)
}

func (a actor) checkParentLinks(name string) {
	ctx, cancel := context.WithTimeout(a.lifetime, operatorCallTimeout)
	defer cancel()
	generations, err := a.cluster.NewClient(a.newOperator().machine, cluster.AdminToken).ListGenerations(ctx, name)
	if err != nil {
		a.recorder.reportViolation("tenant_unavailable", "in a recovered cluster: list the generations of %s: %v", name,
			err)
	}
	hasGap := slices.ContainsFunc(generations, func(generation adminapi.Generation) bool { return generation.Reason == manifest.ReasonAcceptedLoss })
	mayLackTarget := hasGap || len(a.recorder.cloneFaults().Damages) > 0
	for index := 1; index < len(generations); index++ {
		if generation := generations[index]; generation.Reason == manifest.ReasonRewind && generation.Superseded && !mayLackTarget {
			a.recorder.reportViolation("switch_without_snapshot", "generation %s of %s is superseded, although no object was damaged",
				generation.ID, name)
		}
		if !hasExpectedParent(generations[index], generations[:index]) {
			a.recorder.reportViolation("parent_link", "generation %s of %s has the parent %+v, but the list is %+v",
				generations[index].ID, name, generations[index].Parent, generations)
		}
	}
}

// hasExpectedParent reports whether generation names the last of earlier, at its own base txid. After an accepted loss
// it names the last surviving txid instead, and the generations that start above that txid must be superseded.
// A rewind names the last generation that starts by its target.
func hasExpectedParent(generation adminapi.Generation, earlier []adminapi.Generation) bool {
	parent := generation.Parent
	if parent == nil || parent.Txid > generation.BaseTxid ||
		(parent.Txid < generation.BaseTxid) != (generation.Reason == manifest.ReasonAcceptedLoss || generation.Reason == manifest.ReasonRewind) {
		return false
	}
	isRewind := generation.Reason == manifest.ReasonRewind
	if isRewind && earlier[0].BaseTxid > parent.Txid {
		return !generation.Superseded // Its target may expire only if it has a snapshot.
	}
	for index, candidate := range slices.Backward(earlier) {
		// A recovery inserts its generation after the links were made, and it may outlast the one that they name.
		if candidate.Reason == manifest.ReasonRecovery && candidate.ID != parent.Generation {
			if index == 0 {
				return true
			}
			continue
		}
		if candidate.BaseTxid <= parent.Txid {
			return candidate.ID == parent.Generation
		}
		if !candidate.Superseded && !isRewind {
			return false
		}
	}
	return false
}

func (a actor) restoreClosedTime(statuses []*history.Call, instant time.Time) {
	for _, last := range statuses {
		a.restoreFromStore(history.RestoreClosedTime, last.Status, chain.AtTime(chain.TimeOf(instant)), last)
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
		for _, point := range listOvertakenTimes(calls, status.ID, a.recorder.listCommitTimes(status.ID)) {
			a.restoreFromStore(history.RestoreTime, status, point, last)
		}
	}
}

// listOvertakenTimes returns the answered timestamps of the tenant id at or before which a later commit has its time.
func listOvertakenTimes(calls []*history.Call, id chain.TenantID, commitTimes []time.Time) (points []chain.Point) {
	for _, call := range calls {
		if call.Tenant != id || call.Point.Time == nil || call.State == nil || call.State.CommitTime.IsZero() {
			continue
		}
		if slices.ContainsFunc(commitTimes, func(commitTime time.Time) bool {
			return commitTime.After(call.State.CommitTime) && !commitTime.After(call.Point.Time.AsTime())
		}) {
			points = append(points, call.Point)
		}
	}
	return points
}

// listKnownTxids returns the txids of the tenant id that any call returned or listed, and those between them.
func listKnownTxids(calls []*history.Call, id chain.TenantID) []chain.Txid {
	known := map[chain.Txid]bool{}
	for _, call := range calls {
		if call.Tenant == id && call.State != nil {
			known[call.State.Txid] = true
		}
		if status := call.Status; status != nil && status.ID == id {
			for _, span := range append([]adminapi.Range{{FromTxid: status.BackupTxid, ToTxid: status.CommitTxid}},
				status.Restorable...) {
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
