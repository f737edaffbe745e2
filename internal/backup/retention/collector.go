package retention

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
)

// errReplacementMarked reports that garbage may be the last copy of something whose damage is already recorded.
var errReplacementMarked = errors.New("the replacement of the garbage is marked as damaged")

// Collector deletes committed garbage, once its grace period has ended and it has read what replaced it.
type Collector struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Grace     time.Duration
	// OnExpired is called once nothing but the tombstone remains of the tenant.
	OnExpired func()

	// lastAttempt is the time of the last completed collection. What was due then and remains waits another period.
	lastAttempt atomic.Int64
	// futureEntry is an entry whose RemovedAt is in the future. Its grace period, which
	// includes that of the earlier entries, is measured with the monotonic clock.
	futureEntry atomic.Pointer[observedEvent]
}

// FindCollectionTime is the due time of CollectGarbage.
func (c *Collector) FindCollectionTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	if m.IsPurged() {
		return scheduler.Immediately
	}
	if len(m.Garbage) == 0 {
		return scheduler.ScheduleIf(isExpiryComplete(m), min(m.ExpiredAt, lastRun).Add(c.Grace))
	}
	return min(c.findGraceEnd(m), c.findFutureGraceEnd(m))
}

func (c *Collector) findGraceEnd(m *manifest.Manifest) chain.Time {
	// Waiting up to half a grace period longer lets later entries share the requests.
	dueTime := min(m.Garbage[0].RemovedAt.Add(c.Grace/2), m.Garbage[len(m.Garbage)-1].RemovedAt).Add(c.Grace)
	lastAttempt := chain.Time(c.lastAttempt.Load())
	if m.Garbage[0].RemovedAt.Add(c.Grace) <= lastAttempt && !c.Tenant.IsFutureTime(lastAttempt) {
		return lastAttempt.Add(max(c.Grace/2, scheduler.MinPeriod))
	}
	return dueTime
}

func (c *Collector) findFutureGraceEnd(m *manifest.Manifest) chain.Time {
	if last := m.Garbage[len(m.Garbage)-1].RemovedAt; c.Tenant.IsFutureTime(last) {
		c.futureEntry.CompareAndSwap(nil, &observedEvent{recordedTime: last, observedAt: time.Now()})
	}
	entry := c.futureEntry.Load()
	if entry == nil {
		return scheduler.Never
	}
	return scheduler.ScheduleAfter(c.Tenant.Clock, max(c.Grace, scheduler.MinPeriod)-time.Since(entry.observedAt))
}

func isExpiryComplete(m *manifest.Manifest) bool {
	return m.IsTombstone() && len(m.Garbage)+len(m.Pins) == 0
}

// CollectGarbage deletes the due garbage whose replacement is intact. It returns any damage that it
// meets, and keeps the garbage concerned as the source of the repair.
func (c *Collector) CollectGarbage(ctx context.Context) error {
	now, inspected := c.Tenant.Clock.Now(), c.Committer.Manifest()
	cutoff := now.Add(-c.Grace)
	if inspected.IsPurged() {
		cutoff = scheduler.Never // Every entry is due.
	}
	if entry := c.futureEntry.Swap(nil); entry != nil && time.Since(entry.observedAt) >= c.Grace {
		cutoff = max(cutoff, entry.recordedTime)
	}
	due := slices.DeleteFunc(slices.Clone(inspected.Garbage), func(entry manifest.Garbage) bool { return entry.RemovedAt > cutoff })
	deletable, damage := c.selectDeletable(ctx, inspected, due)
	if damage != nil && !failure.IsDamage(damage) {
		return damage
	}
	if err := c.proveHeldSnapshots(ctx, inspected, deletable); err != nil {
		return err
	}
	// Only the current owner deletes, and only for a manifest that it fully understands.
	if err := c.Committer.Reload(ctx); err != nil {
		return err
	}
	m := c.Committer.Manifest()
	if err := m.CheckNoUnknownFields(); err != nil {
		return err
	}
	if isExpiryComplete(m) {
		return c.finishExpiry(ctx)
	}
	if err := c.deleteEntries(ctx, deletable, cutoff); err != nil {
		return err
	}
	c.lastAttempt.Store(int64(now))
	return damage
}

// deleteEntries deletes entries, whose replacements are intact, and removes them from the manifest.
func (c *Collector) deleteEntries(ctx context.Context, entries []manifest.Garbage, cutoff chain.Time) error {
	if len(entries) == 0 {
		return nil
	}
	isSelected := func(entry manifest.Garbage) bool {
		return slices.ContainsFunc(entries, func(selected manifest.Garbage) bool { return selected.RemovedAt == entry.RemovedAt })
	}
	store := c.Tenant.DataStore
	if err := deletion.DeleteAll(ctx, store, garbage.ProveUnreferenced(ctx, store, c.Committer.Current(), cutoff, isSelected)); err != nil {
		return err
	}
	return c.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Garbage = slices.DeleteFunc(m.Garbage, isSelected)
		return nil
	})
}

// finishExpiry leaves only the tombstone, which fences delayed writers, and the evidence against its rollback.
func (c *Collector) finishExpiry(ctx context.Context) error {
	store, tombstone := c.Tenant.DataStore, c.Committer.Current()
	if err := deletion.DeleteAll(ctx, store, garbage.ProveDataExpired(ctx, store, tombstone)); err != nil {
		return err
	}
	records, err := catalog.ProveRecordsExpired(ctx, store, tombstone)
	if err == nil {
		err = deletion.Delete(ctx, store, records)
	}
	if err == nil {
		c.OnExpired()
	}
	return err
}

