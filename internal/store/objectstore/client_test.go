package objectstore_test

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestParseURL(t *testing.T) {
	location, err := objectstore.ParseURL("s3://bucket/a/b/?endpoint=http://127.0.0.1:1&endpoint=http://127.0.0.1:2&region=r")
	require.NoError(t, err)
	assert.Equal(t, objectstore.Location{
		Bucket: "bucket", Prefix: "a/b/", Region: "r", Endpoints: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"},
	}, location)
	for storeURL, expected := range map[string]string{
		"":                                 "must have the form",
		"/var/backup":                      "must have the form",
		"s3:///prefix":                     "must have the form",
		"s3://id:hidden@bucket":            "credentials",
		"s3://bucket?endpont=x":            `unknown parameter "endpont"`,
		"s3://bucket/a/../b":               "prefix",
		"s3://bucket?endpoint=127.0.0.1:1": "http or https",
	} {
		_, err := objectstore.ParseURL(storeURL)
		require.ErrorContains(t, err, expected, storeURL)
		assert.NotContains(t, err.Error(), "hidden")
	}
}

func TestEndpointOutsideTheURLIsNeverUsed(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the endpoint of the AWS configuration received a request")
	}))
	t.Cleanup(other.Close)
	configPath := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(configPath, []byte("[default]\nendpoint_url="+other.URL), 0o600))
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": other.URL, "AWS_ENDPOINT_URL_S3": other.URL, "AWS_CONFIG_FILE": configPath,
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, value)
			_, err := objectstore.Open(t.Context(), "s3://bucket", staticKeys)
			assert.ErrorContains(t, err, "add it to the URL")
			client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprint(writer, "content")
			})
			requireContent(t, client, "key", []byte("content"))

			t.Setenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true")
			_, err = objectstore.Open(t.Context(), "s3://bucket", staticKeys) // Open sends no request.
			assert.NoError(t, err)
		})
	}
}

func openMockStore(t *testing.T, options objectstore.Options, handler http.HandlerFunc) *objectstore.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	options.AccessKeyID, options.SecretAccessKey = "id", "secret"
	options.SkipChecksumCheck = true
	client, err := objectstore.Open(t.Context(), "s3://bucket?endpoint="+server.URL, options)
	require.NoError(t, err)
	return client
}

func TestPermanentErrorsAreNeitherRetriedNorTakenForAbsence(t *testing.T) {
	for code, status := range map[string]int{"NoSuchBucket": http.StatusNotFound, "AccessDenied": http.StatusForbidden} {
		client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
		})
		_, err := client.Get(t.Context(), "key")
		require.ErrorContains(t, err, code)
		assert.NotErrorIs(t, err, objectstore.ErrNotFound)
		assert.NotEqual(t, failure.Unavailable, failure.CodeOf(err))
		assert.Zero(t, client.Stats().Retries)
	}
}

func TestDeleteReportsAKeyThatFailedInASuccessfulResponse(t *testing.T) {
	client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<DeleteResult><Error><Key>locked</Key><Code>AccessDenied</Code></Error></DeleteResult>")
	})
	assert.ErrorContains(t, client.Delete(t.Context(), "other", "locked"), "key locked")
}

func TestDeleteSendsContentMD5(t *testing.T) {
	client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		digest := md5.Sum(body)
		assert.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), request.Header.Get("Content-MD5"))
		fmt.Fprint(writer, "<DeleteResult/>")
	})
	assert.NoError(t, client.Delete(t.Context(), "key"))
}

func TestReadRangeRefusesAResponseThatIgnoresTheRange(t *testing.T) {
	client := openMockStore(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "the whole object")
	})
	assert.ErrorIs(t, client.ReadRange(t.Context(), "key", 4, make([]byte, 5)), objectstore.ErrUnsupportedStore)
}

func TestPutSendsChecksumEncryptionAndClientHeaders(t *testing.T) {
	options := objectstore.Options{ClientID: "node-1", ServerSideEncryption: "aws:kms", KMSKeyID: "key-1"}
	client := openMockStore(t, options, func(writer http.ResponseWriter, request *http.Request) {
		for name, expected := range map[string]string{
			"X-Amz-Checksum-Crc32c": "4waSgw==", "If-None-Match": "*", objectstore.ClientIDHeader: "node-1",
			"X-Amz-Server-Side-Encryption": "aws:kms", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": "key-1",
		} {
			assert.Equal(t, expected, request.Header.Get(name), name)
		}
		writer.Header().Set("X-Amz-Checksum-Crc32c", "4waSgw==")
		writer.Header().Set("ETag", `"etag"`)
	})
	assert.Equal(t, `"etag"`, putObject(t, client, "key", []byte("123456789")))
	assert.Zero(t, client.Stats().ReadBacks)
}

// conditionIgnoringStore drops one of the two write conditions.
type conditionIgnoringStore struct {
	objectstore.Store
	ignoredHeader string
}

func (s conditionIgnoringStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if s.ignoredHeader == "If-Match" {
		options.IfMatch = ""
	} else {
		options.IfAbsent = false
	}
	return s.Store.Put(ctx, key, data, options)
}

func TestCheckConditionsRefusesAStoreThatIgnoresACondition(t *testing.T) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		err := objectstore.CheckConditions(t.Context(), conditionIgnoringStore{memstore.New(), header})
		require.ErrorIs(t, err, objectstore.ErrUnsupportedStore)
		assert.ErrorContains(t, err, header)
	}
}
