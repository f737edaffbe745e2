package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// noEncryption selects the bucket's default, even if the cluster's encryption is stronger.
const noEncryption = "none"

// encryptionSetting is the server-side encryption of the uploads to the store of one flag.
type encryptionSetting struct {
	clusterrecord.Encryption
	// variablePrefix starts the names of the variables that set it.
	variablePrefix string
	isWaived       bool
}

// readEncryptionSetting returns the setting for the flag flagName. That of a second store defaults to that of --store.
func readEncryptionSetting(flagName string) encryptionSetting {
	prefix := "BILBERRY_" + strings.ToUpper(flagName)
	setting := encryptionSetting{Encryption: clusterrecord.Encryption{
		Algorithm: strings.TrimSpace(os.Getenv(prefix + "_ENCRYPTION")), KMSKeyID: strings.TrimSpace(os.Getenv(prefix + "_KMS_KEY_ID")),
	}}
	switch {
	case setting.Algorithm == noEncryption:
		setting = encryptionSetting{isWaived: true}
	case setting.Algorithm == "" && flagName != "store":
		keyID := setting.KMSKeyID
		if setting = readEncryptionSetting("store"); keyID != "" {
			setting.KMSKeyID = keyID
		}
	}
	setting.variablePrefix = prefix
	return setting
}

// checkEncryption refuses uploads to the store of the flag flagName if the cluster record of one of stores has stronger encryption.
func checkEncryption(ctx context.Context, flagName string, stores ...objectstore.Store) error {
	setting := readEncryptionSetting(flagName)
	if setting.isWaived {
		return nil
	}
	for _, store := range stores {
		stored, err := clusterrecord.Read(ctx, store)
		if err != nil && !clusterrecord.IsLost(err) {
			return err
		}
		if required := stored.Encryption; setting.IsWeakerThan(required) {
			remedy := fmt.Sprintf("%s_ENCRYPTION=%s", setting.variablePrefix, required.Algorithm)
			if required.KMSKeyID != "" {
				remedy += fmt.Sprintf(" and %s_KMS_KEY_ID (the nodes use %q)", setting.variablePrefix, required.KMSKeyID)
			}
			return newUsageError("the uploads to --%s would have weaker encryption than the cluster's; set %s, or %s_ENCRYPTION=%s for the bucket's default",
				flagName, remedy, setting.variablePrefix, noEncryption)
		}
	}
	return nil
}
