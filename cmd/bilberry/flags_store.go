package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// addStoreFlag adds --store and --store-ca-file, which openStore reads.
func addStoreFlag(command *cobra.Command) {
	command.Flags().String("store", "", "store `URL`, such as s3://bucket/prefix (default: $BILBERRY_STORE_URL, or the dev cluster's)")
	setFlagCompletions(command, "store")
	command.Flags().String("store-ca-file", "",
		"PEM `FILE` of certificates trusted for the store (default: $BILBERRY_STORE_CA_FILE, or the system's)")
	_ = command.MarkFlagFilename("store-ca-file") // The flag exists.
}

// openStore opens the selected store: the dev cluster's and its mirror with their own
// credentials, and any other with the standard AWS credentials.
func openStore(command *cobra.Command) (*objectstore.Client, error) {
	return openStoreWithOptions(command, objectstore.Options{})
}

func openStoreWithOptions(command *cobra.Command, options objectstore.Options) (*objectstore.Client, error) {
	storeURL := getFlagOrVariable(command, "store", "BILBERRY_STORE_URL")
	dev, err := readDevCluster("store", "BILBERRY_STORE_URL")
	if storeURL == "" && err != nil {
		return nil, err
	}
	storeURL = cmp.Or(storeURL, dev.Store.URL)
	if credentials, isFound := dev.FindCredentials(storeURL); isFound {
		options.AccessKeyID, options.SecretAccessKey = credentials.AccessKeyID, credentials.SecretAccessKey
	} else if _, err := objectstore.ParseURL(storeURL); err != nil {
		return nil, markUsageError(err)
	}
	return openStoreURL(command, "store", storeURL, options)
}

// openStoreURL opens storeURL, the store of the flag flagName. It adds the encryption and the default CA file to options.
func openStoreURL(command *cobra.Command, flagName, storeURL string, options objectstore.Options) (*objectstore.Client, error) {
	encryption := readEncryptionSetting(flagName)
	options.ServerSideEncryption, options.KMSKeyID = encryption.Algorithm, encryption.KMSKeyID
	options.CAFile = cmp.Or(options.CAFile, getFlagOrVariable(command, "store-ca-file", "BILBERRY_STORE_CA_FILE"))
	return objectstore.Open(command.Context(), storeURL, options)
}
