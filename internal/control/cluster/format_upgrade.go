package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
)

const formatCheckInterval = 2 * time.Second

// formatSupport is what a node's record says about the current format. A higher value decides for the cluster.
type formatSupport int

const (
	// formatReadable: the node reads the current format, or holds no data.
	formatReadable formatSupport = iota
	formatUnreadable
	// formatInUse: the node has found that every node reads the current format, and may have written it.
	formatInUse
)

func classifyFormatSupport(record Record, isRunning bool) formatSupport {
	switch {
	case record.Version == upgradedRecordVersion:
		return formatInUse
	case record.MaxFormat >= formatgate.CurrentFormat, (record.Draining || record.Removed) && !isRunning:
		return formatReadable
	default:
		return formatUnreadable
	}
}

// FormatUpgrade opens the format gate of its Membership once every node reads the current format.
type FormatUpgrade struct {
	Membership *Membership

	awaitedNode atomic.Pointer[string]
}

// GetAwaitedNode returns a node that keeps the gate closed, or "".
func (u *FormatUpgrade) GetAwaitedNode() string {
	if node := u.awaitedNode.Load(); node != nil && !u.Membership.FormatGate.IsOpen() {
		return *node
	}
	return ""
}

// Run repeats Check until the gate is open or ctx ends.
func (u *FormatUpgrade) Run(ctx context.Context) {
	for !u.Membership.FormatGate.IsOpen() && contextutil.Sleep(ctx, formatCheckInterval) {
		if err := u.Check(ctx); err != nil {
			slog.Debug("checking the formats of the other nodes failed", "error", err)
		}
	}
}

// Check opens the gate if the other nodes allow it. This node must be registered.
func (u *FormatUpgrade) Check(ctx context.Context) error {
	m := u.Membership
	if m.Self().Version != upgradedRecordVersion {
		node, err := u.findOutdatedNode(ctx)
		if err != nil {
			return err
		}
		if node != "" {
			if previous := u.awaitedNode.Swap(&node); previous == nil || *previous != node {
				slog.Info("the previous format is written until every node is upgraded", "awaited_node", node)
			}
			return nil
		}
		if _, err := m.Register(ctx, func(record *Record) { record.Version = upgradedRecordVersion }); err != nil {
			return err
		}
	}
	m.FormatGate.Open()
	return nil
}

func (u *FormatUpgrade) findOutdatedNode(ctx context.Context) (string, error) {
	// An upgrade may take hours, during which each node polls one record instead of all.
	if awaited := u.GetAwaitedNode(); awaited != "" {
		if node, err := u.findOutdatedNodeAmong(ctx, []string{awaited}); node != "" || err != nil {
			return node, err
		}
	}
	if err := u.Membership.refreshRing(ctx, 0); err != nil {
		return "", err
	}
	return u.findOutdatedNodeAmong(ctx, u.Membership.getRing()[1:])
}

// FindOutdatedNodeExcept returns a node that would keep the gate closed even without excluded, or "".
func (u *FormatUpgrade) FindOutdatedNodeExcept(ctx context.Context, excluded string) (string, error) {
	nodes := slices.Clone(u.Membership.getRing()[1:])
	return u.findOutdatedNodeAmong(ctx, slices.DeleteFunc(nodes, func(node string) bool { return node == excluded }))
}

func (u *FormatUpgrade) findOutdatedNodeAmong(ctx context.Context, nodes []string) (string, error) {
	isUpgraded := func(node string) bool { return u.Membership.getMember(node).record.Version == upgradedRecordVersion }
	if slices.ContainsFunc(u.Membership.getRing(), isUpgraded) {
		return "", nil
	}
	for batch := range slices.Chunk(nodes, readConcurrency) {
		supports := make([]formatSupport, len(batch))
		var group errgroup.Group
		for index, node := range batch {
			group.Go(func() (err error) {
				supports[index], err = u.readFormatSupport(ctx, node)
				return err
			})
		}
		if err := group.Wait(); err != nil || slices.Max(supports) == formatInUse {
			return "", err
		}
		if index := slices.Index(supports, formatUnreadable); index >= 0 {
			return batch[index], nil
		}
	}
	return "", nil
}

func (u *FormatUpgrade) readFormatSupport(ctx context.Context, node string) (formatSupport, error) {
	stored, err := u.Membership.reloadRecord(ctx, node)
	switch {
	case failure.CodeOf(err) == failure.NotFound:
		return formatReadable, nil // The listed key is not a registration.
	case err != nil && !failure.IsDamage(err):
		return formatUnreadable, err
	}
	// A node that was rolled back keeps the stored max_format, so the running process has the last word.
	if status, err := u.Membership.Probe(ctx, node, time.Second); err == nil {
		return classifyFormatSupport(status.Record, true), nil
	}
	return classifyFormatSupport(stored, false), nil
}

// checkFormat refuses a node of an earlier release that starts after the gate has opened, so that it
// receives no tenant and no log.
func (m *Membership) checkFormat(record Record) error {
	if m.FormatGate.IsOpen() && record.MaxFormat < formatgate.CurrentFormat {
		return failure.Errorf(failure.Unavailable, "node %s runs a release that cannot read format %d; upgrade it",
			record.Node, formatgate.CurrentFormat)
	}
	return nil
}
