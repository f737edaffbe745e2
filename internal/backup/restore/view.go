package restore

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// view is one revision of a manifest and the metadata that was read through it.
type view struct {
	store     objectstore.Store
	manifest  *manifest.Manifest
	ownerTail *stream.Tail
	// source, if not nil, is a view of the source of a new fork.
	source *view
	clocks *Clocks
	// unpublishedRanges has the uncertain ranges that only the owner knows.
	unpublishedRanges []clock.UncertainRange
	// cache serves the resolution of points.
	cache *blockcache.Cache

	mutex     sync.Mutex // not held during I/O
	tail      *tail
	archives  map[string][]manifest.Generation
	positions map[chain.Txid]chain.Position
}

func newView(store objectstore.Store, m *manifest.Manifest, ownerTail *stream.Tail) *view {
	v := &view{store: store, manifest: m, ownerTail: ownerTail, archives: map[string][]manifest.Generation{}, positions: map[chain.Txid]chain.Position{}}
	v.cache = blockcache.New(0)
	v.addPositions(m.Compacted, m.Owner.Start)
	for _, owner := range m.FormerOwners {
		v.addPositions(owner.Start)
	}
	for _, gap := range m.Gaps {
		v.addPositions(gap.Parent, gap.Base)
	}
	for _, archive := range m.Archives {
		v.addPositions(archive.Base, archive.Last)
	}
	v.addGenerationPositions(m.Recovered)
	v.addGenerationPositions(m.Generations)
	return v
}

func (v *view) addGenerationPositions(generations []manifest.Generation) {
	for _, generation := range generations {
		v.addPositions(generation.Base)
		for _, ref := range generation.Segments {
			v.addPositions(ref.Last)
		}
	}
}

func (v *view) addPositions(positions ...chain.Position) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, position := range positions {
		if position != (chain.Position{}) {
			v.positions[position.Txid] = position
		}
	}
}

func (v *view) findPosition(txid chain.Txid) (chain.Position, bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	position, ok := v.positions[txid]
	return position, ok
}

// findLastTxid returns the highest txid of the known positions at or before limit.
func (v *view) findLastTxid(limit chain.Time) (last chain.Txid) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for txid, position := range v.positions {
		if position.Time <= limit {
			last = max(last, txid)
		}
	}
	return last
}

func (v *view) loadArchive(ctx context.Context, archive manifest.Archive) ([]manifest.Generation, error) {
	v.mutex.Lock()
	generations, ok := v.archives[archive.Copies[0].Key]
	v.mutex.Unlock()
	if ok {
		return generations, nil
	}
	generations, err := catalog.ReadArchive(ctx, v.store, archive)
	if err != nil {
		return nil, fmt.Errorf("read the generations of txids %d to %d: %w", archive.Base.Txid, archive.Last.Txid, err)
	}
	v.addGenerationPositions(generations)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.archives[archive.Copies[0].Key] = generations
	return generations, nil
}

// walkGenerations yields the generations whose base is at or below txid, each
// followed by its parent. It continues after the error of an unreadable archive.
func (v *view) walkGenerations(ctx context.Context, txid chain.Txid) iter.Seq2[manifest.Generation, error] {
	return func(yield func(manifest.Generation, error) bool) {
		yieldAll := func(generations []manifest.Generation, err error) bool {
			for _, generation := range slices.Backward(generations) {
				if generation.Base.Txid <= txid && !yield(generation, nil) {
					return false
				}
			}
			return err == nil || yield(manifest.Generation{}, err)
		}
		if !yieldAll(v.manifest.Generations, nil) {
			return
		}
		for _, archive := range slices.Backward(v.manifest.Archives) {
			if archive.Base.Txid <= txid && !yieldAll(v.loadArchive(ctx, archive)) {
				return
			}
		}
	}
}

// findGenerationID names the unarchived generation to which transaction txid belongs.
func (v *view) findGenerationID(txid chain.Txid) string {
	for _, generation := range slices.Backward(v.manifest.Generations) {
		if generation.Base.Txid < txid {
			return generation.ID
		}
	}
	return "(archived)"
}

// readNewerManifest returns the stored manifest if it references other data than
// v's. It returns nil if it does not, or if the stored manifest is damaged.
func (v *view) readNewerManifest(ctx context.Context) (*manifest.Manifest, error) {
	stored, err := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if failure.IsDamage(err) {
		return nil, nil
	}
	if err != nil || hasSameReferences(stored.Manifest, v.manifest) {
		return nil, err
	}
	return stored.Manifest, nil
}

// checkManifestCurrent returns errStaleManifest if the stored manifest references other data than v's.
// A damaged one is an error too, since it may have recorded a later owner.
func (v *view) checkManifestCurrent(ctx context.Context) error {
	stored, err := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if err == nil && !hasSameReferences(stored.Manifest, v.manifest) {
		return errStaleManifest
	}
	return err
}

func hasSameReferences(a, b *manifest.Manifest) bool {
	isSameSegment := func(a, b segment.Ref) bool { return slices.Equal(a.Objects, b.Objects) }
	isSameGeneration := func(a, b manifest.Generation) bool {
		return a.ID == b.ID && (a.Snapshot == nil) == (b.Snapshot == nil) && slices.EqualFunc(a.Segments, b.Segments, isSameSegment)
	}
	return a.Owner == b.Owner && a.Compacted == b.Compacted && a.Horizon == b.Horizon && slices.Equal(a.Lost, b.Lost) &&
		slices.Equal(a.Archives, b.Archives) && slices.EqualFunc(a.Generations, b.Generations, isSameGeneration) &&
		slices.EqualFunc(a.Recovered, b.Recovered, isSameGeneration) && slices.EqualFunc(a.Held, b.Held, isSameGeneration)
}

// loadArchivesWhere makes the positions in the archives that satisfy isNeeded known.
func (v *view) loadArchivesWhere(ctx context.Context, isNeeded func(manifest.Archive) bool) error {
	for _, archive := range v.manifest.Archives {
		if isNeeded(archive) {
			if _, err := v.loadArchive(ctx, archive); err != nil {
				return err
			}
		}
	}
	return nil
}
