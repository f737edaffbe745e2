package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const archiveReadConcurrency = 8

// ArchivePrefix returns the key prefix of the archives of id.
func ArchivePrefix(id chain.TenantID) string { return layout.Archive.FormatKey(id) }

// ParseArchiveKey returns the base txid of the archive of id that has a copy at key.
func ParseArchiveKey(id chain.TenantID, key string) (baseTxid chain.Txid, ok bool) {
	name, isArchive := strings.CutPrefix(key, ArchivePrefix(id))
	digits, _, _ := strings.Cut(name, "-")
	txid, err := strconv.ParseUint(digits, 10, 64)
	return chain.Txid(txid), isArchive && err == nil
}

// WriteArchive stores two copies of generations under new keys.
func WriteArchive(ctx context.Context, store objectstore.Store, id chain.TenantID, generations []manifest.Generation) (manifest.Archive, error) {
	data, err := manifest.EncodeArchive(generations)
	if err != nil {
		return manifest.Archive{}, err
	}
	archive := manifest.Archive{
		Base:            generations[0].Base,
		Last:            generations[len(generations)-1].End(),
		GenerationCount: len(generations),
	}
	return WriteEncodedArchive(ctx, store, id, archive, data)
}

// WriteEncodedArchive stores two copies of data under new keys, and returns archive with those as its Copies.
func WriteEncodedArchive(ctx context.Context, store objectstore.Store, id chain.TenantID, archive manifest.Archive, data []byte) (manifest.Archive, error) {
	name := fmt.Sprintf("%s%020d-%s", ArchivePrefix(id), archive.Base.Txid, rand.Text())
	for index := range archive.Copies {
		key := fmt.Sprintf("%s.%d", name, index)
		if _, err := store.Put(ctx, key, data, objectstore.PutOptions{}); err != nil {
			return manifest.Archive{}, fmt.Errorf("write archive %s: %w", key, err)
		}
		archive.Copies[index] = chain.NewObjectRef(key, data)
	}
	return archive, nil
}

// ReadArchive returns the generations in the first intact copy of archive.
// It reports damage only if both copies are damaged.
func ReadArchive(ctx context.Context, store objectstore.Store, archive manifest.Archive) ([]manifest.Generation, error) {
	var readErr error
	for _, ref := range archive.Copies {
		data, err := objectstore.GetVerified(ctx, store, ref)
		if err != nil {
			if readErr == nil || !failure.IsDamage(err) {
				readErr = err
			}
			continue
		}
		generations, err := manifest.DecodeArchive(data)
		if err != nil {
			return nil, failure.NewCorrupt(ref.Key, err)
		}
		return generations, nil
	}
	return nil, readErr
}

// ReadGenerations returns every generation of m, oldest first, archived ones included.
func ReadGenerations(ctx context.Context, store objectstore.Store, m *manifest.Manifest) ([]manifest.Generation, error) {
	lists := make([][]manifest.Generation, len(m.Archives))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(archiveReadConcurrency)
	for index, archive := range m.Archives {
		group.Go(func() (err error) {
			lists[index], err = ReadUnlessLost(ctx, store, m, archive)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append(slices.Concat(lists...), m.Generations...), nil
}

// ReadGenerationsAround is ReadGenerations without the archives that end before fromTxid or start after toTxid.
func ReadGenerationsAround(
	ctx context.Context, store objectstore.Store, m *manifest.Manifest, fromTxid, toTxid chain.Txid,
) ([]manifest.Generation, error) {
	selected := *m
	selected.Archives = nil
	for index, archive := range m.Archives {
		// An archive's last generation extends to the next base, even if its segments end earlier.
		endsBefore := index+1 < len(m.Archives) && m.Archives[index+1].Base.Txid < fromTxid ||
			len(m.Generations) > 0 && m.Generations[0].Base.Txid < fromTxid
		if !endsBefore && archive.Base.Txid <= toTxid {
			selected.Archives = append(selected.Archives, archive)
		}
	}
	return ReadGenerations(ctx, store, &selected)
}

// ReadUnlessLost is ReadArchive, except that an archive that m marks as damaged is empty.
func ReadUnlessLost(ctx context.Context, store objectstore.Store, m *manifest.Manifest, archive manifest.Archive) ([]manifest.Generation, error) {
	if m.IsKeyDamaged(archive.Copies[0].Key) {
		return nil, nil
	}
	return ReadArchive(ctx, store, archive)
}
