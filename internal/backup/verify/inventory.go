// Package verify finds missing and corrupt objects in a tenant's backup and
// determines which transactions they make unrestorable. It never writes to the store.
package verify

import (
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// Object is an immutable object that a manifest references.
type Object struct {
	chain.ObjectRef
	Kind manifest.ObjectKind
	// Generation is set for snapshots and segments. One of Snapshot, Segment and Archive is set, according to Kind.
	Generation string
	Snapshot   *manifest.Snapshot
	Segment    *segment.Ref
	Archive    *manifest.Archive
	// BaseTxid and EndTxid are those of Generation. For an archive, both are its base.
	BaseTxid, EndTxid chain.Txid
	// IsUnreadableList is set for a damaged chunk list or archive whose entries are therefore unknown.
	IsUnreadableList bool
	// NotUnderstood is set for an archive with an unknown field, which may reference further objects.
	NotUnderstood error
}

// IsPartOf reports whether o and other belong to the same snapshot, segment or archive in one listing.
func (o Object) IsPartOf(other Object) bool {
	return o.Snapshot == other.Snapshot && o.Segment == other.Segment && o.Archive == other.Archive
}

// ListObjects yields every object that m references, holding one archive and one generation in memory.
func ListObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest) iter.Seq2[Object, error] {
	return ListObjectsIn(ctx, store, m, nil)
}

// ListObjectsIn is ListObjects without the snapshots outside snapshotDirectories, unless that is nil.
func ListObjectsIn(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, snapshotDirectories map[string]bool,
) iter.Seq2[Object, error] {
	return parallel.Flatten(func(yield func([]Object, error) bool) {
		yieldGenerations := func(generations []manifest.Generation) bool {
			for _, generation := range generations {
				if snapshotDirectories != nil && !snapshotDirectories[generation.GetSnapshotDirectory()] {
					generation.Snapshot = nil
				}
				if !yield(listGenerationObjects(ctx, store, generation)) {
					return false
				}
			}
			return true
		}
		for _, archive := range m.Archives {
			copies, generations, err := readArchiveObjects(ctx, store, m, archive)
			if !yield(copies, err) || !yieldGenerations(generations) {
				return
			}
		}
		yieldGenerations(slices.Concat(m.Generations, m.Recovered))
	})
}

// readArchiveObjects returns the copies of archive, and its generations unless it is damaged.
func readArchiveObjects(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, archive manifest.Archive,
) ([]Object, []manifest.Generation, error) {
	generations, err := catalog.ReadUnlessLost(ctx, store, m, archive)
	template := Object{
		Kind: manifest.KindArchive, Archive: &archive, BaseTxid: archive.Base.Txid, EndTxid: archive.Base.Txid,
		IsUnreadableList: generations == nil, NotUnderstood: manifest.CheckNoUnknownFields(generations),
	}
	return appendObjects(nil, template, archive.Copies[:]), generations, Findings{}.AddDamage(err)
}

// ListObjectsOf is ListObjects for one generation.
func ListObjectsOf(
	ctx context.Context, store objectstore.Store, generation manifest.Generation,
) iter.Seq2[Object, error] {
	return ListObjects(ctx, store, &manifest.Manifest{Generations: []manifest.Generation{generation}})
}

// listGenerationObjects returns the objects of the snapshot and the segments of generation.
func listGenerationObjects(ctx context.Context, store objectstore.Store, generation manifest.Generation) ([]Object, error) {
	var objects []Object
	common := Object{Generation: generation.ID, BaseTxid: generation.Base.Txid, EndTxid: generation.End().Txid}
	if generation.Snapshot != nil {
		template := common
		template.Kind, template.Snapshot = manifest.KindSnapshot, generation.Snapshot
		refs, err := snapshot.ListObjects(ctx, store, *generation.Snapshot)
		if failure.IsDamage(err) {
			refs, template.IsUnreadableList = []chain.ObjectRef{*generation.Snapshot.ChunkList}, true
		} else if err != nil {
			return nil, err
		}
		objects = appendObjects(objects, template, refs)
	}
	for _, ref := range generation.Segments {
		common.Kind, common.Segment = manifest.KindSegment, &ref
		objects = appendObjects(objects, common, ref.Objects)
	}
	return objects, nil
}

func appendObjects(objects []Object, template Object, refs []chain.ObjectRef) []Object {
	for _, ref := range refs {
		template.ObjectRef = ref
		objects = append(objects, template)
	}
	return objects
}

// ListUnmarkedObjects is ListObjects without the objects and snapshots that m marks as damaged.
func ListUnmarkedObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for object, err := range ListObjects(ctx, store, m) {
			if (err != nil || !IsMarked(m, object)) && !yield(object, err) {
				return
			}
		}
	}
}

// IsMarked reports whether m marks object, or the snapshot to which it belongs, as damaged.
func IsMarked(m *manifest.Manifest, object Object) bool {
	return m.IsKeyDamaged(object.Key) || (object.Kind == manifest.KindSnapshot && m.IsSnapshotDamaged(object.Generation))
}

// ListSegments returns the segments of m for whose first and last txid isSelected is true. It reads only
// the archives for whose txids that is true too. isComplete is false if one of those is marked as lost.
func ListSegments(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, isSelected func(first, last chain.Txid) bool,
) (segments []segment.Ref, isComplete bool, err error) {
	selected := *m
	selected.Archives = slices.DeleteFunc(slices.Clone(m.Archives), func(archive manifest.Archive) bool {
		return !isSelected(archive.Base.Txid+1, archive.Last.Txid)
	})
	generations, err := catalog.ReadGenerations(ctx, store, &selected)
	for _, generation := range generations {
		for _, ref := range generation.Segments {
			if isSelected(ref.FirstTxid, ref.Last.Txid) {
				segments = append(segments, ref)
			}
		}
	}
	isLost := func(archive manifest.Archive) bool { return m.IsKeyDamaged(archive.Copies[0].Key) }
	return segments, !slices.ContainsFunc(selected.Archives, isLost), err
}

// ReadOldestGeneration returns the oldest generation of m, or nil if it is in an archive that is marked as lost.
func ReadOldestGeneration(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest,
) (*manifest.Generation, error) {
	generations := m.Generations
	if len(m.Archives) > 0 {
		var err error
		if generations, err = catalog.ReadUnlessLost(ctx, store, m, m.Archives[0]); err != nil {
			return nil, err
		}
	}
	if len(generations) == 0 {
		return nil, nil
	}
	return &generations[0], nil
}

// ReadRootGenerations returns the generations of m that have no path through another: the oldest, and each rewind whose
// target has expired. isComplete is false if m has no generations, or one of those is in an archive that is marked as lost.
func ReadRootGenerations(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest,
) (roots []manifest.Generation, isComplete bool, _ error) {
	oldest, err := ReadOldestGeneration(ctx, store, m)
	if err != nil {
		return nil, false, err
	}
	if oldest != nil {
		roots = append(roots, *oldest)
	}
	detached := m.ListBypassingRewinds(m.OldestBase().Txid)
	for _, rewind := range detached {
		generations, err := catalog.ReadGenerationsAround(ctx, store, m, rewind.Base.Txid, rewind.Base.Txid)
		if err != nil {
			return nil, false, err
		}
		if index := slices.IndexFunc(generations, func(g manifest.Generation) bool { return g.IsGenerationOf(rewind) }); index >= 0 {
			roots = append(roots, generations[index])
		}
	}
	return roots, len(roots) == 1+len(detached), nil
}
