package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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

// listLogKinds returns the kinds that package auditstore keeps.
func listLogKinds() []*layout.Kind {
	return slices.DeleteFunc(slices.Clone(layout.Kinds), func(kind *layout.Kind) bool { return !kind.AllowsDeletion(layout.DeleteMergedOrExpired) })
}

// newLogCopiers returns none unless m is the first shard, which copies every object of no tenant.
func (m *Mirror) newLogCopiers() (copiers []*auditstore.Copier) {
	for _, kind := range listLogKinds() {
		if m.options.Shard.Index == 0 {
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

// repairLogs adds its work to report.
func (r Repair) repairLogs(ctx context.Context, isSameCluster bool, report *RepairReport) error {
	for _, kind := range listLogKinds() {
		repair := auditstore.Repair{
			Store: auditstore.Store{Store: r.Store, Kind: kind}, From: auditstore.Store{Store: r.From, Kind: kind},
			IsSameLog: isSameCluster, IsDryRun: r.IsDryRun,
		}
		result, err := repair.Run(ctx, time.Now())
		if err != nil {
			return fmt.Errorf("repair the objects under %s: %w", r.Store.BucketKey(kind.FormatKey()), err)
		}
		report.CheckedObjectCount += result.CheckedObjectCount
		report.CheckedBytes += result.CheckedBytes
		report.CopiedObjectCount += result.CopiedObjectCount
		report.CopiedBytes += result.CopiedBytes
		for _, finding := range result.Findings {
			report.LogObjects = append(report.LogObjects, ObjectRepair{Key: r.Store.BucketKey(finding.Key), Code: finding.Code, IsRepaired: finding.IsRepaired})
		}
	}
	return nil
}
