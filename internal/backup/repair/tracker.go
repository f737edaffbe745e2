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
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// These bound manifest.PendingDamage.Keys. One key on the latest path already holds the position, and one key of
// a generation in the history has all of it read. The scrub that follows any damage finds the rest.
const (
	maxPendingKeyCount = 32
	maxHistoryKeyCount = 1024
)

// Tracker follows each damaged object from the read that meets it to the verification that repairs or marks it.
//
// A report holds the published position at once, if the latest point may need its object. ConfirmReports then reads
// the object, outside the background budget, and either dismisses the report or stores it in the manifest, where a
// later owner or process finds it.
type Tracker struct {
	Repairer *Repairer
	// Forwarder passes the damage on to the other tenants that read the same objects.
	Forwarder *Forwarder
	// HoldPacks keeps the compacted packs, from which the repair may have to rewrite a segment.
	HoldPacks func(tenant chain.TenantID, isHeld bool)
	// WakePlanner has the due times evaluated again.
	WakePlanner func()
	// PreemptHistoryCheck cancels the background job of the HistoryChecker, which may hold a repair's locks.
	PreemptHistoryCheck func()
	FormatGate          *formatgate.Gate

	// writeMutex orders the changes of manifest.Manifest.PendingDamage. It is taken before mutex.
	writeMutex contextutil.Mutex

	mutex sync.Mutex
	// reported has the keys that await ConfirmReports. The value is set after restore.ErrChecksumMismatch.
	reported map[string]bool
	// latest awaits the Verifier, and history the HistoryChecker.
	latest, history confirmedDamage
	// countedKeys has the keys that countHistoryDamage has counted since history was last empty.
	countedKeys map[string]bool
	isClosed    bool
	// fallbackLossCount counts the calls of holdIfFallbackIsLost that held the position, and
	// checkedFallbackLossCount those that a later check of the latest path has answered.
	fallbackLossCount, checkedFallbackLossCount uint64
}

// confirmedDamage has the keys of damaged objects, and the transactions that may need them.
type confirmedDamage struct {
	keys     []string
	affected []manifest.LostRange
}

func (d *confirmedDamage) add(keys []string, affected []manifest.LostRange, maxKeyCount int) {
	for _, key := range keys {
		if len(d.keys) < maxKeyCount && !slices.Contains(d.keys, key) {
			d.keys = append(d.keys, key)
		}
	}
	for _, lost := range affected {
		if len(keys) > 0 && !slices.Contains(d.affected, lost) {
			d.affected = append(d.affected, lost)
		}
	}
}

// omit returns a copy of d without keys.
func (d *confirmedDamage) omit(keys []string) confirmedDamage {
	remaining := confirmedDamage{keys: slices.DeleteFunc(slices.Clone(d.keys), func(key string) bool { return slices.Contains(keys, key) })}
	if len(remaining.keys) > 0 {
		remaining.affected = slices.Clone(d.affected)
	}
	return remaining
}

// Load resumes the pending damage of m. It precedes every use of the position.
func (t *Tracker) Load(m *manifest.Manifest) {
	t.Forwarder.resumeForkReports(m)
	pending := m.PendingDamage
	if pending == nil {
		return
	}
	if !pending.IsHistoryOnly {
		t.Repairer.Position.ResumeHold(pending.Txid, pending.Time)
	}
	t.updateConfirmed(func() {
		for _, key := range pending.Keys {
			if verify.IsHistoryKey(m, key) {
				t.history.add([]string{key}, pending.Affected, maxHistoryKeyCount)
			} else {
				t.latest.add([]string{key}, pending.Affected, maxPendingKeyCount)
			}
		}
	})
	t.Forwarder.addAncestorKeys(pending.Keys...)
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
	if key == "" || m.IsTombstone() || m.IsKeyDamaged(key) || isListed {
		return
	}
	t.update(func() {
		// Reports of the history must not displace one that holds the position.
		isHistory := verify.IsHistoryKey(m, key)
		isConfirmed := slices.Contains(t.latest.keys, key) || (isHistory && slices.Contains(t.history.keys, key))
		if len(t.listReportedKeys(m, isHistory)) < maxPendingKeyCount && !isConfirmed {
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

// listReportedKeys returns the reported keys that are, or are not, in the history of m. It requires mutex.
func (t *Tracker) listReportedKeys(m *manifest.Manifest, isHistory bool) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.reported)), func(key string) bool {
		return verify.IsHistoryKey(m, key) != isHistory
	})
}

