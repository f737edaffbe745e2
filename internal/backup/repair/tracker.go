package repair

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/scrub"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// maxPendingKeyCount bounds manifest.PendingDamage.Keys. One key already holds the position.
const maxPendingKeyCount = 32

// Tracker follows each damaged object from the read that meets it to the verification that repairs or marks it.
//
// A report holds the published position at once. ConfirmReports then reads the object, outside the background
// budget, and either dismisses the report or stores it in the manifest, where a later owner or process finds it.
type Tracker struct {
	Repairer *Repairer
	// Forwarder passes the damage on to the other tenants that read the same objects.
	Forwarder *Forwarder
	// HoldPacks keeps the compacted packs, from which the repair may have to rewrite a segment.
	HoldPacks func(tenant chain.TenantID, isHeld bool)
	// WakePlanner has the due times evaluated again.
	WakePlanner func()

	// writeMutex orders the changes of manifest.Manifest.PendingDamage. It is taken before mutex.
	writeMutex contextutil.Mutex

	mutex sync.Mutex
	// reported has the keys that await ConfirmReports. The value is set after restore.ErrChecksumMismatch.
	reported map[string]bool
	// confirmed has the keys that await a verification, and affected the transactions that may need them.
	confirmed []string
	affected  []manifest.LostRange
	isClosed  bool
}

// Load resumes the pending damage of m. It precedes every use of the position.
func (t *Tracker) Load(m *manifest.Manifest) {
	t.Forwarder.resumeForkReports(m)
	if pending := m.PendingDamage; pending != nil {
		t.Repairer.Position.ResumeHold(pending.Txid, pending.Time)
		t.addConfirmed(pending.Keys, pending.Affected)
		t.Forwarder.addAncestorKeys(pending.Keys...)
	}
}

// Report states that a read has failed with err, if that is damage, and had to avoid the objects bypassed. It does no I/O.
func (t *Tracker) Report(err error, bypassed ...manifest.Damage) {
	m := t.Repairer.Committer.Manifest()
	if failure.IsDamage(err) {
		t.reportKey(m, failure.From(err).Key, err)
	}
	for _, damage := range bypassed {
		// The fork still has a path, so the damage of an ancestor's object is only that ancestor's concern.
		if owner, ok := findObjectOwner(damage.Key); ok && owner != m.Tenant {
			t.Forwarder.addAncestorKeys(damage.Key)
		} else {
			t.reportKey(m, damage.Key, nil)
		}
	}
	t.WakePlanner()
}

func (t *Tracker) reportKey(m *manifest.Manifest, key string, cause error) {
	if _, ok := findObjectOwner(key); ok {
		t.Forwarder.addAncestorKeys(key)
	}
	isListed := slices.ContainsFunc(m.Lost, func(lost manifest.LostRange) bool { return lost.Key == key })
	if key == "" || m.IsExpired() || m.IsKeyDamaged(key) || isListed {
		return
	}
	t.update(func() {
		if len(t.reported) < maxPendingKeyCount && !slices.Contains(t.confirmed, key) {
			if t.reported == nil {
				t.reported = map[string]bool{}
			}
			t.reported[key] = t.reported[key] || errors.Is(cause, restore.ErrChecksumMismatch)
		}
	})
}

// ReportAncestorDamage has the ancestors of a fork told of damage that the fork records by itself.
func (t *Tracker) ReportAncestorDamage(key string) {
	t.Forwarder.addAncestorKeys(key)
	t.WakePlanner()
}

// reportFindings is Report for each of findings.
func (t *Tracker) reportFindings(findings verify.Findings) {
	for _, key := range slices.Sorted(maps.Keys(findings)) {
		t.Report(findings[key])
	}
}

// update applies change, and holds the position for as long as any key remains.
func (t *Tracker) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change(); len(t.confirmed) == 0 {
		t.affected = nil
	}
	isPending := len(t.reported)+len(t.confirmed) > 0
	t.Repairer.Position.SetPendingDamage(isPending, t.affected)
	t.HoldPacks(t.Repairer.Tenant.ID, isPending && !t.isClosed)
}

// Close ends the hold of the packs, once the tenant has left the node.
func (t *Tracker) Close() { t.update(func() { t.isClosed = true }) }

// FindConfirmationTime is the due time of ConfirmReports.
func (t *Tracker) FindConfirmationTime(*manifest.Manifest, chain.Time) chain.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return scheduler.ScheduleIf(len(t.reported) > 0, scheduler.Immediately)
}

// ConfirmReports returns once every earlier report is dismissed or stored.
func (t *Tracker) ConfirmReports(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.Explicit)
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	t.mutex.Lock()
	reported := maps.Clone(t.reported)
	t.mutex.Unlock()
	if len(reported) == 0 {
		return nil
	}
	keys := slices.Sorted(maps.Keys(reported))
	found, unreferenced, err := t.Repairer.Scrubber.CheckKeys(ctx, keys)
	if err != nil {
		return err
	}
	m := t.Repairer.Committer.Manifest()
	t.Forwarder.addAncestorKeys(unreferenced...)
	for _, key := range unreferenced {
		// Only a restore shows whether these are harmless.
		if reported[key] || (len(listOtherOwners(m, key)) > 0 && isProtectedByAncestors(m)) {
			found.Findings[key] = nil
		}
	}
	if len(found.Findings) > 0 && !m.IsExpired() {
		if err := t.storeConfirmed(ctx, found); err != nil {
			return err
		}
	}
	t.update(func() {
		maps.DeleteFunc(t.reported, func(key string, _ bool) bool { return slices.Contains(keys, key) })
	})
	return nil
}

