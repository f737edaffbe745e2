package config

import "bilberry.dev/bilberry/internal/store/objectstore"

// GetStoreOptions returns the options with which the node opens StoreURL.
func (c Config) GetStoreOptions() objectstore.Options {
	return objectstore.Options{
		ClientID:             c.NodeID,
		AccessKeyID:          c.StoreAccessKeyID,
		SecretAccessKey:      c.StoreSecretAccessKey,
		ServerSideEncryption: c.StoreEncryption,
		KMSKeyID:             c.StoreKMSKeyID,
		CAFile:               c.StoreCAFile,
	}
}
