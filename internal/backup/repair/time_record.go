package repair

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// healTimeRecord adds the ranges of a time record of an earlier format to the manifest.
// Readers still need a valid copy of that record, so it also rewrites the damaged ones.
func (h *RecordHealer) healTimeRecord(ctx context.Context, _ verify.Findings) error {
	ranges, err := h.Committer.ReadUncertainTimes(ctx)
	if err != nil || len(ranges) == 0 {
		return err
	}
	if err := h.Committer.AddUncertainTimes(ctx, ranges); err != nil {
		return err
	}
	return timerecord.AddRanges(ctx, h.Tenant.Store, h.Tenant.ID, nil)
}

// FindCopyTime is the due time of CopyTimeRecord, which runs when the tenant is loaded.
func (h *RecordHealer) FindCopyTime(*manifest.Manifest, chain.Time) chain.Time {
	return scheduler.Never
}

// CopyTimeRecord is healTimeRecord as a job.
func (h *RecordHealer) CopyTimeRecord(ctx context.Context) error {
	if err := h.healTimeRecord(ctx, nil); !failure.IsDamage(err) {
		return err
	}
	return nil // Readers fail with the record's key, and audits report it.
}
