package recovery

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxBufferedBytes bounds the objects that a recovery holds in memory to check their content.
	maxBufferedBytes = 512 << 20
	// objectConcurrency is the number of one tenant's objects that are read at once.
	objectConcurrency = 16
)

// checkContent fills p.damaged. It reads every object of a copy. A mirror has checked each object at its upload, and
// scrubs it. So there it reads those from which the latest point restores, and the others only if that finds damage.
func (p *chainPlan) checkContent(ctx context.Context, memory *semaphore.Weighted) error {
	m := p.manifest
	if m.Mirror != nil && len(m.ListForkPins()) == 0 {
		latestPath := manifest.Manifest{Generations: m.Generations[m.FindLatestSnapshotIndex():]}
		if err := p.readObjects(ctx, memory, &latestPath); err != nil || len(p.damaged) == 0 && m.HasLatestSnapshot() {
			return err
		}
	}
	return p.readObjects(ctx, memory, &manifest.Manifest{Archives: m.Archives, Generations: slices.Concat(m.Held, m.Recovered, m.Generations)})
}

// readObjects checks the objects of selected that it has not read before.
func (p *chainPlan) readObjects(ctx context.Context, memory *semaphore.Weighted, selected *manifest.Manifest) error {
	var unread []verify.Object
	for object, err := range verify.ListObjects(ctx, p.store, selected) {
		if err != nil {
			return err
		}
		if object.Kind != manifest.KindArchive && !p.isRead[object.Key] {
			unread, p.isRead[object.Key] = append(unread, object), true
		}
	}
	var mutex sync.Mutex
	return parallel.ForEach(ctx, unread, objectConcurrency, func(ctx context.Context, object verify.Object) error {
		weight := min(max(object.Size, maxBufferedBytes/concurrency), maxBufferedBytes)
		if err := memory.Acquire(ctx, weight); err != nil {
			return err
		}
		defer memory.Release(weight)
		_, err := objectstore.GetVerified(ctx, p.store, object.ObjectRef)
		if !failure.IsDamage(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		p.damaged[object.Key] = failure.From(err)
		return nil
	})
}

// findDamage returns the damage of the first unusable object of generation. Of those that checkContent has not read,
// it reads one if the listing lacks it or has another size, or if the manifest marks it: a mirror may have what its source has lost.
func (p *chainPlan) findDamage(ctx context.Context, generation manifest.Generation) (damage *failure.Error, _ error) {
	for object, err := range verify.ListObjectsOf(ctx, p.store, generation) {
		if damage := p.damaged[object.Key]; damage != nil {
			return damage, nil
		}
		mayBeDamaged := p.manifest.Mirror == nil || p.sizes[object.Key] != object.Size || verify.IsMarked(p.manifest, object)
		if err == nil && (object.IsUnreadableList || mayBeDamaged && !p.isRead[object.Key]) {
			_, err = objectstore.GetVerified(ctx, p.store, object.ObjectRef)
		}
		if failure.IsDamage(err) {
			return failure.From(err), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// checkHeldObjects notes the damage on the paths of marks and forks that have outlasted their retention.
func (p *chainPlan) checkHeldObjects(ctx context.Context) error {
	for _, generation := range slices.Concat(p.manifest.Held, p.manifest.Recovered) {
		if generation.Superseded {
			generation.Snapshot = nil
		}
		damage, err := p.findDamage(ctx, generation)
		if err != nil {
			return err
		}
		if damage != nil && !slices.Contains(p.manifest.DamagedHeldKeys, damage.Key) {
			p.noteUnusable(damage)
		}
	}
	return nil
}
