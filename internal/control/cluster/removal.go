package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

// reloadRecordMethod tells a node that the stored record of the named node has changed.
const reloadRecordMethod peer.Method[string, Record] = "reload_record"

// RemoveNode records that the machine of node is gone for good. The node's next registration
// or probe ends that.
func (m *Membership) RemoveNode(ctx context.Context, node string) error {
	record, err := m.findRecordToRemove(ctx, node)
	if err != nil {
		return err
	}
	m.CacheRecord(record)
	if err := m.checkUnreachable(ctx, record); err != nil {
		return err
	}
	removed := record
	removed.Removed = true
	if removed, err = writeRecord(ctx, m.store, removed, func(stored Record) error {
		if stored != record && !stored.Removed {
			return failure.Errorf(failure.Conflict, "node %s has just changed its registration, so it is running", node)
		}
		return nil
	}); err != nil {
		return fmt.Errorf("record the removal of node %s: %w", node, err)
	}
	m.CacheRecord(removed)
	m.Directory.MarkAbsent(node)
	slog.Warn("an operator has declared a node gone", "removed_node", node)
	m.announceRecordChange(ctx, node)
	return nil
}

// findRecordToRemove is FindNode, but uses what this node remembers if the store has lost the record.
func (m *Membership) findRecordToRemove(ctx context.Context, node string) (Record, error) {
	record, err := m.FindNode(ctx, node)
	isLost := err == nil && record.URL == "" || failure.CodeOf(err) == failure.NotFound
	if !isLost || !slices.Contains(m.ListKnownNodes(), node) {
		return record, err
	}
	known := m.GetMember(node).Record
	known.Node = node
	return known, nil
}

func (m *Membership) checkUnreachable(ctx context.Context, record Record) error {
	_, err := m.SendProbe(ctx, record.Node, WatchProbeTimeout)
	if err == nil || record.Node == m.nodeID {
		return failure.Errorf(failure.Conflict,
			"node %s answers at %s; only an unreachable node can be removed, so drain and stop it first",
			record.Node, record.URL)
	}
	if !errors.Is(err, peer.ErrOtherStore) && m.client.IsAnsweredAt(ctx, record.Address) {
		return failure.Errorf(failure.Conflict,
			"node %s answers at %s, although its probe fails; only an unreachable node can be removed, so stop it first: %s",
			record.Node, record.URL, err.Error())
	}
	return ctx.Err()
}

// announceRecordChange may miss nodes. They read the record again after their next failed probe of node.
func (m *Membership) announceRecordChange(ctx context.Context, node string) {
	var group errgroup.Group
	group.SetLimit(ReadConcurrency)
	for _, other := range m.ListKnownNodes()[1:] {
		if !m.GetMember(other).Record.Removed {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
				defer cancel()
				_, err := Call(ctx, m, other, reloadRecordMethod, node)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		slog.Debug("a node has not heard of a removal", "removed_node", node, "error", err)
	}
}

// revokeRemoval follows a probe from or to a running node whose record was removed: that node was only cut off.
// While it counts as removed, a recovery would take its silence for an empty disk.
func (m *Membership) revokeRemoval(removed Record) {
	ctx, cancel := context.WithTimeout(context.Background(), recordLifetime)
	defer cancel()
	stored, err := readRecord(ctx, m.store, removed.Node)
	if err == nil && stored.Removed {
		revoked := stored
		revoked.Removed = false
		_, err = writeRecord(ctx, m.store, revoked, func(current Record) error {
			if current != stored {
				return fmt.Errorf("the record of node %s has changed", removed.Node)
			}
			return nil
		})
		slog.Warn("a removed node is running, so its removal is revoked", "removed_node", removed.Node, "error", err)
	}
	if err != nil {
		m.CacheRecord(removed) // The node's next probe repeats the attempt.
	}
}

// IsRemoved reports whether the store holds the removal of node now.
func (m *Membership) IsRemoved(ctx context.Context, node string) bool {
	record, err := m.reloadRecord(ctx, node)
	return err == nil && record.Removed
}
