package recovery

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// rebuildArchive returns one generation in place of the archive at index, of which the copy has no version, or nil.
// later has the archived generations that follow it.
//
// The listing only finds candidates. The manifest has the archive's base, a snapshot must restore to that checksum,
// and each layer must continue by checksum. An abandoned upload is as good as a committed one: a layer has only durable
// transactions, whose txids get no second meaning. That does not hold for the objects of a mirror's branches.
func (p *chainPlan) rebuildArchive(
	ctx context.Context,
	index int,
	later []manifest.Generation,
) ([]manifest.Generation, error) {
	m, archive := p.manifest, p.manifest.Archives[index]
	if m.Mirror != nil || len(m.Branches) > 0 {
		return nil, nil
	}
	rebuilt := manifest.Generation{Reason: manifest.ReasonSnapshot, CreatedAt: archive.Base.Time, Base: archive.Base}
	known := slices.Concat(later, m.Generations, m.Held, m.Recovered)
	for _, earlier := range m.Archives[:index] {
		generations, err := catalog.ReadArchive(ctx, p.store, earlier)
		if err := (verify.Findings{}).AddDamage(err); err != nil {
			return nil, err
		}
		if known = append(known, generations...); len(generations) > 0 && earlier.Last == archive.Base {
			rebuilt.Parent = &manifest.Parent{
				Tenant: m.Tenant, TenantName: m.Name, Generation: generations[len(generations)-1].ID,
				Txid: archive.Base.Txid, Checksum: archive.Base.Checksum,
			}
		}
	}
	if err := p.findSnapshot(ctx, &rebuilt, known); err != nil || rebuilt.Snapshot == nil && rebuilt.Parent == nil {
		return nil, err
	}
	if rebuilt.Snapshot == nil {
		rebuilt.ID, rebuilt.Superseded = generation.NewID(archive.Base.Time), true
	}
	limit := archive.Last.Txid
	for _, gap := range m.Gaps {
		if gap.Parent.Txid >= archive.Base.Txid {
			limit = min(limit, gap.Parent.Txid)
		}
	}
	err := p.appendListedLayers(ctx, &rebuilt, limit)
	return []manifest.Generation{rebuilt}, err
}

// findSnapshot gives rebuilt the oldest listed snapshot that restores its base, and that no known generation has.
func (p *chainPlan) findSnapshot(ctx context.Context, rebuilt *manifest.Generation, known []manifest.Generation) error {
	m, directories := p.manifest, map[string][]objectstore.ObjectInfo{}
	// The archive itself had the snapshot of a created tenant.
	created := manifest.Generation{Reason: manifest.ReasonCreate, Base: rebuilt.Base}
	if empty := generation.RegenerateEmptyBase(created, m.PageSize); empty != nil {
		inline, err := snapshot.EncodeInline(ctx, m.Tenant, empty)
		rebuilt.ID, rebuilt.Reason, rebuilt.Snapshot = generation.NewID(rebuilt.Base.Time), created.Reason, &inline
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(p.sizes)) {
		if id := path.Base(path.Dir(key)); layout.Snapshot.Matches(key) {
			directories[id] = append(directories[id], objectstore.ObjectInfo{Key: key, Size: p.sizes[key]})
		}
	}
	for _, other := range known {
		delete(directories, other.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(directories)) {
		described, ok, err := snapshot.Describe(ctx, p.store, directories[id], rebuilt.Base.PageCount, m.PageSize)
		if ok {
			candidate := &manifest.Manifest{
				Tenant:      m.Tenant,
				PageSize:    m.PageSize,
				Compacted:   rebuilt.Base,
				Owner:       manifest.Ownership{Start: rebuilt.Base},
				Generations: []manifest.Generation{{ID: id, Base: rebuilt.Base, Snapshot: &described}},
			}
			_, err = restore.NewFixedReader(p.store, candidate, nil).
				Verify(ctx, chain.AtTxid(rebuilt.Base.Txid), restore.Options{})
		}
		if ok && err == nil {
			rebuilt.ID, rebuilt.Snapshot = id, &described
			return nil
		}
		if err := (verify.Findings{}).AddDamage(err); err != nil {
			return err
		}
	}
	return nil
}

// appendListedLayers extends rebuilt by the longest listed layer that continues it, as often as possible through limit.
func (p *chainPlan) appendListedLayers(ctx context.Context, rebuilt *manifest.Generation, limit chain.Txid) error {
	keys := map[chain.Txid][]string{}
	for _, key := range slices.Sorted(maps.Keys(p.sizes)) {
		if firstTxid, isSegment := segment.ParseKey(key); isSegment {
			keys[firstTxid] = append(keys[firstTxid], key)
		}
	}
	for {
		end := rebuilt.End()
		refs, err := segmentstore.DescribeLayers(ctx, p.store, keys[end.Txid+1])
		refs = slices.DeleteFunc(refs, func(ref segment.Ref) bool {
			return ref.FirstTxid != end.Txid+1 || ref.Last.Txid > limit || !ref.Layer.Continues(end)
		})
		if err != nil || len(refs) == 0 {
			return err
		}
		rebuilt.Segments = append(rebuilt.Segments,
			slices.MaxFunc(refs, func(a, b segment.Ref) int { return cmp.Compare(a.Last.Txid, b.Last.Txid) }))
	}
}
