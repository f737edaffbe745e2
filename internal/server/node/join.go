package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

// errUnusableStore reports a store that refuses this node's requests or ignores conditions.
var errUnusableStore = errors.New("probe store_url")

// isMisconfigured reports whether err ends the process, because only an operator can remove its cause.
func isMisconfigured(err error) bool {
	return errors.Is(err, errUnusableStore) || errors.Is(err, errWrongStore) || errors.Is(err, cluster.ErrNodeIDInUse)
}

// retryStartupStep repeats step until it succeeds, ctx ends or the node turns out to be misconfigured.
func (n *node) retryStartupStep(ctx context.Context, step func(context.Context) error) error {
	for {
		err := step(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err == nil || isMisconfigured(err) {
			return err
		}
		n.reportStartupProblem(err)
		contextutil.Sleep(ctx, startupRetryInterval)
	}
}

// joinCluster waits for the store and registers the node. It changes nothing in the data directory before it succeeds.
func (n *node) joinCluster(ctx context.Context) error {
	setFormerIDs := func() { n.location.SetFormerIDs(n.binding.getState().listLocationIDs(n.config.StoreURL)) }
	setFormerIDs()
	n.timeRecorder.Node, n.timeRecorder.FormatGate = n.config.NodeID, n.membership.FormatGate
	return n.retryStartupStep(ctx, func(ctx context.Context) error {
		err := n.registerNode(ctx)
		if err == nil {
			err = n.membership.Join(ctx)
		}
		if err == nil && !n.binding.hasNewURL() { // At a new URL, checkClusterHasMoved waits for silent nodes.
			n.membership.WaitForSilentPeers(ctx, n.binding.getState().PeerNodes)
			err = ctx.Err() // Interrupted probes show nothing about the store.
		}
		if err == nil {
			peers := n.membership.GetPeerReachability()
			err = cmp.Or(n.binding.checkPeers(peers), n.binding.checkNoPeerWorksElsewhere(peers), n.clock.CheckUndisputed())
		}
		if err == nil {
			err = n.checkClusterHasMoved(ctx)
		}
		if err == nil {
			err = n.upgrade.Check(ctx)
		}
		expiryTime := n.binding.saved.ExpiryTime
		if err == nil && expiryTime == 0 {
			expiryTime, err = n.membership.FindExpiryTime(ctx)
		}
		if err == nil {
			n.repairCopiedNames(ctx)
			n.markFormerStore(ctx)
			n.binding.acceptStore(n.location.GetID())
			setFormerIDs()
			n.location.MarkJoined()
			n.clock.ContinueExpiry(expiryTime)
			n.storeGate.open()
		}
		return err
	})
}

// probeStore waits for the store, and tests its conditions and listings.
func (n *node) probeStore(ctx context.Context) error {
	return n.retryStartupStep(ctx, func(ctx context.Context) error {
		err := objectstore.CheckRequirements(ctx, n.store)
		if err != nil && failure.CodeOf(err) != failure.Unavailable {
			return fmt.Errorf("%w: %w", errUnusableStore, err)
		}
		return err
	})
}

// waitUntilStoreMatches follows the end of an incarnation, whose cause may be another
// process with this node's id, or a store_url that has come to lead to another store.
func (n *node) waitUntilStoreMatches(ctx context.Context) error {
	return n.retryStartupStep(ctx, n.registerNode)
}

// registerNode writes the node's record, provided that the store is that of the data directory and the node id is free.
func (n *node) registerNode(ctx context.Context) error {
	stored, err := n.membership.ReadOwnRecord(ctx)
	if err == nil {
		n.detectRenamedStore(ctx, stored)
		err = n.binding.checkStore(ctx, n.store, stored)
	}
	if err == nil {
		err = n.membership.CheckNodeIDIsFree(ctx, stored)
	}
	if err == nil {
		err = n.checkNoMoveWasMissed(ctx, stored)
	}
	if err == nil {
		_, err = n.membership.Register(ctx, n.binding.restoreRecord)
	}
	return err
}

// recordStreamCreation precedes the first tenant of the stream id. It waits for the store, since
// giving up would leave an open epoch that has no log.
func (n *node) recordStreamCreation(ctx context.Context, id chain.StreamID) error {
	if n.membership.Self().CreatedStreamNumber >= id.Number {
		return nil
	}
	err := n.retryStartupStep(ctx, func(ctx context.Context) error {
		_, err := n.membership.Register(ctx, func(record *cluster.Record) { record.CreatedStreamNumber = id.Number })
		return err
	})
	return errors.Join(err, ctx.Err())
}

// saveStoreBinding records in the data directory how far the store has received the stream of writer.
func (n *node) saveStoreBinding(writer *stream.Writer) {
	stored, published := writer.GetMarks()
	n.saveStreamPosition(writer, streamPosition{
		Number: writer.ID().Number, Epoch: writer.Epoch(), StoredMark: stored, PublishedMark: published, IsOpen: true,
		AwaitsFirstPack: published == 0,
	})
}

// saveSealedBinding follows a clean stop, after which only a copy of the store that has the seal is complete.
func (n *node) saveSealedBinding(ctx context.Context, writer *stream.Writer) {
	id, epoch := writer.ID(), writer.Epoch()
	index, err := stream.ReadIndex(ctx, n.store, id)
	if mark, found := findMark(index, epoch); err == nil && found {
		marker := stopmarker.Marker{Number: id.Number, Epoch: epoch, StoreLead: n.clock.MeasureStoreError()}
		n.saveStreamPosition(writer, streamPosition{
			Number: id.Number, Epoch: epoch, StoredMark: mark, PublishedMark: mark,
			HasStopMarker: stopmarker.Write(ctx, n.store, id.Node, marker) == nil,
		})
	}
}

func (n *node) saveStreamPosition(writer *stream.Writer, position streamPosition) {
	position.WriterID = writer.GetWriterID()
	err := n.binding.save(bindingState{
		NodeID:         n.config.NodeID,
		StoreURL:       n.config.StoreURL,
		RegistrationID: n.membership.Self().RegistrationID,
		LocationID:     n.location.GetID(),
		Stream:         position,
		ConfirmedTime:  n.clock.GetConfirmedTime(),
		ExpiryTime:     n.clock.GetExpiryTime(),
		PeerNodes:      n.membership.ListProvedPeers(),
	})
	if err != nil {
		// An older state still holds. A node with a full disk must go on serving reads.
		slog.Debug("saving the store binding failed", "error", err)
	}
}
