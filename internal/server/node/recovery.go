package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/acceptloss"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const startupRetryInterval = 250 * time.Millisecond

// runEpochs is joinAndServe, once the store has passed its test. The tenants of a restarting
// node are waiting, so with a store that has passed before, only their requests wait for the test.
func (n *node) runEpochs(ctx context.Context) error {
	n.clock.ContinueConfirmedTime(n.binding.GetState().ConfirmedTime)
	n.clock.ContinueAnchor(n.binding.GetState().BootAnchor, n.readBoot())
	group, ctx := errgroup.WithContext(ctx)
	storePassed := make(chan struct{})
	group.Go(func() error {
		err := n.probeStore(ctx)
		if err == nil {
			close(storePassed)
			n.probeDeadlines(ctx)
		}
		return err
	})
	if n.binding.GetState().StoreURL == n.config.StoreURL || contextutil.WaitForEvent(ctx, storePassed) {
		group.Go(func() error { return n.joinAndServe(ctx, storePassed) })
	}
	return group.Wait()
}

// joinAndServe starts a new epoch whenever the last one is fenced or
// its disk fails. It is the one recovery path: a restart takes it too.
func (n *node) joinAndServe(ctx context.Context, storePassed <-chan struct{}) error {
	if err := n.joinCluster(ctx); err != nil {
		return err
	}
	var last *runningEpoch
	for delay := time.Duration(0); contextutil.Sleep(ctx, delay); delay = min(delay+startupRetryInterval, time.Second) {
		if err := n.waitForActiveRecord(ctx, last); err != nil || ctx.Err() != nil {
			return err
		}
		current, err := n.startEpoch(ctx)
		if errors.Is(err, stream.ErrNotSealed) {
			// Another process with this node's id has opened the epoch, and a recovery would fence it.
			err = cmp.Or(n.waitUntilStoreMatches(ctx), err)
		}
		if failure.IsDamage(err) && n.isLastEpoch(last) {
			err = errors.Join(err, n.rebuilder.RecreateLostEpoch(ctx, &last.Epoch))
		}
		if isMisconfigured(err) {
			return err
		}
		if err != nil {
			n.reportStartupProblem(err)
			continue
		}
		last = current
		if contextutil.WaitForEvent(ctx, storePassed) {
			slog.Info("node is serving",
				"stream", current.Writer.ID(), "epoch", current.Writer.Epoch(), "replicas", current.Leader.Stats().Replicas)
			n.current.Store(current)
		}
		select {
		case <-ctx.Done():
			n.current.Store(nil)
			return n.shutDown(context.WithoutCancel(ctx), current)
		case <-current.lifetime.Done():
			n.reportStartupProblem(fmt.Errorf("epoch %d ended: %w", current.Writer.Epoch(), context.Cause(current.lifetime)))
			n.current.Store(nil)
			current.stop()
			delay = -startupRetryInterval
			if err := n.retryStartupStep(ctx, func(ctx context.Context) error {
				if err := n.waitForActiveRecord(ctx, current); err != nil {
					return err
				}
				return n.registerAfterEpoch(ctx, current)
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *node) reportStartupProblem(err error) {
	if previous := n.startupProblem.Swap(new(err.Error())); *previous != err.Error() {
		slog.Warn("the node is not ready", "error", err)
	}
}

// openNextEpoch seals the node's last epoch and opens the next one, in a new
// stream if the tenants of the old one have failed over.
func (n *node) openNextEpoch(ctx context.Context) (*stream.Writer, error) {
	for {
		id := n.membership.Self().Stream()
		index, err := stream.ReadRepairedIndex(ctx, n.store, id)
		switch {
		case errors.Is(err, objectstore.ErrNotFound):
			if err = n.checkStreamIsUnused(ctx, id); err == nil {
				return n.openEpoch(ctx, id, 1)
			}
		case err != nil:
		case index.State == pack.StateSealed:
			var isReleased bool
			if isReleased, err = n.faults.ReleaseTenants(ctx, id, &index); !isReleased {
				return n.openEpoch(ctx, id, index.Epoch+1)
			} else if err == nil {
				err = n.registerNextStream(ctx, id)
			}
		case index.State == pack.StateAbandoned:
			n.rebuilder.RecordAbandonedStream(id, index)
			if _, err = n.faults.ReleaseTenants(ctx, id, &index); err == nil {
				err = n.registerNextStream(ctx, id)
			}
		default:
			var report replication.Report
			if report, err = n.replication.Recover(ctx, id, false); errors.Is(err, replication.ErrNoQuorum) {
				err = fmt.Errorf("%w; %s", err, acceptloss.DescribeRemedy(report))
			}
		}
		if failure.IsDamage(err) {
			err = fmt.Errorf("%w; if the object cannot be put back, run: bilberry node accept-loss %s --dry-run", err, id.Node)
		}
		if err != nil {
			return nil, fmt.Errorf("recover stream %s: %w", id, err)
		}
	}
}

func (n *node) registerNextStream(ctx context.Context, abandoned chain.StreamID) error {
	_, err := n.membership.Register(ctx, func(record *cluster.Record) { record.StreamNumber = abandoned.Number + 1 })
	return err
}

// checkStreamIsUnused keeps a stream whose index was destroyed from starting again without its history.
func (n *node) checkStreamIsUnused(ctx context.Context, id chain.StreamID) error {
	missing := failure.NewMissing(register.CopyKeys(pack.IndexKey(id))[0])
	if max(n.membership.Self().CreatedStreamNumber, n.binding.GetStreamNumber()) >= id.Number {
		return fmt.Errorf("this node has created the stream, but %w", missing)
	}
	for object, err := range n.store.List(ctx, pack.KeyPrefix(id), "") {
		if err != nil {
			return err
		}
		if _, isPack := pack.ParseKey(id, object.Key); isPack {
			return fmt.Errorf("pack %s exists, but %w", object.Key, missing)
		}
	}
	return nil
}

func (n *node) openEpoch(ctx context.Context, id chain.StreamID, epoch uint64) (*stream.Writer, error) {
	if err := n.faults.CheckMayOpenEpoch(ctx); err != nil {
		return nil, err
	}
	n.startupProblem.Store(new(fmt.Sprintf(
		"the node waits for the store, and for another node to hold a log replica (log_replicas is %d; a single node needs 0)", n.config.LogReplicas)))
	replicas, err := n.replication.ChooseReplicas(ctx, id, epoch)
	if err != nil {
		return nil, fmt.Errorf("choose the replicas of stream %s: %w", id, err)
	}
	// The wait for a replica may have been long.
	if err := n.record.GetRefusal(); err != nil {
		return nil, err
	}
	writer, err := stream.OpenEpoch(ctx, n.store, id, epoch, replicas)
	if err != nil {
		return nil, err
	}
	return writer, n.confirmEpoch(ctx, id)
}

// registerAfterEpoch is registerNode once the epoch ended has stopped.
func (n *node) registerAfterEpoch(ctx context.Context, ended *runningEpoch) (err error) {
	for range 2 { // The bucket may be emptied between the two steps.
		if err = n.rebuilder.RecreateLostEpoch(ctx, &ended.Epoch); err == nil {
			err = n.registerNode(ctx)
		}
		if !errors.Is(err, datadir.ErrWrongStore) {
			break
		}
	}
	return err
}

// isLastEpoch is false if ended is nil, or this process has begun a later stream or epoch.
func (n *node) isLastEpoch(ended *runningEpoch) bool {
	return ended != nil && n.membership.Self().Stream() == ended.Writer.ID() && n.binding.GetState().Stream.Epoch == ended.Writer.Epoch()
}
