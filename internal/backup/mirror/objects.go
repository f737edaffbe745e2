package mirror

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// objectConcurrency is the number of one tenant's objects that are copied at once.
const objectConcurrency = 16

type objectSet map[string]verify.Object

// addObjects adds what m references outside skippedArchives. It reads the lists of objects from store.
func (s objectSet) addObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest, skippedArchives []manifest.Archive) error {
	all := *m
	all.Archives = slices.DeleteFunc(slices.Clone(m.Archives), func(archive manifest.Archive) bool { return slices.Contains(skippedArchives, archive) })
	all.Generations = slices.Concat(m.Held, m.Generations, []manifest.Generation{{Segments: m.SkippedData.Segments}})
	for object, err := range verify.ListObjects(ctx, store, &all) {
		if err != nil {
			return err
		}
		if object.NotUnderstood != nil {
			return object.NotUnderstood
		}
		s[object.Key] = object
	}
	return nil
}

// addBranchObjects adds what the unexpired branches of m reference. A branch whose record is damaged has no objects.
func (s objectSet) addBranchObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest) error {
	for _, branch := range m.ListBranches() {
		if branch.HasExpired(m) {
			continue
		}
		former, err := catalog.ReadBranch(ctx, store, m.Tenant, branch.Revision)
		if err == nil {
			err = s.addObjects(ctx, store, former.Manifest, nil)
		}
		if err != nil && !failure.IsDamage(err) {
			return err
		}
	}
	return nil
}

// isKnownDamage reports whether m records that object may be damaged.
func isKnownDamage(m *manifest.Manifest, object verify.Object) bool {
	isSuperseded := func(held manifest.Generation) bool { return held.ID == object.Generation && held.Superseded }
	return verify.IsMarked(m, object) || slices.Contains(m.DamagedHeldKeys, object.Key) ||
		object.Kind == manifest.KindSnapshot && slices.ContainsFunc(m.Held, isSuperseded)
}

// omission is an object that the source cannot provide, although its manifest has no mark for it.
type omission struct {
	verify.Object
	err error
}

// checkRestoresWithout returns the error of one of omissions unless the latest point of m restores without them all.
func checkRestoresWithout(m *manifest.Manifest, omissions []omission) error {
	m, latestIndex := m.Clone(), m.FindLatestSnapshotIndex()
	for index, generation := range m.Generations {
		if slices.ContainsFunc(omissions, func(o omission) bool { return o.Kind == manifest.KindSnapshot && o.Generation == generation.ID }) {
			m.Generations[index].Superseded = true
		}
	}
	firstIndex := m.FindLatestSnapshotIndex()
	path := m.Generations[firstIndex:]
	if hasMarkedCommits(m, m.Generations[firstIndex:latestIndex]) {
		return omissions[0].err
	}
	for _, o := range omissions {
		isOnPath := slices.ContainsFunc(path, func(generation manifest.Generation) bool { return generation.ID == o.Generation })
		if !m.HasLatestSnapshot() || isOnPath && o.Kind != manifest.KindSnapshot {
			return o.err
		}
	}
	return nil
}

// hasMarkedCommits reports whether m marks a segment or pack of generations as damaged.
func hasMarkedCommits(m *manifest.Manifest, generations []manifest.Generation) bool {
	return slices.ContainsFunc(m.Damaged, func(damage manifest.Damage) bool {
		return damage.Kind != manifest.KindSnapshot &&
			slices.ContainsFunc(generations, func(generation manifest.Generation) bool { return generation.ID == damage.Generation })
	})
}

