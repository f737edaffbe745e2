package objectstore_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

const throttledReadSize = 16 << 10

// throttledTransport delays each read of a request or response body of at least throttledReadSize.
type throttledTransport struct {
	base  http.RoundTripper
	delay time.Duration
}

func (t throttledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.ContentLength >= throttledReadSize {
		data, err := io.ReadAll(throttledBody{request.Body, ctx, t.delay})
		if err != nil {
			return nil, err
		}
		request = request.WithContext(ctx)
		request.Body = io.NopCloser(bytes.NewReader(data))
	}
	response, err := t.base.RoundTrip(request)
	if err == nil && response.ContentLength >= throttledReadSize {
		response.Body = throttledBody{response.Body, ctx, t.delay}
	}
	return response, err
}

// throttleEndKey is the context key of the time.Time after which reads have no delay.
type throttleEndKey struct{}

type throttledBody struct {
	io.ReadCloser
	ctx   context.Context
	delay time.Duration
}

func (b throttledBody) Read(buffer []byte) (int, error) {
	if endTime, ok := b.ctx.Value(throttleEndKey{}).(time.Time); ok && time.Now().After(endTime) {
		return b.ReadCloser.Read(buffer)
	}
	if !contextutil.Sleep(b.ctx, b.delay) {
		return 0, b.ctx.Err()
	}
	return b.ReadCloser.Read(buffer[:min(len(buffer), throttledReadSize)])
}

func openThrottledBucket(t *testing.T, delay time.Duration) simulatedBucket {
	server, data := emulatortest.StartInProcess(t, emulator.InProcessOptions{}), generateBytes(8<<20)
	putObject(t, emulatortest.OpenInProcessClient(t, server, objectstore.Options{}), targetKey, data)
	store := emulatortest.Store{URL: emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, server.Endpoint())}
	client := store.OpenClient(t, objectstore.Options{Transport: throttledTransport{server.NewTransport(""), delay}})
	putObject(t, client, otherKey, []byte("content"))
	return simulatedBucket{server, client, chain.NewObjectRef(targetKey, data)}
}

func TestThrottledBodyIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := openThrottledBucket(t, 2*time.Minute)
		for range 5 {
			_, err := objectstore.GetVerified(t.Context(), bucket.client, bucket.target)
			require.Equal(t, failure.Unavailable, failure.CodeOf(err), err)
		}
	})
}

func TestReadOutlastsPausesOfItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := openThrottledBucket(t, 40*time.Second)
		startTime := time.Now()
		ctx := context.WithValue(t.Context(), throttleEndKey{}, startTime.Add(40*time.Second))
		_, err := objectstore.GetVerified(ctx, bucket.client, bucket.target)
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), 40*time.Second)
	})
}
