package client

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestRefusedConnectionProvesNoEffect(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	server.Close()
	_, err := New(server.URL, "token", Options{}).ExecuteSQL(t.Context(), "shop", "DELETE FROM t")
	assert.ErrorIs(t, err, ErrNotSent)
	assert.Equal(t, failure.Unavailable, failure.CodeOf(err))
}

func TestWriteWithoutAValidResponseHasUnknownOutcome(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"load balancer":     func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusServiceUnavailable) },
		"truncated body":    func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"results":[`) },
		"no results":        func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{}`) },
	} {
		server := httptest.NewServer(handler)
		_, err := New(server.URL, "token", Options{}).ExecuteSQL(t.Context(), "shop", "DELETE FROM t")
		server.Close()
		assert.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err), name)
		assert.NotErrorIs(t, err, ErrNotSent, name)
	}
}

func TestUnsentRequestHasAKnownOutcome(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a request was sent") }))
	defer server.Close()
	node := New(server.URL, "token", Options{})
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := node.ExecuteSQL(cancelled, "shop", "DELETE FROM t")
	assert.ErrorIs(t, err, ErrNotSent)
	_, err = New(server.URL, "two\nlines", Options{}).ExecuteSQL(t.Context(), "shop", "DELETE FROM t")
	assert.Equal(t, failure.InvalidRequest, failure.CodeOf(err))
	_, err = node.ExecuteSQL(t.Context(), "shop", "SELECT ?, ?, ?", []byte{0xe9}, "\ufffd", "caf\xe9")
	assert.ErrorContains(t, err, "argument 3: byte 0xe9 at offset 3")
	_, err = node.OpenStream("shop").ExecuteBatch(t.Context(), []Statement{{SQL: "BEGIN"}, {SQL: "SELECT '\xe9'"}})
	assert.ErrorContains(t, err, "statement 2: byte 0xe9 at offset 8")
}

func TestRefusalByAnotherServerIsAnInvalidRequest(t *testing.T) {
	for statusCode, expected := range map[int]failure.Code{
		http.StatusTemporaryRedirect: failure.InvalidRequest, http.StatusMethodNotAllowed: failure.InvalidRequest,
		http.StatusRequestTimeout: failure.OutcomeUnknown,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(statusCode) }))
		_, err := New(server.URL, "token", Options{}).SyncTenant(t.Context(), "shop")
		server.Close()
		assert.Equal(t, expected, failure.CodeOf(err), statusCode)
	}
}

func TestValuesRoundTrip(t *testing.T) {
	expected := Values{nil, int64(math.MinInt64), int64(0), 0.0, 1.5, "", "a\"\x00é", []byte{}, []byte{0, 255}}
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	var actual Values
	require.NoError(t, json.Unmarshal(encoded, &actual))
	assert.Equal(t, expected, actual)
}

func FuzzDecodeValues(f *testing.F) {
	f.Add([]byte(`[{"type":"integer","value":"1"},{"type":"float","value":1e999},{"type":"blob","base64":"AA"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var values Values
		if values.UnmarshalJSON(data) == nil {
			assert.True(t, json.Valid(data))
			assert.Less(t, len(values), len(data))
		}
	})
}
