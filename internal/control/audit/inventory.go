package audit

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/store/auditstore"
)

// RecordUploads precedes the reply to a report, so that a later one names the loss of anything that this one shows.
func (l *Log) RecordUploads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	store, err := l.openStore(ctx)
	if err == nil {
		err = auditstore.RecordUploads(ctx, store)
	}
	if err != nil {
		slog.Warn("the latest uploads enter the inventory of their log only at its next merge", "kind", l.Kind.Name, "error", err)
	}
}
