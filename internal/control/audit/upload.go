package audit

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/auditstore"
)

const (
	// uploadDelay precedes each upload, and uploadPause follows it.
	uploadDelay = time.Second
	uploadPause = 4 * time.Second
	// flushTimeout bounds the uploads before a query, and that of a stop.
	flushTimeout  = 5 * time.Second
	mergeInterval = time.Minute
	// reportedUploadCount is the number of uploads after which a node tells the merging node.
	reportedUploadCount = 16
	// idleMergeInterval, divided by the number of nodes, replaces mergeInterval while no upload is known.
	idleMergeInterval = 24 * time.Hour
	expiryInterval    = 24 * time.Hour
)

// Flush returns nil once the store has every record that was spooled before the call.
func (l *Log) Flush(ctx context.Context) error {
	if !l.uploadMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer l.uploadMutex.Unlock()
	for {
		sealed, isLast, err := l.spool.seal()
		if sealed == nil {
			return err
		}
		if !l.Node.MayStoreRecords() {
			return errNotUpgraded
		}
		l.stalledSince.CompareAndSwap(nil, new(time.Now()))
		lines, err := sealed.readRecords()
		if err == nil {
			err = l.uploadLines(ctx, lines)
		}
		if err == nil {
			l.stalledSince.Store(nil)
			l.uploadCount.Add(1)
			err = l.spool.clear(sealed)
		}
		if err != nil || isLast {
			return err
		}
	}
}

var errNotUpgraded = failure.Errorf(failure.Conflict, "the audit log is in the store only once every node is upgraded; until then each has its audit.log")

// uploadRecords runs until ctx ends. Without records it does nothing.
func (l *Log) uploadRecords(ctx context.Context) {
	for isFailing := false; contextutil.Sleep(ctx, uploadDelay); {
		l.hasRecords.Reset()
		err := l.Flush(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			slog.Warn("audit records wait on this node's disk", "error", err)
		}
		if isFailing = err != nil; !contextutil.Sleep(ctx, cmp.Or(l.UploadPause, uploadPause)) || !isFailing && !contextutil.WaitForEvent(ctx, l.hasRecords) {
			return
		}
	}
}

// maintainStore merges and expires the stored records while this node has the first id of those that serve.
func (l *Log) maintainStore(ctx context.Context) {
	var expiryTime, mergeTime time.Time
	retention := l.Retention
	precedes := func(node string) bool { return node < l.Config.NodeID && !l.Membership.IsKnownAbsent(node) }
	for range task.Repeat(ctx, "audit merge", min(mergeInterval, retention)) {
		nodes := l.Membership.ListActiveNodes()
		if predecessors := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !precedes(node) }); len(predecessors) > 0 {
			l.reportUploads(ctx, slices.Min(predecessors))
			continue
		}
		isDue := l.uploadCount.Swap(0) > 0 || time.Since(mergeTime) >= min(idleMergeInterval/time.Duration(max(1, len(nodes))), retention/2)
		if !isDue || !l.Node.MayStoreRecords() {
			continue
		}
		store, err := l.openStore(ctx)
		if err == nil && time.Since(expiryTime) >= min(expiryInterval, retention) {
			expiryTime, err = time.Now(), auditstore.DeleteExpired(ctx, store, l.Node.FindCutoff(retention))
		}
		if err == nil {
			err = auditstore.Merge(ctx, store, retention)
		}
		if mergeTime = time.Now(); err != nil && ctx.Err() == nil {
			mergeTime = time.Time{}
			slog.Warn("merging or expiring audit records failed and will be repeated", "error", err)
		}
	}
}

// reportUploads asks mergingNode for a merge once this node has uploaded many batches.
func (l *Log) reportUploads(ctx context.Context, mergingNode string) {
	if l.uploadCount.Load() < reportedUploadCount {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	if _, err := cluster.Call(ctx, l.Membership, mergingNode, l.mergeMethod, struct{}{}); err == nil {
		l.uploadCount.Store(0)
	}
}

// ReadPage is auditstore.ReadPage. Before a first page, every node uploads its latest records.
func (l *Log) ReadPage(ctx context.Context, query adminapi.AuditQuery, cursor string, limit int) (adminapi.AuditPage, error) {
	store, err := l.openStore(ctx)
	if err != nil {
		return adminapi.AuditPage{}, err
	} else if !l.Node.MayStoreRecords() {
		return adminapi.AuditPage{}, errNotUpgraded
	}
	var unconfirmed []string
	if cursor == "" {
		unconfirmed = l.flushAllNodes(ctx)
	}
	page, err := auditstore.ReadPage(ctx, store, query, cursor, limit)
	page.UnconfirmedNodes = unconfirmed
	return page, err
}

func (l *Log) flushAllNodes(ctx context.Context) (unconfirmed []string) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	waitForOwn := parallel.Start(func() (struct{}, error) { return struct{}{}, l.Flush(ctx) })
	unconfirmed = cluster.NotifyOtherNodes(ctx, l.Membership, l.flushMethod, struct{}{})
	if _, err := waitForOwn(); err != nil {
		unconfirmed = append(unconfirmed, l.Config.NodeID)
	}
	return slices.Sorted(slices.Values(unconfirmed))
}

// Close uploads the remaining records. If that fails, they wait for the next start.
func (l *Log) Close() {
	// A store that has held up the seal must not hold up the stop again.
	startTime := cmp.Or(l.stalledSince.Load(), new(time.Now()))
	ctx, cancel := context.WithDeadline(context.Background(), startTime.Add(flushTimeout))
	defer cancel()
	if err := l.Flush(ctx); err != nil {
		slog.Warn("audit records stay on this node's disk until its next start", "error", err)
	}
	l.tasks.Close() // A cancelled upload could reach the store after the stop, so Flush has waited for it.
	l.spool.close()
}
