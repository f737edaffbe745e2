package objectstore_test

import (
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// exhaustedTransport has no local port for a request of targetKey, as if the other requests reused a connection.
type exhaustedTransport struct{ http.RoundTripper }

func (t exhaustedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, targetKey) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.EADDRNOTAVAIL}
	}
	return t.RoundTripper.RoundTrip(request)
}

func TestRequestThatWasNeverSentIsNoDamage(t *testing.T) {
	runOnSimulatedBucket(t, "no local port", func(t *testing.T, bucket simulatedBucket) {
		client, err := objectstore.Open(t.Context(), emulator.FormatStoreURL("bucket", bucket.Endpoint()), objectstore.Options{
			AccessKeyID: "any", SecretAccessKey: "any", Transport: exhaustedTransport{bucket.NewTransport("node-1")},
		})
		require.NoError(t, err)
		putObject(t, client, otherKey, generateBytes(10))
		_, err = client.Get(t.Context(), targetKey)
		require.NotErrorIs(t, err, objectstore.ErrUnreadable)
		require.Equal(t, failure.Unavailable, failure.CodeOf(err))
	})
}
