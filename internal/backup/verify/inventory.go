// Package verify finds missing and corrupt objects in a tenant's backup and
// determines which transactions they make unrestorable. It never writes to the store.
package verify

import (
	"context"
	"iter"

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
	// Generation is set for snapshots and segments, Segment for segments, and Archive for archives.
	Generation string
	Segment    *segment.Ref
	Archive    *manifest.Archive
	// IsUnreadableList is set for a damaged chunk list or archive whose entries are therefore unknown.
	IsUnreadableList bool
}

// ListObjects yields every object that m references, holding one archive and one generation in memory.
func ListObjects(ctx context.Context, store objectstore.Store, m *manifest.Manifest) iter.Seq2[Object, error] {
	return parallel.Flatten(func(yield func([]Object, error) bool) {
		yieldGenerations := func(generations []manifest.Generation) bool {
			for _, generation := range generations {
				if !yield(listGenerationObjects(ctx, store, generation)) {
					return false
				}
			}
			return true
		}
		for _, archive := range m.Archives {
			generations, err := catalog.ReadUnlessLost(ctx, store, m, archive)
			if failure.IsDamage(err) {
				err = nil
			}
			template := Object{Kind: manifest.KindArchive, Archive: &archive, IsUnreadableList: generations == nil}
			if !yield(appendObjects(nil, template, archive.Copies[:]), err) || !yieldGenerations(generations) {
				return
			}
		}
		yieldGenerations(m.Generations)
	})
}

// listGenerationObjects returns the objects of the snapshot and the segments of generation.
func listGenerationObjects(ctx context.Context, store objectstore.Store, generation manifest.Generation) ([]Object, error) {
	var objects []Object
	if generation.Snapshot != nil {
		template := Object{Kind: manifest.KindSnapshot, Generation: generation.ID}
		refs, err := snapshot.ListObjects(ctx, store, *generation.Snapshot)
		if failure.IsDamage(err) {
			refs, template.IsUnreadableList = []chain.ObjectRef{*generation.Snapshot.ChunkList}, true
		} else if err != nil {
			return nil, err
		}
		objects = appendObjects(objects, template, refs)
	}
	for _, ref := range generation.Segments {
		objects = appendObjects(objects, Object{Kind: manifest.KindSegment, Generation: generation.ID, Segment: &ref}, ref.Objects)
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
			isMarked := m.IsKeyDamaged(object.Key) || object.Kind == manifest.KindSnapshot && m.IsSnapshotDamaged(object.Generation)
			if (err != nil || !isMarked) && !yield(object, err) {
				return
			}
		}
	}
}
