package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// sealTimeout is how long a stopping node tries to publish its log without progress.
const sealTimeout = 15 * time.Second

// incarnation is everything that lasts for one stream epoch.
type incarnation struct {
	lifetime context.Context
	cancel   context.CancelCauseFunc
	services sync.WaitGroup

	writer  *stream.Writer
	leader  *replication.Leader
	log     *nodelog.Log
	backups *backup.Service
	tenants *tenant.Manager
	// recreatedManifests holds the id of each tenant whose manifest was rewritten before its load.
	recreatedManifests sync.Map
}

func (n *node) startIncarnation(ctx context.Context) (*incarnation, error) {
	if err := adjustBallast(n.files, n.config.DataDir); err != nil {
		return nil, err
	}
	writer, err := n.openNextEpoch(ctx)
	if err != nil {
		return nil, err
	}
	n.faults.starts.recordStart()
	id, index := writer.ID(), writer.Index()
	if err := n.recordStreamCreation(ctx, id); err != nil {
		return nil, err
	}
	n.saveStoreBinding(writer)
	leader, err := n.replication.StartLeader(id, writer.Epoch(), index.Replicas, writer.SetReplicas)
	if err != nil {
		return nil, err
	}
	n.faults.leader.Store(leader)
	log, err := nodelog.Open(n.files, n.replication.OwnLogDirectory(id, writer.Epoch()), leader, index.ClosedTime, n.clock.Now)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the node log: %w", err), leader.Close())
	}
	log.TimeObserver = n.timeRecorder
	current := &incarnation{writer: writer, leader: leader, log: log}
	current.backups = backup.NewService(n.newBackupOptions(current))
	if n.router.HasRecentStoreLoss() {
		current.backups.NotifyIndexLost() // A deletion may reach the tenants after their first audit.
	}
	current.lifetime, current.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	indexLost := contextutil.NewSignal()
	streamOptions := n.newStreamOptions(current.backups, indexLost)
	current.services.Go(func() { current.cancel(writer.Run(current.lifetime, log, streamOptions)) })
	current.services.Go(func() { n.registerAfterIndexLoss(current.lifetime, indexLost) })
	current.services.Go(func() { n.auditOwnRecord(current.lifetime) })
	current.services.Go(func() { n.sweepAgedObjects(current.lifetime) })
	n.record.onRefusal.Store(&current.cancel)
	if err := n.record.getRefusal(); err != nil {
		current.cancel(err)
	}
	current.services.Go(func() { current.cancel(current.backups.Run(current.lifetime)) })
	current.services.Go(func() { n.saveBindingPeriodically(current.lifetime, writer) })
	current.services.Go(current.cancelWithLeader)
	current.tenants = tenant.Start(current.lifetime, n.newTenantOptions(current), n.binding.tenants.Load())
	n.binding.tenants.Store(current.tenants)
	// Only a pack shows that this epoch exists if the index is rolled back, so one precedes the first request.
	if err := writer.PublishPack(ctx); err != nil && ctx.Err() == nil {
		current.stop()
		return nil, err
	}
	n.saveStoreBinding(writer)
	current.services.Go(func() {
		if contextutil.Sleep(current.lifetime, stableDuration) {
			n.faults.starts.reset()
		}
	})
	// The delay lets this node first reclaim the tenants whose files it still has.
	time.AfterFunc(n.failover.GetRestartTimeout(), func() {
		n.failover.AdoptStreams(ctx, chain.StreamID{Node: id.Node, Number: id.Number - 1})
	})
	return current, nil
}

func (n *node) newTenantOptions(current *incarnation) tenant.Options {
	return tenant.Options{
		Resources:          n.resources,
		Scheduler:          n.scheduler,
		Config:             &n.config,
		Clock:              n.clock.Now,
		FS:                 n.files,
		Store:              n.store,
		BlockCache:         n.blockCache,
		Packs:              n.packs,
		IsStoreHealthy:     n.store.IsHealthy,
		MeasureSyncLatency: n.faults.probe.getLatency,
		OnNewFileError:     n.faults.recordNewFileError,
		Membership:         n.membership,
		Router:             n.router,
		Placement:          n.placement,
		Reassigner:         n.reassigner,
		Leader:             current.leader,
		Log:                current.log,
		Stream:             current.writer,
		Backups:            current.backups,
		KnownVersions:      n.binding.listManifestVersions(n.binding.getState()),
		SaveVersions:       func() { n.saveStoreBinding(current.writer) },
		RecreateManifest: func(ctx context.Context, last *catalog.Verified) error {
			return n.recreateInheritedManifest(ctx, current, last)
		},
	}
}

