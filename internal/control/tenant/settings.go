package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// SetRetention stores period as the tenant's retention, whatever the settings of its owners.
func (t *Tenant) SetRetention(ctx context.Context, period time.Duration) error {
	if err := t.confirmServing(ctx); err != nil {
		return err
	}
	return t.confirmChange(ctx, t.getBackup().SetRetention(ctx, period))
}

func (t *Tenant) getSettings() (settings adminapi.TenantSettings) {
	if period := t.getBackup().GetRetention(); period > 0 {
		settings.Retention = period.String()
	}
	return settings
}
