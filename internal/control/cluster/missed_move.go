package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/control/peer"
)

// A cluster moves to a copy of its bucket without the nodes that are removed or have failed over, and leaves nothing in
// the former bucket that shows the move. Every other node must agree to it. So one of those that still uses
// this store proves that there was no move.

// CheckNoMoveWasMissed returns an error while the cluster may have moved to another store without this node.
// stored is a result of ReadOwnRecord. The call must precede a registration, which ends a removal or begins a stream.
func (m *Membership) CheckNoMoveWasMissed(ctx context.Context, stored Record) error {
	if stored.Node == "" {
		return nil
	}
	if isRequired, err := m.isRequiredForMove(ctx, stored); isRequired || err != nil {
		return err
	}
	if err := m.refreshRing(ctx, 0); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var silentNodes []string
	isAnyElsewhere := false
	for result := range m.probeAnonymously(ctx, m.getActiveRing()[1:]) {
		switch {
		case m.getMember(result.node).record.Removed:
		case result.err != nil || result.status.StoreCheck == StorePending && m.mayOwnTenants(ctx, result.node):
			silentNodes = append(silentNodes, result.node)
			isAnyElsewhere = isAnyElsewhere || errors.Is(result.err, peer.ErrOtherStoreInUse)
		case result.status.StoreCheck != StorePending:
			if isRequired, err := m.isRequiredForMove(ctx, result.status.Record); isRequired || err != nil {
				return err
			}
		}
	}
	// One silent node may be a lost machine, which must not block a restart.
	if len(silentNodes) <= 1 && !isAnyElsewhere ||
		!slices.ContainsFunc(silentNodes, func(node string) bool { return m.mayOwnTenants(ctx, node) }) {
		return ctx.Err()
	}
	slices.Sort(silentNodes)
	return fmt.Errorf("the cluster has run without this node and may have moved to another store: nodes %q do not answer on this one. "+
		"Correct store_url, or start the node that stopped last, with an empty data_dir if its disk is gone", silentNodes)
}

// checkOwnStoreIsCurrent is CheckNoMoveWasMissed for a registered node, whose removal only the store shows.
func (m *Membership) checkOwnStoreIsCurrent(ctx context.Context) error {
	stored, err := m.ReadOwnRecord(ctx)
	if err != nil {
		return err
	}
	record := m.Self()
	record.Removed = stored.Removed
	return m.CheckNoMoveWasMissed(ctx, record)
}

type probeResult struct {
	node   string
	status Status
	err    error
}

// probeAnonymously sends one result for each of nodes, and then closes the channel. This node need not be registered.
func (m *Membership) probeAnonymously(ctx context.Context, nodes []string) <-chan probeResult {
	results := make(chan probeResult, len(nodes))
	probeNode := func(node string) (Status, error) {
		record, err := m.reloadRecord(ctx, node)
		if err != nil || record.Removed {
			return Status{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, watchProbeTimeout)
		defer cancel()
		return probeMethod.Call(ctx, m.client, record.Address, record) // A node ignores its own record.
	}
	go func() {
		defer close(results)
		var group errgroup.Group
		group.SetLimit(2 * neighborCount)
		for _, node := range nodes {
			group.Go(func() error {
				status, err := probeNode(node)
				results <- probeResult{node, status, err}
				return nil
			})
		}
		_ = group.Wait()
	}()
	return results
}
