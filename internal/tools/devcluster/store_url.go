package devcluster

import (
	"context"

	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// addEmulatorURL lets the nodes use the cluster's own emulator after Options.Port has changed its address.
func (d *definition) addEmulatorURL(ctx context.Context) error {
	if d.ExternalStoreURL != "" {
		return nil
	}
	options := objectstore.Options{AccessKeyID: d.Credentials.AccessKeyID, SecretAccessKey: d.Credentials.SecretAccessKey}
	store, err := objectstore.Open(ctx, d.getStoreURL(), options)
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
