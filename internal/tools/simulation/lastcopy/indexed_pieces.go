package lastcopy

import (
	"path"
	"slices"

	"bilberry.dev/bilberry/internal/format/pack"
)

// listIndexedSegmentPieces returns those of pieces, from the pack at packKey, whose segments the stream's index lists.
// A reader finds them without that pack, so collection may empty the seal that has published them.
func listIndexedSegmentPieces(objects bucket, packKey string, pieces []pack.Event) []pack.Event {
	indexKey := path.Join(packKey, "../../index")
	return slices.DeleteFunc(slices.Clone(pieces), func(piece pack.Event) bool {
		return piece.Segment == nil || !hasIndexedSegment(DecodeIndex(indexKey+".0", objects.findNewestCopy(indexKey).data), piece)
	})
}

func hasIndexedSegment(index *pack.Index, piece pack.Event) bool {
	if index == nil {
		return false
	}
	tenant := index.Tenants[piece.Tenant]
	return slices.ContainsFunc(append(tenant.Former, tenant.Attachment), func(attachment pack.Attachment) bool {
		return slices.ContainsFunc(attachment.Pieces, func(indexed pack.Piece) bool {
			return indexed.Segment != nil && slices.Equal(indexed.Segment.Objects, piece.Segment.Objects)
		})
	})
}