// copyObjects returns once the target has every object of next, except those that the source has marked and lost.
// A first copy also leaves to the scrub the damaged or unreadable objects that its latest point does not need,
// since the source may need a week to notice them.
func (s *tenantSync) copyObjects(ctx context.Context, next *manifest.Manifest) error {
	needed, present := objectSet{}, objectSet{}
	if s.stored.hasState() {
		if err := present.addObjects(ctx, s.target, s.stored.Manifest, next.Archives); err != nil {
			return err
		}
	}
	if err := needed.addObjects(ctx, unionStore{s.source, s.target}, next, s.listStoredArchives()); err != nil {
		return err
	}
	var mutex sync.Mutex
	var omissions []omission
	mayOmit := !s.stored.hasState() && s.isRepeated
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(objectConcurrency)
	for key, object := range needed {
		if _, isPresent := present[key]; isPresent && !isKnownDamage(s.stored.Manifest, object) {
			continue
		}
		group.Go(func() error {
			err := s.copier.copyReferenced(ctx, object.ObjectRef)
			switch isKnown := isKnownDamage(next, object); {
			case isKnown && failure.IsDamage(err):
				return nil
			case mayOmit && (failure.IsDamage(err) || errors.Is(err, objectstore.ErrUnreadable)):
				mutex.Lock()
				defer mutex.Unlock()
				omissions = append(omissions, omission{object, err})
				return nil
			case err == nil && object.IsUnreadableList && !isKnown:
				return failure.Errorf(failure.Unavailable, "%s was unreadable when its entries were listed", key)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || len(omissions) == 0 {
		return err
	}
	if err := checkRestoresWithout(next, omissions); err != nil {
		return err
	}
	for _, o := range omissions {
		slog.Error("the source has a damaged object, without which a tenant is mirrored", "tenant", next.Name, "error", o.err)
	}
	next.Mirror.Scrub.DamagedObjectCount += len(omissions)
	return nil
}

func (s *tenantSync) listStoredArchives() []manifest.Archive {
	if !s.stored.hasState() {
		return nil
	}
	return s.stored.Archives
}

// unionStore reads an immutable object from fallback if its Store has lost that.
type unionStore struct {
	objectstore.Store
	fallback objectstore.Store
}

// Get implements objectstore.Store.
func (s unionStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	object, err := s.Store.Get(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return s.fallback.Get(ctx, key)
	}
	return object, err
}

// listRetainedObjects returns what m and its branches reference in the target.
func (s *tenantSync) listRetainedObjects(ctx context.Context, m storedManifest, skippedArchives []manifest.Archive) (objectSet, error) {
	objects := objectSet{}
	for _, branch := range m.listBranches() {
		former, err := catalog.ReadBranch(ctx, s.target, s.id, branch.Revision)
		if err == nil {
			err = objects.addObjects(ctx, s.target, former.Manifest, nil)
		}
		if err != nil {
			return nil, err
		}
		objects[catalog.BranchKey(s.id, branch.Revision)] = verify.Object{}
	}
	return objects, objects.addObjects(ctx, s.target, m.Manifest, skippedArchives)
}

// updateGarbage gives next the garbage of the stored manifest, and what next no longer retains.
func (s *tenantSync) updateGarbage(ctx context.Context, next *manifest.Manifest) (err error) {
	if !s.stored.hasState() {
		return nil
	}
	// An archive of both manifests shares no object with the rest, but may with a branch.
	var storedArchives, nextArchives []manifest.Archive
	if len(s.stored.listBranches())+len(next.ListBranches()) == 0 {
		storedArchives, nextArchives = s.stored.Archives, next.Archives
	}
	removed, err := s.listRetainedObjects(ctx, s.stored, nextArchives)
	if err != nil {
		return err
	}
	retained, err := s.listRetainedObjects(ctx, storedManifest{Manifest: next}, storedArchives)
	if err != nil {
		return err
	}
	isRetained := func(key string) bool { _, found := retained[key]; return found }
	if err := s.deleteDueGarbage(ctx, next, isRetained); err != nil {
		return err
	}
	if keys := slices.DeleteFunc(slices.Sorted(maps.Keys(removed)), isRetained); len(keys) > 0 {
		next.AddGarbage(manifest.Garbage{Keys: keys}, chain.TimeOf(time.Now()))
	}
	return nil
}

// deleteDueGarbage deletes what a swap has removed from the stored manifest before Options.Grace, and gives next the rest.
func (s *tenantSync) deleteDueGarbage(ctx context.Context, next *manifest.Manifest, isRetained func(key string) bool) error {
	cutoff := chain.TimeOf(time.Now().Add(-s.options.Grace))
	next.Garbage = nil
	for _, entry := range s.stored.Garbage {
		if keys := slices.DeleteFunc(slices.Clone(entry.Keys), isRetained); entry.RemovedAt > cutoff && len(keys) > 0 {
			next.Garbage = append(next.Garbage, manifest.Garbage{RemovedAt: entry.RemovedAt, Keys: keys})
		}
	}
	return deletion.Delete(ctx, s.target, garbage.ProveMirroredUnreferenced(s.stored.Manifest, cutoff, isRetained))
}

// collectGarbage is the work on a tenant whose source is unchanged.
func (s *tenantSync) collectGarbage(ctx context.Context) error {
	if dueAt := s.findGarbageDueTime(); dueAt.IsZero() || time.Now().Before(dueAt) {
		return nil
	}
	next := s.stored.Clone()
	if err := s.deleteDueGarbage(ctx, next, func(string) bool { return false }); err != nil {
		return err
	}
	return s.swapManifest(ctx, next)
}

// findGarbageDueTime returns the zero time if the stored manifest has no garbage.
func (s *tenantSync) findGarbageDueTime() time.Time {
	if !s.stored.hasState() || len(s.stored.Garbage) == 0 {
		return time.Time{}
	}
	return s.stored.Garbage[0].RemovedAt.AsTime().Add(s.options.Grace)
}
