package mirror

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
)

const auditCopyInterval = 5 * time.Second

// followAuditLog runs copyAuditLog until ctx ends.
func (m *Mirror) followAuditLog(ctx context.Context) {
	copiers := m.newLogCopiers()
	for isFailing := false; ; {
		startTime := time.Now()
		err := m.copyAuditLog(ctx, copiers)
		if err != nil && !isFailing && ctx.Err() == nil {
			slog.Warn("the mirror cannot copy the audit log, and tries again", "error", err)
		}
		// The listings of a long log take at most half of the time.
		if isFailing = err != nil; !contextutil.Sleep(ctx, min(max(auditCopyInterval, time.Since(startTime)), time.Minute)) {
			return
		}
	}
}

// newLogCopiers returns none unless m is the first shard, which copies every object of no tenant.
func (m *Mirror) newLogCopiers() (copiers []*auditstore.Copier) {
	for _, kind := range layout.Kinds {
		if m.options.Shard.Index == 0 && kind.AllowsDeletion(layout.DeleteMergedOrExpired) {
			copiers = append(copiers, &auditstore.Copier{
				Source: auditstore.Store{Store: m.source, Kind: kind}, Target: auditstore.Store{Store: m.target, Kind: kind},
			})
		}
	}
	return copiers
}

func (m *Mirror) copyAuditLog(ctx context.Context, copiers []*auditstore.Copier) (err error) {
	for _, copier := range copiers {
		err = errors.Join(err, copier.CopyObjects(ctx, time.Now().Add(-m.options.Grace)))
	}
	return err
}
