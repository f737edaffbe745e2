package stream

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
)

// A bulk transaction goes under the stream's prefix if the store refuses it under the tenant's, and always in a seal.
// Such a segment is like a pack: no manifest refers to it, compaction rewrites it, and the stream's collector deletes it.

const (
	// segmentDirectoryFormat has the epoch and the log offset of the upload.
	segmentDirectoryFormat = "%010d-%020d/"
	// sealOffset stands for the offset of a seal's uploads, so that a fenced writer never takes them for its own.
	sealOffset = math.MaxUint64
	// recentPackAge is the age up to which a published pack shows that a failing write is not part of an outage.
	recentPackAge = 2 * time.Second
)

func (s storage) getSegmentsPrefix() string { return s.id.KeyPrefix() + "segments/" }

func (s storage) formatSegmentPrefix(epoch, offset uint64) string {
	return s.getSegmentsPrefix() + fmt.Sprintf(segmentDirectoryFormat, epoch, offset)
}

// acceptsOwnSegments reports whether the stream may hold segments, and the store has just accepted a write to it.
func (w *Writer) acceptsOwnSegments() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index.Times != nil && time.Since(w.lastPublicationTime) < recentPackAge
}

// listSegmentKeys returns the keys of the stream's segment objects.
func (s storage) listSegmentKeys(ctx context.Context) (keys []string, _ error) {
	for object, err := range s.store.List(ctx, s.getSegmentsPrefix(), "") {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

// deleteOwnSegments deletes the segment objects that the passes of a whole grace period have found unreferenced.
func (c *collector) deleteOwnSegments(ctx context.Context) error {
	w := c.writer
	if w.hasPackHolder() || !w.mayHaveSegments.Swap(false) {
		return nil
	}
	stored := w.getStoredIndex()
	keys, err := w.listSegmentKeys(ctx)
	if len(keys) > 0 || err != nil {
		w.mayHaveSegments.Store(true)
	}
	if err != nil {
		return err
	}
	keys = garbage.ProveStreamSegmentsUnreferenced(w.id, &stored.Index, keys).ListKeys()
	previous := c.unreferencedSince
	c.unreferencedSince = map[string]time.Time{}
	for _, key := range keys {
		if c.unreferencedSince[key] = previous[key]; previous[key].IsZero() {
			c.unreferencedSince[key] = time.Now()
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return time.Since(c.unreferencedSince[key]) < c.grace })
	return deletion.Delete(ctx, w.store, garbage.ProveStreamSegmentsUnreferenced(w.id, &stored.Index, keys))
}

// deleteAbandonedSegments requires that stored has no runs. Its last seal then had no reference for the grace period.
func (s storage) deleteAbandonedSegments(ctx context.Context, stored *pack.Index) error {
	if stored.Times == nil {
		return nil
	}
	keys, err := s.listSegmentKeys(ctx)
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, s.store, garbage.ProveStreamSegmentsUnreferenced(s.id, stored, keys))
}