// RecordSourceDamage holds the position of a fork whose source has recorded damage on the path to its base,
// until a verification has restored that base. The key of the source's manifest stands for the damaged objects.
func (t *Tracker) RecordSourceDamage(ctx context.Context) error {
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	m := t.Repairer.Committer.Manifest()
	if !isProtectedByAncestors(m) {
		return nil
	}
	return t.storeConfirmed(ctx, scrub.Result{Findings: verify.Findings{getSourceManifestKey(m): nil}})
}

func getSourceManifestKey(fork *manifest.Manifest) string {
	return register.CopyKeys(catalog.ManifestKey(fork.Generations[0].Parent.Tenant))[0]
}

// storeConfirmed makes a verification of found due, also for a later owner. It requires writeMutex.
func (t *Tracker) storeConfirmed(ctx context.Context, found scrub.Result) error {
	// A damaged archive leaves the extent unknown, until the verification marks it.
	affected, err := t.Repairer.findAffectedRanges(ctx, found)
	if err != nil && !failure.IsDamage(err) {
		return err
	}
	t.addConfirmed(found.ListKeys(), affected)
	t.WakePlanner()
	return t.writeManifest(ctx, nil, nil)
}

// recordFindings stores what a verification has found, so that a crash before its repair does not forget it.
// The same write keeps unreported for the next report.
func (t *Tracker) recordFindings(
	ctx context.Context, found scrub.Result, affected []manifest.LostRange, unreported verify.Findings,
) error {
	if len(found.Findings) == 0 {
		return nil
	}
	for _, key := range found.ListKeys() {
		if isAncestorDamage(t.Repairer.Committer.Manifest(), found, key) {
			t.Forwarder.addAncestorKeys(key)
		}
	}
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	t.addConfirmed(found.ListKeys(), affected)
	t.WakePlanner()
	return t.writeManifest(ctx, nil, unreported)
}

func (t *Tracker) addConfirmed(keys []string, affected []manifest.LostRange) {
	t.update(func() {
		for _, key := range keys {
			if len(t.confirmed) < maxPendingKeyCount && !slices.Contains(t.confirmed, key) {
				t.confirmed = append(t.confirmed, key)
			}
		}
		for _, lost := range affected {
			if !slices.Contains(t.affected, lost) {
				t.affected = append(t.affected, lost)
			}
		}
		t.Forwarder.setForkDamage(t.confirmed, t.affected)
	})
}

// writeManifest stores the confirmed keys except resolvedKeys, and adds unreported. It requires writeMutex.
func (t *Tracker) writeManifest(ctx context.Context, resolvedKeys []string, unreported verify.Findings) error {
	pending := &manifest.PendingDamage{}
	pending.Txid, pending.Time = t.Repairer.Position.Get()
	t.mutex.Lock()
	pending.Keys, pending.Affected = omitKeys(t.confirmed, resolvedKeys), slices.Clone(t.affected)
	t.mutex.Unlock()
	if slices.Sort(pending.Keys); len(pending.Keys) == 0 {
		pending = nil
	}
	return t.Repairer.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsExpired() {
			m.PendingDamage = pending
			addUnreported(m, unreported)
		}
		return nil
	})
}

// listKeys returns the keys that a verification resolves if it starts now and reads every object.
func (t *Tracker) listKeys() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(slices.Clone(t.confirmed), maps.Keys(t.reported))
}

// needsVerification reports whether confirmed damage awaits a verification.
func (t *Tracker) needsVerification(m *manifest.Manifest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.confirmed) > 0 || m.PendingDamage != nil
}

// resolveKeys states that the objects at keys are intact, replaced or marked.
func (t *Tracker) resolveKeys(ctx context.Context, keys []string) error {
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	if t.needsVerification(t.Repairer.Committer.Manifest()) {
		if err := t.writeManifest(ctx, keys, nil); err != nil {
			return err
		}
	}
	t.update(func() {
		maps.DeleteFunc(t.reported, func(key string, _ bool) bool { return slices.Contains(keys, key) })
		t.confirmed = omitKeys(t.confirmed, keys)
		t.Forwarder.setForkDamage(t.confirmed, t.affected)
	})
	return nil
}

func omitKeys(keys, omitted []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return slices.Contains(omitted, key) })
}

// isProtectedByAncestors reports whether m is a fork that lists a point which needs the objects of its ancestors.
// After a repair, it lists none before its first snapshot.
func isProtectedByAncestors(m *manifest.Manifest) bool {
	if m.Protection() != manifest.Protected || !m.DependsOnSource() {
		return false
	}
	txid := max(m.Generations[0].Base.Txid, m.Horizon.Txid)
	if m.IsBaseUnderRepair() {
		txid = math.MaxInt64
	}
	return len(m.ListAncestors(txid)) > 0
}
