package node

import (
	"context"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/task"
)

// auditOwnRecord repairs the node's record and its time record every indexAuditInterval until ctx ends.
func (n *node) auditOwnRecord(ctx context.Context) {
	mayHaveTimeRecord := true
	for range task.Repeat(ctx, "record audit", indexAuditInterval) {
		wasLost, err := n.membership.RepairOwnRecord(ctx)
		if wasLost {
			n.router.ReportStoreLoss()
		}
		if err != nil {
			slog.Debug("the audit of the node's record failed", "error", err)
		}
		if mayHaveTimeRecord || len(n.timeRecorder.ListUncertainRanges()) > 0 {
			mayHaveTimeRecord = n.auditTimeRecord(ctx)
		}
	}
}

// auditTimeRecord returns false if the node's time record is known to have no ranges.
func (n *node) auditTimeRecord(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, indexAuditInterval)
	defer cancel()
	hasRanges, err := n.timeRecorder.HealNodeRecord(ctx)
	if err != nil {
		slog.Debug("the audit of the node's time record failed", "error", err)
	}
	return hasRanges || err != nil
}
