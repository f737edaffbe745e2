package repair

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxHistoryRequestCount bounds the memory and store traffic of a tenant's running HistoryRequests.
const maxHistoryRequestCount = 3

// AllTxids selects the whole history.
var AllTxids = chain.Range{ToTxid: math.MaxUint64}

// HistoryRequest is one check of the history for all clients that have asked before its start. It continues without them.
type HistoryRequest struct {
	txids chain.Range
	// isDelayed is set while the request waits ScanDelay for further clients.
	isDelayed bool
	// done is closed once the remaining fields are set.
	done      chan struct{}
	startedAt chain.Time
	// end is where the latest path, which the request does not read, started then.
	end      manifest.HistoryPosition
	findings verify.Findings
	err      error
}

type historyRequests struct {
	mutex        sync.Mutex
	runningCount int
	// queued is nil unless a request waits for its start.
	queued *HistoryRequest
}

func (r *historyRequests) countRunning() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.runningCount
}

// RequestCheck returns a check of at least txids that starts after the call.
func (h *HistoryChecker) RequestCheck(txids chain.Range) (request *HistoryRequest) {
	h.updateRequests(func(r *historyRequests) {
		if request = r.queued; request == nil {
			request = &HistoryRequest{txids: txids, isDelayed: true, done: make(chan struct{}), findings: verify.Findings{}}
			if r.queued = request; r.runningCount > 0 {
				time.AfterFunc(ScanDelay, func() { h.updateRequests(func(*historyRequests) { request.isDelayed = false }) })
			}
		}
		request.txids.FromTxid, request.txids.ToTxid = min(request.txids.FromTxid, txids.FromTxid), max(request.txids.ToTxid, txids.ToTxid)
	})
	return request
}

// updateRequests applies change, and starts the queued request if it may run.
func (h *HistoryChecker) updateRequests(change func(*historyRequests)) {
	r := &h.requests
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r)
	request := r.queued
	if request == nil || r.runningCount == maxHistoryRequestCount || (request.isDelayed && r.runningCount > 0) {
		return
	}
	r.queued = nil
	r.runningCount++
	request.startedAt, request.end = h.Verifier.Tenant.Clock.Now(), h.Verifier.Committer.Manifest().FindHistoryEnd()
	h.Tasks.Go(func(ctx context.Context) {
		request.err = h.checkRange(scheduler.WithClass(ctx, scheduler.Explicit), request.end, request.txids, request.findings)
		close(request.done)
		h.updateRequests(func(r *historyRequests) { r.runningCount-- })
		h.Verifier.Tracker.WakePlanner()
	})
}

// waitForFindings adds the findings of r to all, once it has ended.
func (r *HistoryRequest) waitForFindings(ctx context.Context, all verify.Findings) error {
	select {
	case <-r.done:
		maps.Copy(all, r.findings)
		return r.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isCompleteScrub reports whether r, which may be nil, has already read the whole history before end.
func (r *HistoryRequest) isCompleteScrub(end manifest.HistoryPosition) bool {
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return r.err == nil && r.txids == AllTxids && r.end == end
	default:
		return false
	}
}

// CompleteCheck adds the findings of request, the result of RequestCheck for txids, to those of
// latest, which has started after that call. It returns once all known damage to the history is resolved.
func (h *HistoryChecker) CompleteCheck(ctx context.Context, request *HistoryRequest, txids chain.Range, latest Check) error {
	v, all := h.Verifier, latest.Findings
	if err := request.waitForFindings(ctx, all); err != nil {
		return err
	}
	var remaining *chain.Range
	if latest.HistoryEnd != request.end {
		// A snapshot between the two starts has left generations to neither.
		remaining = &chain.Range{FromTxid: max(txids.FromTxid, request.end.Txid), ToTxid: txids.ToTxid}
	} else if txids.FromTxid >= request.end.Txid && v.Committer.Manifest().IsSnapshotDamaged(request.end.Generation) {
		remaining = &txids // They now restore through earlier generations.
	}
	if remaining != nil && remaining.FromTxid <= remaining.ToTxid {
		if err := h.checkRange(ctx, latest.HistoryEnd, *remaining, all); err != nil {
			return err
		}
	}
	if txids != AllTxids {
		if err := h.checkRewindTargets(ctx, txids, all); err != nil {
			return err
		}
	}
	if err := v.Tracker.ConfirmReports(ctx); err != nil {
		return err
	}
	if err := h.CheckKeys(ctx, v.Tracker.listHistoryKeys(), all); err != nil {
		return err
	}
	if txids != AllTxids {
		if len(all) > 0 {
			h.StartScrub()
		}
		return nil
	}
	if v.Committer.Manifest().Verification.ScrubbedAt >= request.startedAt {
		return nil
	}
	v.Progress.completeScrub(request.startedAt)
	return v.recordVerification(ctx, 0)
}
