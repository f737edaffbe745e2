package mirror

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// keySet is a set of object keys.
type keySet map[string]bool

func (k keySet) hasObjectOf(ref segment.Ref) bool {
	return slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return k[object.Key] })
}

// substituteLostSegments replaces each segment of next that the source has lost before it was copied, if the target has
// its transactions in other segments or in pieces. Each later manifest takes the same substitutes from the stored one.
func (s *tenantSync) substituteLostSegments(ctx context.Context, next *manifest.Manifest) error {
	if !s.stored.hasState() {
		return nil
	}
	lost, err := s.listLostKeys(ctx, next)
	if err != nil || len(lost) == 0 {
		return err
	}
	stores := unionStore{s.source, s.target}
	generations, isChanged, err := s.substituteInGenerations(ctx, next, next.Generations, lost)
	if err != nil {
		return err
	}
	next.Generations = generations
	// An archive is immutable, so the generations from the oldest one with a substitute on return to the manifest.
	var following []manifest.Generation
	for index, archive := range slices.Backward(next.Archives) {
		archived, err := catalog.ReadArchive(ctx, stores, archive)
		if failure.IsDamage(err) || manifest.CheckNoUnknownFields(archived) != nil {
			break
		} else if err != nil {
			return err
		}
		archived, hasSubstitute, err := s.substituteInGenerations(ctx, next, archived, lost)
		if err != nil {
			return err
		}
		if following = slices.Concat(archived, following); hasSubstitute {
			removeArchiveMarks(next, next.Archives[index:])
			next.Archives, next.Generations = next.Archives[:index], slices.Concat(following, next.Generations)
			following, isChanged = nil, true
		}
	}
	if !isChanged {
		return nil
	}
	return verify.UpdateLostRanges(ctx, stores, next, next.Compacted)
}

func removeArchiveMarks(m *manifest.Manifest, archives []manifest.Archive) {
	m.Damaged = slices.DeleteFunc(m.Damaged, func(mark manifest.Damage) bool {
		return slices.ContainsFunc(archives, func(archive manifest.Archive) bool {
			return mark.Key == archive.Copies[0].Key || mark.Key == archive.Copies[1].Key
		})
	})
}

// listLostKeys returns the marked segment objects of next that the source has lost before they were copied.
func (s *tenantSync) listLostKeys(ctx context.Context, next *manifest.Manifest) (keySet, error) {
	lost := keySet{}
	for _, mark := range next.Damaged {
		if mark.Kind != manifest.KindSegment || verify.IsMarkOfWrongContent(next, mark) {
			continue
		}
		if etag, err := objectstore.ReadETag(ctx, s.target, mark.Key); err != nil {
			return nil, err
		} else if etag == "" || s.damagedKeys[mark.Key] {
			lost[mark.Key] = true
		}
	}
	return lost, nil
}

// substituteInGenerations also removes the marks of the replaced segments from next.
func (s *tenantSync) substituteInGenerations(
	ctx context.Context, next *manifest.Manifest, generations []manifest.Generation, lost keySet,
) (_ []manifest.Generation, isChanged bool, _ error) {
	for index, generation := range generations {
		var segments []segment.Ref
		for _, ref := range generation.Segments {
			substitutes, err := s.findSubstitutes(ctx, ref, lost)
			if err != nil {
				return nil, false, err
			} else if substitutes == nil {
				segments = append(segments, ref)
				continue
			}
			segments, isChanged = append(segments, substitutes...), true
			next.Damaged = slices.DeleteFunc(next.Damaged, func(mark manifest.Damage) bool {
				return keySet{mark.Key: true}.hasObjectOf(ref)
			})
		}
		generations[index].Segments = segments
	}
	return generations, isChanged, nil
}

// findSubstitutes returns segments of the target that end at the position of ref. It
// returns nil if ref is not lost, or if the target lacks one of its transactions.
func (s *tenantSync) findSubstitutes(
	ctx context.Context,
	ref segment.Ref,
	lost keySet,
) (substitutes []segment.Ref, _ error) {
	if !lost.hasObjectOf(ref) {
		return nil, nil
	}
	overlapping, _, err := verify.ListSegments(ctx, s.target, s.stored.Manifest, func(first, last chain.Txid) bool {
		return first <= ref.Last.Txid && last >= ref.FirstTxid
	})
	if err != nil {
		return nil, verify.Findings{}.AddDamage(err)
	}
	last := chain.Position{Txid: ref.FirstTxid - 1}
	for _, stored := range overlapping {
		if stored.FirstTxid == last.Txid+1 && !lost.hasObjectOf(stored) {
			substitutes, last = append(substitutes, stored), stored.Last
		}
	}
	if compacted := s.stored.Compacted; last.Txid < ref.Last.Txid && last.Txid >= compacted.Txid {
		tail, err := restore.NewMirrorTails(s.target).ReadTail(ctx, s.stored.Manifest)
		if err != nil {
			return nil, err
		}
		reader, after := restore.NewPieceReader(s.target, s.id, compacted, tail.Pieces), last.Txid
		if last, err = reader.FindLastReadable(
			ctx,
			chain.Position{Txid: min(ref.Last.Txid, tail.Head.Txid)},
		); err != nil ||
			last != ref.Last {
			return nil, err
		}
		writer := compaction.Writer{Store: s.target, Tenant: s.id}
		written, err := writer.WriteSegments(ctx, 1, reader.ReadRecords(ctx, after, last.Txid), last.Txid)
		return append(substitutes, written...), err
	}
	if last != ref.Last {
		return nil, nil
	}
	return substitutes, nil
}
