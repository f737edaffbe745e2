// Package garbage checks the rules under which stored objects may be deleted, and returns the proofs for package deletion.
package garbage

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
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// batchSize is the number of keys in one request to delete them.
const batchSize = 1000

// ProveUnreferenced yields the objects of the garbage of current that was removed by cutoff and that isReplaced
// accepts, except those of Held and of branches. Those behind a chunk list or archive that is already gone are left to the orphan sweep.
func ProveUnreferenced(
	ctx context.Context, store objectstore.Store, current *catalog.Verified, cutoff chain.Time, isReplaced func(manifest.Garbage) bool,
) iter.Seq2[deletion.Proof, error] {
	m := current.Manifest
	return func(yield func(deletion.Proof, error) bool) {
		if err := m.CheckNoUnknownFields(); err != nil {
			yield(deletion.Proof{}, err)
			return
		}
		branchKeys, err := ListBranchKeys(ctx, store, m)
		if err != nil {
			yield(deletion.Proof{}, err)
			return
		}
		var batch []string
		for _, entry := range m.Garbage {
			if entry.RemovedAt > cutoff || !isReplaced(entry) {
				continue
			}
			for keys, err := range listEntryKeys(ctx, store, entry, m.Held) {
				keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return branchKeys[key] })
				if batch = append(batch, keys...); err == nil && len(batch) < batchSize {
					continue
				}
				if !yield(proveOwnKeys(m.Tenant, layout.DeleteUnreferenced, batch), err) {
					return
				}
				batch = nil
			}
		}
		yield(proveOwnKeys(m.Tenant, layout.DeleteUnreferenced, batch), nil)
	}
}

// proveOwnKeys leaves out the objects of other tenants, about which a manifest proves nothing.
func proveOwnKeys(tenant chain.TenantID, rule layout.DeletionRule, keys []string) deletion.Proof {
	return proof.New(rule, slices.DeleteFunc(keys, func(key string) bool {
		return !strings.HasPrefix(key, tenant.KeyPrefix()) && !strings.HasPrefix(key, layout.MirrorBranch.FormatKey(tenant))
	})...)
}

// listEntryKeys yields the keys of entry, one generation at a time, and an archive after its generations.
func listEntryKeys(ctx context.Context, store objectstore.Store, entry manifest.Garbage, held []manifest.Generation) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		yieldGenerations := func(generations []manifest.Generation) bool {
			if err := manifest.CheckNoUnknownFields(generations); err != nil {
				yield(nil, err)
				return false
			}
			return !slices.ContainsFunc(generations, func(generation manifest.Generation) bool {
				return !yield(listGenerationKeys(ctx, store, omitHeldObjects(generation, held)))
			})
		}
		for _, archive := range entry.Archives {
			generations, err := catalog.ReadArchive(ctx, store, archive)
			if err != nil && !failure.IsDamage(err) {
				yield(nil, err)
				return
			}
			if !yieldGenerations(generations) || !yield([]string{archive.Copies[0].Key, archive.Copies[1].Key}, nil) {
				return
			}
		}
		if yieldGenerations(entry.Generations) {
			yield(entry.Keys, nil)
		}
	}
}

// omitHeldObjects relies on each held generation having a prefix of the txids of the expired one.
func omitHeldObjects(generation manifest.Generation, heldGenerations []manifest.Generation) manifest.Generation {
	for _, held := range heldGenerations {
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

func listGenerationKeys(ctx context.Context, store objectstore.Store, generation manifest.Generation) (keys []string, _ error) {
	var objects []chain.ObjectRef
	for _, ref := range generation.Segments {
		objects = append(objects, ref.Objects...)
	}
	if generation.Snapshot != nil {
		chunks, err := snapshot.ListObjects(ctx, store, *generation.Snapshot)
		if failure.IsDamage(err) {
			chunks = []chain.ObjectRef{*generation.Snapshot.ChunkList}
		} else if err != nil {
			return nil, err
		}
		objects = append(objects, chunks...)
	}
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, nil
}

// ProveMirroredUnreferenced is ProveUnreferenced for stored, the manifest in a mirror,
// whose garbage lists every key. isRetained keeps those that its successor references again.
func ProveMirroredUnreferenced(stored *manifest.Manifest, cutoff chain.Time, isRetained func(key string) bool) deletion.Proof {
	var keys []string
	for _, entry := range stored.Garbage {
		if entry.RemovedAt <= cutoff {
			keys = append(keys, entry.Keys...)
		}
	}
	return proveOwnKeys(stored.Tenant, layout.DeleteUnreferenced, slices.DeleteFunc(keys, isRetained))
}

// ProveDataExpired yields the listed data objects of a tenant whose manifest is a tombstone that no fork reads.
// A fence says nothing about a tenant that once had a manifest, so it covers only snapshots, which a creation uploads first.
func ProveDataExpired(ctx context.Context, store objectstore.Store, current *catalog.Verified) iter.Seq2[deletion.Proof, error] {
	m := current.Manifest
	return func(yield func(deletion.Proof, error) bool) {
		if err := m.CheckNoUnknownFields(); err != nil {
			yield(deletion.Proof{}, err)
			return
		}
		if !m.IsTombstone() || len(m.Pins) > 0 {
			return
		}
		for _, branch := range m.Branches {
			if !yield(proveOwnKeys(m.Tenant, layout.DeleteWithTenant, []string{catalog.BranchKey(m.Tenant, branch.Revision)}), nil) {
				return
			}
		}
		prefix := m.Tenant.KeyPrefix()
		if m.GetState() == manifest.Fence {
			prefix = snapshot.KeyPrefix(m.Tenant)
		}
		for keys, err := range ListKeys(ctx, store, prefix, batchSize) {
			if !yield(proveOwnKeys(m.Tenant, layout.DeleteWithTenant, keys), err) {
				return
			}
		}
	}
}

// ListKeys yields the keys under prefix, maxCount at a time. The result may be incomplete.
func ListKeys(ctx context.Context, store objectstore.Store, prefix string, maxCount int) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		var keys []string
		for object, err := range store.List(ctx, prefix, "") {
			if err != nil {
				yield(nil, err)
				return
			}
			if keys = append(keys, object.Key); len(keys) == maxCount {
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
