package garbage

import (
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
)

// ProvePacksReleased covers those of ids that index has released by cutoff, or that can never belong to
// its stream. It covers no seal, whose slot must stay occupied.
func ProvePacksReleased(stream chain.StreamID, index *pack.Index, cutoff chain.Time, ids []pack.ID) deletion.Proof {
	var keys []string
	released := index.FindReleased(cutoff)
	for _, id := range ids {
		isReleased := slices.ContainsFunc(released, func(run pack.Run) bool {
			return run.Epoch == id.Epoch && run.First <= id.Sequence && id.Sequence <= run.Last
		})
		if (isReleased && !slices.Contains(index.Seals, id)) || index.IsVoid(id) {
			keys = append(keys, id.Key(stream))
		}
	}
	return proof.New(layout.DeleteCompacted, keys...)
}

// ProveStreamSegmentsUnreferenced covers those of the stream's segment objects at keys that stored, a
// stored index, shows to have no reference now or later: it covers the log entries of their upload.
func ProveStreamSegmentsUnreferenced(stream chain.StreamID, stored *pack.Index, keys []string) deletion.Proof {
	referenced := map[string]bool{}
	for _, ref := range stored.ListStreamSegments() {
		for _, object := range ref.Objects {
			referenced[object.Key] = true
		}
	}
	return proof.New(layout.DeleteCompacted, slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		var epoch, offset uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(key, stream.KeyPrefix()), "segments/%d-%d/", &epoch, &offset); err != nil {
			return true
		}
		isCovered := stored.IsSealed(epoch) || epoch == stored.Epoch && offset < stored.ShippedOffset
		return !isCovered || referenced[key]
	})...)
}
