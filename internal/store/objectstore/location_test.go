package objectstore

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseURL(f *testing.F) {
	f.Add("s3://bucket/a/b?endpoint=http://127.0.0.1:9000&region=eu-west-1")
	f.Fuzz(func(t *testing.T, storeURL string) {
		if location, err := ParseURL(storeURL); err == nil {
			require.NotEmpty(t, location.Bucket)
			require.True(t, fs.ValidPath(location.Prefix+"key"), "prefix is %q", location.Prefix)
		}
	})
}
