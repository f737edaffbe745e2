package tenant

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// confirmServing keeps a former owner from answering with an outdated position.
func (t *Tenant) confirmServing(ctx context.Context) error {
	if err := t.waitUntilResumed(ctx); err != nil {
		return err
	}
	return commitGate{t}.Confirm(ctx, 0, false)
}

// waitUntilResumed waits out a pause that began after AdmitRequest.
func (t *Tenant) waitUntilResumed(ctx context.Context) error {
	wasDeleted := t.IsDeleted()
	err := t.requests.waitUntilOpen(ctx)
	if err == nil && !wasDeleted && t.IsDeleted() {
		return t.newDeletedWhileWaitingError()
	}
	return err
}

// GetStatus returns the current state of the tenant and its backup.
func (t *Tenant) GetStatus(ctx context.Context) (adminapi.TenantStatus, error) {
	if feed := t.GetFeed(); feed != nil {
		feed.PrepareStatus(ctx)
	}
	err := t.confirmServing(ctx)
	return t.LocalStatus(), err
}

// LocalStatus is GetStatus without the check that this node still owns the tenant.
func (t *Tenant) LocalStatus() adminapi.TenantStatus {
	current, state := t.getBackup().Manifest(), t.getBackup().GetStatus()
	commitTxid, deletedAt := t.log.DurableTxid(), current.DeletedAt
	if current.PendingName != nil {
		deletedAt = current.PendingName.DeletedAt
	} else if deletedAt == 0 && t.executor.GetState().Existence == lifecycle.Undeleting {
		// The manifest can show the last write of an undeletion long before its task ends and admits SQL.
		deletedAt = chain.Time(t.previousDeletedAt.Load())
	}
	copyState := t.executor.GetState().Copy
	lacksFiles := copyState == lifecycle.CopyAbsent || current.Protection() == manifest.Unrepairable && copyState != lifecycle.CopyComplete
	status := adminapi.TenantStatus{
		Name:                 t.name,
		ID:                   t.id,
		Owner:                t.host.Config.NodeID,
		CommitTxid:           commitTxid,
		BackupTxid:           state.BackupTxid,
		BackupTime:           state.BackupTime.AsTime(),
		LagSeconds:           t.measureLag(commitTxid, state.BackupTxid, state.BackupTime).Seconds(),
		Generation:           state.Generation,
		Restorable:           adminapi.NewRanges(state.Restorable),
		Lost:                 adminapi.NewRanges(state.Lost),
		VerifiedAt:           adminapi.NewOptionalTime(state.VerifiedAt),
		Protected:            state.Protected && t.executor.GetState().Name != lifecycle.NameDisplaced,
		Hydrated:             t.executor.local.IsHydrated() && !current.IsShared() && !lacksFiles,
		Standby:              current.Standby,
		SnapshotPendingSince: adminapi.NewOptionalTime(state.SnapshotPendingSince),
		PageSize:             current.PageSize,
		SizeBytes:            int64(t.log.Head().PageCount) * int64(current.PageSize),
		CreatedAt:            current.CreatedAt.AsTime(),
		Settings:             t.getSettings(),
		DeletedAt:            adminapi.NewOptionalTime(deletedAt),
		ForkStatus:           describeFork(current),
	}
	if feed := t.GetFeed(); feed != nil {
		feed.DescribeSource(&status)
	}
	return status
}

// measureLag returns the age of the oldest unpublished commit. If the log no
// longer has that commit, backupTime gives an upper bound.
func (t *Tenant) measureLag(commitTxid, backupTxid chain.Txid, backupTime chain.Time) time.Duration {
	if backupTxid >= commitTxid {
		return 0
	}
	if oldest, ok, err := t.log.ReadLastPosition(backupTxid + 1); err == nil && ok && oldest.Txid > backupTxid {
		backupTime = oldest.Time
	}
	return max(0, time.Duration(t.host.Clock.Now()-backupTime))
}

// ListPositions returns the positions of the live tenants that this node certainly owns.
func (m *Manager) ListPositions(ctx context.Context) []adminapi.TenantPosition {
	if m.host.Leader.ConfirmOwnership(ctx) != nil {
		return nil
	}
	tenants := m.ListTenants()
	positions := make([]adminapi.TenantPosition, 0, len(tenants))
	for _, tenant := range tenants {
		if tenant.admitsSessions() {
			backupTxid := tenant.getBackup().BackupTxid()
			positions = append(positions,
				adminapi.TenantPosition{Name: tenant.name, CommitTxid: tenant.log.DurableTxid(), BackupTxid: backupTxid})
		}
	}
	return positions
}
