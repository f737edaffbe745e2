package repair

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// healTimeRecord adds the ranges of a time record of an earlier format to the manifest.
// Readers still need a valid copy of that record, so it also rewrites the damaged ones.
func (h *RecordHealer) healTimeRecord(ctx context.Context, _ verify.Findings) error {
	ranges, err := h.Committer.ReadUncertainTimes(ctx)
	return h.storeRanges(ctx, ranges, err)
}

// auditTimeRecord is healTimeRecord, until an audit has found no range in a format that creates no time record.
// The scrub still looks for one.
func (h *RecordHealer) auditTimeRecord(ctx context.Context, _ verify.Findings) error {
	if h.lacksTimeRecord.Load() && len(h.Tenant.ListStreamRanges(h.Tenant.ID)) == 0 {
		return nil
	}
	createsNoRecord := h.FormatGate.Allows(formatgate.RecordFormat)
	ranges, err := h.Committer.ReadUncertainTimes(ctx)
	h.lacksTimeRecord.Store(createsNoRecord && err == nil && len(ranges) == 0)
	return h.storeRanges(ctx, ranges, err)
}

// storeRanges takes the results of ReadUncertainTimes.
func (h *RecordHealer) storeRanges(ctx context.Context, ranges []clock.UncertainRange, err error) error {
	if err != nil || len(ranges) == 0 {
		return err
	}
	h.lacksTimeRecord.Store(false)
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
