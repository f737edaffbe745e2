package console_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreHasAnAttemptIDAndAnUnknownOutcomeAfterAGatewayError(t *testing.T) {
	t.Parallel()
	api, preferences := http.NewServeMux(), make(chan string, 1)
	api.HandleFunc("/v1/tenants/shop/restore", func(writer http.ResponseWriter, request *http.Request) {
		preferences <- request.Header.Get("Prefer")
		http.Error(writer, `{"message": "Endpoint request timed out"}`, http.StatusGatewayTimeout)
	})
	b := openStubTenant(t, api)
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restore may or may not have completed")
	require.Regexp(t, `^respond-async, attempt=\d+`, <-preferences)
}
