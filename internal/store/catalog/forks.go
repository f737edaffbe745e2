package catalog

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A fork entry is an object under the id of a fork's source, from the fork's creation to the expiry
// of its backup. It only makes the fork a candidate of a listing or of a missing pin: the fork's manifest decides.

// entryHedgeDelay keeps a slow write of an entry within the two writes of the manifest, beside which it runs.
const entryHedgeDelay = 150 * time.Millisecond

// forkBatchSize bounds the manifests that FindMissingPins holds in memory.
const forkBatchSize = 256

func formatForkPrefix(source chain.TenantID) string { return layout.ForkEntry.FormatKey(source) }

// ForkEntry identifies a fork among those of Source.
type ForkEntry struct {
	Source, Fork chain.TenantID
	Name         string
	// TokenID is that of the owner token that made the fork, if any.
	TokenID string
}

func (e ForkEntry) formatKey() string {
	return formatForkPrefix(e.Source) + path.Join(e.Name, e.TokenID, e.Fork.String())
}

// Write stores the entry.
func (e ForkEntry) Write(ctx context.Context, store objectstore.Store) error {
	data := manifest.EncodeBinding(manifest.Binding{Name: e.Name, Tenant: e.Fork})
	if _, err := store.Put(ctx, e.formatKey(), data, objectstore.PutOptions{HedgeAfter: entryHedgeDelay}); err != nil {
		return fmt.Errorf("add %q to the forks of tenant %s: %w", e.Name, e.Source, err)
	}
	return nil
}

// WriteIfMissing stores an entry that is lost, or that the release which made the fork did not write.
func (e ForkEntry) WriteIfMissing(ctx context.Context, store objectstore.Store) error {
	if _, err := store.Head(ctx, e.formatKey()); err == nil {
		return nil
	}
	return e.Write(ctx, store)
}

// FindForkEntry returns the entry of m, or false unless that is known to be a fork.
func FindForkEntry(m *manifest.Manifest) (ForkEntry, bool) {
	origin, isFork := m.FindOrigin()
	return ForkEntry{Source: origin.Tenant, Fork: m.Tenant, Name: m.Name, TokenID: origin.Creator.TokenID}, isFork
}

// ListForks returns the live forks among the next limit entries of source, and the
// cursor of the next page, which is empty at the end. It may omit recent forks.
// If tokenID is not empty, it skips the entries of other creators, whose names the cursor would reveal.
func ListForks(
	ctx context.Context, store objectstore.Store, source chain.TenantID, tokenID, cursor string, limit int,
) (forks []*manifest.Manifest, nextCursor string, err error) {
	var ids []chain.TenantID
	prefix, keys := formatForkPrefix(source), map[chain.TenantID]string{}
	for object, err := range store.List(ctx, prefix, prefix+cursor) {
		if err != nil {
			return nil, "", fmt.Errorf("list the forks of tenant %s: %w", source, err)
		}
		suffix := strings.TrimPrefix(object.Key, prefix)
		if tokenID != "" && !strings.Contains(suffix, "/"+tokenID+"/") {
			continue
		}
		if len(ids) == limit {
			nextCursor = cursor
			break
		}
		if id, isValid := parseForkID(object.Key); isValid {
			ids, keys[id], cursor = append(ids, id), object.Key, suffix
		}
	}
	forks, err = readManifests(ctx, store, ids)
	var obsoleteKeys []string
	for _, fork := range forks {
		if fork.IsTombstone() {
			obsoleteKeys = append(obsoleteKeys, keys[fork.Tenant])
		}
	}
	if len(obsoleteKeys) > 0 {
		// A refused fork has no owner that would remove its entry. If this fails, the next listing repeats it.
		ctx, cancel := progress.WithStallTimeout(ctx, markingTimeout)
		defer cancel()
		_ = deletion.Delete(ctx, store, proof.New(layout.DeleteWithTenant, obsoleteKeys...))
	}
	return slices.DeleteFunc(forks, (*manifest.Manifest).IsDeleted), nextCursor, err
}

func parseForkID(entryKey string) (id chain.TenantID, isValid bool) {
	err := id.UnmarshalText([]byte(path.Base(entryKey)))
	return id, err == nil
}

// FindMissingPins returns a pin for each listed fork that depends on source and has no pin in it.
// It omits a fork whose manifest is absent or damaged.
func FindMissingPins(ctx context.Context, store objectstore.Store, source *manifest.Manifest) ([]manifest.Pin, error) {
	isPinned := map[chain.TenantID]bool{}
	for _, pin := range source.Pins {
		isPinned[pin.Fork] = true
	}
	var ids []chain.TenantID
	for object, err := range store.List(ctx, formatForkPrefix(source.Tenant), "") {
		if err != nil {
			return nil, fmt.Errorf("list the forks of tenant %s: %w", source.Tenant, err)
		}
		if id, isValid := parseForkID(object.Key); isValid && !isPinned[id] {
			ids = append(ids, id)
		}
	}
	var missing []manifest.Pin
	for batch := range slices.Chunk(ids, forkBatchSize) {
		forks, err := readManifests(ctx, store, batch)
		if err != nil {
			return nil, fmt.Errorf("read the forks of tenant %s: %w", source.Tenant, err)
		}
		for _, fork := range forks {
			if fork.DependsOnSource() {
				first := fork.Generations[0]
				missing = append(missing, manifest.Pin{
					Fork: fork.Tenant, Txid: first.Parent.Txid, IsShared: first.IsShared, IsForkCreated: true,
				})
			}
		}
	}
	return missing, nil
}
