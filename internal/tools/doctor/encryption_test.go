package doctor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestKMSOnAmazonNeedsABucketKey(t *testing.T) {
	for settings, expected := range map[objectstore.ObjectSettings]bool{
		{Server: "AmazonS3"}: true, {Server: "AmazonS3", UsesKMS: true}: false,
		{Server: "AmazonS3", UsesKMS: true, HasBucketKey: true}: true, {Server: "MinIO", UsesKMS: true}: true,
		{Server: "AmazonS3", UsesKMS: true, IsDualLayer: true}:                        true,
		{Server: "AmazonS3", UsesKMS: true, HasBucketKey: true, UsesManagedKey: true}: false,
	} {
		assert.Equal(t, expected, checkEncryption(t.Context(), fakeBucket{settings: settings}, "key").OK, settings)
	}
}
