package repair

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

func (h *RecordHealer) healTimeRecord(ctx context.Context, healed verify.Findings) error {
	ranges, damage, err := timerecord.HealRecord(ctx, h.Tenant.Store, h.Tenant.ID, h.Committer.Manifest().UncertainTimes...)
	if err == nil {
		err = h.CopyRanges(ctx, ranges)
	}
	return errors.Join(healed.AddDamage(damage), err)
}

// FindCopyTime is the due time of CopyTimeRecord, which runs on request and in audits.
func (h *RecordHealer) FindCopyTime(*manifest.Manifest, chain.Time) chain.Time {
	return scheduler.Never
}

// CopyTimeRecord adds the retained ranges of the tenant's time record to its manifest.
func (h *RecordHealer) CopyTimeRecord(ctx context.Context) error {
	ranges, err := timerecord.ReadRanges(ctx, h.Tenant.Store, h.Tenant.ID)
	if failure.IsDamage(err) {
		return nil // Readers fail with the record's key, and audits report it.
	} else if err != nil {
		return err
	}
	return h.CopyRanges(ctx, ranges)
}

// CopyRanges adds the retained ones of ranges to the tenant's manifest.
func (h *RecordHealer) CopyRanges(ctx context.Context, ranges []clock.UncertainRange) error {
	current := h.Committer.Manifest()
	if !h.FormatGate.Allows(formatgate.TimeCopyFormat) || timerecord.AreCovered(current.UncertainTimes, omitExpiredRanges(ranges, current)) {
		return nil
	}
	return h.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.UncertainTimes = omitExpiredRanges(timerecord.MergeCopies(m.UncertainTimes, ranges), m)
		return nil
	})
}

func omitExpiredRanges(ranges []clock.UncertainRange, m *manifest.Manifest) []clock.UncertainRange {
	return slices.DeleteFunc(slices.Clone(ranges), func(uncertain clock.UncertainRange) bool {
		return uncertain.Last.Add(max(uncertain.Offset, 0)) < m.Horizon.Time
	})
}