// update applies change, and holds the position for as long as the latest point may need a pending key.
func (t *Tracker) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	m := t.Repairer.Committer.Manifest()
	// The position must not pass one that a later owner would resume.
	isHoldStored := m.PendingDamage != nil && !m.PendingDamage.IsHistoryOnly && len(t.history.keys) > 0
	isHeld := isHoldStored || t.needsHold(t.latest, t.history) || len(t.listReportedKeys(m, false)) > 0 || t.awaitsLatestCheck()
	t.Repairer.Position.SetPendingDamage(isHeld, t.latest.affected, t.history.affected)
	t.HoldPacks(t.Repairer.Tenant.ID, len(t.reported)+len(t.latest.keys)+len(t.history.keys) > 0 && !t.isClosed)
}

func (t *Tracker) needsHold(latest, history confirmedDamage) bool {
	return len(latest.keys) > 0 || (len(history.keys) > 0 && !t.FormatGate.Allows(formatgate.RecordFormat))
}

// updateConfirmed is update for a change of the confirmed damage, of which the forks are told.
func (t *Tracker) updateConfirmed(change func()) {
	t.update(func() {
		change()
		t.Forwarder.setForkDamage(slices.Concat(t.latest.keys, t.history.keys), slices.Concat(t.latest.affected, t.history.affected))
	})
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
	if len(found.Findings) > 0 && !m.IsTombstone() {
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
	history := found.ExtractHistory(t.Repairer.Committer.Manifest())
	if err := t.addLatestDamage(ctx, found); err != nil {
		return err
	}
	if err := t.addHistoryDamage(ctx, history); err != nil {
		return err
	}
	if err := t.writeManifest(ctx, nil, nil, nil); err != nil {
		return err
	}
	t.countHistoryDamage(ctx, history)
	t.holdIfFallbackIsLost(history)
	return nil
}

// countHistoryDamage raises the alert for the new damage in found, whose repair may take long or fail.
// It follows the write of the manifest, which shows that no successor has collected those objects.
func (t *Tracker) countHistoryDamage(ctx context.Context, found scrub.Result) {
	m, uncounted := t.Repairer.Committer.Manifest(), verify.Findings{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, object := range found.Objects {
		if t.countedKeys[object.Key] || verify.IsMarked(m, object) {
			continue
		}
		if t.countedKeys == nil {
			t.countedKeys = map[string]bool{}
		}
		t.countedKeys[object.Key], uncounted[object.Key] = true, found.Findings[object.Key]
	}
	countDamage(ctx, t.Repairer.Tenant, uncounted)
}

// recordLatestDamage stores what a verification has found, so that a crash before its repair does not forget it.
// The same write keeps unreported for the next report.
func (t *Tracker) recordLatestDamage(ctx context.Context, found scrub.Result, unreported verify.Findings) error {
	for _, key := range found.ListKeys() {
		if isAncestorDamage(t.Repairer.Committer.Manifest(), found, key) {
			t.Forwarder.addAncestorKeys(key)
		}
	}
	return t.recordDamage(ctx, found, t.addLatestDamage, unreported)
}

// recordHistoryDamage is recordLatestDamage for objects that the latest point does not need.
func (t *Tracker) recordHistoryDamage(ctx context.Context, found scrub.Result, unreported verify.Findings) error {
	if err := t.recordDamage(ctx, found, t.addHistoryDamage, unreported); err != nil {
		return err
	}
	t.countHistoryDamage(ctx, found)
	return nil
}

func (t *Tracker) recordDamage(
	ctx context.Context, found scrub.Result, addDamage func(context.Context, scrub.Result) error, unreported verify.Findings,
) error {
	if len(found.Findings) == 0 {
		return nil
	}
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	if err := addDamage(ctx, found); err != nil {
		return err
	}
	return t.writeManifest(ctx, nil, nil, unreported)
}

func (t *Tracker) addLatestDamage(ctx context.Context, found scrub.Result) error {
	if len(found.Findings) == 0 {
		return nil
	}
	t.PreemptHistoryCheck()
	return t.addDamage(ctx, &t.latest, found, found.ListKeys(), maxPendingKeyCount)
}

func (t *Tracker) addHistoryDamage(ctx context.Context, found scrub.Result) error {
	if len(found.Findings) == 0 {
		return nil
	}
	var keys []string
	for index, object := range found.Objects {
		if index == 0 || object.Archive != found.Objects[index-1].Archive || object.Generation != found.Objects[index-1].Generation {
			keys = append(keys, object.Key)
		}
	}
	return t.addDamage(ctx, &t.history, found, keys, maxHistoryKeyCount)
}

func (t *Tracker) addDamage(ctx context.Context, target *confirmedDamage, found scrub.Result, keys []string, maxKeyCount int) error {
	affected, err := t.Repairer.findAffectedRanges(ctx, found)
	if err == nil {
		t.updateConfirmed(func() { target.add(keys, affected, maxKeyCount) })
		t.WakePlanner()
	}
	return err
}

// writeManifest stores the confirmed keys except the resolved ones, and adds unreported. It requires writeMutex.
func (t *Tracker) writeManifest(ctx context.Context, resolvedLatest, resolvedHistory []string, unreported verify.Findings) error {
	t.mutex.Lock()
	latest, history := t.latest.omit(resolvedLatest), t.history.omit(resolvedHistory)
	t.mutex.Unlock()
	var pending *manifest.PendingDamage
	if keys := slices.Concat(latest.keys, history.keys); len(keys) > 0 {
		slices.Sort(keys)
		pending = &manifest.PendingDamage{
			Keys: slices.Compact(keys), Affected: slices.Concat(latest.affected, history.affected), IsHistoryOnly: !t.needsHold(latest, history),
		}
		pending.Txid, pending.Time = t.Repairer.Position.Get()
	}
	return t.Repairer.Committer.Update(ctx, func(m *manifest.Manifest) error {
		if !m.IsTombstone() {
			m.PendingDamage = pending
			addUnreported(m, unreported)
		}
		return nil
	})
}

// listLatestKeys returns the keys that a verification of the latest path resolves if it starts now.
func (t *Tracker) listLatestKeys() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Concat(t.latest.keys, t.listReportedKeys(t.Repairer.Committer.Manifest(), false))
}

// listHistoryKeys returns the confirmed keys that await the HistoryChecker.
func (t *Tracker) listHistoryKeys() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.history.keys)
}

