package devcluster

import (
	"context"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/server/node"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func (d *definition) openStore(ctx context.Context) (*objectstore.Client, error) {
	return objectstore.Open(ctx, d.getStoreURL(), objectstore.Options{
		AccessKeyID: d.Credentials.AccessKeyID, SecretAccessKey: d.Credentials.SecretAccessKey, CAFile: d.Settings["store_ca_file"],
	})
}

// checkChangedStore keeps the cluster in directory from saving a store that its nodes would refuse.
func (d *definition) checkChangedStore(ctx context.Context, directory string) error {
	if !d.hasChangedStore {
		return nil
	}
	settings := config.Default()
	settings.NodeID, settings.StoreURL = formatNodeID(0), d.ExternalStoreURL
	settings.DataDir = filepath.Join(directory, settings.NodeID, "data")
	store, err := d.openStore(ctx)
	if err == nil {
		err = node.CheckDataDirectory(ctx, settings, store)
	}
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "the cluster in %s cannot change to this store: %w", directory, err)
	}
	return nil
}

// addEmulatorURL lets the nodes use the cluster's own emulator after Options.Port has changed its address.
func (d *definition) addEmulatorURL(ctx context.Context) error {
	if d.ExternalStoreURL != "" {
		return nil
	}
	store, err := d.openStore(ctx)
	if err != nil {
		return err
	}
	// The nodes create an absent record, and report any other problem with it.
	if stored, err := clusterrecord.Read(ctx, store); err == nil && stored.State == clusterrecord.StateActive && !stored.HasURL(d.getStoreURL()) {
		_, err = storemove.AddURLWithoutProof(ctx, storemove.Bucket{URL: d.getStoreURL(), Store: store})
		return err
	}
	return nil
}
