package objectstore_test

import (
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// interceptor lets handler answer a request before base does. The handler declines by writing nothing.
type interceptor struct {
	base    http.RoundTripper
	handler http.HandlerFunc
}

func (i interceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Code = 0
	if i.handler(recorder, request); recorder.Code != 0 {
		return recorder.Result(), nil
	}
	return i.base.RoundTrip(request)
}

// openInterceptedStore returns a client of an in-process emulator that holds otherKey and targetKey.
func openInterceptedStore(t *testing.T, options objectstore.Options, handler http.HandlerFunc) *objectstore.Client {
	server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
	direct := emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
	putObject(t, direct, otherKey, []byte("content"))
	putObject(t, direct, targetKey, []byte("content"))
	options.Transport = interceptor{server.NewTransport(""), handler}
	storeURL := emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, server.Endpoint()) + "&region=us-east-1"
	client, err := objectstore.Open(t.Context(), storeURL, options)
	require.NoError(t, err)
	return client
}

var staticKeys = objectstore.Options{AccessKeyID: "id", SecretAccessKey: "secret"}

func writeS3Error(writer http.ResponseWriter, request *http.Request, status int, code string) {
	writer.WriteHeader(status)
	if request.Method != http.MethodHead {
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	}
}

// operations has one call of each kind.
var operations = map[string]func(*testing.T, objectstore.Store) error{
	"get": func(t *testing.T, store objectstore.Store) error {
		_, err := store.Get(t.Context(), targetKey)
		return err
	},
	"range": func(t *testing.T, store objectstore.Store) error {
		return store.ReadRange(t.Context(), targetKey, 1, make([]byte, 2))
	},
	"head": func(t *testing.T, store objectstore.Store) error {
		_, err := store.Head(t.Context(), targetKey)
		return err
	},
	"put": func(t *testing.T, store objectstore.Store) error {
		_, err := store.Put(t.Context(), "new", []byte("content"), objectstore.PutOptions{IfAbsent: true})
		return err
	},
	"list": func(t *testing.T, store objectstore.Store) error {
		for _, err := range store.List(t.Context(), "", "") {
			return err
		}
		return nil
	},
	"delete": func(t *testing.T, store objectstore.Store) error { return store.Delete(t.Context(), otherKey) },
}

func runEachOperation(t *testing.T, test func(t *testing.T, name string, operate func(objectstore.Store) error)) {
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, name, func(store objectstore.Store) error { return operation(t, store) })
			})
		})
	}
}

// listTransientCodes returns the SDK's codes, and those of an outdated signature.
func listTransientCodes() map[string]struct{} {
	codes := map[string]struct{}{"ExpiredToken": {}, "TokenRefreshRequired": {}, "RequestTimeTooSkewed": {}}
	maps.Copy(codes, retry.DefaultRetryableErrorCodes)
	maps.Copy(codes, retry.DefaultThrottleErrorCodes)
	return codes
}

func TestEveryTransientCodeIsRetried(t *testing.T) {
	runEachOperation(t, func(t *testing.T, name string, operate func(objectstore.Store) error) {
		if name == "head" {
			t.Skip("a HEAD response has no error code")
		}
		for code := range listTransientCodes() {
			var requestCount atomic.Int32
			client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) <= 3 {
					writeS3Error(writer, request, http.StatusBadRequest, code)
				}
			})
			assert.NoError(t, operate(client), code)
		}
	})
}

func TestEveryTransientStatusIsRetried(t *testing.T) {
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		for _, status := range []int{408, 409, 429, 500, 502, 503, 504, 507, 522} {
			var requestCount atomic.Int32
			client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, _ *http.Request) {
				if requestCount.Add(1) == 1 {
					writer.WriteHeader(status)
				}
			})
			assert.NoError(t, operate(client), status)
		}
	})
}

func TestThrottlingOrAnOutdatedSignatureOnOneKeyIsNeverDamage(t *testing.T) {
	codes := listTransientCodes()
	maps.DeleteFunc(codes, func(code string, _ struct{}) bool { return strings.HasPrefix(code, "RequestTimeout") })
	for code := range codes {
		synctest.Test(t, func(t *testing.T) {
			client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasSuffix(request.URL.Path, targetKey) {
					writeS3Error(writer, request, http.StatusBadRequest, code)
				}
			})
			_, err := client.Get(t.Context(), targetKey)
			assert.ErrorContains(t, err, code)
			assert.NotErrorIs(t, err, objectstore.ErrUnreadable, code)
			assert.Equal(t, failure.Unavailable, failure.CodeOf(err), code)
		})
	}
}

func TestSigningFollowsTheStoresClock(t *testing.T) {
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		for _, offset := range []time.Duration{20 * time.Minute, -20 * time.Minute, 400 * 24 * time.Hour} {
			server := emulatortest.StartInProcess(t, emulator.InProcessOptions{Clock: func() time.Time { return time.Now().Add(offset) }})
			putObject(t, emulatortest.OpenInProcessClient(t, server, objectstore.Options{}), targetKey, []byte("content"))
			client := emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
			assert.NoError(t, operate(client), offset)
			assert.Positive(t, client.Stats().Retries, offset)
		}
	})
}

