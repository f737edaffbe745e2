package cluster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const formatCheckInterval = 2 * time.Second

// formatSupport is what is known of a node and one format. A higher value decides for the cluster.
type formatSupport int

const (
	// formatReadable: the node reads the format, or holds no data.
	formatReadable formatSupport = iota
	formatUnreadable
	// formatInUse: the node has found that every node reads the format, and may have written it.
	formatInUse
)

// FormatUpgrade opens the format gate of its Membership once every node reads the current format.
type FormatUpgrade struct {
	Membership *Membership

	awaitedNode atomic.Pointer[string]
	// isFloorEnforced is set once no node below formatgate.MinPeerFormat runs or can start.
	isFloorEnforced atomic.Bool
}

// GetAwaitedNode returns a node that keeps the gate closed, or "".
func (u *FormatUpgrade) GetAwaitedNode() string {
	if node := u.awaitedNode.Load(); node != nil && !u.Membership.FormatGate.Allows(formatgate.CurrentFormat) {
		return *node
	}
	return ""
}

// Run repeats Check until the gate allows the current format, and then registers the node's alias. It ends with ctx.
func (u *FormatUpgrade) Run(ctx context.Context) {
	for !u.Membership.FormatGate.Allows(formatgate.CurrentFormat) && contextutil.Sleep(ctx, formatCheckInterval) {
		if err := u.Check(ctx); err != nil {
			slog.Debug("checking the formats of the other nodes failed", "error", err)
		}
	}
	for ctx.Err() == nil && u.Membership.RegisterAlias(ctx) != nil {
		contextutil.Sleep(ctx, recordLifetime)
	}
}

// Check fails beside a running node below formatgate.MinPeerFormat, and opens the gate if every other node
// reads the current format. This node must be registered.
func (u *FormatUpgrade) Check(ctx context.Context) error {
	gate := u.Membership.FormatGate
	if gate.OpenFor(u.Membership.Self().Version); gate.Allows(formatgate.CurrentFormat) {
		return nil
	}
	u.waitForFounder(ctx)
	if !u.isFloorEnforced.Load() && !u.isFormatKnownInUse() {
		if err := u.enforceFormatFloor(ctx); err != nil {
			return err
		}
		u.isFloorEnforced.Store(true)
	}
	node, err := u.findOutdatedNode(ctx)
	if err != nil {
		return err
	}
	format := formatgate.CurrentFormat
	if node != "" {
		format = formatgate.MinPeerFormat
		if previous := u.awaitedNode.Swap(&node); previous == nil || *previous != node {
			slog.Info("the previous format is written until every node is upgraded", "awaited_node", node, "format", formatgate.CurrentFormat)
		}
	}
	if u.Membership.Self().Version < format {
		if _, err := u.Membership.Register(ctx, func(record *Record) { record.Version = format }); err != nil {
			return err
		}
	}
	gate.OpenFor(format)
	return nil
}

// isFormatKnownInUse reports whether a cached record shows that its node may have written the current format.
func (u *FormatUpgrade) isFormatKnownInUse() bool {
	return slices.ContainsFunc(u.Membership.ListKnownNodes(), func(node string) bool {
		return u.Membership.GetMember(node).Record.Version >= formatgate.CurrentFormat
	})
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
	return u.findOutdatedNodeAmong(ctx, u.Membership.ListKnownNodes()[1:])
}

func (u *FormatUpgrade) findOutdatedNodeAmong(ctx context.Context, nodes []string) (string, error) {
	if u.isFormatKnownInUse() {
		return "", nil
	}
	for batch := range slices.Chunk(nodes, ReadConcurrency) {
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
	status, ProbeErr := u.Membership.Probe(ctx, node, time.Second)
	switch {
	case max(stored.Version, status.Record.Version) >= formatgate.CurrentFormat:
		return formatInUse, nil
	case ProbeErr == nil && status.Record.MaxFormat >= formatgate.CurrentFormat:
		return formatReadable, nil
	case ProbeErr == nil:
		return formatUnreadable, nil
	}
	// The stored max_format says nothing about the next process: the node may be down for a rollback,
	// and the release that it was rolled back to may have kept that field.
	if hasLeft, err := u.hasLeftCluster(ctx, stored); !hasLeft {
		return formatUnreadable, err
	}
	return formatReadable, nil
}

// hasLeftCluster reports whether the unreachable node of record is removed, or is drained and stopped.
func (u *FormatUpgrade) hasLeftCluster(ctx context.Context, record Record) (bool, error) {
	if record.Removed || !record.Draining {
		return record.Removed, nil
	}
	index, err := stream.ReadIndex(ctx, u.Membership.store, record.Stream())
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return record.CreatedStreamNumber < record.StreamNumber, nil // Otherwise the index is lost.
	case err != nil:
		return false, err
	}
	// Draining is set when a drain begins. An abandoned index keeps the tenants that were attached when its node stopped.
	isStopped := index.State == pack.StateAbandoned || index.State == pack.StateSealed
	return isStopped && !hasAttachedTenant(index) && !u.Membership.MayOwnTenants(ctx, record.Node), nil
}

func (m *Membership) getWrittenFormat() int {
	if m.FormatGate.Allows(formatgate.CurrentFormat) {
		return formatgate.CurrentFormat
	}
	return formatgate.MinPeerFormat
}

// checkFormat refuses a node that cannot read what this node writes, so that it receives no tenant and no log.
func (m *Membership) checkFormat(record Record) error {
	if format := m.getWrittenFormat(); record.MaxFormat < format {
		return failure.Errorf(failure.Unavailable, "node %s runs a release that cannot read format %d; upgrade it", record.Node, format)
	}
	return nil
}
