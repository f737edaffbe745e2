package cluster

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
)

// enforceFormatFloor fails while a node runs a release before formatgate.MinPeerFormat. Otherwise it raises the
// records that such a release could write, so that none starts again. This node must be registered.
func (u *FormatUpgrade) enforceFormatFloor(ctx context.Context) error {
	m := u.Membership
	records, err := u.readRecordsBelowFloor(ctx)
	if err != nil {
		return err
	}
	// No record is raised while a node runs, so that the cluster can stay on its release.
	stopped, err := u.selectStoppedNodes(ctx, records)
	if err != nil {
		return err
	}
	for _, record := range stopped {
		if err := m.raiseRecord(ctx, record.Address, formatgate.MinPeerFormat); err != nil {
			return fmt.Errorf("exclude earlier releases from the id of node %s: %w", record.Node, err)
		}
	}
	// A node may have started between its probe and the write of its record.
	if _, err := u.selectStoppedNodes(ctx, stopped); err != nil {
		return err
	}
	if slices.ContainsFunc(records, isWrittenBelowFloor) {
		return m.writeAlias(ctx)
	}
	return nil
}

func isWrittenBelowFloor(record Record) bool { return record.MaxFormat < formatgate.MinPeerFormat }

// readRecordsBelowFloor returns the other nodes' records whose last or next writer may precede formatgate.MinPeerFormat.
func (u *FormatUpgrade) readRecordsBelowFloor(ctx context.Context) ([]Record, error) {
	m := u.Membership
	if err := m.refreshRing(ctx, 0); err != nil {
		return nil, err
	}
	nodes := m.ListKnownNodes()[1:]
	records := make([]Record, len(nodes))
	var group errgroup.Group
	group.SetLimit(ReadConcurrency)
	for index, node := range nodes {
		group.Go(func() (err error) {
			records[index], err = m.reloadRecord(ctx, node)
			if failure.IsDamage(err) || failure.CodeOf(err) == failure.NotFound {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(records, func(record Record) bool {
		return record.Node == "" || record.Version >= formatgate.MinPeerFormat && !isWrittenBelowFloor(record)
	}), err
}

// selectStoppedNodes returns those of records whose nodes do not answer. It fails if one runs a release below the floor.
func (u *FormatUpgrade) selectStoppedNodes(ctx context.Context, records []Record) ([]Record, error) {
	m := u.Membership
	stopped := slices.Clone(records)
	var group errgroup.Group
	group.SetLimit(ReadConcurrency)
	for index, record := range records {
		group.Go(func() error {
			status, _ := m.Probe(ctx, record.Node, 0) // The status is zero unless the node has answered.
			isOutdated := isWrittenBelowFloor(status.Record)
			if status.Record.Node != "" {
				stopped[index] = Record{}
			} else {
				// The first release answers no handshake, and a node with other credentials no probe.
				isOutdated = isWrittenBelowFloor(record) &&
					(m.client.IsAnsweredAt(ctx, record.Address) || m.client.ServesMethodAt(ctx, record.Address, string(probeMethod)))
			}
			if isOutdated {
				return failure.Errorf(failure.Unavailable, "node %s at %s runs a release before 0.4 (format %d), beside which this "+
					"release does not run; stop every node of the cluster, then start them all on this release",
					record.Node, record.URL, formatgate.MinPeerFormat)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(stopped, func(record Record) bool { return record.Node == "" }), err
}
