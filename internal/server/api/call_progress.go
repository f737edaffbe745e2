package api

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
)

// This file tells a stopping node whether the calls that it awaits make progress, here or on the nodes that run them.

const (
	// awaitedByHeader has the id of the node that forwards a call, unless the call began during its stop.
	awaitedByHeader = "Bilberry-Awaited-By"
	// queryStallMethod returns the time since a call with the given awaitedByHeader made progress.
	queryStallMethod  peer.Method[string, time.Duration] = "query-stall"
	stallQueryTimeout                                    = 3 * time.Second
	// progressUnitBytes of a request or response count as progress, so that a client cannot delay a stop with single bytes.
	progressUnitBytes = 64 << 10
)

// progressTime is when any of a set of calls last made progress.
type progressTime struct{ latest atomic.Pointer[time.Time] }

func (p *progressTime) recordProgress() {
	if p.measureStall() >= time.Second { // Most calls then write no shared memory.
		p.latest.Store(new(time.Now()))
	}
}

func (p *progressTime) measureStall() time.Duration {
	if latest := p.latest.Load(); latest != nil {
		return time.Since(*latest)
	}
	return math.MaxInt64
}

// callProgress follows the calls that the stop of any node would await.
type callProgress struct {
	local progressTime
	// finiteCallCount is the number of awaited transfers to which clientPacedStopTimeout does not apply.
	finiteCallCount atomic.Int64
	// byEntryNode maps an awaitedByHeader to its *progressTime.
	byEntryNode sync.Map
	// targets maps the id of each node that has received an awaited call to its peer.Address.
	targets sync.Map
}

// trackWork returns a context whose work counts for this node if isAwaited, and for entryNode unless that is empty.
// It counts only until end, since background work may inherit the context's values.
func (p *callProgress) trackWork(ctx context.Context, isAwaited bool, entryNode string) (_ context.Context, end func()) {
	var remote *progressTime
	if entryNode != "" {
		value, _ := p.byEntryNode.LoadOrStore(entryNode, new(progressTime))
		remote, _ = value.(*progressTime)
	}
	var hasEnded atomic.Bool
	return progress.WithWorkFunc(ctx, func() {
		if hasEnded.Load() {
			return
		}
		if isAwaited {
			p.local.recordProgress()
		}
		if remote != nil {
			remote.recordProgress()
		}
	}), func() { hasEnded.Store(true) }
}

func (p *callProgress) answerStallQuery(_ context.Context, entryNode string) (time.Duration, error) {
	value, _ := p.byEntryNode.Load(entryNode)
	if remote, ok := value.(*progressTime); ok {
		return remote.measureStall(), nil
	}
	return math.MaxInt64, nil
}

// recordTransfer counts byteCount bytes of the request or response of c.
func (c *call) recordTransfer(byteCount int) {
	if total := c.transferredBytes.Add(int64(byteCount)); total%progressUnitBytes < int64(byteCount) {
		progress.RecordWork(c.getContext())
	}
}

// markAwaited makes target follow the progress of request for this node.
func (h *Handler) markAwaited(request *http.Request, target peer.Address) {
	request.Header.Set(awaitedByHeader, h.options.Config.NodeID)
	if known, _ := h.running.progress.targets.Load(target.Node); known != target {
		h.running.progress.targets.Store(target.Node, target)
	}
}

// measureStall returns the time since an awaited call made progress. An unreachable node, or an earlier release, reports none.
func (h *Handler) measureStall(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, stallQueryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	shortest := time.Duration(math.MaxInt64)
	for _, value := range h.running.progress.targets.Range {
		target, _ := value.(peer.Address)
		queries.Go(func() {
			if duration, err := cluster.CallAddress(ctx, h.options.Membership, target, queryStallMethod, h.options.Config.NodeID); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				shortest = min(shortest, duration)
			}
		})
	}
	queries.Wait()
	return min(shortest, h.running.progress.local.measureStall())
}
