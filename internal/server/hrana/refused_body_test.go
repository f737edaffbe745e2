package hrana

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// httpStream keeps its baton after an HTTP error, as the Rust driver does.
type httpStream struct {
	*testServer
	baton string
}

// openHTTPTransaction returns a stream that has inserted "open", and stored COMMIT and ROLLBACK as the texts 1 and 2.
func openHTTPTransaction(t *testing.T) *httpStream {
	s := &httpStream{testServer: startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})}
	s.runPipeline("", buildExecute("BEGIN"), buildExecute(buildInsert("open")),
		`{"type":"store_sql","sql_id":1,"sql":"COMMIT"}`, `{"type":"store_sql","sql_id":2,"sql":"ROLLBACK"}`)
	return s
}

func (s *httpStream) runPipeline(expectedCode string, requests ...string) {
	s.t.Helper()
	response := s.postPipeline(s.baton, requests...)
	require.Equal(s.t, expectedCode, response.getFirstCode())
	s.baton = response.Baton
}

// runRequest is testSocket.runRequest.
func (s *httpStream) runRequest(request, expectedCode string) string {
	s.t.Helper()
	recorder := s.postBody(fmt.Sprintf(`{"baton":%q,"requests":[%s]}`, s.baton, buildRequest(request)), false)
	require.Equal(s.t, expectedCode, s.readResponse(recorder).getFirstCode(), request)
	return recorder.Body.String()
}

func (s *httpStream) readResponse(recorder *httptest.ResponseRecorder) (response pipelineResponse) {
	require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &response))
	s.baton = response.Baton
	return response
}

func (s *httpStream) refuseRequest(request string) { s.refusePipeline(buildRequest(request)) }

func (s *httpStream) refusePipeline(requests ...string) pipelineResponse {
	s.t.Helper()
	recorder, body := httptest.NewRecorder(), fmt.Sprintf(`{"baton":%q,"requests":[%s]}`, s.baton, strings.Join(requests, ","))
	if !ReadFailedBody(strings.NewReader(body), Format{}).WriteMarkedRefusal(recorder, failure.Errorf(failure.RateLimited, "refused")) {
		require.True(s.t, strings.HasSuffix(s.baton, string(markEnded)), "a refusal in a transaction has no marked baton")
		return pipelineResponse{}
	}
	response := s.readResponse(recorder)
	require.Len(s.t, response.Results, len(requests))
	require.Equal(s.t, codeRateLimited, response.getFirstCode())
	return response
}

func TestWriteAfterARefusedEndThatClosesItsStreamCommitsAlone(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(buildExecute("COMMIT"), closeRequest)
	s.refusePipeline(buildExecute("ROLLBACK"), closeRequest)
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestRefusalReportsAutocommitOnlyAfterAnEnd(t *testing.T) {
	for sql, isEnd := range map[string]bool{"ROLLBACK": true, "COMMIT": true, "SELECT 1; ROLLBACK": false} {
		s := openHTTPTransaction(t)
		require.Equal(t, isEnd, s.refusePipeline(buildSequence(sql), getAutocommitRequest).Results[1].Response.IsAutocommit, sql)
		requireAutocommit(t, s, isEnd)
	}
}

func TestStoredRollbackEndsAnAbortedTransaction(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(closeRequest)
	s.runPipeline(codeAborted, buildExecute(buildInsert("ambiguous")))
	s.runPipeline("", `{"type":"execute","stmt":{"sql_id":2}}`, buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestRefusedBodyWithItsOwnStoredSQLIsClassified(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(`{"type":"store_sql","sql_id":3,"sql":"ROLLBACK"}`, `{"type":"execute","stmt":{"sql_id":3}}`)
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestEnvelopeHasTheBatonAndTheRequestCount(t *testing.T) {
	plain := baton{kind: streamInTransaction}.encode(streamScope{})
	marked := plain + string(markAborted)
	appendField := func(data []byte, number protowire.Number, value string) []byte {
		return protowire.AppendString(protowire.AppendTag(data, number, protowire.BytesType), value)
	}
	encoders := map[Encoding]func(baton, text string) string{
		JSON: func(baton, text string) string {
			return fmt.Sprintf(`{"other":{"baton":null,"x":[{}]}, "requests":[{"sql":%q,"baton":"n"},{"a":[{}]}], "baton" : %q}`, text, baton)
		},
		Protobuf: func(baton, text string) string {
			return string(appendField(appendField(appendField(nil, 2, text), 2, ""), 1, baton))
		},
	}
	for encoding, encode := range encoders {
		scan := func(body string) (envelope, bool) {
			return scanEnvelope(iotest.HalfReader(strings.NewReader(body)), Format{Encoding: encoding})
		}
		// The lengths put each escape at the end of the reader's buffer.
		for length := 4080; length < 4110; length++ {
			text := strings.Repeat("x", length) + `\\"},{"baton":"\`
			scanned, isValid := scan(encode(marked, text))
			require.True(t, isValid)
			require.Equal(t, envelope{baton: marked, hasBaton: true, hasStatements: true, requestCount: 2}, scanned)
		}
		whole := encode(plain, "text")
		for _, body := range []string{encode("", "text"), encode(baton{kind: streamPortable}.encode(streamScope{}), "text"), whole[:len(whole)-1]} {
			_, isValid := scan(body)
			require.False(t, isValid, body)
		}
	}
}

// interruptDescription sends a description of sql whose timeout has passed.
func (s *httpStream) interruptDescription(sql string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 0)
	defer cancel()
	recorder, target := httptest.NewRecorder(), s.target
	target.Memory, target.Decoding = new(resource.Allowance), new(timeslice.Task)
	body := fmt.Appendf(nil, `{"baton":%q,"requests":[{"type":"describe","sql":%q}]}`, s.baton, sql)
	require.NoError(s.t, s.server.ServeBody(ctx, recorder, body, Format{}, target))
	s.readResponse(recorder).requireCodes(s.t, engine.CodeInterrupt)
}

func TestDescriptionThatTimesOutAbortsItsTransaction(t *testing.T) {
	for _, sql := range []string{"ROLLBACK", "COMMIT", "SELECT 1"} {
		s := &httpStream{testServer: startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})}
		s.runRequest("BEGIN", "")
		s.interruptDescription(sql)
		s.runRequest(buildInsert("ambiguous"), codeAborted)
		s.runRequest("ROLLBACK", "")
		s.runRequest(buildInsert("later"), "")
		s.requireValues("later")
	}
}
