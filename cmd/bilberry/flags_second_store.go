package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// secondStoreFlag selects a store beside that of addStoreFlag, with credentials of its own.
type secondStoreFlag struct{ name, description string }

var (
	targetFlag = secondStoreFlag{"to", "the target store"}
	originFlag = secondStoreFlag{"from", "the mirror or copy"}
)

func (f secondStoreFlag) getCredentialVariables() (keyID, secret string) {
	prefix := "BILBERRY_" + strings.ToUpper(f.name)
	return prefix + "_ACCESS_KEY_ID", prefix + "_SECRET_ACCESS_KEY"
}

func (f secondStoreFlag) getCredentialsHelp() string {
	keyID, secret := f.getCredentialVariables()
	return fmt.Sprintf(
		"The credentials of --%s are %s and %s,\nand by default those of --store.",
		f.name,
		keyID,
		secret,
	)
}

func (f secondStoreFlag) addFlags(command *cobra.Command) {
	command.Flags().String(f.name, "", "`URL` of "+f.description)
	setFlagCompletions(command, f.name)
	command.Flags().String(f.name+"-ca-file", "",
		"PEM `FILE` of certificates trusted for "+f.description+" (default: those of --store)")
	_ = command.MarkFlagFilename(f.name + "-ca-file") // The flag exists.
}

func (f secondStoreFlag) openStore(command *cobra.Command) (*objectstore.Client, error) {
	secondURL := command.Flag(f.name).Value.String()
	if secondURL == "" {
		return nil, newUsageError("--%s must be the URL of %s", f.name, f.description)
	}
	if _, err := objectstore.ParseURL(secondURL); err != nil {
		return nil, newUsageError("--%s: %w", f.name, err)
	}
	dev, _ := readDevCluster("store", "BILBERRY_STORE_URL") // openStore reports that no store is selected.
	firstURL := cmp.Or(getFlagOrVariable(command, "store", "BILBERRY_STORE_URL"), dev.Store.URL)
	if clusterrecord.IsSameURL(firstURL, secondURL) {
		return nil, newUsageError("--%s names the store of --store itself", f.name)
	}
	if clusterrecord.AreURLsNested(firstURL, secondURL) {
		return nil, newUsageError("--%s and --store select one bucket, so neither prefix may contain the other", f.name)
	}
	keyID, secret := f.getCredentialVariables()
	secretAccessKey, err := config.ReadSecretVariable(secret)
	if err != nil {
		return nil, markUsageError(err)
	}
	options := objectstore.Options{
		CAFile:          command.Flag(f.name + "-ca-file").Value.String(),
		AccessKeyID:     strings.TrimSpace(os.Getenv(keyID)),
		SecretAccessKey: secretAccessKey,
	}
	if (options.AccessKeyID == "") != (options.SecretAccessKey == "") {
		return nil, newUsageError("%s and %s must be set together", keyID, secret)
	}
	for _, storeURL := range []string{secondURL, firstURL} {
		if credentials, isFound := dev.FindCredentials(storeURL); isFound && options.AccessKeyID == "" {
			options.AccessKeyID, options.SecretAccessKey = credentials.AccessKeyID, credentials.SecretAccessKey
		}
	}
	return openStoreURL(command, f.name, secondURL, options)
}
