package retention

import (
	"context"
	"reflect"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// minArchivedEntryCount is the number of closed generations and their segments that starts archiving.
	minArchivedEntryCount = 16
	// maxArchiveBytes is the size up to which the newest archive is rewritten with further generations.
	maxArchiveBytes = 512 << 10
)

// CountArchivable returns how many of the oldest generations should move to an archive now.
func CountArchivable(m *manifest.Manifest) int {
	count, entryCount := 0, 0
	for ; count+1 < len(m.Generations); count++ {
		generation, next := m.Generations[count], m.Generations[count+1]
		isReplayed := next.IsShared && count+2 == len(m.Generations)
		if generation.IsShared && generation.IsForkBase(m.Tenant) || isReplayed || generation.IsPending() || next.IsPending() || next.Base.Txid > m.Compacted.Txid ||
			slices.ContainsFunc(generation.Segments, func(ref segment.Ref) bool { return ref.Level < compaction.TopLevel }) {
			break
		}
		entryCount += 1 + len(generation.Segments)
	}
	if entryCount < minArchivedEntryCount {
		return 0
	}
	return count
}

// storeGenerations writes an archive. Its reference has their size, so that a measurement of usage reads nothing.
func storeGenerations(ctx context.Context, tenant *resources.Tenant, generations []manifest.Generation) (manifest.Archive, error) {
	archive, err := catalog.WriteArchive(ctx, tenant.DataStore, tenant.ID, generations)
	if tenant.FormatGate.Allows(formatgate.RecordFormat) {
		archive.StoredBytes = manifest.SumStoredBytes(generations)
	}
	return archive, err
}

// writeArchive stores the count oldest generations of m in an archive,
// and returns the manifest change that commits it.
func writeArchive(ctx context.Context, tenant *resources.Tenant, m *manifest.Manifest, count int) (func(*manifest.Manifest) error, error) {
	var extended []manifest.Generation
	lastIndex := len(m.Archives) - 1
	if lastIndex >= 0 && m.Archives[lastIndex].Copies[0].Size < maxArchiveBytes {
		var err error
		if extended, err = catalog.ReadUnlessLost(ctx, tenant.DataStore, m, m.Archives[lastIndex]); err != nil {
			return nil, err
		}
		if manifest.CheckNoUnknownFields(extended) != nil {
			extended = nil // A new archive follows the one that this release must not rewrite.
		}
	}
	archive, err := storeGenerations(ctx, tenant, slices.Concat(extended, m.Generations[:count]))
	if err != nil {
		return nil, err
	}
	return func(next *manifest.Manifest) error {
		if !slices.Equal(next.Archives, m.Archives) || len(next.Generations) <= count ||
			!reflect.DeepEqual(next.Generations[:count], m.Generations[:count]) {
			return ErrStale
		}
		next.Generations = next.Generations[count:]
		if extended != nil {
			return ReplaceArchive(next, m.Archives[lastIndex], archive, tenant.Clock.Now())
		}
		next.Archives = append(next.Archives, archive)
		return nil
	}, nil
}

// ReplaceArchive replaces previous with replacement. The two copies of previous become garbage.
func ReplaceArchive(m *manifest.Manifest, previous, replacement manifest.Archive, now chain.Time) error {
	index := slices.Index(m.Archives, previous)
	if index < 0 {
		return ErrStale
	}
	m.Archives[index] = replacement
	m.AddGarbage(manifest.Garbage{Keys: listCopyKeys(previous)}, now)
	return nil
}

func listCopyKeys(archive manifest.Archive) []string {
	return []string{archive.Copies[0].Key, archive.Copies[1].Key}
}

// EditGeneration returns the manifest change that applies edit to the generation generationID of m. If that is
// archived, it first stores an edited archive. The caller excludes other jobs that write archives until the commit.
func EditGeneration(
	ctx context.Context, tenant *resources.Tenant, m *manifest.Manifest, generationID string, edit func(*manifest.Generation) error,
) (func(*manifest.Manifest) error, error) {
	return EditGenerationList(ctx, tenant, m, generationID, func(generations *[]manifest.Generation, index int) error {
		return edit(&(*generations)[index])
	})
}

// EditGenerationList is EditGeneration for an edit of the list that has the generation at index.
func EditGenerationList(
	ctx context.Context, tenant *resources.Tenant, m *manifest.Manifest, generationID string,
	edit func(generations *[]manifest.Generation, index int) error,
) (func(*manifest.Manifest) error, error) {
	hasID := func(generation manifest.Generation) bool { return generation.ID == generationID }
	if slices.ContainsFunc(m.Generations, hasID) {
		return func(next *manifest.Manifest) error {
			if index := slices.IndexFunc(next.Generations, hasID); index >= 0 {
				return edit(&next.Generations, index)
			}
			return ErrStale
		}, nil
	}
	for _, archive := range verify.OrderArchives(m, generationID) {
		generations, err := catalog.ReadUnlessLost(ctx, tenant.DataStore, m, archive)
		if err != nil && !failure.IsDamage(err) {
			return nil, err
		}
		index := slices.IndexFunc(generations, hasID)
		if index < 0 {
			continue
		}
		if err := edit(&generations, index); err != nil {
			return nil, err
		}
		edited, err := storeGenerations(ctx, tenant, generations)
		return func(next *manifest.Manifest) error { return ReplaceArchive(next, archive, edited, tenant.Clock.Now()) }, err
	}
	return nil, ErrStale
}

// CopyArchive stores the bytes of an intact copy of archive twice, under new keys. It keeps any unknown field.
func CopyArchive(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, archive manifest.Archive,
) (manifest.Archive, error) {
	data, err := objectstore.GetVerified(ctx, store, archive.Copies[0])
	if failure.IsDamage(err) {
		data, err = objectstore.GetVerified(ctx, store, archive.Copies[1])
	}
	if err != nil {
		return manifest.Archive{}, err
	}
	return catalog.WriteEncodedArchive(ctx, store, tenant, archive, data)
}
