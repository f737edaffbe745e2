package cluster_test

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/doctor"
)

// readDocumentedRules returns the lifecycle rules of the manual, for the prefix of startMinIO.
func readDocumentedRules(t *testing.T) (configuration *types.BucketLifecycleConfiguration) {
	page, err := os.ReadFile("../../docs/operate/object-store.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)## Versioned buckets.*?```json(.*?)```").FindStringSubmatch(string(page))
	require.NotNil(t, block)
	require.NoError(t, json.Unmarshal([]byte(strings.ReplaceAll(block[1], "production/", "prefix/")), &configuration))
	return configuration
}

func (s minIOServer) openAdminClient(t *testing.T) (admin *s3.Client, bucket *string) {
	location, err := objectstore.ParseURL(s.URL)
	require.NoError(t, err)
	return s3.New(s3.Options{
		BaseEndpoint: &location.Endpoints[0], UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(s.AccessKeyID, s.SecretAccessKey, ""),
	}), &location.Bucket
}

func listDoctorFailures(t *testing.T, store objectstore.Store) (details []string) {
	for _, check := range doctor.CheckStore(t.Context(), store) {
		if !check.OK {
			details = append(details, check.Detail)
		}
	}
	return details
}

func TestDocumentedRulesSatisfyDoctorAndBoundVersionsOnMinIO(t *testing.T) {
	t.Parallel()
	server := startMinIO(t, "MINIO_SCANNER_SPEED=fastest")
	store := clustertest.OpenStore(t, server.StoreInfo)
	admin, bucket := server.openAdminClient(t)
	require.Empty(t, listDoctorFailures(t, store))

	_, err := admin.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	failures := listDoctorFailures(t, store)
	require.Len(t, failures, 1)
	require.Regexp(t, "NoncurrentDays.*NewerNoncurrentVersions.*ExpiredObjectDeleteMarker", failures[0])

	const key, writeCount = "index", 60
	for index := range writeCount {
		_, err := store.Put(t.Context(), key, fmt.Append(nil, index), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	countVersions := func() int {
		input := s3.ListObjectVersionsInput{Bucket: bucket, Prefix: aws.String(store.BucketKey(key))}
		output, err := admin.ListObjectVersions(t.Context(), &input)
		require.NoError(t, err)
		return len(output.Versions)
	}
	require.GreaterOrEqual(t, countVersions(), writeCount)

	rules := readDocumentedRules(t)
	_, err = admin.PutBucketLifecycleConfiguration(t.Context(),
		&s3.PutBucketLifecycleConfigurationInput{Bucket: bucket, LifecycleConfiguration: rules},
		s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
	require.NoError(t, err)
	require.Empty(t, listDoctorFailures(t, store))
	expectedCount := 1 + int(*rules.Rules[1].NoncurrentVersionExpiration.NewerNoncurrentVersions)
	(&fixture{t: t}).waitUntil(func() error {
		if count := countVersions(); count != expectedCount {
			return fmt.Errorf("%s has %d versions, expected %d", key, count, expectedCount)
		}
		return nil
	})
	object, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(writeCount-1), string(object.Data))
}
