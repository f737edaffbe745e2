// Package storechange lets a development cluster change its store or the port of its emulator.
// It is apart from package devcluster, which the checker imports, because it needs the service's own code.
package storechange

import (
	"context"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Handler implements devcluster.StoreChanges.
type Handler struct{}

// CheckDataDirectory implements devcluster.StoreChanges.
func (Handler) CheckDataDirectory(ctx context.Context, settings config.Config, store *objectstore.Client) error {
	return storeguard.CheckDataDirectory(ctx, settings, store)
}

// AddURL implements devcluster.StoreChanges.
func (Handler) AddURL(ctx context.Context, storeURL string, store *objectstore.Client) error {
	// The nodes create an absent record, and report any other problem with it.
	if stored, err := clusterrecord.Read(ctx, store); err == nil && stored.State == clusterrecord.StateActive && !stored.HasURL(storeURL) {
		_, err = storemove.AddURLWithoutProof(ctx, storemove.Bucket{URL: storeURL, Store: store})
		return err
	}
	return nil
}
