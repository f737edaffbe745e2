package garbage

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const headConcurrency = 64

// ProveCollectedInSource covers those of keys, a mirror's copies of objects of the stream
// id, that source no longer has. The caller checks that no manifest of the mirror reads that stream.
func ProveCollectedInSource(ctx context.Context, source objectstore.Store, id chain.StreamID, keys []string) (deletion.Proof, error) {
	unlisted := map[string]*bool{}
	for _, key := range keys {
		unlisted[key] = new(bool)
	}
	for object, err := range source.List(ctx, id.KeyPrefix(), "") {
		if err != nil {
			return deletion.Proof{}, err
		}
		delete(unlisted, object.Key)
	}
	candidates := slices.Collect(maps.Keys(unlisted))
	err := parallel.ForEach(ctx, candidates, headConcurrency, func(ctx context.Context, key string) error {
		etag, err := objectstore.ReadETag(ctx, source, key)
		*unlisted[key] = etag == ""
		return err
	})
	if err != nil {
		return deletion.Proof{}, err
	}
	return proof.New(layout.DeleteCompacted, slices.DeleteFunc(candidates, func(key string) bool { return !*unlisted[key] })...), nil
}
