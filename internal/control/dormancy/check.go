package dormancy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// tenantCheck is the audit of one tenant.
type tenantCheck struct {
	*Auditor
	id      chain.TenantID
	entries []dormantqueue.Entry
	// digest is that of the tenant's objects in this audit's listing. It is zero if the tenant has no entry or no object.
	digest uint64
	// depth is what the schedule requires, or zero.
	depth backup.CheckDepth
}

// run returns the entries that the tenant needs. An audit of an unchanged listing sends no request.
func (c *tenantCheck) run(ctx context.Context) (kept []dormantqueue.Entry, _ error) {
	isUnchanged := len(c.entries) == 1 && c.entries[0].Digest == c.digest && c.digest != 0
	if isUnchanged && c.depth == 0 {
		return c.entries, nil
	}
	if len(c.entries) == 0 {
		hint, err := catalog.ReadHint(ctx, c.Store, c.id)
		if failure.IsDamage(err) || err == nil && !hint.Manifest.IsDormant() {
			return nil, nil // An owner audits the tenant, or it has expired.
		} else if err != nil {
			return nil, err
		}
	}
	current, err := c.readManifest(ctx, isUnchanged)
	switch {
	case failure.IsDamage(err):
		c.Backups.CountRecordDamage(c.id, err)
		if isRecreated, err := catalog.RecreateDormantManifest(ctx, c.Store, c.id); isRecreated || err != nil {
			return c.entries, err // The next audit checks its objects, since its listing has changed.
		}
		isDue := func(entry dormantqueue.Entry) bool { return entry.IsDue(c.Clock.Now()) }
		return slices.DeleteFunc(slices.Clone(c.entries), isDue), nil
	case err != nil:
		return nil, err
	case current.GetState() != manifest.Deleted:
		return nil, nil
	case !current.IsDormant():
		return c.entries, nil // An entry precedes the swap that makes its tenant dormant.
	}
	return c.checkBackup(ctx, current, isUnchanged)
}

// wasAudited reports whether an earlier audit has found the tenant dormant and intact, and no owner has had it since.
func (c *tenantCheck) wasAudited() bool { return len(c.entries) == 1 && c.entries[0].Digest != 0 }

// readManifest heals the manifest, and returns damage if the store has lost it or rolled it back.
func (c *tenantCheck) readManifest(ctx context.Context, isUnchanged bool) (*manifest.Manifest, error) {
	stored, err := catalog.ReadManifest(ctx, c.Store, c.id)
	if err != nil {
		return nil, err
	}
	if isUnchanged && len(stored.Degraded) == 0 {
		return stored.Manifest, nil
	}
	if len(stored.Degraded) > 0 && stored.Manifest.IsDormant() && c.wasAudited() {
		c.Backups.CountRecordDamage(c.id, fmt.Errorf("a copy is rewritten from the other: %v", stored.Degraded))
	}
	verified, err := catalog.ReadVerified(ctx, c.Store, c.id)
	if err != nil {
		return nil, err
	}
	return verified.Manifest, nil
}

func (c *tenantCheck) checkBackup(
	ctx context.Context, current *manifest.Manifest, isUnchanged bool,
) (kept []dormantqueue.Entry, _ error) {
	depth := c.depth
	if !isUnchanged && (depth != 0 || c.wasAudited()) {
		depth = backup.CheckEveryByte
	} else if !isUnchanged {
		depth = backup.CheckExistence // Its owner has just read every byte.
	}
	findings, err := c.Backups.CheckCompacted(ctx, current, depth)
	if len(findings) > 0 {
		return c.entries, c.LoadTenant(ctx, current, slices.Sorted(maps.Keys(findings)))
	} else if err != nil {
		return nil, err
	}
	if isIntact, err := c.checkName(ctx, current); err != nil {
		return nil, err
	} else if !isIntact {
		return c.entries, c.LoadTenant(ctx, current, nil)
	}
	entry := dormantqueue.NewEntry(current, c.digest)
	if !slices.Contains(c.entries, entry) {
		err = dormantqueue.Write(ctx, c.Store, entry)
	}
	return []dormantqueue.Entry{entry}, err
}

// checkName reports whether both copies of the binding of the tenant's name are intact. An owner rewrites them.
func (c *tenantCheck) checkName(ctx context.Context, current *manifest.Manifest) (isIntact bool, _ error) {
	if !current.HasHeldName {
		return true, nil
	}
	binding, err := register.Read(ctx, c.Store, catalog.NameKey(current.Name))
	if failure.IsDamage(err) || errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return len(binding.Degraded) == 0, err
}

// loadIfDue gives an owner to the tenant id if its retention seems to have ended. That owner checks the clocks.
func (a *Auditor) loadIfDue(ctx context.Context, id chain.TenantID) error {
	stored, err := catalog.ReadManifest(ctx, a.Store, id)
	if failure.IsDamage(err) {
		return nil // The audit reports it.
	} else if err != nil {
		return err
	}
	current := stored.Manifest
	if current.GetState() != manifest.Deleted || !dormantqueue.NewEntry(current, 0).IsDue(a.Clock.Now()) {
		return nil
	}
	return a.LoadTenant(ctx, current, nil)
}
