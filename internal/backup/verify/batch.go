package verify

import (
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A batch ends with the generation that reaches one of these. They bound what an interruption repeats.
const (
	maxBatchBytes           = 1 << 30
	maxBatchGenerationCount = 256
)

// Batch is consecutive generations of a tenant's history, and the archives that list them.
type Batch struct {
	manifest *manifest.Manifest
	// next follows the oldest of generations, and isLast is set if nothing remains there.
	next   manifest.HistoryPosition
	isLast bool
	// isPositionPassed is set once the reading has passed next.Generation.
	isPositionPassed bool
	fromTxid         chain.Txid
	// start, if not nil, has the snapshot from which fromTxid restores.
	start       *manifest.Generation
	archives    []Object
	generations []manifest.Generation
	byteCount   int64
}

// ReadBatch returns the newest generations of m that remain at position. The last batch
// ends with the oldest generation that starts at fromTxid or that a restore of it needs.
func ReadBatch(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, position manifest.HistoryPosition, fromTxid chain.Txid,
) (*Batch, error) {
	batch := &Batch{manifest: m, next: position, fromTxid: fromTxid}
	if batch.addGenerations(m.Generations) {
		return batch, nil
	}
	for _, archive := range slices.Backward(m.Archives) {
		if archive.Base.Txid > position.Txid {
			continue
		}
		if batch.start != nil && archive.Last.Txid < fromTxid {
			break
		}
		copies, generations, err := readArchiveObjects(ctx, store, m, archive)
		if err != nil {
			return nil, err
		}
		// position.Generation may be in a lost archive.
		batch.isPositionPassed = batch.isPositionPassed || generations == nil
		if batch.archives = append(batch.archives, copies...); batch.addGenerations(generations) {
			return batch, nil
		}
	}
	batch.markLast()
	return batch, nil
}

// addGenerations adds those of generations that remain, newest first, and reports whether the batch has ended.
func (b *Batch) addGenerations(generations []manifest.Generation) (hasEnded bool) {
	for _, generation := range slices.Backward(generations) {
		base := generation.Base.Txid
		if b.start != nil && base < b.fromTxid {
			b.markLast()
			return true
		}
		if base < b.next.Txid || (base == b.next.Txid && (b.isPositionPassed || b.next.Generation == "")) {
			if b.byteCount >= maxBatchBytes || len(b.generations) >= maxBatchGenerationCount {
				return true
			}
			b.addGeneration(generation)
			b.next = manifest.HistoryPosition{Txid: base, Generation: generation.ID}
		}
		b.isPositionPassed = b.isPositionPassed || generation.ID == b.next.Generation
		if b.start == nil && base <= b.fromTxid && b.manifest.HasUsableSnapshot(generation) {
			b.start = &generation
		} else if b.start == nil {
			b.fromTxid = generation.LimitPath(b.fromTxid)
		}
	}
	return false
}

func (b *Batch) addGeneration(generation manifest.Generation) {
	b.generations = append(b.generations, generation)
	if generation.Snapshot != nil {
		b.byteCount += generation.Snapshot.StoredBytes
	}
	for _, ref := range generation.Segments {
		b.byteCount += ref.StoredBytes()
	}
}

// markLast also adds the snapshots of single txids, which have no position among the generations.
func (b *Batch) markLast() {
	b.isLast = true
	for _, recovered := range b.manifest.Recovered {
		if recovered.Base.Txid >= b.fromTxid {
			b.addGeneration(recovered)
		}
	}
}

// FindNext returns the position of the following batch, or nil. m has the marks of the damage in b.
func (b *Batch) FindNext(m *manifest.Manifest) *manifest.HistoryPosition {
	if b.isLast && (b.start == nil || m.HasUsableSnapshot(*b.start)) {
		return nil
	}
	return &b.next
}

// ListUnmarkedObjects yields the objects of b that have no damage mark.
func (b *Batch) ListUnmarkedObjects(ctx context.Context, store objectstore.Store) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for _, object := range b.archives {
			if !IsMarked(b.manifest, object) && !yield(object, nil) {
				return
			}
		}
		ListUnmarkedObjects(ctx, store, &manifest.Manifest{Generations: b.generations, Damaged: b.manifest.Damaged})(yield)
	}
}

// ListMarkedKeys returns the keys of the marks of m that belong to b.
func (b *Batch) ListMarkedKeys(m *manifest.Manifest) (keys []string) {
	for _, mark := range m.Damaged {
		if slices.ContainsFunc(b.archives, func(object Object) bool { return object.Key == mark.Key }) ||
			slices.ContainsFunc(b.generations, func(generation manifest.Generation) bool { return generation.ID == mark.Generation }) {
			keys = append(keys, mark.Key)
		}
	}
	return keys
}

// IsOutdated reports whether b lacks the generations of an archive that m has replaced, or no longer marks as lost.
func (b *Batch) IsOutdated(m *manifest.Manifest) bool {
	return slices.ContainsFunc(b.archives, func(object Object) bool {
		key := object.Archive.Copies[0].Key
		return object.IsUnreadableList &&
			(!slices.Contains(m.Archives, *object.Archive) || (b.manifest.IsKeyDamaged(key) && !m.IsKeyDamaged(key)))
	})
}
