package node

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/task"
)

// auditOwnRecord repairs the node's record every indexAuditInterval until ctx ends.
func (n *node) auditOwnRecord(ctx context.Context) {
	for range task.Repeat(ctx, "record audit", indexAuditInterval) {
		wasLost, err := n.membership.RepairOwnRecord(ctx)
		if wasLost {
			n.router.ReportStoreLoss()
		}
		if err != nil {
			slog.Debug("the audit of the node's record failed", "error", err)
		}
	}
}
