package failover

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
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
func (c *Coordinator) WatchSuccessors(ctx context.Context) {
	var supervisions map[string]*supervision
	for range task.Repeat(ctx, "supervision", max(c.GetRestartTimeout(), cluster.ProbeTimeout)) {
		previous := supervisions
		supervisions = map[string]*supervision{}
		for _, node := range c.Members.ListKnownNodes()[1:] {
			current := previous[node]
			if current == nil {
				current = new(supervision)
			}
			if current.isDone && c.Members.GetMember(node).Record.Removed {
				_, _ = c.Members.GetRecord(ctx, node) // It notices a node that has registered again.
				supervisions[node] = current
				continue
			}
			status, err := c.Members.Probe(ctx, node, 0)
			if err == nil && status.Ready {
				break
			}
			supervisions[node] = current
			if current.silentRoundCount++; err == nil && !status.Failed {
				current.silentRoundCount = 0
				// In a cold start or a store outage, the node is no worse than this one.
				if !c.Members.GetOwnStatus().IsHealthy() {
					current.roundCount = 0
					continue
				}
			}
			if current.isDone && c.Members.GetMember(node).Record.StreamNumber <= current.state.stream.Number {
				continue
			}
			if err := c.superviseNode(ctx, node, current); err != nil && ctx.Err() == nil && current.silentRoundCount != 1 {
				slog.Warn("a node that does not serve cannot be failed over yet", "unreachable_node", node, "error", err)
			}
		}
		c.markAbsentNodes(supervisions)
	}
}

// markAbsentNodes moves the directory's shards off the nodes that have failed over and do not answer.
func (c *Coordinator) markAbsentNodes(supervisions map[string]*supervision) {
	for node, current := range supervisions {
		if current.isDone && current.silentRoundCount > 0 && c.Members.GetUnansweredDuration(node) > 0 {
			c.Directory.MarkAbsent(node)
		}
	}
}

// superviseNode advances the failover of node by at most one step.
func (c *Coordinator) superviseNode(ctx context.Context, node string, current *supervision) error {
	roundCount := current.roundCount
	current.roundCount, current.isDone = 0, false // After a store error the wait starts again.
	record, err := cluster.ReadOrRebuildRecord(ctx, c.Store, node)
	if err != nil {
		return err
	}
	if record.URL != "" {
		c.Members.CacheRecord(record)
	}
	id := record.Stream()
	index, err := stream.ReadRepairedIndex(ctx, c.Store, id)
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
		c.AdoptStreams(ctx, chain.StreamID{Node: node, Number: id.Number - 1})
		if record.CreatedStreamNumber < id.Number && !failure.IsDamage(err) {
			return nil
		}
	case index.State == pack.StateAbandoned:
		c.AdoptStreams(ctx, id)
		current.isDone = true
	case index.State == pack.StateSealed && !c.Members.GetOwnStatus().Ready:
		current.roundCount = 0 // Nodes that start in a store outage cannot probe each other.
	case index.State == pack.StateSealed:
		if err = c.abandonStream(ctx, id, index.Epoch); err != nil {
			current.roundCount = 1
		}
	default:
		if err = c.Recover(ctx, id); err == nil {
			current.state.isSealed, current.roundCount = true, 1
		}
	}
	return err
}
