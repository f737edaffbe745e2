package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// UpdateSettings stores the settings that are set, in one change. No node's setting replaces such a retention.
func (t *Tenant) UpdateSettings(ctx context.Context, settings adminapi.TenantSettings) error {
	period, err := settings.ParseRetention()
	if err != nil {
		return err
	}
	if err := t.host.checkSettings(settings); err != nil {
		return err
	}
	if err := t.confirmServing(ctx); err != nil {
		return err
	}
	var forks []chain.TenantID
	if count := settings.MaxForkCount; count != nil && *count != adminapi.DefaultForkCount {
		if forks, err = t.listLiveForks(ctx); err != nil {
			return failure.Errorf(failure.Unavailable, "the settings are unchanged: %s", err.Error())
		}
	}
	limitsWrites := settings.BlockWrites != nil || settings.MaxSizeBytes != nil
	isProtecting := settings.DeleteProtection != nil && *settings.DeleteProtection
	err = t.changeSettings(ctx, limitsWrites, isProtecting, func(next *manifest.Manifest) {
		if settings.DoubleQuotedStrings != nil {
			next.SetDoubleQuotedStrings(*settings.DoubleQuotedStrings, t.log.Head().Txid)
		}
		if period != 0 {
			next.SetRetention(period)
		}
		if applyLimits(&next.Limits, settings, t.getSizeBytes()); len(forks) > 0 {
			t.getBackup().AddForkSlots(next, forks)
		}
	})
	if err == nil && (limitsWrites || settings.MaxForkCount != nil) {
		return t.propagateLimits(ctx)
	}
	return err
}

// changeSettings commits change. With limitsWrites, no write that the former limits admitted follows its return.
// isProtecting is set if change sets delete_protection.
func (t *Tenant) changeSettings(ctx context.Context, limitsWrites, isProtecting bool, change func(next *manifest.Manifest)) error {
	if limitsWrites {
		defer t.excludeRestores(ctx)()
	}
	if !t.settingsLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.settingsLock.Unlock()
	if isProtecting {
		if err := checkProtectable(t.getBackup().Manifest()); err != nil {
			return err
		}
	}
	err := t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		change(next)
		return commit.CheckNotExpired(next)
	})
	if err == nil && limitsWrites {
		err = t.waitForAdmittedCommit(ctx)
	}
	return t.confirmChange(ctx, err)
}

// isUpgraded reports whether every node has the SQL dialect of format 5.
func (h *host) isUpgraded() bool { return h.Backups.AllowsFormat(formatgate.RecordFormat) }

// checkSettings refuses a value that a node of an earlier release would ignore.
func (h *host) checkSettings(settings adminapi.TenantSettings) error {
	var limits manifest.Limits
	switch applyLimits(&limits, settings, 0); {
	case h.isUpgraded():
	case settings.DoubleQuotedStrings != nil && !*settings.DoubleQuotedStrings:
		return failure.Errorf(failure.Conflict, "double_quoted_strings can be false only once every node is upgraded")
	case limits != manifest.Limits{}:
		return failure.Errorf(failure.Conflict,
			"max_size_bytes, max_fork_count, block_writes and delete_protection can be set only once every node is upgraded")
	}
	return nil
}

func (t *Tenant) getSettings() adminapi.TenantSettings {
	m := t.getBackup().Manifest()
	settings := adminapi.TenantSettings{
		DoubleQuotedStrings: new(m.AllowsDoubleQuotedStrings()), MaxSizeBytes: new(m.Limits.MaxSizeBytes), MaxForkCount: m.Limits.MaxForkCount,
		BlockWrites: new(m.Limits.BlocksWrites), DeleteProtection: new(m.Limits.IsDeleteProtected),
	}
	if period := t.getBackup().GetRetention(); period > 0 {
		settings.Retention = period.String()
	}
	return settings
}
