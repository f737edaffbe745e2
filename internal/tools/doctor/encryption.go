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
	if settings.Server == objectstore.ServerAmazon && settings.UsesManagedKey {
		return NewCheck(name, errors.New("store_encryption without store_kms_key_id selects the AWS managed key aws/s3, not the "+
			"bucket's key; set store_kms_key_id, or omit store_encryption to use the bucket's default"), "")
	}
	if settings.IsDualLayer {
		return NewCheck(name, err, "uses DSSE-KMS, which has no Bucket Keys, so KMS bills and may throttle every read and write")
	}
	if settings.Server == objectstore.ServerAmazon && !settings.HasBucketKey {
		err = errors.New("objects are encrypted with KMS without an S3 Bucket Key, so KMS bills and may throttle " +
			"every read and write; set BucketKeyEnabled in the bucket's default encryption")
	}
	return NewCheck(name, err, "uses KMS")
}
