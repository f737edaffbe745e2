package tenant

import (
	"context"
	"log/slog"
	"reflect"
	"time"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A transaction that changes no page takes no txid, so its rows wait in engine.PendingRewrites for the next
// commit's summary. An owner that gives the tenant up, or stops, passes them on through the manifest.

const (
	rewritesTimeout     = 5 * time.Second
	rewritesConcurrency = 64
)

// storePendingRewrites follows the last write of this owner. It makes no request unless there are new rewrites.
// A failure stops no move or shutdown, since the node may be leaving because it cannot reach the store.
func (t *Tenant) storePendingRewrites(ctx context.Context) {
	pending := manifest.PendingRewrites{Txid: t.log.Head().Txid, Changes: t.database.pendingRewrites.Encode()}
	if pending.Changes == nil || !t.host.Backups.AllowsFormat(formatgate.EvidenceFormat) ||
		reflect.DeepEqual(pending, t.getBackup().Manifest().PendingRewrites) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rewritesTimeout)
	defer cancel()
	err := t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		if !next.IsTombstone() {
			next.PendingRewrites = pending
		}
		return nil
	})
	if err != nil {
		slog.Warn("a revert may miss the tenant's latest writes that changed no page", "tenant", t.name, "error", err)
	}
}

// loadPendingRewrites precedes the first request. The summary of any later commit has listed the rewrites of current.
func (t *Tenant) loadPendingRewrites(current *manifest.Manifest) {
	if pending := current.PendingRewrites; pending.Changes != nil && pending.Txid == t.log.Head().Txid {
		t.database.pendingRewrites.AddEncoded(pending.Changes)
	}
}

// StorePendingRewrites precedes the stop of the node, once it serves no request.
func (m *Manager) StorePendingRewrites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rewritesTimeout)
	defer cancel()
	_ = parallel.ForEach(ctx, m.ListTenants(), rewritesConcurrency, func(ctx context.Context, tenant *Tenant) error {
		tenant.storePendingRewrites(ctx)
		return nil
	})
}
