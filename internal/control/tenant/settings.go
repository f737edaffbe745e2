package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// UpdateSettings stores retention unless it is zero, whatever the settings of the tenant's owners,
// and doubleQuotedStrings unless it is nil.
func (t *Tenant) UpdateSettings(ctx context.Context, retention time.Duration, doubleQuotedStrings *bool) error {
	if err := t.host.checkQuoteSetting(doubleQuotedStrings); err != nil {
		return err
	}
	if err := t.confirmServing(ctx); err != nil {
		return err
	}
	var err error
	if doubleQuotedStrings != nil {
		err = t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
			next.SetDoubleQuotedStrings(*doubleQuotedStrings, t.log.Head().Txid)
			return commit.CheckNotExpired(next)
		})
	}
	if err == nil && retention != 0 {
		err = t.getBackup().SetRetention(ctx, retention)
	}
	return t.confirmChange(ctx, err)
}

// isUpgraded reports whether every node has the SQL dialect of format 5.
func (h *host) isUpgraded() bool { return h.Backups.AllowsFormat(formatgate.RecordFormat) }

// checkQuoteSetting refuses a value that a node of an earlier release would ignore.
func (h *host) checkQuoteSetting(doubleQuotedStrings *bool) error {
	if doubleQuotedStrings == nil || *doubleQuotedStrings || h.isUpgraded() {
		return nil
	}
	return failure.Errorf(failure.Conflict, "double_quoted_strings can be false only once every node is upgraded")
}

func (t *Tenant) getSettings() (settings adminapi.TenantSettings) {
	settings.DoubleQuotedStrings = new(t.getBackup().Manifest().AllowsDoubleQuotedStrings())
	if period := t.getBackup().GetRetention(); period > 0 {
		settings.Retention = period.String()
	}
	return settings
}
