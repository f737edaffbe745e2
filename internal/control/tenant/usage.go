package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// CountRequest adds a SQL request to the tenant's usage.
func (t *Tenant) CountRequest() { t.usage.CountRequest() }

// ListUsageAccounts returns those of the tenants that this node owns.
func (m *Manager) ListUsageAccounts() (accounts []*usage.Account) {
	for _, tenant := range m.ListTenants() {
		accounts = append(accounts, tenant.usage)
	}
	return accounts
}

// usageSubject implements usage.Subject.
type usageSubject struct {
	tenant   *Tenant
	measurer backup.SizeMeasurer
}

func (s *usageSubject) GetManifest() *manifest.Manifest {
	if tenantBackup := s.tenant.getBackup(); tenantBackup != nil {
		return tenantBackup.Manifest()
	}
	return nil
}

func (s *usageSubject) MeasureSizes(ctx context.Context) (sizes adminapi.UsageSizes, err error) {
	t, m := s.tenant, s.GetManifest()
	if m.Owner.Stream.Node != t.host.Config.NodeID && !m.IsDeleted() {
		return sizes, t.host.newNotOwnerError(t.id) // Its sizes would bear the epoch of the next owner.
	}
	if sizes.Deleted = m.IsDeleted(); !sizes.Deleted {
		sizes.DatabaseBytes = t.getSizeBytes()
	}
	sizes.BackupBytes, err = s.measurer.MeasureStoredBytes(ctx, t.host.Store, m)
	for _, piece := range t.host.Stream.Tail(t.id).Pieces {
		if piece.LastTxid <= m.Compacted.Txid {
			continue
		}
		if sizes.BackupBytes += piece.Length; piece.Segment != nil {
			for _, object := range piece.Segment.Objects {
				sizes.BackupBytes += object.Size
			}
		}
	}
	return sizes, err
}
