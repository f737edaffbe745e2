package devcluster

import (
	"context"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// StoreChanges is implemented by package storechange.
type StoreChanges interface {
	// CheckDataDirectory fails if a node with settings would refuse store.
	CheckDataDirectory(ctx context.Context, settings config.Config, store *objectstore.Client) error
	// AddURL makes the cluster record of store, if it has an active one, list storeURL.
	AddURL(ctx context.Context, storeURL string, store *objectstore.Client) error
}

func (d *definition) openStore(ctx context.Context) (*objectstore.Client, error) {
	return objectstore.Open(ctx, d.getStoreURL(), objectstore.Options{
		AccessKeyID: d.Credentials.AccessKeyID, SecretAccessKey: d.Credentials.SecretAccessKey, CAFile: d.Settings["store_ca_file"],
	})
}

// checkChangedStore keeps the cluster from saving a store that its nodes would refuse.
func (d *definition) checkChangedStore(ctx context.Context, options Options) error {
	if !d.hasChangedStore {
		return nil
	}
	directory := options.Directory
	if options.StoreChanges == nil {
		return failure.Errorf(failure.InvalidRequest, "the store of the cluster in %s cannot change", directory)
	}
	settings := config.Default()
	settings.NodeID, settings.StoreURL = formatNodeID(0), d.ExternalStoreURL
	settings.DataDir = filepath.Join(directory, settings.NodeID, "data")
	store, err := d.openStore(ctx)
	if err == nil {
		err = options.StoreChanges.CheckDataDirectory(ctx, settings, store)
	}
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "the cluster in %s cannot change to this store: %w", directory, err)
	}
	return nil
}

// addEmulatorURL lets the nodes use the cluster's own emulator after Options.Port has changed its address.
func (d *definition) addEmulatorURL(ctx context.Context, changes StoreChanges) error {
	if d.ExternalStoreURL != "" || changes == nil {
		return nil
	}
	store, err := d.openStore(ctx)
	if err != nil {
		return err
	}
	return changes.AddURL(ctx, d.getStoreURL(), store)
}