// selectDeletable returns the entries that are not the last copy of anything that m retains.
func (c *Collector) selectDeletable(
	ctx context.Context, m *manifest.Manifest, entries []manifest.Garbage,
) (deletable []manifest.Garbage, damage error) {
	proof := replacementProof{tenant: c.Tenant, manifest: m, results: map[string]error{}}
	for _, entry := range entries {
		switch err := proof.checkEntry(ctx, entry); {
		case err == nil:
			deletable = append(deletable, entry)
		case failure.IsDamage(err):
			damage = err
		case !errors.Is(err, errReplacementMarked):
			return nil, err
		}
	}
	return deletable, damage
}

// replacementProof reads the objects that have taken the role of garbage, each at most once.
type replacementProof struct {
	tenant   *resources.Tenant
	manifest *manifest.Manifest
	results  map[string]error
}

// checkEntry derives what entry stood for also from its keys, which are all that some entries have.
func (p replacementProof) checkEntry(ctx context.Context, entry manifest.Garbage) error {
	replaced := entry.ListSegments()
	var archiveTxids []chain.Txid
	for _, key := range entry.Keys {
		if firstTxid, ok := segment.ParseKey(key); ok {
			replaced = append(replaced, segment.Ref{FirstTxid: firstTxid, Last: chain.Position{Txid: firstTxid}})
		}
		if baseTxid, ok := catalog.ParseArchiveKey(p.tenant.ID, key); ok {
			archiveTxids = append(archiveTxids, baseTxid)
		}
	}
	if err := p.checkHeldReplacements(ctx, replaced); err != nil || p.manifest.IsTombstone() {
		return err
	}
	for _, baseTxid := range archiveTxids {
		if err := p.checkArchives(ctx, baseTxid); err != nil {
			return err
		}
	}
	if len(entry.Generations)+len(entry.Archives) > 0 {
		if err := p.runOnce("snapshot", func() error { return p.checkRootSnapshots(ctx) }); err != nil {
			return err
		}
	}
	return p.checkReplacements(ctx, replaced)
}

func (p replacementProof) runOnce(name string, check func() error) error {
	if _, ok := p.results[name]; !ok {
		p.results[name] = check()
	}
	return p.results[name]
}

// checkArchives reads the archives that may have replaced one that started at baseTxid.
func (p replacementProof) checkArchives(ctx context.Context, baseTxid chain.Txid) error {
	baseTxid = max(baseTxid, p.manifest.OldestBase().Txid) // An expiry replaces an archive with its remainder.
	for _, archive := range p.manifest.Archives {
		key := archive.Copies[0].Key
		if baseTxid < archive.Base.Txid || baseTxid > archive.Last.Txid {
			continue
		}
		if p.manifest.IsKeyDamaged(key) {
			return errReplacementMarked
		}
		err := p.runOnce(key, func() error {
			_, err := catalog.ReadArchive(ctx, p.tenant.DataStore, archive)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRootSnapshots reads the snapshots to whose bases the expired generations are the only other path.
func (p replacementProof) checkRootSnapshots(ctx context.Context) error {
	roots, isComplete, err := verify.ReadRootGenerations(ctx, p.tenant.DataStore, p.manifest)
	if err != nil {
		return err
	}
	if !isComplete {
		return errReplacementMarked
	}
	for _, root := range roots {
		if !p.manifest.HasUsableSnapshot(root) {
			return errReplacementMarked
		}
		if err := verify.CheckSnapshot(ctx, p.tenant.DataStore, root); err != nil {
			return err
		}
	}
	return nil
}

// checkReplacements reads the segments that hold any txid of replaced.
func (p replacementProof) checkReplacements(ctx context.Context, replaced []segment.Ref) error {
	segments, isComplete, err := verify.ListSegments(ctx, p.tenant.DataStore, p.manifest, func(first, last chain.Txid) bool {
		return overlapsSegments(replaced, first, last)
	})
	if err != nil {
		return err
	}
	if !isComplete || slices.ContainsFunc(segments, p.manifest.IsSegmentDamaged) {
		return errReplacementMarked
	}
	return p.checkSegments(ctx, segments)
}

// checkHeldReplacements is checkReplacements for the segments that have expired since, and that forks still read.
func (p replacementProof) checkHeldReplacements(ctx context.Context, replaced []segment.Ref) error {
	segments := p.manifest.ListHeldSegments(func(first, last chain.Txid) bool { return overlapsSegments(replaced, first, last) })
	if slices.ContainsFunc(segments, p.manifest.IsHeldSegmentDamaged) {
		return errReplacementMarked
	}
	return p.checkSegments(ctx, segments)
}

func overlapsSegments(segments []segment.Ref, first, last chain.Txid) bool {
	return slices.ContainsFunc(segments, func(ref segment.Ref) bool { return first <= ref.Last.Txid && ref.FirstTxid <= last })
}

func (p replacementProof) checkSegments(ctx context.Context, segments []segment.Ref) error {
	for _, ref := range segments {
		checkSegment := func() error { return verify.CheckSegments(ctx, p.tenant.DataStore, ref) }
		if err := p.runOnce(ref.Objects[0].Key, checkSegment); err != nil {
			return err
		}
	}
	return nil
}
