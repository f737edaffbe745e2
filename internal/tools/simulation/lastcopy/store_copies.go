package lastcopy

import (
	"path"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// knowledge is what the store has held so far. It outlives the objects that it came from.
type knowledge struct {
	// manifests is by register key, and pieces by pack key.
	manifests map[string]*manifest.Manifest
	pieces    map[string][]pack.Event
	// checksums identifies published states, so that a void record or a foreign database is no copy.
	checksums map[point]chain.Checksum
	// These hold the points that an intact piece, a committed segment or a committed snapshot has held.
	published, compacted, snapshotted map[point]bool
	// undoPoints holds the point before each in-place restore.
	undoPoints map[point]bool
}

func newKnowledge() *knowledge {
	return &knowledge{
		manifests: map[string]*manifest.Manifest{}, pieces: map[string][]pack.Event{}, checksums: map[point]chain.Checksum{},
		published: map[point]bool{}, compacted: map[point]bool{}, snapshotted: map[point]bool{}, undoPoints: map[point]bool{},
	}
}

func (k *knowledge) contradictsStore(tenant chain.TenantID, position chain.Position) bool {
	checksum, isKnown := k.checksums[point{tenant, position.Txid}]
	return isKnown && checksum != position.Checksum
}

// findLatestManifest returns the newest valid copy at registerKey, or its witness if the store has rolled both back.
func findLatestManifest(objects bucket, registerKey string) *manifest.Manifest {
	newest := objects.findNewestCopy(registerKey)
	current := newest.getManifest()
	if current == nil {
		return nil
	}
	witness := objects.getObject(catalog.WitnessKey(current.Tenant))
	if later := witness.getManifest(); later != nil && later.GetVersion(witness.getRevision()).Compare(current.GetVersion(newest.getRevision())) > 0 {
		return later
	}
	return current
}

// scanStore returns the copies in objects, and learns from them.
func (k *knowledge) scanStore(objects bucket) graph {
	for key, current := range objects {
		if isPackKey(key) && current.getPack() != nil {
			pieces := slices.DeleteFunc(slices.Clone(current.getPack().Events), func(event pack.Event) bool {
				return event.Kind != pack.EventPiece
			})
			if len(pieces) == 0 {
				pieces = listIndexedSegmentPieces(objects, key, k.pieces[key])
			}
			k.pieces[key] = pieces
		} else if registerKey := getRegisterKey(key); path.Base(registerKey) == "manifest" {
			if latest := findLatestManifest(objects, registerKey); latest != nil {
				k.manifests[registerKey] = latest
			}
		}
	}
	copies, paths := graph{}, newLayerPaths(objects)
	for key, pieces := range k.pieces {
		for _, piece := range pieces {
			k.checksums[point{piece.Tenant, piece.Head.Txid}] = piece.Head.Checksum
		}
		if k.areCompacted(pieces) {
			delete(k.pieces, key)
		}
	}
	for _, current := range k.manifests {
		for _, generation := range slices.Concat(current.Held, current.Recovered, readArchives(objects, current), current.Generations) {
			k.scanGeneration(objects, current, generation, copies, paths)
		}
	}
	for key, pieces := range k.pieces {
		for _, piece := range pieces {
			k.scanPiece(objects, key, piece, copies, paths)
		}
	}
	paths.addEdges(copies)
	return copies
}

func (k *knowledge) areCompacted(pieces []pack.Event) bool {
	for _, piece := range pieces {
		for txid := piece.FirstTxid; txid <= piece.Head.Txid; txid++ {
			if !k.compacted[point{piece.Tenant, txid}] {
				return false
			}
		}
	}
	return true
}

func (k *knowledge) scanPiece(objects bucket, packKey string, piece pack.Event, copies graph, paths *layerPaths) {
	var isIntact bool
	if piece.Segment != nil {
		isIntact = hasIntactHistory(objects, *piece.Segment)
	} else {
		isIntact = objects.getObject(packKey).hasIntactBlocks(piece.Offset, piece.Offset+piece.Length)
	}
	if isIntact && !k.compacted[point{piece.Tenant, piece.Head.Txid}] {
		paths.addStep(point{piece.Tenant, piece.FirstTxid - 1}, piece.Tenant, piece.Head)
	}
	for txid := piece.FirstTxid; isIntact && txid <= piece.Head.Txid; txid++ {
		at := point{piece.Tenant, txid}
		if k.published[at] = true; !k.compacted[at] {
			copies.addTransaction(at)
		}
	}
}

func (k *knowledge) scanGeneration(
	objects bucket, owner *manifest.Manifest, generation manifest.Generation, copies graph, paths *layerPaths,
) {
	tenant := owner.Tenant
	base := point{tenant, generation.Base.Txid}
	k.checksums[base] = generation.Base.Checksum
	if generation.Reason == manifest.ReasonRestore {
		k.undoPoints[base] = true
	}
	parent := generation.Parent
	if parent != nil && parent.Checksum == generation.Base.Checksum && k.mayUseParent(owner, parent.Tenant) {
		from := point{parent.Tenant, parent.Txid}
		copies.addEdge(from, base)
		paths.addStep(from, tenant, generation.Base)
	}
	if generation.Snapshot != nil && isSnapshotIntact(objects, *generation.Snapshot) {
		k.snapshotted[base] = true
		copies.addDatabase(base)
	}
	for _, ref := range generation.Segments {
		last := point{tenant, ref.Last.Txid}
		k.checksums[last] = ref.Last.Checksum
		paths.addSegment(tenant, ref)
		if ref.HasMerged() && hasIntactRange(objects, ref, ref.History.Size+ref.History.DirectorySize, ref.Merged.Size) {
			copies.addEdge(point{tenant, ref.FirstTxid - 1}, last)
		}
		if !hasIntactHistory(objects, ref) {
			continue
		}
		for txid := ref.FirstTxid; txid <= last.txid; txid++ {
			k.compacted[point{tenant, txid}] = true
			copies.addTransaction(point{tenant, txid})
		}
	}
}

// mayUseParent reports whether the history of parent is that of owner, or is kept for owner.
func (k *knowledge) mayUseParent(owner *manifest.Manifest, parent chain.TenantID) bool {
	if parent == owner.Tenant || owner.DependsOnSource() || owner.HoldsForkBase() {
		return true
	}
	source := k.manifests[catalog.ManifestKey(parent)]
	return source != nil && slices.Contains(listPinnedForks(source), owner.Tenant)
}

func listPinnedForks(source *manifest.Manifest) (forks []chain.TenantID) {
	for _, pin := range source.Pins {
		forks = append(forks, pin.Fork)
	}
	return forks
}

// hasIntactHistory reports whether ref yields all of its transactions. A layer does so without its index.
func hasIntactHistory(objects bucket, ref segment.Ref) bool {
	if ref.IsLayer() {
		return hasIntactRange(objects, ref, 0, ref.StoredBytes()-ref.Layer.IndexSize)
	}
	return hasIntactRange(objects, ref, 0, ref.History.Size)
}

// hasIntactRange reports whether intact blocks fill a range of the concatenated objects of ref.
func hasIntactRange(objects bucket, ref segment.Ref, offset, size int64) bool {
	for _, part := range ref.Objects {
		if !objects.getObject(part.Key).hasIntactBlocks(max(offset, 0), min(offset+size, part.Size)) {
			return false
		}
		offset -= part.Size
	}
	return true
}

func isSnapshotIntact(objects bucket, stored manifest.Snapshot) bool {
	chunks := stored.Chunks
	if stored.ChunkList != nil {
		var err error
		if chunks, err = snapshot.DecodeChunkList(objects.getObject(stored.ChunkList.Key).data); err != nil {
			return false
		}
	}
	return !slices.ContainsFunc(chunks, func(chunk chain.ObjectRef) bool { return !objects.getObject(chunk.Key).matchesRef(chunk) })
}

// readArchives returns the generations of the archives that have an intact copy.
func readArchives(objects bucket, current *manifest.Manifest) (generations []manifest.Generation) {
	for _, archive := range current.Archives {
		for _, ref := range archive.Copies {
			if decoded, err := manifest.DecodeArchive(objects.getObject(ref.Key).data); err == nil {
				generations = append(generations, decoded...)
				break
			}
		}
	}
	return generations
}
