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
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// checkArchives marks the archives that the copy lacks. If one after those has an unusable object or needs a substitute,
// it moves the generations from there on back into the manifest, where the walk repairs or marks them.
func (p *chainPlan) checkArchives(ctx context.Context) error {
	m := p.manifest
	var following []manifest.Generation
	canMove := true
	for index, archive := range slices.Backward(m.Archives) {
		generations, err := catalog.ReadUnlessLost(ctx, p.store, m, archive)
		isIncomplete := failure.IsDamage(err)
		if isIncomplete {
			damage := failure.From(err)
			if generations, err = p.readSubstitute(ctx, archive); generations == nil || !canMove {
				generations = nil
				markArchive(m, archive, damage.Code)
			}
		}
		if err != nil {
			return err
		}
		if canMove = canMove && generations != nil; !canMove {
			continue
		}
		if err := manifest.CheckUnderstood(generations); err != nil {
			return err
		}
		for _, generation := range generations {
			damage, err := p.findDamage(ctx, generation)
			if isIncomplete = isIncomplete || damage != nil; err != nil {
				return err
			}
		}
		if following = slices.Concat(generations, following); isIncomplete {
			// The garbage may list the substitute's objects. The orphan sweep deletes what stays unreferenced.
			m.Archives, m.Generations, m.Garbage, following = m.Archives[:index], slices.Concat(following, m.Generations), nil, nil
		}
	}
	return nil
}

func markArchive(m *manifest.Manifest, archive manifest.Archive, code failure.Code) {
	for _, object := range archive.Copies {
		verify.AddMarks(m, []manifest.Damage{{Key: object.Key, Kind: manifest.KindArchive, Code: code, Range: archive.GetRange()}})
	}
}

// readSubstitute returns the most generations of archive that another version of it has, or nil.
// An owner extends its newest archive under new keys, so a copy may have only an earlier or a later version.
func (p *chainPlan) readSubstitute(ctx context.Context, archive manifest.Archive) (longest []manifest.Generation, _ error) {
	for _, key := range slices.Sorted(maps.Keys(p.sizes)) {
		if baseTxid, isArchive := catalog.ParseArchiveKey(p.manifest.Tenant, key); !isArchive || baseTxid != archive.Base.Txid {
			continue
		}
		var generations []manifest.Generation
		_, err := objectstore.GetValidated(ctx, p.store, key, func(data []byte) (err error) {
			generations, err = manifest.DecodeArchive(data)
			return err
		})
		if failure.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		generations = slices.DeleteFunc(generations[:min(len(generations), archive.GenerationCount)], func(generation manifest.Generation) bool {
			return generation.End().Txid > archive.Last.Txid || p.manifest.FindGeneration(generation.ID) != nil
		})
		if len(generations) > len(longest) && generations[0].Base == archive.Base {
			longest = generations
		}
	}
	return longest, nil
}

// hasArchivedPath reports whether the archives of m, which has some, restore txid.
func hasArchivedPath(m *manifest.Manifest, txid chain.Txid) bool {
	_, isLost := m.FindLostRange(txid)
	return !isLost && txid <= m.Archives[len(m.Archives)-1].Last.Txid && !slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool {
		return m.IsKeyDamaged(archive.Copies[0].Key) && archive.Base.Txid <= txid && txid <= archive.Last.Txid
	})
}
