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
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

// errUnusableStore reports a store that refuses this node's requests or ignores conditions.
var errUnusableStore = errors.New("probe store_url")

// isMisconfigured reports whether err ends the process, because only an operator can remove its cause.
func isMisconfigured(err error) bool {
	return errors.Is(err, errUnusableStore) || errors.Is(err, datadir.ErrWrongStore) || errors.Is(err, cluster.ErrNodeIDInUse) ||
		storeguard.IsPermanentRefusal(err)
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
		if storeguard.IsRefusal(err) {
			contextutil.Sleep(ctx, storeguard.RefusalPollInterval)
		} else {
			contextutil.Sleep(ctx, startupRetryInterval)
		}
	}
}

// joinCluster waits for the store and registers the node. It changes nothing in the data directory before it succeeds.
func (n *node) joinCluster(ctx context.Context) error {
	n.timeRecorder.Node, n.timeRecorder.FormatGate = n.config.NodeID, n.membership.FormatGate
	return n.retryStartupStep(ctx, func(ctx context.Context) error {
		err := n.registerNode(ctx)
		if err == nil {
			err = n.membership.Join(ctx)
		}
		if err == nil {
			n.membership.WaitForSilentPeers(ctx, n.binding.GetState().PeerNodes)
			err = ctx.Err() // Interrupted probes show nothing about the store.
		}
		if err == nil {
			err = cmp.Or(n.binding.CheckPeers(n.membership.GetReachability()), n.clock.CheckUndisputed())
		}
		if err == nil {
			err = n.upgrade.Check(ctx)
		}
		expiryTime := n.binding.GetState().ExpiryTime
		if err == nil && expiryTime == 0 {
			expiryTime, err = n.membership.FindExpiryTime(ctx)
		}
		if err == nil {
			n.binding.AcceptStore(n.location.GetID())
			n.location.MarkJoined()
			n.clock.ContinueExpiry(expiryTime)
			n.storeGate.Open()
		}
		return err
	})
}

// probeStore waits for the store, and tests its conditions and listings.
func (n *node) probeStore(ctx context.Context) error {
	return n.retryStartupStep(ctx, func(ctx context.Context) error {
		err := objectstore.CheckRequirements(ctx, n.store.Client)
		if err != nil && failure.CodeOf(err) != failure.Unavailable {
			return fmt.Errorf("%w: %w", errUnusableStore, err)
		}
		return err
	})
}

// waitUntilStoreMatches follows the end of an epoch, whose cause may be another
// process with this node's id, or a store_url that has come to lead to another store.
func (n *node) waitUntilStoreMatches(ctx context.Context) error {
	return n.retryStartupStep(ctx, n.registerNode)
}

// registerNode writes the node's record, provided that the store is that of the data directory and the node id is free.
func (n *node) registerNode(ctx context.Context) error {
	stored, err := n.admitNode(ctx)
	if err == nil {
		err = n.membership.CheckNodeIDIsFree(ctx, stored)
	}
	if err == nil {
		n.binding.SaveProcessID(stored.ProcessID)
		_, err = n.membership.Register(ctx, n.binding.RestoreRecord)
	}
	return err
}

// admitNode compares the data directory with the cluster record and the node's stream, and returns the node's stored record.
func (n *node) admitNode(ctx context.Context) (stored cluster.Record, err error) {
	if stored, err = n.membership.ReadOwnRecord(ctx); err != nil {
		return stored, err
	}
	return stored, n.record.Admit(ctx, stored, n.storeGate.IsOpen())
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
	n.saveStreamPosition(writer, datadir.StreamPosition{
		Number: writer.ID().Number, Epoch: writer.Epoch(), StoredMark: stored, PublishedMark: published, IsOpen: true,
		AwaitsFirstPack: published == 0,
	})
}

// saveSealedBinding follows a clean stop, after which only a copy of the store that has the seal is complete.
func (n *node) saveSealedBinding(ctx context.Context, writer *stream.Writer) {
	id, epoch := writer.ID(), writer.Epoch()
	index, err := stream.ReadIndex(ctx, n.store, id)
	if mark, found := datadir.FindMark(index, epoch); err == nil && found {
		n.saveStreamPosition(writer, datadir.StreamPosition{
			Number: id.Number, Epoch: epoch, StoredMark: mark, PublishedMark: mark,
			HasStopMarker: n.writeStopMarker(ctx, id, epoch) == nil,
		})
	}
}

func (n *node) writeStopMarker(ctx context.Context, id chain.StreamID, epoch uint64) error {
	return stopmarker.Write(ctx, n.store, id.Node, stopmarker.Marker{Number: id.Number, Epoch: epoch, StoreLead: n.clock.MeasureStoreError()})
}

func (n *node) saveStreamPosition(writer *stream.Writer, position datadir.StreamPosition) {
	position.WriterID = writer.GetWriterID()
	err := n.binding.Save(datadir.State{
		NodeID:         n.config.NodeID,
		StoreURL:       n.config.StoreURL,
		RegistrationID: n.membership.Self().RegistrationID,
		LocationID:     n.location.GetID(),
		Stream:         position,
		ConfirmedTime:  n.clock.GetConfirmedTime(),
		BootAnchor:     n.clock.UpdateAnchor(n.binding.GetState().BootAnchor, n.readBoot()),
		ExpiryTime:     n.clock.GetExpiryTime(),
		PeerNodes:      n.membership.ListProvedPeers(),
	})
	if err != nil {
		// An older state still holds. A node with a full disk must go on serving reads.
		slog.Debug("saving the store binding failed", "error", err)
	}
}
