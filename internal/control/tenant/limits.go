package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// applyLimits copies the limits that settings has to those of a database of sizeBytes.
func applyLimits(limits *manifest.Limits, settings adminapi.TenantSettings, sizeBytes int64) {
	if settings.MaxSizeBytes != nil {
		limits.SetMaxSize(*settings.MaxSizeBytes, sizeBytes)
		limits.InheritsMaxSize = false
	}
	if count := settings.MaxForkCount; count != nil {
		limits.InheritsMaxSize, limits.InheritsBlockWrites = false, false
		if limits.MaxForkCount, limits.ForkQuotaHolder = count, (manifest.Share{}); *count == adminapi.DefaultForkCount {
			limits.MaxForkCount = nil
		}
	}
	if settings.BlockWrites != nil {
		limits.BlocksWrites, limits.InheritsBlockWrites = *settings.BlockWrites, false
	}
	if settings.DeleteProtection != nil {
		limits.IsDeleteProtected = *settings.DeleteProtection
	}
}

func (t *Tenant) getSizeBytes() int64 {
	return int64(t.log.Head().PageCount) * int64(t.getBackup().Manifest().PageSize)
}

// checkWritable refuses a tenant that follows a file, or whose writes are blocked.
func (t *Tenant) checkWritable() error {
	m := t.getBackup().Manifest()
	if m.IsFollowing() {
		return follow.NewReadOnlyError(m)
	}
	return m.CheckWritesAllowed()
}

// admitCommit is engine.Options.AdmitCommit. The transaction may have begun under other limits.
func (t *Tenant) admitCommit(previousBytes, nextBytes int64, isDeletion bool) (release func(), _ error) {
	if err := t.host.writes.CheckLogCeiling(); err != nil {
		return nil, err
	}
	t.commitLock.Lock()
	m := t.getBackup().Manifest()
	err := m.Limits.CheckGrowth(t.name, previousBytes, nextBytes, isDeletion)
	if blocked := m.CheckWritesAllowed(); blocked != nil {
		err = &engine.Error{Code: engine.CodeReadOnly, Message: blocked.Error()}
	}
	if err != nil {
		t.commitLock.Unlock()
		return nil, err
	}
	return t.commitLock.Unlock, nil
}

// waitForAdmittedCommit returns once no commit runs that earlier limits have admitted.
func (t *Tenant) waitForAdmittedCommit(ctx context.Context) error {
	if !t.commitLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	t.commitLock.Unlock()
	return nil
}

func (t *Tenant) checkRestoredSize(target chain.Position) error {
	m := t.getBackup().Manifest()
	return m.Limits.CheckGrowth(t.name, t.getSizeBytes(), int64(target.PageCount)*int64(m.PageSize), false)
}

func (t *Tenant) checkDeletable() error {
	if t.getBackup().Manifest().Limits.IsDeleteProtected {
		return failure.Errorf(failure.Conflict, "tenant %q cannot be deleted, because delete_protection is set", t.name)
	}
	return nil
}

// checkProtectable refuses delete_protection where it could not hold.
func checkProtectable(m *manifest.Manifest) error {
	switch {
	case m.IsDeleted():
		return failure.Errorf(failure.Conflict, "tenant %q is deleted, so it cannot have delete_protection", m.Name)
	case m.ExpiresAt != 0:
		return failure.Errorf(failure.Conflict,
			"fork %q expires at %s, so it cannot have delete_protection; make a fork of it without expires_in", m.Name, m.ExpiresAt)
	}
	return nil
}

// listLiveForks returns up to adminapi.MaxForkCount direct forks, which fill any quota.
func (t *Tenant) listLiveForks(ctx context.Context) (ids []chain.TenantID, _ error) {
	const pageSize = 256
	for cursor := ""; ; {
		forks, nextCursor, err := catalog.ListForks(ctx, t.host.Store, t.id, "", cursor, pageSize)
		for _, fork := range forks {
			ids = append(ids, fork.Tenant)
		}
		if cursor = nextCursor; err != nil || cursor == "" || len(ids) >= adminapi.MaxForkCount {
			return ids, err
		}
	}
}
