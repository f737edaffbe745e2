package objectstore_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// truncatingTransport delivers half of each matching response body, and fails it after delay.
type truncatingTransport struct {
	base      http.RoundTripper
	keySuffix string
	delay     time.Duration
}

func (t truncatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, t.keySuffix) {
		tail := throttledBody{io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), request.Context(), t.delay}
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(io.LimitReader(response.Body, response.ContentLength/2), tail), response.Body}
	}
	return response, err
}

func readThroughTransport(t *testing.T, transport truncatingTransport, objectSize int) error {
	server, data := emulatortest.StartInProcess(t, emulator.InProcessOptions{}), generateBytes(objectSize)
	transport.base = server.NewTransport("")
	store := emulatortest.Store{URL: emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, server.Endpoint())}
	client := store.OpenClient(t, objectstore.Options{Transport: transport})
	putObject(t, client, targetKey, data)
	putObject(t, client, otherKey, data)
	_, err := objectstore.GetVerified(t.Context(), client, chain.NewObjectRef(targetKey, data))
	return err
}

func TestBodyThatAlwaysFailsAfterAPauseIsDamage(t *testing.T) {
	for _, objectSize := range []int{1000, 1 << 20} {
		for _, delay := range []time.Duration{time.Second, 5 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				err := readThroughTransport(t, truncatingTransport{keySuffix: targetKey, delay: delay}, objectSize)
				t.Logf("objectSize %d, delay %s", objectSize, delay)
				requireUnreadable(t, err, failure.ObjectCorrupt, targetKey)
			})
		}
	}
}
