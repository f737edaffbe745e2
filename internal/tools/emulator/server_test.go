package emulator

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

type testServer struct {
	*Server
	t      *testing.T
	client *Client
}

func startServer(t *testing.T, options Options) testServer {
	options.Directory, options.Profile = cmp.Or(options.Directory, t.TempDir()), cmp.Or(options.Profile, ProfileNone)
	server, err := Start(options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, server.Close()) })
	return testServer{server, t, &Client{Endpoints: []string{server.Endpoint()}}}
}

// testResponse has status 0 if there was no response. err also reports an incomplete body.
type testResponse struct {
	status int
	header http.Header
	body   string
	err    error
}

// sendRequest sends an unsigned request. headers holds alternating names and values.
func (s testServer) sendRequest(method, path, body string, headers ...string) testResponse {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.Endpoint()+path, strings.NewReader(body))
	require.NoError(s.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return testResponse{err: err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return testResponse{response.StatusCode, response.Header, string(content), err}
}

func (s testServer) putObject(key, content string) {
	require.Equal(s.t, http.StatusOK, s.sendRequest(http.MethodPut, "/bucket/"+key, content).status)
}

func (s testServer) getObject(key string) testResponse {
	return s.sendRequest(http.MethodGet, "/bucket/"+key, "")
}

func (s testServer) newSDKClient(accessKeyID, secretAccessKey string) *s3.Client {
	return s3.New(s3.Options{
		Region: "region", BaseEndpoint: new(s.Endpoint()), UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secretAccessKey, ""),
	})
}

func TestSignatureIsVerified(t *testing.T) {
	server := startServer(t, Options{Credentials: Credentials{"id", "secret"}})
	input := &s3.ListObjectsV2Input{Bucket: new("bucket")}
	_, err := server.newSDKClient("id", "secret").ListObjectsV2(t.Context(), input)
	assert.NoError(t, err)
	_, err = server.newSDKClient("id", "other").ListObjectsV2(t.Context(), input)
	assert.ErrorContains(t, err, "SignatureDoesNotMatch")
	_, err = server.newSDKClient("other", "secret").ListObjectsV2(t.Context(), input)
	assert.ErrorContains(t, err, "InvalidAccessKeyId")
	assert.Equal(t, http.StatusForbidden, server.getObject("key").status)

	remote := &http.Request{RemoteAddr: "remote", Header: http.Header{}}
	assert.Error(t, server.authorizeControlCall(remote))
	remote.Header.Set("Authorization", "Bearer secret")
	assert.NoError(t, server.authorizeControlCall(remote))
}

func TestEveryChecksumIsValidated(t *testing.T) {
	server := startServer(t, Options{})
	for name, checksum := range map[string]string{
		"Content-MD5":              "JfnnlDI7RTiF9RgfG2JNCw==",
		"x-amz-checksum-crc32":     "y/Q5Jg==",
		"x-amz-checksum-crc32c":    "4waSgw==",
		"x-amz-checksum-crc64nvme": "rosUhgp5mIg=",
		"x-amz-checksum-sha1":      "98O8HYCOBHMq32eZZczDTKeuNEE=",
		"x-amz-checksum-sha256":    "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU=",
		"x-amz-content-sha256":     "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
	} {
		assert.Contains(t, server.sendRequest(http.MethodPut, "/bucket/"+name, "123456780", name, checksum).body, "BadDigest")
		assert.Equal(t, http.StatusNotFound, server.getObject(name).status)
		assert.Equal(t, http.StatusOK, server.sendRequest(http.MethodPut, "/bucket/"+name, "123456789", name, checksum).status, name)
	}
}

