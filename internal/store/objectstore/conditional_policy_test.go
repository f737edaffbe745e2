package objectstore_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// conditionPolicy answers like a bucket whose policy requires If-Match or If-None-Match on every PUT.
type conditionPolicy struct{ next http.RoundTripper }

func (p conditionPolicy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut || request.Header.Get("If-Match")+request.Header.Get("If-None-Match") != "" {
		return p.next.RoundTrip(request)
	}
	body := io.NopCloser(strings.NewReader("<Error><Code>AccessDenied</Code></Error>"))
	return &http.Response{StatusCode: http.StatusForbidden, Header: http.Header{}, Body: body, Request: request}, nil
}

func TestProbesPassUnderAPolicyThatRequiresAConditionOnEveryPut(t *testing.T) {
	server := emulatortest.StartInProcess(t, emulator.InProcessOptions{Profile: emulator.ProfileNone})
	client := openUncheckedClient(t, server, conditionPolicy{server.NewTransport("")})
	require.NoError(t, objectstore.CheckRequirements(t.Context(), client))
	isValidated, err := client.CheckChecksums(t.Context())
	require.NoError(t, err)
	require.True(t, isValidated)
	require.NoError(t, client.CheckDeadlines(t.Context()))
	require.True(t, client.EnforcesDeadlines())
}