// The clock of a synctest bubble starts in the year 2000.
func TestExternalStoreAcceptsAMachineWithAWrongClock(t *testing.T) {
	info := clustertest.ReserveExternalStore(t)
	putObject(t, clustertest.OpenStore(t, info), targetKey, []byte("content"))
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		client, err := objectstore.Open(t.Context(), info.URL, objectstore.Options{
			AccessKeyID: info.AccessKeyID, SecretAccessKey: info.SecretAccessKey,
			Transport: &http.Transport{DisableKeepAlives: true}, // An idle connection would stop the bubble's clock.
		})
		require.NoError(t, err)
		assert.NoError(t, operate(client))
	})
}

// useCredentialsFile makes a file the only source of the AWS chain, and returns a function that sets its key.
func useCredentialsFile(t *testing.T) (writeKey func(accessKeyID string)) {
	path := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "default",
	} {
		t.Setenv(name, value)
	}
	return func(accessKeyID string) {
		content := "[default]\naws_secret_access_key=secret\naws_session_token=token\naws_access_key_id=" + accessKeyID
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func TestRefusedCredentialsAreReloaded(t *testing.T) {
	writeKey := useCredentialsFile(t)
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		for code, status := range map[string]int{"ExpiredToken": 400, "InvalidAccessKeyId": 403, "InvalidTokenId": 403} {
			writeKey("expired")
			client := openInterceptedStore(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
				if !strings.Contains(request.Header.Get("Authorization"), "Credential=renewed/") {
					writeS3Error(writer, request, status, code)
				}
			})
			writeKey("renewed")
			assert.NoError(t, operate(client), code)
		}
	})
}

func TestWrongKeyFailsWithoutRetries(t *testing.T) {
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		for _, code := range []string{"InvalidAccessKeyId", "SignatureDoesNotMatch", "AccessDenied"} {
			client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
				writeS3Error(writer, request, http.StatusForbidden, code)
			})
			assert.ErrorContains(t, operate(client), "403", code)
			assert.Zero(t, client.Stats().Retries, code)
		}
	})
}

func TestWrongRegionNamesTheRightOne(t *testing.T) {
	runEachOperation(t, func(t *testing.T, _ string, operate func(objectstore.Store) error) {
		for code, status := range map[string]int{"PermanentRedirect": 301, "AuthorizationHeaderMalformed": 400} {
			client := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("X-Amz-Bucket-Region", "eu-west-3")
				writeS3Error(writer, request, status, code)
			})
			assert.ErrorContains(t, operate(client), "the bucket is in eu-west-3, not us-east-1; set region=eu-west-3", code)
			assert.Zero(t, client.Stats().Retries, code)
		}
	})
}

func TestCAFileMakesAPrivateAuthorityTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "content")
	}))
	t.Cleanup(server.Close)
	options, storeURL := staticKeys, "s3://bucket?endpoint="+server.URL
	client, err := objectstore.Open(t.Context(), storeURL, options)
	require.NoError(t, err)
	_, err = client.Get(t.Context(), "key")
	require.ErrorContains(t, err, "store_ca_file or --store-ca-file")
	assert.Zero(t, client.Stats().Retries)

	options.CAFile = filepath.Join(t.TempDir(), "ca.pem")
	_, err = objectstore.Open(t.Context(), storeURL, options)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(options.CAFile, server.Certificate().Raw, 0o600))
	_, err = objectstore.Open(t.Context(), storeURL, options)
	require.ErrorContains(t, err, "no PEM certificate")

	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(options.CAFile, encoded, 0o600))
	client, err = objectstore.Open(t.Context(), storeURL, options)
	require.NoError(t, err)
	requireContent(t, client, "key", []byte("content"))
}

func TestHeadTakesOnlyNoSuchKeyForAbsence(t *testing.T) {
	for _, code := range []string{"NoSuchKey", "NoSuchBucket", ""} {
		synctest.Test(t, func(t *testing.T) {
			store := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, request *http.Request) {
				writeS3Error(writer, request, http.StatusNotFound, code)
			})
			_, err := store.Head(t.Context(), targetKey)
			require.Error(t, err)
			assert.Equal(t, code == "NoSuchKey", failure.IsDamage(objectstore.ClassifyReadError(targetKey, err)), "%q: %v", code, err)
		})
	}
}

func TestHeadIsRepeatedIfTheObjectExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasFailed atomic.Bool
		store := openInterceptedStore(t, staticKeys, func(writer http.ResponseWriter, _ *http.Request) {
			if !hasFailed.Swap(true) {
				writer.WriteHeader(http.StatusNotFound)
			}
		})
		info, err := store.Head(t.Context(), targetKey)
		require.NoError(t, err)
		assert.EqualValues(t, len("content"), info.Size)
	})
}
