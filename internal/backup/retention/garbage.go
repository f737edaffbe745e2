package retention

import (
	"context"
	"iter"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

const deleteBatchSize = 1000

// deleteGarbage deletes the objects of garbage, except those of held, and is idempotent. Objects
// behind a chunk list or archive that is already gone are left to the orphan sweep.
func deleteGarbage(
	ctx context.Context, store objectstore.Store, garbage []manifest.Garbage, held []manifest.Generation,
) error {
	batch := deleteBatch{store: store, held: held}
	for _, entry := range garbage {
		for _, archive := range entry.Archives {
			generations, err := catalog.ReadArchive(ctx, store, archive)
			if err != nil && !failure.IsDamage(err) {
				return err
			}
			if err := batch.addGenerations(ctx, generations); err != nil {
				return err
			}
			batch.keys = append(batch.keys, listCopyKeys(archive)...)
		}
		if err := batch.addGenerations(ctx, entry.Generations); err != nil {
			return err
		}
		batch.keys = append(batch.keys, entry.Keys...)
	}
	return batch.flushKeys(ctx)
}

type deleteBatch struct {
	store objectstore.Store
	keys  []string
	held  []manifest.Generation
}

// omitHeldObjects relies on each held generation having a prefix of the txids of the expired one.
func (b *deleteBatch) omitHeldObjects(generation manifest.Generation) manifest.Generation {
	for _, held := range b.held {
		if held.ID != generation.ID {
			continue
		}
		generation.Segments = slices.DeleteFunc(slices.Clone(generation.Segments), func(ref segment.Ref) bool {
			return ref.FirstTxid <= held.End().Txid
		})
		if held.Snapshot != nil {
			generation.Snapshot = nil
		}
	}
	return generation
}

func (b *deleteBatch) addGenerations(ctx context.Context, generations []manifest.Generation) error {
	if err := manifest.CheckUnderstood(generations); err != nil {
		return err
	}
	for _, generation := range generations {
		generation = b.omitHeldObjects(generation)
		for _, ref := range generation.Segments {
			b.addObjects(ref.Objects)
		}
		if generation.Snapshot != nil {
			objects, err := snapshot.ListObjects(ctx, b.store, *generation.Snapshot)
			if failure.IsDamage(err) {
				objects = []chain.ObjectRef{*generation.Snapshot.ChunkList}
			} else if err != nil {
				return err
			}
			b.addObjects(objects)
		}
		if len(b.keys) >= deleteBatchSize {
			if err := b.flushKeys(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *deleteBatch) addObjects(objects []chain.ObjectRef) {
	for _, object := range objects {
		b.keys = append(b.keys, object.Key)
	}
}

func (b *deleteBatch) flushKeys(ctx context.Context) error {
	keys := b.keys
	b.keys = nil
	return b.store.Delete(ctx, keys...)
}

// listDataKeys yields the keys of tenant, except its manifest, batchSize at a time. The result may be incomplete.
func listDataKeys(ctx context.Context, store objectstore.Store, tenant chain.TenantID, batchSize int) iter.Seq2[[]string, error] {
	manifestKeys := register.CopyKeys(catalog.ManifestKey(tenant))
	return func(yield func([]string, error) bool) {
		var keys []string
		for object, err := range store.List(ctx, tenant.KeyPrefix(), "") {
			if err != nil {
				yield(nil, err)
				return
			}
			if !slices.Contains(manifestKeys, object.Key) {
				keys = append(keys, object.Key)
			}
			if len(keys) == batchSize {
				if !yield(keys, nil) {
					return
				}
				keys = nil
			}
		}
		if len(keys) > 0 {
			yield(keys, nil)
		}
	}
}

// CheckHasNoHistory returns damage if tenant, which has no manifest, has objects that no unfinished creation leaves.
func CheckHasNoHistory(ctx context.Context, store objectstore.Store, tenant chain.TenantID) error {
	for keys, err := range listDataKeys(ctx, store, tenant, 1) {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(keys[0], snapshot.KeyPrefix(tenant)) {
			manifestKey := register.CopyKeys(catalog.ManifestKey(tenant))[0]
			return failure.Errorf(
				failure.ObjectMissing, "manifest %s is missing, but %s shows that it existed", manifestKey, keys[0],
			).WithKey(manifestKey)
		}
	}
	return nil
}

// DeleteListedData deletes every listed object of an expired tenant. Its
// tombstone stays, because it fences delayed writers.
func DeleteListedData(ctx context.Context, store objectstore.Store, tenant chain.TenantID) error {
	for keys, err := range listDataKeys(ctx, store, tenant, deleteBatchSize) {
		if err == nil {
			err = store.Delete(ctx, keys...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayGainReference reports whether a stream writer, a sealer, level-1 compaction
// or a snapshot may still commit the listed object at key. compactedTxid must be
// read before the listing and m after it. A key of an unknown kind is kept.
func mayGainReference(m *manifest.Manifest, compactedTxid chain.Txid, key string) bool {
	if firstTxid, ok := segment.ParseKey(key); ok {
		return firstTxid > compactedTxid
	}
	if name, ok := strings.CutPrefix(key, snapshot.KeyPrefix(m.Tenant)); ok {
		generationID, _, _ := strings.Cut(name, "/")
		// A shared base may become pending again, and its upload then resumes.
		return m.IsSnapshotPending(generationID) || m.IsShared()
	}
	return !strings.HasPrefix(key, catalog.ArchivePrefix(m.Tenant))
}