func (n *node) newBackupOptions(current *incarnation) backup.Options {
	return backup.Options{
		PieceStore:         n.packs,
		FS:                 tenant.NewScratchFS(n.files, n.resources.Disk),
		Clock:              n.clock.Now,
		FindCutoff:         n.clock.FindCutoff,
		FindLifetimeCutoff: n.clock.FindLifetimeCutoff,
		Store:              n.store,
		Stream:             current.writer,
		FormatGate:         n.membership.FormatGate,
		TempDirectory:      filepath.Join(n.config.DataDir, localcopy.TemporaryDirectory),
		Retention:          n.config.Retention,
		GCGrace:            max(n.config.GCGrace, time.Nanosecond),
		VerifyInterval:     n.config.VerifyInterval,
		IndexAuditInterval: indexAuditInterval,
		NeedsLossAudit:     n.newLossAuditFilter(current),
		CompactionInterval: n.config.CompactionInterval,
		Workers:            n.config.BackgroundWorkers,
		BytesPerSecond:     n.config.BackgroundBandwidth,
		CPUShare:           n.scheduler.NewGroup(),
	}
}

// newLossAuditFilter selects the tenants with a recreated manifest, and more if the epoch of current follows a loss in the
// store. The last epoch may have ended before it had audited its tenants, so those need an audit however late they are loaded.
func (n *node) newLossAuditFilter(current *incarnation) func(chain.TenantID) bool {
	followsLoss, inherited := n.router.HasRecentStoreLoss(), current.writer.Index().Tenants
	return func(id chain.TenantID) bool {
		_, isRecreated := current.recreatedManifests.LoadAndDelete(id)
		_, isInherited := inherited[id]
		return isRecreated || followsLoss && (isInherited || n.router.HasRecentStoreLoss())
	}
}

func (n *node) newStreamOptions(backups *backup.Service, indexLost contextutil.Signal) stream.Options {
	return stream.Options{
		Clock:         n.clock.Now,
		PackInterval:  n.config.PackInterval,
		HedgeAfter:    cmp.Or(n.config.HedgeAfter, time.Hour), // Zero turns hedging off.
		GCGrace:       max(n.config.GCGrace, time.Nanosecond),
		TimeRecorder:  n.timeRecorder,
		ForwardRanges: n.membership.ForwardRanges,
		BeforeFence:   backups.RewriteLostManifests,
		OnPublished:   backups.NotifyPublished,
		OnIndexLost: func() {
			backups.NotifyIndexLost()
			n.router.ReportStoreLoss()
			indexLost.Notify()
			n.record.recheck.Notify()
		},
		CompactedTxid: func(ctx context.Context, id chain.TenantID) (chain.Txid, error) {
			return catalog.ReadCompactedTxid(ctx, n.store, id)
		},
	}
}

func (i *incarnation) cancelWithLeader() {
	<-i.leader.Done()
	i.cancel(i.leader.Err())
}

// stop fails every waiting request and ends all work of the incarnation.
func (i *incarnation) stop() {
	i.cancel(nil)
	if err := i.leader.Close(); err != nil {
		slog.Warn("closing the node log failed", "error", err)
	}
	i.tenants.Close()
	i.services.Wait()
}

// shutDown publishes the tail of the log and seals it, so that the store alone holds every commit.
func (n *node) shutDown(ctx context.Context, current *incarnation) error {
	current.stop()
	n.faults.starts.reset()
	ctx, cancel := progress.WithStallTimeout(ctx, sealTimeout)
	defer cancel()
	if _, err := n.replication.Recover(ctx, current.writer.ID(), false); err != nil {
		return newUnpublishedLogError(err)
	}
	n.saveSealedBinding(ctx, current.writer)
	slog.Info("node has published its log and stopped")
	return nil
}

func (n *node) saveBindingPeriodically(ctx context.Context, writer *stream.Writer) {
	for range task.Repeat(ctx, "binding save", bindingSaveInterval) {
		n.saveStoreBinding(writer)
	}
}
