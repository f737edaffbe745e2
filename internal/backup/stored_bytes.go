package backup

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// SizeMeasurer sums the objects that the manifest of one tenant refers to. One goroutine uses it at a time.
type SizeMeasurer struct {
	// archivedBytes has the size of the generations in each archive, which is immutable, by its first key.
	archivedBytes map[string]int64
}

// MeasureStoredBytes returns the size of the snapshots and segments of m.
// It reads only the archives that were written before format 5, each once.
func (s *SizeMeasurer) MeasureStoredBytes(ctx context.Context, store objectstore.Store, m *manifest.Manifest) (int64, error) {
	byteCount := manifest.SumStoredBytes(slices.Concat(m.Generations, m.Held, m.Recovered))
	previous := s.archivedBytes
	if s.archivedBytes = nil; len(m.Archives) > 0 {
		s.archivedBytes = map[string]int64{}
	}
	for _, archive := range m.Archives {
		key := archive.Copies[0].Key
		if archive.StoredBytes != 0 && !m.IsKeyDamaged(key) {
			byteCount += archive.StoredBytes
			continue
		}
		archivedBytes, isKnown := previous[key]
		if !isKnown {
			generations, err := catalog.ReadUnlessLost(ctx, store, m, archive)
			if err != nil {
				return 0, err
			}
			archivedBytes = manifest.SumStoredBytes(generations)
		}
		s.archivedBytes[key] = archivedBytes
		byteCount += archivedBytes
	}
	return byteCount, nil
}
