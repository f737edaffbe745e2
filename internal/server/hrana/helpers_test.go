package hrana

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const closeRequest = `{"type":"close"}`

type testServer struct {
	*enginetest.Fixture
	t      testing.TB
	server *Server
	target Target
}

type pipelineResponse struct {
	Status  int
	Code    string
	Baton   string
	Results []struct {
		Error    struct{ Code string }
		Response struct {
			Result       json.RawMessage
			IsAutocommit bool `json:"is_autocommit"`
		}
	}
}

// startServer serves a database at txid 1 with the empty table items(id, value).
func startServer(t testing.TB, options Options, limits engine.Limits) *testServer {
	s := &testServer{Fixture: enginetest.Open(t, enginetest.Options{Limits: limits}), t: t, server: NewServer(options)}
	t.Cleanup(func() { s.server.Close() })
	s.target = Target{Tenant: chain.NewTenantID(), Owner: "tenant", Ownership: new(engine.Ownership), OpenSession: func(ctx context.Context) (*engine.Session, error) {
		return s.Database.OpenSession(ctx, s.target.ReadOnly)
	}}
	s.postPipeline("", buildExecute("CREATE TABLE items(id INTEGER PRIMARY KEY, value)"), closeRequest).requireCodes(t, "", "")
	return s
}

func buildExecute(sql string) string { return fmt.Sprintf(`{"type":"execute","stmt":{"sql":%q}}`, sql) }

func (s *testServer) postBody(body string, isCursor bool) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	target := s.target
	target.Memory = new(s.server.options.Memory.NewAllowance(target.Owner, math.MaxInt64))
	target.Decoding = new(timeslice.Task)
	defer target.Memory.Release()
	if err := s.server.ServeBody(s.t.Context(), recorder, []byte(body), Format{IsCursor: isCursor}, target); err != nil {
		require.Zero(s.t, recorder.Body.Len())
		WriteError(recorder, err)
	}
	require.Equal(s.t, "application/json", recorder.Header().Get("Content-Type"))
	return recorder
}

func (s *testServer) postPipeline(baton string, requests ...string) pipelineResponse {
	recorder := s.postBody(fmt.Sprintf(`{"baton":%q,"requests":[%s]}`, baton, strings.Join(requests, ",")), false)
	response := pipelineResponse{Status: recorder.Code}
	require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &response), recorder.Body)
	return response
}

// requireCodes checks each result's error code, which is empty for a success.
func (r pipelineResponse) requireCodes(t testing.TB, expected ...string) {
	t.Helper()
	var codes []string
	for _, result := range r.Results {
		codes = append(codes, result.Error.Code)
	}
	require.Equal(t, expected, codes, "status %d, code %q", r.Status, r.Code)
}

// getFirstCode returns the error code of the whole request, or else of its first result.
func (r pipelineResponse) getFirstCode() string {
	if r.Code != "" {
		return r.Code
	}
	return r.Results[0].Error.Code
}

func (r pipelineResponse) getResult(index int) string {
	return string(r.Results[index].Response.Result)
}
