package doctor

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// checkEncryption checks that S3 does not make a billed KMS request for each read and write. probeKey must exist.
func checkEncryption(ctx context.Context, store bucketStore, probeKey string) Check {
	const name = "store encryption"
	settings, err := store.ReadObjectSettings(ctx, probeKey)
	if !settings.UsesKMS {
		return NewCheck(name, err, "does not use KMS")
	}
	if settings.Server == objectstore.ServerAmazon && !settings.HasBucketKey {
		err = errors.New("objects are encrypted with KMS without an S3 Bucket Key, so KMS bills and may throttle " +
			"every read and write; set BucketKeyEnabled in the bucket's default encryption")
	}
	return NewCheck(name, err, "uses KMS")
}