// needsVerification reports whether confirmed damage awaits a verification of the latest path.
func (t *Tracker) needsVerification(m *manifest.Manifest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.latest.keys) > 0 || t.awaitsLatestCheck() || (m.PendingDamage != nil && len(t.history.keys) == 0)
}

// resolveLatestKeys states that the objects at keys are intact, replaced or marked.
func (t *Tracker) resolveLatestKeys(ctx context.Context, keys []string) error {
	return t.resolveKeys(ctx, keys, nil)
}

// resolveHistoryKeys is resolveLatestKeys for the HistoryChecker.
func (t *Tracker) resolveHistoryKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return t.resolveKeys(ctx, nil, keys)
}

func (t *Tracker) resolveKeys(ctx context.Context, latestKeys, historyKeys []string) error {
	if !t.writeMutex.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.writeMutex.Unlock()
	if t.needsVerification(t.Repairer.Committer.Manifest()) || len(historyKeys) > 0 {
		if err := t.writeManifest(ctx, latestKeys, historyKeys, nil); err != nil {
			return err
		}
	}
	t.updateConfirmed(func() {
		maps.DeleteFunc(t.reported, func(key string, _ bool) bool { return slices.Contains(latestKeys, key) })
		t.latest, t.history = t.latest.omit(latestKeys), t.history.omit(historyKeys)
		if len(t.history.keys) == 0 {
			t.countedKeys = nil
		}
	})
	return nil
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
