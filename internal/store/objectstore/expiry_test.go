package objectstore_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func createBefore(delay time.Duration) objectstore.PutOptions {
	return objectstore.PutOptions{IfAbsent: true, Deadline: func() time.Time { return time.Now().Add(delay) }}
}

func checkDeadlines(t *testing.T, store objectstore.Store) {
	client, isClient := store.(*objectstore.Client)
	if !isClient {
		t.Skip("only a client signs requests")
	}
	_, err := client.Put(t.Context(), "unchecked", []byte("content"), createBefore(time.Minute))
	require.ErrorIs(t, err, objectstore.ErrDeadlineRefused)
	_, err = client.CheckChecksums(t.Context())
	require.NoError(t, err)
	require.NoError(t, client.CheckDeadlines(t.Context()))
	require.True(t, client.EnforcesDeadlines())

	data := generateBytes(300 << 10)
	_, err = client.Put(t.Context(), "late", data, createBefore(-time.Millisecond))
	require.ErrorIs(t, err, objectstore.ErrDeadlineRefused)
	_, err = client.Put(t.Context(), "in time", data, createBefore(time.Minute))
	require.NoError(t, err)
	_, err = client.Put(t.Context(), "in time", []byte("other"), createBefore(time.Minute))
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	requireContent(t, client, "in time", data)
	require.Equal(t, []string{"in time"}, listKeys(t, client, "", ""))
}

// presignedRewriter modifies each presigned request before the store gets it.
type presignedRewriter struct {
	next    http.RoundTripper
	rewrite func(*http.Request)
}

func (r presignedRewriter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has("X-Amz-Signature") {
		request = request.Clone(request.Context())
		r.rewrite(request)
	}
	return r.next.RoundTrip(request)
}

func TestStoreThatIgnoresPartOfAPresignedRequestGetsNoDeadlines(t *testing.T) {
	setLifetime := func(seconds string) func(*http.Request) {
		return func(request *http.Request) {
			query := request.URL.Query()
			query.Set("X-Amz-Expires", seconds)
			request.URL.RawQuery = query.Encode()
		}
	}
	for label, testCase := range map[string]struct {
		rewrite    func(*http.Request)
		isEnforced bool
	}{
		"nothing":            {func(*http.Request) {}, true},
		"expiry":             {setLifetime("86400"), false},
		"fraction of second": {setLifetime("601"), false},
		"condition":          {func(request *http.Request) { request.Header.Del("If-None-Match") }, false},
		"checksum":           {func(request *http.Request) { request.Header.Del("X-Amz-Checksum-Crc32c") }, false},
	} {
		t.Run(label, func(t *testing.T) {
			server := emulatortest.StartInProcess(t, emulator.InProcessOptions{Profile: emulator.ProfileNone})
			client := openUncheckedClient(t, server, presignedRewriter{server.NewTransport(""), testCase.rewrite})
			_, err := client.CheckChecksums(t.Context())
			require.NoError(t, err)
			require.NoError(t, client.CheckDeadlines(t.Context()))
			require.Equal(t, testCase.isEnforced, client.EnforcesDeadlines())
		})
	}
}
