package objectstore_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// openUncheckedClient returns a client of the bucket behind transport, as a command opens one.
func openUncheckedClient(t *testing.T, server *emulator.InProcessServer, transport http.RoundTripper) *objectstore.Client {
	client, err := objectstore.Open(t.Context(), emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, server.Endpoint()),
		objectstore.Options{AccessKeyID: "key", SecretAccessKey: "secret", Transport: transport})
	require.NoError(t, err)
	return client
}

func TestUploadIsReadBackIfTheStoreEchoesChecksumsWithoutValidation(t *testing.T) {
	for _, isProbed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			const key = "uploaded"
			server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
			direct := emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
			proxy := &emulatortest.EchoingProxy{Base: server.NewTransport(""), CorruptedKeyPart: key}
			client := openUncheckedClient(t, server, proxy)
			if isProbed {
				require.NoError(t, objectstore.CheckRequirements(t.Context(), client))
				require.Empty(t, listKeys(t, direct, "probes/", ""))
			}
			data := generateBytes(1000)
			putObject(t, client, key, data)
			require.True(t, proxy.HasCorrupted.Load())
			requireContent(t, direct, key, data)
		})
	}
}

func TestUploadIsNotReadBackIfTheStoreValidatesChecksums(t *testing.T) {
	_, client := startEmulator(t)
	isValidated, err := client.CheckChecksums(t.Context())
	require.NoError(t, err)
	require.True(t, isValidated)
	putObject(t, client, "key", []byte("content"))
	require.Zero(t, client.Stats().ReadBacks)
	require.Empty(t, listKeys(t, client, "probes/", ""))
}

func TestUploadIsReadBackUntilTheChecksumCheckHasPassed(t *testing.T) {
	server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
	client := openUncheckedClient(t, server, server.NewTransport(""))
	putObject(t, client, "before", []byte("content"))
	require.EqualValues(t, 1, client.Stats().ReadBacks)
	_, err := client.CheckChecksums(t.Context())
	require.NoError(t, err)
	putObject(t, client, "after", []byte("content"))
	require.EqualValues(t, 1, client.Stats().ReadBacks)
}

func TestUploadNamesItsChecksumAlgorithm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var algorithm string
		client, _ := openProxiedBucket(t, nil, func(base http.RoundTripper, request *http.Request) (*http.Response, error) {
			algorithm = request.Header.Get("X-Amz-Sdk-Checksum-Algorithm")
			return base.RoundTrip(request)
		})
		putObject(t, client, "key", []byte("content"))
		require.Equal(t, "CRC32C", algorithm)
	})
}

func TestThrottlingOfOneKeyByAmazonIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := func(context.Context, *http.Response) (*http.Response, error) {
			return &http.Response{
				StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Server": {objectstore.ServerAmazon}},
				Body: io.NopCloser(strings.NewReader("<Error><Code>SlowDown</Code></Error>")),
			}, nil
		}
		data := generateBytes(1000)
		client, _ := openProxiedBucket(t, data, injectFault(throttle, func(request *http.Request, _ *http.Response) bool {
			return strings.HasSuffix(request.URL.Path, targetKey)
		}))
		_, err := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(targetKey, data))
		require.ErrorContains(t, err, "SlowDown")
		require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	})
}

func TestUnansweredCredentialRefreshIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	released := make(chan struct{})
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			<-released
		}
		// The credentials have expired already, so each store request refreshes them.
		fmt.Fprintf(writer, `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "token", "Expiration": %q}`,
			time.Now().Add(-time.Minute).Format(time.RFC3339))
	}))
	defer service.Close()
	defer close(released)
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") }))
	defer store.Close()
	for name, value := range map[string]string{
		"AWS_CONTAINER_CREDENTIALS_FULL_URI": service.URL, "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	client, err := objectstore.Open(t.Context(), "s3://bucket?endpoint="+store.URL, objectstore.Options{ProgressTimeout: time.Minute})
	require.NoError(t, err)
	object, err := client.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "content", string(object.Data))
	require.Greater(t, requestCount.Load(), int32(2))
}

func TestBatchDeletionRepeatsTheKeysThatFailed(t *testing.T) {
	emulated, client := startEmulator(t)
	var keys []string
	for index := range 20 {
		keys = append(keys, fmt.Sprint("key-", index))
		putObject(t, client, keys[index], []byte("content"))
	}
	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultConflict})
	require.NoError(t, client.Delete(t.Context(), keys...))
	require.Positive(t, client.Stats().Retries)
	require.Empty(t, listKeys(t, client, "", ""))
}
