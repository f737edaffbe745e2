package service

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestAbortedRequestHasAnUnknownOutcome(t *testing.T) {
	var pool connectionPool
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		pool.abortRequests()
		<-request.Context().Done()
	}))
	defer server.Close()
	pool.address = &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	err := pool.sendRequest(t.Context(), []byte("GET / HTTP/1.1\r\nHost: test\r\n\r\n"), new(bytes.Buffer))
	assert.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
}
