package recovery

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// checkArchives marks the archives that the copy lacks. If one after those has a mark, an unusable object or a substitute,
// it moves the generations from there on back into the manifest, where the walk repairs or marks them.
func (p *chainPlan) checkArchives(ctx context.Context) error {
	m := p.manifest
	var following []manifest.Generation
	canMove := true
	for index, archive := range slices.Backward(m.Archives) {
		// A mirror may have what its source has lost and marked.
		generations, err := catalog.ReadArchive(ctx, p.store, archive)
		isIncomplete := failure.IsDamage(err) || m.IsKeyDamaged(archive.Copies[0].Key)
		if failure.IsDamage(err) {
			generations, err = p.replaceArchive(ctx, index, failure.From(err), following, canMove)
		}
		if err != nil {
			return err
		}
		if canMove = canMove && generations != nil; !canMove {
			if err := p.noteArchivedDamage(ctx, generations); err != nil {
				return err
			}
			continue
		}
		if err := manifest.CheckNoUnknownFields(generations); err != nil {
			return err
		}
		m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
			return mark.Key == archive.Copies[0].Key || mark.Key == archive.Copies[1].Key
		})
		for _, generation := range generations {
			damage, err := p.findDamage(ctx, generation)
			isMarked := slices.ContainsFunc(m.Damaged, func(mark manifest.Damage) bool { return mark.Generation == generation.ID })
			if isIncomplete = isIncomplete || isMarked || damage != nil; err != nil {
				return err
			}
		}
		if following = slices.Concat(generations, following); isIncomplete {
			// The garbage may list the substitute's objects. The orphan sweep deletes what stays unreferenced.
			m.Archives, m.Generations, m.Garbage, following = m.Archives[:index], slices.Concat(following, m.Generations), nil, nil
			addMissingParents(m)
		}
	}
	return nil
}

// replaceArchive returns generations in place of the archive at index, which has damage, or marks it and returns nil.
func (p *chainPlan) replaceArchive(
	ctx context.Context, index int, damage *failure.Error, following []manifest.Generation, canMove bool,
) (generations []manifest.Generation, err error) {
	archive := p.manifest.Archives[index]
	if canMove {
		if generations, err = p.readSubstitute(ctx, archive); generations == nil && err == nil {
			generations, err = p.rebuildArchive(ctx, index, following)
		}
	}
	if generations != nil {
		p.replacedArchives = append(p.replacedArchives, damage)
		return generations, err
	}
	if !p.manifest.IsKeyDamaged(archive.Copies[0].Key) {
		p.noteUnusable(damage)
	}
	markArchive(p.manifest, archive, damage.Code)
	return nil, err
}

// noteArchivedDamage covers generations that stay in their archive, which the walk does not reach.
func (p *chainPlan) noteArchivedDamage(ctx context.Context, generations []manifest.Generation) error {
	for _, generation := range generations {
		damage, err := p.findDamage(ctx, generation)
		if err != nil {
			return err
		}
		if damage != nil && !p.manifest.IsKeyDamaged(damage.Key) {
			p.noteUnusable(damage)
		}
	}
	return nil
}

// addMissingParents links each rebuilt generation to its predecessor, which was unknown when its own archive was read.
func addMissingParents(m *manifest.Manifest) {
	for index := 1; index < len(m.Generations); index++ {
		if generation := &m.Generations[index]; generation.Parent == nil {
			generation.Parent = new(m.NewParent(m.Generations[index-1].ID, generation.Base))
		}
	}
}

func markArchive(m *manifest.Manifest, archive manifest.Archive, code failure.Code) {
	for _, object := range archive.Copies {
		verify.AddMarks(m, []manifest.Damage{{Key: object.Key, Kind: manifest.KindArchive, Code: code, Range: archive.GetRange()}})
	}
}

// readSubstitute returns the most generations of archive that another object has, or nil. An owner extends its newest
// archive under new keys, so a copy may have only another version of it, or a manifest that precedes it.
func (p *chainPlan) readSubstitute(ctx context.Context, archive manifest.Archive) (longest []manifest.Generation, _ error) {
	id := p.manifest.Tenant
	keys := append(register.CopyKeys(catalog.ManifestKey(id)), layout.ManifestWitness.FormatKey(id))
	for _, key := range slices.Sorted(maps.Keys(p.sizes)) {
		if baseTxid, isArchive := catalog.ParseArchiveKey(id, key); isArchive && baseTxid == archive.Base.Txid {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		generations, err := p.readGenerations(ctx, key)
		if failure.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		first := slices.IndexFunc(generations, func(generation manifest.Generation) bool { return generation.Base == archive.Base })
		if first < 0 {
			continue
		}
		generations = generations[first:min(len(generations), first+archive.GenerationCount)]
		generations = slices.DeleteFunc(generations, func(generation manifest.Generation) bool {
			return generation.End().Txid > archive.Last.Txid || p.manifest.FindGeneration(generation.ID) != nil
		})
		if len(generations) > len(longest) {
			longest = generations
		}
	}
	return longest, nil
}

// readGenerations returns the generations of the archive or the copy of the manifest at key.
func (p *chainPlan) readGenerations(ctx context.Context, key string) (generations []manifest.Generation, err error) {
	var stored *catalog.Stored
	_, err = objectstore.GetValidated(ctx, p.store, key, func(data []byte) (err error) {
		if layout.Archive.Matches(key) {
			generations, err = manifest.DecodeArchive(data)
		} else {
			stored, err = catalog.DecodeManifestCopy(p.manifest.Tenant, data)
		}
		return err
	})
	if err != nil || stored == nil {
		return generations, err
	}
	return catalog.ReadGenerations(ctx, p.store, stored.Manifest)
}

// hasArchivedPath reports whether the archives of m, which has some, restore txid.
func hasArchivedPath(m *manifest.Manifest, txid chain.Txid) bool {
	_, isLost := m.FindLostRange(txid)
	return !isLost && txid <= m.Archives[len(m.Archives)-1].Last.Txid && !slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool {
		return m.IsKeyDamaged(archive.Copies[0].Key) && archive.Base.Txid <= txid && txid <= archive.Last.Txid
	})
}
