package pack

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/format/segment"
)

// IsStreamSegment reports whether ref is not nil and is stored under a stream's prefix. No manifest may refer to it then.
func IsStreamSegment(ref *segment.Ref) bool {
	return ref != nil && len(ref.Objects) > 0 && strings.HasPrefix(ref.Objects[0].Key, "streams/")
}

// ListStreamSegments returns the segments of the pieces of x that satisfy IsStreamSegment.
func (x *Index) ListStreamSegments() (refs []*segment.Ref) {
	for _, tenant := range x.Tenants {
		for _, attachment := range append(slices.Clip(tenant.Former), tenant.Attachment) {
			for _, piece := range attachment.Pieces {
				if IsStreamSegment(piece.Segment) {
					refs = append(refs, piece.Segment)
				}
			}
		}
	}
	return refs
}
