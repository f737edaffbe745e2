package main

import (
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// addStoreFlag adds --store, which openStore reads.
func addStoreFlag(command *cobra.Command) {
	command.Flags().String("store", "", "store `URL`, such as s3://bucket/prefix (default: $BILBERRY_STORE_URL, or the dev cluster's)")
	setFlagCompletions(command, "store")
}

// openStore opens the selected store: the dev cluster's with its own
// credentials, and any other with the standard AWS credentials.
func openStore(command *cobra.Command) (*objectstore.Client, error) {
	storeURL := getFlagOrVariable(command, "store", "BILBERRY_STORE_URL")
	dev, err := readDevCluster("pass --store or set BILBERRY_STORE_URL")
	if storeURL != "" && storeURL != dev.Store.URL {
		if _, err := objectstore.ParseURL(storeURL); err != nil {
			return nil, markUsageError(err)
		}
		return objectstore.Open(command.Context(), storeURL, objectstore.Options{})
	}
	if err != nil {
		return nil, err
	}
	return objectstore.Open(command.Context(), dev.Store.URL,
		objectstore.Options{AccessKeyID: dev.Store.AccessKeyID, SecretAccessKey: dev.Store.SecretAccessKey})
}