func TestChunkedBodyWithTrailingChecksum(t *testing.T) {
	server := startServer(t, Options{})
	for checksum, expected := range map[string]int{"y/Q5Jg==": http.StatusOK, "AAAAAA==": http.StatusBadRequest} {
		response := server.sendRequest(http.MethodPut, "/bucket/key", "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:"+checksum+"\r\n\r\n",
			payloadHashHeader, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-trailer", "x-amz-checksum-crc32", "x-amz-decoded-content-length", "9")
		assert.Equal(t, expected, response.status)
	}
	assert.Equal(t, "123456789", server.getObject("key").body)
}

func TestUnsupportedSubresourceLeavesTheObject(t *testing.T) {
	server := startServer(t, Options{})
	server.putObject("key", "content")
	assert.Equal(t, http.StatusNotImplemented, server.sendRequest(http.MethodPut, "/bucket/key?tagging", "<Tagging/>").status)
	assert.Equal(t, "content", server.getObject("key").body)
}

func TestMultipartUploadKeepsContentAndMetadata(t *testing.T) {
	server := startServer(t, Options{})
	client, bucket, key := server.newSDKClient("id", "secret"), new("bucket"), new("key")
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, Metadata: map[string]string{"name": "value"}})
	require.NoError(t, err)
	var parts []types.CompletedPart
	for index, content := range []string{"012", "3456", "789"} {
		number := new(int32(index + 1))
		part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(content),
		})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	assert.Equal(t, http.StatusNotFound, server.getObject("key").status)
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	for header, expected := range map[string]string{"": "0123456789", "bytes=2-7": "234567", "bytes=-4": "6789", "bytes=7-": "789", "bytes=8-99": "89"} {
		response := server.sendRequest(http.MethodGet, "/bucket/key", "", "Range", header)
		assert.Equal(t, expected, response.body)
		assert.Equal(t, "value", response.header.Get("x-amz-meta-name"))
	}
}

func TestListingWithDelimiterPaginates(t *testing.T) {
	server := startServer(t, Options{})
	for _, key := range []string{"p/a/1", "p/a/2", "p/b", "p/c/1", "p/c/d/2", "q"} {
		server.putObject(key, "")
	}
	input := &s3.ListObjectsV2Input{Bucket: new("bucket"), Prefix: new("p/"), Delimiter: new("/"), MaxKeys: new(int32(1))}
	var names []string
	for pages := s3.NewListObjectsV2Paginator(server.newSDKClient("id", "secret"), input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		for _, object := range page.Contents {
			names = append(names, *object.Key)
		}
		for _, prefix := range page.CommonPrefixes {
			names = append(names, *prefix.Prefix)
		}
	}
	assert.Equal(t, []string{"p/a/", "p/b", "p/c/"}, names)
}

func TestRestartKeepsObjectsAndUsage(t *testing.T) {
	options := Options{Directory: t.TempDir(), Sync: true}
	server := startServer(t, options)
	server.putObject("key", "replaced content")
	server.putObject("key", "content")
	require.NoError(t, server.Close())
	server = startServer(t, options)
	assert.Equal(t, "content", server.getObject("key").body)
	stats, err := server.client.ReadStats(t.Context())
	require.NoError(t, err)
	assert.Equal(t, diskstore.Usage{BytesStored: 7, ObjectCount: 1}, stats.Usage)
}

func TestStatsAreMergedOverShards(t *testing.T) {
	first, second := startServer(t, Options{}), startServer(t, Options{})
	assert.JSONEq(t, `{"requests": {"PUT": 0, "GET": 0, "HEAD": 0, "LIST": 0, "DELETE": 0}, "bytes_received": 0, "bytes_sent": 0,
		"bytes_stored": 0, "object_count": 0, "throttled": 0, "faults": {}, "kinds": {}, "clients": {}}`,
		first.sendRequest(http.MethodGet, statsPath, "").body)
	storeURL := FormatStoreURL("bucket/prefix", first.Endpoint(), second.Endpoint())
	store, err := objectstore.Open(t.Context(), storeURL, objectstore.Options{ClientID: "node", AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	for index := range 20 {
		_, err := store.Put(t.Context(), "packs/"+strconv.Itoa(index), make([]byte, 10), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	control, err := NewClient(storeURL, "")
	require.NoError(t, err)
	require.NoError(t, control.Damage(t.Context(), Damage{Key: "prefix/packs/0", Action: DamageDelete}))
	stats, err := control.ReadStats(t.Context())
	require.NoError(t, err)
	assert.Equal(t, store.Stats().Requests, stats.Requests)
	assert.Equal(t, store.Stats().BytesSent, stats.BytesReceived)
	assert.Equal(t, diskstore.Usage{BytesStored: 190, ObjectCount: 19}, stats.Usage)
	assert.Equal(t, map[string]Totals{"pack": stats.Totals}, stats.Kinds)
	assert.Equal(t, map[string]Traffic{"node": stats.Traffic}, stats.Clients)
	firstStats, err := first.client.ReadStats(t.Context())
	require.NoError(t, err)
	assert.InDelta(t, 10, firstStats.ObjectCount, 6)
}
