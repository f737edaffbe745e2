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
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/faults"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/purge"
	"bilberry.dev/bilberry/internal/control/storeloss"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	// sealTimeout is how long a stopping node tries to publish its log without progress.
	sealTimeout         = 15 * time.Second
	bindingSaveInterval = time.Second
)

// runningEpoch is everything that lasts for one stream epoch.
type runningEpoch struct {
	lifetime context.Context
	cancel   context.CancelCauseFunc
	services sync.WaitGroup

	storeloss.Epoch
	log     *nodelog.Log
	backups *backup.Service
	purges  *purge.Service
}

func (n *node) startEpoch(ctx context.Context) (*runningEpoch, error) {
	if err := datadir.AdjustReserveFile(n.files, n.config.DataDir); err != nil {
		return nil, err
	}
	writer, err := n.openNextEpoch(ctx)
	if err != nil {
		return nil, err
	}
	n.faults.RecordStart()
	id, index := writer.ID(), writer.Index()
	if err := n.recordStreamCreation(ctx, id); err != nil {
		return nil, err
	}
	n.saveStoreBinding(writer)
	leader, err := n.replication.StartLeader(id, writer.Epoch(), index.Replicas, writer.SetReplicas)
	if err != nil {
		return nil, err
	}
	n.faults.SetLeader(leader)
	log, err := nodelog.Open(n.files, n.replication.OwnLogDirectory(id, writer.Epoch()), leader, index.ClosedTime, n.clock.Now)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the node log: %w", err), leader.Close())
	}
	log.TimeObserver = n.timeRecorder
	current := &runningEpoch{Epoch: storeloss.Epoch{Writer: writer, Leader: leader}, log: log}
	current.backups = backup.NewService(n.newBackupOptions(current))
	if n.router.HasRecentStoreLoss() {
		current.backups.NotifyIndexLost() // A deletion may reach the tenants after their first audit.
	}
	current.lifetime, current.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	indexLost := contextutil.NewSignal()
	streamOptions := n.newStreamOptions(current, indexLost)
	current.services.Go(func() { current.cancel(writer.Run(current.lifetime, log, streamOptions)) })
	current.services.Go(func() { n.rebuilder.RegisterAfterIndexLoss(current.lifetime, indexLost) })
	current.services.Go(func() { n.rebuilder.AuditOwnRecord(current.lifetime) })
	current.services.Go(func() { n.sweepAgedObjects(current.lifetime) })
	n.record.CancelOnRefusal(current.cancel)
	current.services.Go(func() { current.cancel(current.backups.Run(current.lifetime)) })
	current.services.Go(func() { n.saveBindingPeriodically(current.lifetime, writer) })
	current.services.Go(current.cancelWithLeader)
	current.Tenants = tenant.Start(current.lifetime, n.newTenantOptions(current), n.lastTenants.Load())
	current.purges = n.startPurgeService(current)
	current.services.Go(func() { n.rotateLogs(current) })
	n.lastTenants.Store(current.Tenants)
	n.binding.SetVersionSource(current.Tenants)
	// Only a pack shows that this epoch exists if the index is rolled back, so one precedes the first request.
	if err := writer.PublishPack(ctx); err != nil && ctx.Err() == nil {
		current.stop()
		return nil, err
	}
	n.saveStoreBinding(writer)
	current.services.Go(func() {
		if contextutil.Sleep(current.lifetime, faults.StableDuration) {
			n.faults.MarkStable()
		}
	})
	// The delay lets this node first reclaim the tenants whose files it still has.
	time.AfterFunc(n.failover.GetRestartTimeout(), func() {
		n.failover.AdoptStreams(ctx, chain.StreamID{Node: id.Node, Number: id.Number - 1})
	})
	return current, nil
}

func (n *node) newTenantOptions(current *runningEpoch) tenant.Options {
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
		MeasureSyncLatency: n.faults.GetSyncLatency,
		OnNewFileError:     n.faults.RecordNewFileError,
		Membership:         n.membership,
		Router:             n.router,
		Placement:          n.placement,
		Reassigner:         n.reassigner,
		Leader:             current.Leader,
		Log:                current.log,
		Stream:             current.Writer,
		Backups:            current.backups,
		Usage:              n.usage.Meter,
		KnownVersions:      n.binding.ListManifestVersions(),
		SaveVersions:       func() { n.saveStoreBinding(current.Writer) },
		RecreateManifest: func(ctx context.Context, last *catalog.Verified) error {
			return n.rebuilder.RecreateInheritedManifest(ctx, &current.Epoch, last)
		},
		CountWaitingRequests: n.requestLimits.CountWaitingRequests,
	}
}

