package retention

import (
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/garbage"
)

const (
	// maxOrphanCount bounds what one sweep adds to the manifest.
	maxOrphanCount = 10_000
	// sweepBatchSize is the number of listed keys that a sweep holds at once, about 10 MB.
	sweepBatchSize = 50_000
)

// Sweeper finds abandoned uploads, and hands them to the Collector as garbage.
type Sweeper struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Chain     *published.Chain
	Period    time.Duration
}

// FindSweepTime is the due time of SweepOrphans.
func (s *Sweeper) FindSweepTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	return scheduler.FindNextRunOrRepeat(s.Tenant.ID, s.Period, m.CreatedAt, s.Tenant.AdoptedAt, lastRun)
}

// SweepOrphans adds abandoned uploads to the garbage list. Its commit also fences earlier incarnations,
// whose uploads are among them. The caller excludes the jobs that replace segments, snapshots and archives.
func (s *Sweeper) SweepOrphans(ctx context.Context) error {
	// An unresolved swap could still commit an object that looks abandoned.
	if err := s.Committer.ResolveSwap(ctx); err != nil {
		return err
	}
	if err := s.removeExpiredBranches(ctx); err != nil {
		return err
	}
	compactedTxid := s.Committer.Manifest().Compacted.Txid
	remainingCount := maxOrphanCount
	for keys, err := range garbage.ListKeys(ctx, s.Tenant.DataStore, s.Tenant.ID.KeyPrefix(), sweepBatchSize) {
		if err != nil {
			return err
		}
		addedCount, err := s.sweepKeys(ctx, keys, compactedTxid, remainingCount)
		if remainingCount -= addedCount; err != nil || remainingCount == 0 {
			return err
		}
	}
	return nil
}

// removeExpiredBranches leaves their objects to the sweep.
func (s *Sweeper) removeExpiredBranches(ctx context.Context) error {
	current := s.Committer.Manifest()
	if !slices.ContainsFunc(current.Branches, func(branch manifest.Branch) bool { return branch.HasExpired(current) }) {
		return nil
	}
	return s.Committer.Update(ctx, func(m *manifest.Manifest) error {
		m.Branches = slices.DeleteFunc(m.Branches, func(branch manifest.Branch) bool {
			if branch.HasExpired(m) {
				m.AddGarbage(manifest.Garbage{Keys: []string{catalog.BranchKey(m.Tenant, branch.Revision)}}, s.Tenant.Clock.Now())
			}
			return branch.HasExpired(m)
		})
		return nil
	})
}

// sweepKeys makes up to maxCount of keys garbage. compactedTxid was read before they were listed.
func (s *Sweeper) sweepKeys(ctx context.Context, keys []string, compactedTxid chain.Txid, maxCount int) (addedCount int, _ error) {
	pieces, err := s.Chain.ListPieces(ctx, s.Committer.Manifest())
	if err != nil {
		return 0, err
	}
	inspected, orphans := s.Committer.Manifest(), map[string]bool{}
	branchKeys, err := garbage.ListBranchKeys(ctx, s.Tenant.DataStore, inspected)
	if err != nil {
		return 0, err
	}
	for _, key := range keys {
		if !branchKeys[key] && !mayGainReference(inspected, compactedTxid, key) && !isInLostRange(inspected, key) {
			orphans[key] = true
		}
	}
	for _, piece := range pieces {
		if piece.Segment != nil {
			for _, object := range piece.Segment.Objects {
				delete(orphans, object.Key)
			}
		}
	}
	if err := s.removeReferencedKeys(ctx, inspected, orphans); err != nil || len(orphans) == 0 {
		return 0, err
	}
	// The uploads of a successor that has not written the manifest yet look abandoned too.
	if err := s.Committer.CheckHasNoSuccessor(ctx); err != nil {
		return 0, err
	}
	err = s.Committer.Update(ctx, func(m *manifest.Manifest) error { return s.addOrphans(ctx, m, inspected, orphans, maxCount) })
	return min(len(orphans), maxCount), err
}

// isInLostRange reports whether key is a segment object that may be the last copy of a lost transaction.
func isInLostRange(m *manifest.Manifest, key string) bool {
	firstTxid, ok := segment.ParseKey(key)
	_, isLost := m.FindLostRange(firstTxid)
	// A key does not show where its segment ends. A merge that a rollback has undone may have extended one into the loss.
	mayReachLoss := slices.ContainsFunc(m.Damaged, func(mark manifest.Damage) bool {
		return mark.Kind == manifest.KindPack && firstTxid <= mark.Range.ToTxid
	}) || slices.ContainsFunc(m.ListRangesKeptInPacks(), func(kept chain.Range) bool { return firstTxid <= kept.ToTxid })
	return ok && (isLost || mayReachLoss)
}

// addOrphans checks orphans against the references that m gained since inspected, and makes the rest garbage.
func (s *Sweeper) addOrphans(ctx context.Context, m, inspected *manifest.Manifest, orphans map[string]bool, maxCount int) error {
	if !slices.Equal(m.Archives, inspected.Archives) {
		return ErrStale
	}
	unarchived := *m
	unarchived.Archives = nil
	if err := s.removeReferencedKeys(ctx, &unarchived, orphans); err != nil || len(orphans) == 0 {
		return err
	}
	keys := slices.Sorted(maps.Keys(orphans))
	m.AddGarbage(manifest.Garbage{Keys: keys[:min(len(keys), maxCount)]}, s.Tenant.Clock.Now())
	return nil
}

// removeReferencedKeys removes from keys what m references or already lists as garbage. A damaged
// list may become readable again, so everything that it could reference is removed too.
func (s *Sweeper) removeReferencedKeys(ctx context.Context, m *manifest.Manifest, keys map[string]bool) error {
	// Expired generations that the Collector keeps for a repair are not orphans.
	all := manifest.Manifest{
		Archives: slices.Clone(m.Archives), Generations: slices.Concat(m.Held, m.Recovered, m.Generations),
		Damaged: m.Damaged,
	}
	all.Generations = append(all.Generations, manifest.Generation{Segments: m.SkippedData.Segments})
	for _, entry := range m.Garbage {
		all.Archives, all.Generations = append(all.Archives, entry.Archives...), append(all.Generations, entry.Generations...)
		for _, key := range entry.Keys {
			delete(keys, key)
		}
	}
	directories := map[string]bool{}
	for key := range keys {
		directories[path.Dir(key)] = true
	}
	for object, err := range verify.ListObjectsIn(ctx, s.Tenant.DataStore, &all, directories) {
		switch {
		case err != nil:
			return err
		case object.Kind == manifest.KindArchive && (object.IsUnreadableList || object.NotUnderstood != nil):
			clear(keys)
		case object.IsUnreadableList:
			maps.DeleteFunc(keys, func(key string, _ bool) bool { return path.Dir(key) == path.Dir(object.Key) })
		}
		delete(keys, object.Key)
	}
	return nil
}
