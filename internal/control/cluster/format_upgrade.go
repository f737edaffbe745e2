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

// formatLimit is the highest format that some nodes are all known to read, and the one of them that sets it.
type formatLimit struct {
	format int
	// node is empty if format is formatgate.CurrentFormat.
	node string
}

// FormatUpgrade opens the format gate of its Membership for each format that every node reads.
type FormatUpgrade struct {
	Membership *Membership
	// RaiseMinFormat, if set, precedes the first write in a format. It keeps out the nodes that have yet to register.
	RaiseMinFormat func(ctx context.Context, format int) error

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

// Run repeats Check until the gate allows the current format, and registers the node's alias. It ends with ctx.
func (u *FormatUpgrade) Run(ctx context.Context) {
	u.waitForFormat(ctx, formatgate.RecordFormat)
	for ctx.Err() == nil && u.Membership.RegisterAlias(ctx) != nil {
		contextutil.Sleep(ctx, recordLifetime)
	}
	u.waitForFormat(ctx, formatgate.CurrentFormat)
}

func (u *FormatUpgrade) waitForFormat(ctx context.Context, format int) {
	for !u.Membership.FormatGate.Allows(format) && contextutil.Sleep(ctx, formatCheckInterval) {
		if err := u.Check(ctx); err != nil {
			slog.Debug("checking the formats of the other nodes failed", "error", err)
		}
	}
}

// Check fails beside a running node below formatgate.MinPeerFormat, and opens the gate for the highest format
// that every other node reads. This node must be registered.
func (u *FormatUpgrade) Check(ctx context.Context) error {
	gate := u.Membership.FormatGate
	if gate.OpenFor(u.Membership.Self().Version); gate.Allows(formatgate.CurrentFormat) {
		return nil
	}
	u.waitForFounder(ctx)
	if !u.isFloorEnforced.Load() && u.getFormatInUse() < formatgate.RecordFormat {
		if err := u.enforceFormatFloor(ctx); err != nil {
			return err
		}
		u.isFloorEnforced.Store(true)
	}
	limit, err := u.findFormatLimit(ctx)
	if err != nil {
		return err
	}
	format := max(limit.format, u.getFormatInUse())
	if format < formatgate.CurrentFormat {
		if previous := u.awaitedNode.Swap(&limit.node); previous == nil || *previous != limit.node {
			slog.Info("the previous format is written until every node is upgraded", "awaited_node", limit.node, "format", formatgate.CurrentFormat)
		}
	}
	if u.Membership.Self().Version < format {
		if err := u.recordFormat(ctx, format); err != nil {
			return err
		}
	}
	gate.OpenFor(format)
	return nil
}

// recordFormat excludes the releases that cannot read format, from the cluster and then from this node's id.
func (u *FormatUpgrade) recordFormat(ctx context.Context, format int) error {
	if u.RaiseMinFormat != nil {
		if err := u.RaiseMinFormat(ctx, format); err != nil {
			return err
		}
	}
	_, err := u.Membership.Register(ctx, func(record *Record) { record.Version = format })
	return err
}

// getFormatInUse returns the highest format that a node may have written, by the cached records.
// That node has found that every node reads it.
func (u *FormatUpgrade) getFormatInUse() int {
	format := formatgate.MinPeerFormat
	for _, node := range u.Membership.ListKnownNodes() {
		format = max(format, u.Membership.GetMember(node).Record.Version)
	}
	return min(format, formatgate.CurrentFormat)
}

func (u *FormatUpgrade) findFormatLimit(ctx context.Context) (formatLimit, error) {
	// An upgrade may take hours, during which each node polls one record instead of all.
	if awaited := u.GetAwaitedNode(); awaited != "" {
		if limit, err := u.findFormatLimitAmong(ctx, []string{awaited}); limit.format <= u.getFormatInUse() || err != nil {
			return limit, err
		}
	}
	if err := u.Membership.refreshRing(ctx, 0); err != nil {
		return formatLimit{}, err
	}
	return u.findFormatLimitAmong(ctx, u.Membership.ListKnownNodes()[1:])
}

// findFormatLimitAmong stops once the result cannot exceed the format in use.
func (u *FormatUpgrade) findFormatLimitAmong(ctx context.Context, nodes []string) (formatLimit, error) {
	limit := formatLimit{format: formatgate.CurrentFormat}
	for batch := range slices.Chunk(nodes, ReadConcurrency) {
		if limit.format <= u.getFormatInUse() {
			break
		}
		formats := make([]int, len(batch))
		var group errgroup.Group
		for index, node := range batch {
			group.Go(func() (err error) {
				formats[index], err = u.readMaxFormat(ctx, node)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return formatLimit{}, err
		}
		if lowest := slices.Min(formats); lowest < limit.format {
			limit = formatLimit{lowest, batch[slices.Index(formats, lowest)]}
		}
	}
	return limit, nil
}

// readMaxFormat returns the highest format that node is known to read, or the current one if it is removed.
func (u *FormatUpgrade) readMaxFormat(ctx context.Context, node string) (int, error) {
	stored, err := u.Membership.reloadRecord(ctx, node)
	switch {
	case failure.CodeOf(err) == failure.NotFound:
		return formatgate.CurrentFormat, nil // The listed key is not a registration.
	case err != nil && !failure.IsDamage(err):
		return 0, err
	}
	status, probeErr := u.Membership.Probe(ctx, node, time.Second)
	if probeErr == nil {
		return status.Record.MaxFormat, nil
	}
	// The stored max_format says nothing about the next process: the node may be down for a rollback,
	// and the release that it was rolled back to may have kept that field.
	if !stored.Removed {
		return stored.Version, nil
	}
	return formatgate.CurrentFormat, nil
}

// checkFormat refuses a node that cannot read what this node writes, so that it receives no tenant and no log.
func (m *Membership) checkFormat(record Record) error {
	if format := m.FormatGate.GetFormat(); record.MaxFormat < format {
		return failure.Errorf(failure.Unavailable, "node %s runs a release that cannot read format %d; upgrade it", record.Node, format)
	}
	return nil
}
