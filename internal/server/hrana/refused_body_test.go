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

func (s *httpStream) refusePipeline(requests ...string) {
	s.t.Helper()
	recorder, body := httptest.NewRecorder(), fmt.Sprintf(`{"baton":%q,"requests":[%s]}`, s.baton, strings.Join(requests, ","))
	if !ReadFailedBody(strings.NewReader(body), Format{}).WriteRefusedEnd(recorder, failure.Errorf(failure.RateLimited, "refused")) {
		return
	}
	var response pipelineResponse
	require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &response))
	require.Len(s.t, response.Results, len(requests))
	require.Equal(s.t, codeRateLimited, response.getFirstCode())
	s.baton = response.Baton
}

func TestWriteAfterARefusedEndThatClosesItsStreamCommitsAlone(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(buildExecute("COMMIT"), closeRequest)
	s.refusePipeline(buildExecute("ROLLBACK"), closeRequest)
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestRefusedBodyOfUnknownEffectAdmitsOnlyItsRepetitionOrANewTransaction(t *testing.T) {
	large := buildExecute("SELECT '" + strings.Repeat("x", maxDecodedRefusalBytes) + "'")
	for name, testCase := range map[string]struct {
		requests       []string
		expectedValues string
	}{
		"large":         {[]string{large, buildExecute("COMMIT")}, "open,later"},
		"large, no end": {[]string{large}, ""},
		"stored":        {[]string{`{"type":"execute","stmt":{"sql_id":1}}`}, "open,later"},
		"stored script": {[]string{`{"type":"sequence","sql_id":2}`}, "later"},
		"close":         {[]string{closeRequest}, "later"},
	} {
		t.Run(name, func(t *testing.T) {
			s := openHTTPTransaction(t)
			for range 2 {
				s.refusePipeline(testCase.requests...)
				s.runPipeline(codeUnavailable, buildExecute(buildInsert("ambiguous")))
			}
			s.runPipeline("", testCase.requests...)
			s.runPipeline("", buildExecute(buildInsert("later")))
			s.requireValues(testCase.expectedValues)

			s = openHTTPTransaction(t)
			s.refusePipeline(testCase.requests...)
			s.runPipeline("", buildExecute("BEGIN"), buildExecute(buildInsert("next")), buildExecute("COMMIT"))
			s.requireValues("next")

			s = openHTTPTransaction(t)
			s.refusePipeline(testCase.requests...)
			s.runPipeline("", `{"type":"execute","stmt":{"sql_id":2}}`)
			s.runPipeline("", buildExecute(buildInsert("later")))
			s.requireValues("later")
		})
	}
}

func TestRefusedBodyWithItsOwnStoredSQLIsClassified(t *testing.T) {
	s := openHTTPTransaction(t)
	s.refusePipeline(`{"type":"store_sql","sql_id":3,"sql":"ROLLBACK"}`, `{"type":"execute","stmt":{"sql_id":3}}`)
	s.runPipeline("", buildExecute(buildInsert("later")))
	s.requireValues("later")
}

func TestEnvelopeHasTheBatonAndADigestOfTheRest(t *testing.T) {
	plain := baton{kind: streamInTransaction}.encode(streamScope{})
	marked := refusedEnd{refused: boundaryUnknown, digest: 1 << 63}.markBaton(plain)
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
		digests := map[uint64]bool{}
		// The lengths put each escape at the end of the reader's buffer.
		for length := 4080; length < 4110; length++ {
			text := strings.Repeat("x", length) + `\\"},{"baton":"\`
			first, isValid := scan(encode(plain, text))
			require.True(t, isValid)
			repeated, _ := scan(encode(marked, text))
			require.Equal(t, envelope{baton: marked, hasBaton: true, hasStatements: true, requestCount: 2, digest: first.digest}, repeated)
			require.NotContains(t, digests, first.digest)
			digests[first.digest] = true
		}
		whole := encode(plain, "text")
		for _, body := range []string{encode("", "text"), encode(baton{kind: streamPortable}.encode(streamScope{}), "text"), whole[:len(whole)-1]} {
			_, isValid := scan(body)
			require.False(t, isValid, body)
		}
	}
}

func TestWriteDoesNotJoinATransactionWhoseEndCouldNotBePrepared(t *testing.T) {
	buildDescribe := func(sql string) string { return fmt.Sprintf(`{"type":"describe","sql":%q}`, sql) }
	for end, repeatedValues := range map[string]string{"ROLLBACK": "later", "COMMIT": "open,later"} {
		t.Run(end, func(t *testing.T) {
			s := openHTTPTransaction(t)
			s.refusePipeline(buildDescribe(end))
			s.runPipeline("", buildDescribe(buildInsert("ambiguous")))
			s.runPipeline(codeStreamExpired, buildExecute(buildInsert("ambiguous")))
			s.runPipeline("", buildExecute(buildInsert("later")))
			s.requireValues("later")

			s = openHTTPTransaction(t)
			s.refusePipeline(buildDescribe(end))
			s.runPipeline("", buildDescribe(end))
			s.runPipeline("", buildExecute(end))
			s.runPipeline("", buildExecute(buildInsert("later")))
			s.requireValues(repeatedValues)

			socket := openTransaction(t, "BEGIN")
			socket.refuseRequest(buildDescribe(end))
			socket.runRequest(buildInsert("ambiguous"), codeStreamExpired)
			socket.runRequest(buildInsert("later"), "")
			socket.requireValues("later")
		})
	}

	s := openHTTPTransaction(t)
	s.refusePipeline(buildDescribe("SELECT 1"))
	s.runPipeline("", buildExecute("SAVEPOINT nested"))
	s.refusePipeline(buildDescribe("RELEASE nested"))
	s.runPipeline(codeUnavailable, buildExecute(buildInsert("ambiguous")))
	s.runPipeline("", buildExecute("COMMIT"))
	s.requireValues("open")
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
	var response pipelineResponse
	require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &response))
	response.requireCodes(s.t, engine.CodeInterrupt)
	s.baton = response.Baton
}

func TestWriteDoesNotJoinATransactionWhoseEndTimedOutInItsDescription(t *testing.T) {
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		s := &httpStream{testServer: startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})}
		s.runPipeline("", buildExecute("BEGIN"))
		s.interruptDescription(end)
		s.runPipeline(codeStreamExpired, buildExecute(buildInsert("ambiguous")))
		s.runPipeline("", buildExecute(buildInsert("later")))
		s.requireValues("later")

		s.runPipeline("", buildExecute("BEGIN"))
		s.interruptDescription("SELECT 1")
		s.runPipeline("", buildExecute(buildInsert("continued")))
		s.runPipeline("", buildExecute("COMMIT"))
		s.requireValues("later,continued")
	}
}