func (n *node) newBackupOptions(current *runningEpoch) backup.Options {
	return backup.Options{
		PieceStore:         n.packs,
		FS:                 tenant.NewScratchFS(n.files, n.resources.Disk),
		Clock:              n.clock.Now,
		FindCutoff:         n.clock.FindCutoff,
		FindLifetimeCutoff: n.clock.FindLifetimeCutoff,
		Store:              n.store,
		Stream:             current.Writer,
		FormatGate:         n.membership.FormatGate,
		TempDirectory:      filepath.Join(n.config.DataDir, localcopy.TemporaryDirectory),
		Retention:          n.config.Retention,
		GCGrace:            max(n.config.GCGrace, time.Nanosecond),
		VerifyInterval:     n.config.VerifyInterval,
		IndexAuditInterval: storeloss.IndexAuditInterval,
		NeedsLossAudit:     n.rebuilder.NewAuditFilter(&current.Epoch),
		CompactionInterval: n.config.CompactionInterval,
		MaxLogBytes:        n.config.MaxLogBytes,
		MeasureLogBytes:    current.log.MeasureTenant,
		Workers:            n.config.BackgroundWorkers,
		BytesPerSecond:     n.config.BackgroundBandwidth,
		OnVerification:     n.verifications.Record,
		OnDormantCheck:     n.reportDormantSizes,
		CPUShare:           n.scheduler.NewGroup(),
	}
}

func (n *node) newStreamOptions(current *runningEpoch, indexLost contextutil.Signal) stream.Options {
	backups := current.backups
	return stream.Options{
		Clock:             n.clock.Now,
		PackInterval:      n.config.PackInterval,
		HedgeAfter:        cmp.Or(n.config.HedgeAfter, time.Hour), // Zero turns hedging off.
		GCGrace:           max(n.config.GCGrace, time.Nanosecond),
		TimeRecorder:      n.timeRecorder,
		EnforcesDeadlines: n.store.EnforcesDeadlines,
		ForwardRanges:     n.membership.ForwardRanges,
		ConfirmOwnership:  current.Leader.ConfirmOwnership,
		BeforeFence:       backups.RewriteLostManifests,
		OnPublished:       backups.NotifyPublished,
		CheckSegments:     n.newSegmentCheck(backups),
		OnIndexLost: func() {
			backups.NotifyIndexLost()
			n.router.ReportStoreLoss()
			indexLost.Notify()
			n.record.RequestCheck()
		},
		CompactedTxid: func(ctx context.Context, id chain.TenantID) (chain.Txid, error) {
			return catalog.ReadCompactedTxid(ctx, n.store, id)
		},
	}
}

func (e *runningEpoch) cancelWithLeader() {
	<-e.Leader.Done()
	e.cancel(e.Leader.Err())
}

// stop fails every waiting request and ends all work of the epoch.
func (e *runningEpoch) stop() {
	e.cancel(nil)
	if err := e.Leader.Close(); err != nil {
		slog.Warn("closing the node log failed", "error", err)
	}
	e.Tenants.Close()
	e.purges.Close()
	e.services.Wait()
}

// shutDown publishes the tail of the log and seals it, so that the store alone holds every commit.
func (n *node) shutDown(ctx context.Context, current *runningEpoch) error {
	current.Tenants.StorePendingRewrites(ctx)
	current.stop()
	n.faults.MarkStable()
	ctx, cancel := progress.WithStallTimeout(ctx, sealTimeout)
	defer cancel()
	if _, err := n.replication.Recover(ctx, current.Writer.ID(), false); err != nil {
		return newUnpublishedLogError(err)
	}
	n.saveSealedBinding(ctx, current.Writer)
	slog.Info("node has published its log and stopped")
	return nil
}

func (n *node) saveBindingPeriodically(ctx context.Context, writer *stream.Writer) {
	for range task.Repeat(ctx, "binding save", bindingSaveInterval) {
		n.saveStoreBinding(writer)
	}
}
