package objectstore

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStoreURLMeansWhatWasTyped(t *testing.T) {
	for storeURL, expected := range map[string]Location{
		"s3://bucket":                    {Bucket: "bucket"},
		"S3://Old_Bucket/":               {Bucket: "Old_Bucket"},
		"s3://bucket/Team A/é+1/":        {Bucket: "bucket", Prefix: "Team A/é+1/"},
		"s3://bucket/team%231%25":        {Bucket: "bucket", Prefix: "team#1%/"},
		"s3://bucket/%24%7BSTAGE%7D":     {Bucket: "bucket", Prefix: "${STAGE}/"},
		"s3://bucket/region=eu?region=a": {Bucket: "bucket", Prefix: "region=eu/", Region: "a"},
		"s3://bucket?endpoint=https%3A%2F%2Fstore.invalid%2Fv1%2Fs3&endpoint=http://[::1]:9000/": {
			Bucket: "bucket", Endpoints: []string{"https://store.invalid/v1/s3", "http://[::1]:9000/"},
		},
	} {
		actual, err := ParseURL(storeURL)
		require.NoError(t, err, storeURL)
		assert.Equal(t, expected, actual)
	}
}

func TestMistypedStoreURLIsRefusedWithoutItsCredentials(t *testing.T) {
	const endpoint = "endpoint=https://store.invalid"
	for expected, storeURLs := range map[string][]string{
		"contains #":              {"s3://b/team#1?" + endpoint, "s3://b?" + endpoint + "#", "s3://id:hidden#@b"},
		"second ?":                {"s3://b?" + endpoint + "?region=auto", "s3://b?region=auto?" + endpoint},
		"escaped for HTML":        {"s3://b?region=a&amp;" + endpoint, `s3://b?region=a\u0026` + endpoint},
		"backslash":               {`s3://b/p\?` + endpoint},
		"parameter in its prefix": {"s3://b/p&endpoint=a", "s3://b/p&region=a", "s3://b/p region=a", "s3://b/p%3Fregion%3Da"},
		"parameter in its path":   {"s3://b?" + endpoint + "/region=a"},
		"placeholder":             {"s3://b/${STAGE}", "s3://b/$STAGE", "s3://<bucket>", "s3://b/{{ x }}", "s3://b?region=$(x)"},
		"percent escape":          {"s3://b/100%"},
		"%2F":                     {"s3://b/a%2fb"},
		"element":                 {"s3://b//p", "s3://b/p//", "s3://b//", "s3://b/a//b", "s3://b/..", "s3://b/%2e%2e/p"},
		"space":                   {"s3://b/p ", "s3://b/p ?region=a", "s3://b/ p", "s3://b/p\n"},
		"invisible":               {"s3://b/p\u200b"},
		"quotation marks":         {`"s3://b/p"`},
		"only in endpoint":        {"https://b.store.invalid/p", "s3://b.s3.amazonaws.com/p"},
		"must have the form":      {"", "b/p", "s3:/b", "gs://b", "s3://b:9000/p", "s3://b&region=a", "s3://id:hidden/x@b"},
		"without credentials":     {"s3://id:hidden@b", "s3://b?endpoint=https://id:hidden@store.invalid"},
		"repeated region":         {"s3://b?region=a&region=c", "s3://b?region=", "s3://b?region=a,c"},
		"unknown parameter":       {"s3://b?Region=a", "s3://b?secret=hidden", "s3://b?id:hidden"},
		"invalid query":           {"s3://b?region=a;" + endpoint},
		"repeats the endpoint":    {"s3://b?" + endpoint + "&" + endpoint + "/"},
		"ends with the bucket":    {"s3://b?" + endpoint + "/b"},
		"invalid port":            {"s3://b?" + endpoint + ":90000", "s3://b?" + endpoint + ":"},
		"repeated scheme":         {"s3://b?endpoint=https://https://store.invalid"},
		"http or https":           {"s3://b?endpoint=", "s3://b?endpoint=http://:9000"},
	} {
		for _, storeURL := range storeURLs {
			if _, err := ParseURL(storeURL); assert.ErrorContains(t, err, expected, storeURL) {
				assert.NotContains(t, err.Error(), "hidden")
			}
		}
	}
}

func FuzzParseURL(f *testing.F) {
	f.Add("s3://bucket/a/b?endpoint=http://127.0.0.1:9000&region=eu-west-1")
	f.Fuzz(func(t *testing.T, storeURL string) {
		if location, err := ParseURL(storeURL); err == nil {
			require.NotEmpty(t, location.Bucket)
			require.True(t, fs.ValidPath(location.Prefix+"key"), "prefix is %q", location.Prefix)
		}
	})
}
