package main

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const targetCredentialsHelp = `The target's credentials are BILBERRY_TO_ACCESS_KEY_ID and BILBERRY_TO_SECRET_ACCESS_KEY,
and by default the source's.`

// addTargetFlags adds --to and --to-ca-file, which openTargetStore reads. The command also needs addStoreFlag.
func addTargetFlags(command *cobra.Command) {
	command.Flags().String("to", "", "`URL` of the target store")
	setFlagCompletions(command, "to")
	command.Flags().String("to-ca-file", "", "PEM `FILE` of certificates trusted for the target (default: the source's)")
	_ = command.MarkFlagFilename("to-ca-file") // The flag exists.
}

// openTargetStore opens the store at --to.
func openTargetStore(command *cobra.Command) (*objectstore.Client, error) {
	targetURL := command.Flag("to").Value.String()
	if targetURL == "" {
		return nil, newUsageError("--to must be the URL of the target store")
	}
	if _, err := objectstore.ParseURL(targetURL); err != nil {
		return nil, newUsageError("--to: %w", err)
	}
	dev, _ := readDevCluster("store", "BILBERRY_STORE_URL") // openStore reports that no source is selected.
	sourceURL := cmp.Or(getFlagOrVariable(command, "store", "BILBERRY_STORE_URL"), dev.Store.URL)
	if clusterrecord.IsSameURL(sourceURL, targetURL) {
		return nil, newUsageError("--to names the source store itself")
	}
	if clusterrecord.AreURLsNested(sourceURL, targetURL) {
		return nil, newUsageError("--to and --store select one bucket, so neither prefix may contain the other")
	}
	options := objectstore.Options{
		CAFile:          cmp.Or(command.Flag("to-ca-file").Value.String(), getFlagOrVariable(command, "store-ca-file", "BILBERRY_STORE_CA_FILE")),
		AccessKeyID:     strings.TrimSpace(os.Getenv("BILBERRY_TO_ACCESS_KEY_ID")),
		SecretAccessKey: strings.TrimSpace(os.Getenv("BILBERRY_TO_SECRET_ACCESS_KEY")),
	}
	if (options.AccessKeyID == "") != (options.SecretAccessKey == "") {
		return nil, newUsageError("BILBERRY_TO_ACCESS_KEY_ID and BILBERRY_TO_SECRET_ACCESS_KEY must be set together")
	}
	if options.AccessKeyID == "" && sourceURL == dev.Store.URL {
		options.AccessKeyID, options.SecretAccessKey = dev.Store.AccessKeyID, dev.Store.SecretAccessKey
	}
	return objectstore.Open(command.Context(), targetURL, options)
}
