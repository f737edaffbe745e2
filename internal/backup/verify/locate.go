package verify

// This file finds the objects at given keys without reading the whole history.

import (
	"context"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// IsHistoryKey reports whether key can only be an object of m that the latest point does not need. It does no I/O.
func IsHistoryKey(m *manifest.Manifest, key string) bool {
	if m.IsTombstone() || !strings.HasPrefix(key, m.Tenant.KeyPrefix()) {
		return false
	}
	latest := m.Generations[m.FindLatestPathIndex():]
	if m.Protection() != manifest.Repairing && !m.HasLatestSnapshot() {
		return false // The path starts in an archive or in a fork's source.
	}
	if firstTxid, ok := segment.ParseKey(key); ok {
		return firstTxid <= min(latest[0].Base.Txid, m.Compacted.Txid)
	}
	if strings.HasPrefix(key, snapshot.KeyPrefix(m.Tenant)) {
		return !slices.ContainsFunc(latest, func(generation manifest.Generation) bool {
			return generation.GetSnapshotDirectory() == path.Dir(key)
		})
	}
	return strings.HasPrefix(key, catalog.ArchivePrefix(m.Tenant))
}

// ListObjectsAt is ListObjects for the objects at keys. It reads only the archives and chunk lists that may have one.
func ListObjectsAt(ctx context.Context, store objectstore.Store, m *manifest.Manifest, keys []string) iter.Seq2[Object, error] {
	isSelected, isSelectedDirectory := map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		isSelected[key], isSelectedDirectory[path.Dir(key)] = true, true
	}
	return parallel.Flatten(func(yield func([]Object, error) bool) {
		visited := map[string]bool{} // The keys of archives, and the directories of snapshots.
		yieldSelected := func(objects []Object, err error) bool {
			return yield(slices.DeleteFunc(objects, func(object Object) bool { return !isSelected[object.Key] }), err)
		}
		yieldGenerations := func(generations []manifest.Generation) bool {
			for _, generation := range generations {
				directory := generation.GetSnapshotDirectory()
				if visited[directory] = true; !isSelectedDirectory[directory] {
					generation.Snapshot = nil
				}
				if !yieldSelected(listGenerationObjects(ctx, store, generation)) {
					return false
				}
			}
			return true
		}
		if !yieldGenerations(slices.Concat(m.Generations, m.Recovered)) {
			return
		}
		for _, key := range keys {
			for _, archive := range listCandidateArchives(m, key) {
				if visited[path.Dir(key)] || visited[archive.Copies[0].Key] {
					continue
				}
				visited[archive.Copies[0].Key] = true
				copies, generations, err := readArchiveObjects(ctx, store, m, archive)
				if !yieldSelected(copies, err) || !yieldGenerations(generations) {
					return
				}
			}
		}
	})
}

// listCandidateArchives returns the archives of m that may reference key or have it as a copy, the likeliest first.
func listCandidateArchives(m *manifest.Manifest, key string) []manifest.Archive {
	if name, ok := strings.CutPrefix(key, snapshot.KeyPrefix(m.Tenant)); ok {
		return OrderArchives(m, name)
	}
	firstTxid, isSegment := segment.ParseKey(key)
	return slices.DeleteFunc(slices.Clone(m.Archives), func(archive manifest.Archive) bool {
		if isSegment {
			return firstTxid <= archive.Base.Txid || firstTxid > archive.Last.Txid
		}
		return key != archive.Copies[0].Key && key != archive.Copies[1].Key
	})
}

// OrderArchives returns all archives of m in the order in which to search them for the generation whose id starts name.
// Nearly always the first has it: a generation starts at the last commit before the time in its id.
func OrderArchives(m *manifest.Manifest, name string) []manifest.Archive {
	archives := slices.Clone(m.Archives)
	createdAt, err := time.Parse(manifest.GenerationTimeLayout, name[:min(len(name), len(manifest.GenerationTimeLayout))])
	if err != nil {
		return archives
	}
	limit := chain.TimeOf(createdAt).Add(time.Second)
	earlierCount := 0
	for earlierCount < len(archives) && archives[earlierCount].Base.Time < limit {
		earlierCount++
	}
	slices.Reverse(archives[:earlierCount])
	return archives
}

// FindPathStart returns the newest generation at or before txid that has a usable snapshot, or else the oldest one.
func FindPathStart(ctx context.Context, store objectstore.Store, m *manifest.Manifest, txid chain.Txid) (manifest.Generation, error) {
	var start manifest.Generation
	generations := m.Generations
	for archiveIndex := len(m.Archives) - 1; ; archiveIndex-- {
		for _, start = range slices.Backward(generations) {
			if start.Base.Txid <= txid && m.HasUsableSnapshot(start) {
				return start, nil
			}
			txid = start.LimitPath(txid)
		}
		if generations = nil; archiveIndex < 0 {
			return start, nil
		}
		if archive := m.Archives[archiveIndex]; archive.Base.Txid <= txid {
			var err error
			if generations, err = catalog.ReadUnlessLost(ctx, store, m, archive); err != nil {
				return start, err
			}
		}
	}
}
