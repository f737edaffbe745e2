package cluster

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

// epochState is what the store shows of a node's newest stream.
type epochState struct {
	stream   chain.StreamID
	epoch    uint64
	isSealed bool
}

// supervision is what a node remembers of a successor that has not served in consecutive rounds.
type supervision struct {
	// state has been unchanged for roundCount rounds. A restart that succeeded in between changes it.
	state      epochState
	roundCount int
	// silentRoundCount is the number of consecutive rounds in which the node has not answered.
	silentRoundCount int
	// isDone is set once the stream of state is abandoned and adopted.
	isDone bool
}

// isOverdue reports whether the node has had its time to restart. One that answers gets longer.
func (s *supervision) isOverdue() bool {
	return s.roundCount > maxRestartTimeouts || min(s.roundCount, s.silentRoundCount) > 1
}

// WatchSuccessors fails over the nodes that follow this one in the ring, up to the first
// that serves. It covers a node whose log replicas did not finish the failover.
func (f *Failover) WatchSuccessors(ctx context.Context) {
	go f.Membership.registerSuccessors(ctx)
	var supervisions map[string]*supervision
	for range task.Repeat(ctx, "supervision", max(f.GetRestartTimeout(), probeTimeout)) {
		previous := supervisions
		supervisions = map[string]*supervision{}
		for _, node := range f.Membership.getRing()[1:] {
			current := previous[node]
			if current == nil {
				current = new(supervision)
			}
			if current.isDone && f.Membership.getMember(node).record.Removed {
				_, _ = f.Membership.GetRecord(ctx, node) // It notices a node that has registered again.
				supervisions[node] = current
				continue
			}
			status, err := f.Membership.Probe(ctx, node, 0)
			if err == nil && status.Ready {
				break
			}
			supervisions[node] = current
			if current.silentRoundCount++; err == nil && !status.Failed {
				current.silentRoundCount = 0
				// In a cold start or a store outage, the node is no worse than this one.
				if !f.Membership.getOwnStatus().IsHealthy() {
					current.roundCount = 0
					continue
				}
			}
			if current.isDone && f.Membership.getMember(node).record.StreamNumber <= current.state.stream.Number {
				continue
			}
			if err := f.superviseNode(ctx, node, current); err != nil && ctx.Err() == nil && current.silentRoundCount != 1 {
				slog.Warn("a node that does not serve cannot be failed over yet", "unreachable_node", node, "error", err)
			}
		}
		f.markAbsentNodes(supervisions)
	}
}

// markAbsentNodes moves the directory's shards off the nodes that have failed over and do not answer.
func (f *Failover) markAbsentNodes(supervisions map[string]*supervision) {
	for node, current := range supervisions {
		if current.isDone && current.silentRoundCount > 0 && f.Membership.getUnansweredDuration(node) > 0 {
			f.Membership.Directory.MarkAbsent(node)
		}
	}
}

// superviseNode advances the failover of node by at most one step.
func (f *Failover) superviseNode(ctx context.Context, node string, current *supervision) error {
	roundCount := current.roundCount
	current.roundCount, current.isDone = 0, false // After a store error the wait starts again.
	record, err := readOrRebuildRecord(ctx, f.Membership.store, node)
	if err != nil {
		return err
	}
	if record.URL != "" {
		f.Membership.storeRecord(record)
	}
	id := record.Stream()
	index, err := stream.ReadRepairedIndex(ctx, f.Membership.store, id)
	if err != nil && !stream.IsIndexLost(err) {
		return err
	}
	state := epochState{id, index.Epoch, index.State == pack.StateSealed || index.State == pack.StateAbandoned}
	if state != current.state {
		roundCount = 0
	}
	current.state, current.roundCount = state, roundCount+1
	// The tenants of a recovered cluster wait in such a stream, which no replica fails over.
	hasEnded := record.Removed && index.State == pack.StateAbandoned
	switch {
	case !current.isOverdue() && !hasEnded:
		return nil
	case err != nil:
		// Whether or not the node created the stream, it had abandoned the earlier ones.
		// The index may be restored, or its creation may land late, so it is read again.
		f.AdoptStreams(ctx, chain.StreamID{Node: node, Number: id.Number - 1})
		if record.CreatedStreamNumber < id.Number && !failure.IsDamage(err) {
			return nil
		}
	case index.State == pack.StateAbandoned:
		f.AdoptStreams(ctx, id)
		current.isDone = true
	case index.State == pack.StateSealed && !f.Membership.getOwnStatus().Ready:
		current.roundCount = 0 // Nodes that start in a store outage cannot probe each other.
	case index.State == pack.StateSealed:
		if err = f.abandonStream(ctx, id, index.Epoch); err != nil {
			current.roundCount = 1
		}
	default:
		if err = f.Recover(ctx, id); err == nil {
			current.state.isSealed, current.roundCount = true, 1
		}
	}
	return err
}
