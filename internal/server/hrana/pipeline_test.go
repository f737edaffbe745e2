package hrana

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestValuesRoundTrip(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	for _, value := range []string{
		`{"type":"null"}`, `{"value":"-9223372036854775808","type":"integer"}`, `{"type":"float","value":1.5e300}`, `{"type":"float","value":3}`,
		`{"type":"text","value":""}`, `{"type":"text","value":"\"\\\n\u0000é\ud83d\ude00<"}`,
		`{"type":"blob","base64":""}`, `{"type":"blob","base64":"/w"}`, `{"type":"blob","base64":"/w=="}`,
	} {
		response := s.postPipeline("", `{"type":"execute","stmt":{"sql":"SELECT ? AS a","replication_index":1,"args":[`+value+`]}}`, closeRequest)
		require.JSONEq(t, `{"cols":[{"name":"a","decltype":null}],"rows":[[`+strings.ReplaceAll(value, "=", "")+`]],
			"affected_row_count":0,"last_insert_rowid":null,"replication_index":"1"}`, removeStatistics(response.getResult(0)))
		require.Empty(t, response.Baton)
	}
	result := s.postPipeline("", buildExecute("SELECT -1e999, CAST(x'ff' AS TEXT)")).getResult(0)
	require.Contains(t, result, `[{"type":"float","value":-9e999},{"type":"text","value":"`+"\ufffd"+`"}]`)
}

func TestArgumentsBindByNameAndPosition(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	const seven = `{"type":"integer","value":"7"}`
	response := s.postPipeline("",
		`{"type":"execute","stmt":{"sql":"INSERT INTO items VALUES (? + :a + @a, $b) RETURNING id","want_rows":false,"args":[`+seven+`],
			"named_args":[{"name":"a","value":`+seven+`},{"name":"$b","value":`+seven+`}]}}`,
		buildExecute("SELECT :absent"),
		`{"type":"execute","stmt":{"sql":"SELECT 1","args":[`+seven+`]}}`)
	response.requireCodes(t, "", engine.CodeInvalidArguments, engine.CodeInvalidArguments)
	require.Contains(t, response.getResult(0), `"rows":[],"affected_row_count":1,"last_insert_rowid":"21","replication_index":"2"`)
}

const conditionalBatch = `{"steps":[
	{"stmt":{"sql":"BEGIN"}},
	{"condition":{"type":"ok","step":0},"stmt":{"sql":"SELECT absent"}},
	{"condition":{"type":"or","conds":[{"type":"ok","step":1},{"type":"is_autocommit"}]},"stmt":{"sql":"COMMIT"}},
	{"condition":{"type":"and","conds":[{"type":"error","step":1},{"type":"not","cond":{"type":"error","step":2}}]},"stmt":{"sql":"SELECT NULL a"}}]}`

func TestBatchFollowsItsConditions(t *testing.T) {
	response := startServer(t, Options{}, engine.Limits{}).postPipeline("", `{"type":"batch","batch":`+conditionalBatch+`}`)
	const summary = `"affected_row_count":0,"last_insert_rowid":null,"replication_index":"1"`
	require.JSONEq(t, `{"step_results":[{"cols":[],"rows":[],`+summary+`},null,null,
		{"cols":[{"name":"a","decltype":null}],"rows":[[{"type":"null"}]],`+summary+`}],
		"step_errors":[null,{"message":"no such column: absent","code":"SQLITE_ERROR"},null,null],
		"replication_index":"1"}`, removeStatistics(response.getResult(0)))
}

func TestCursorEmitsOneEntryPerLine(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	header, entries, _ := strings.Cut(s.postBody(`{"baton":null,"batch":`+conditionalBatch+`}`, true).Body.String(), "\n")
	require.Equal(t, `{"type":"step_begin","step":0,"cols":[]}
{"type":"step_end","affected_row_count":0,"last_insert_rowid":null,"replication_index":"1"}
{"type":"step_error","step":1,"error":{"message":"no such column: absent","code":"SQLITE_ERROR"}}
{"type":"step_begin","step":3,"cols":[{"name":"a","decltype":null}]}
{"type":"row","row":[{"type":"null"}]}
{"type":"step_end","affected_row_count":0,"last_insert_rowid":null,"replication_index":"1"}
`, entries)
	var response pipelineResponse
	require.NoError(t, json.Unmarshal([]byte(header), &response))
	response = s.postPipeline(response.Baton, `{"type":"get_autocommit"}`, buildExecute("COMMIT"), `{"type":"get_autocommit"}`)
	require.False(t, response.Results[0].Response.IsAutocommit)
	require.True(t, response.Results[2].Response.IsAutocommit)
}

func TestStoredSQLServesSequenceAndDescribe(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	response := s.postPipeline("", `{"type":"store_sql","sql_id":0,"sql":"CREATE TABLE a(b TEXT); SELECT absent; DROP TABLE a"}`,
		`{"type":"store_sql","sql_id":1,"sql":"SELECT b FROM a WHERE ? = :c"}`, `{"type":"store_sql","sql_id":1,"sql":""}`,
		`{"type":"store_sql","sql_id":2,"sql":"`+strings.Repeat(" ", maxStoredSQLBytes)+`"}`,
		`{"type":"store_sql","sql_id":2,"sql":"`+strings.Repeat(" ", maxStoredSQLBytes+1)+`"}`)
	response.requireCodes(t, "", "", codeProtocolError, codeSQLStoreFull, codeSQLTooLarge)
	response = s.postPipeline(response.Baton, `{"type":"sequence","sql_id":0}`, `{"type":"describe","sql_id":1}`,
		`{"type":"close_sql","sql_id":1}`, `{"type":"execute","stmt":{"sql_id":1}}`, closeRequest, buildExecute("SELECT 1"))
	response.requireCodes(t, "SQLITE_ERROR", "", "", codeSQLNotFound, "", codeProtocolError)
	require.JSONEq(t, `{"params":[{"name":null},{"name":":c"}],"cols":[{"name":"b","decltype":"TEXT"}],"is_explain":false,"is_readonly":true}`,
		response.getResult(1))
}

func TestNothingIsSentUnlessConfirmed(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	s.SetHooks(enginetest.Hooks{Confirm: func(chain.Txid, bool) error { return failure.Errorf(failure.Unavailable, "no quorum") }})
	for request, expected := range map[string]failure.Code{
		buildExecute("SELECT * FROM items"):                   failure.Unavailable,
		buildExecute("SELECT * FROM absent"):                  failure.Unavailable,
		buildExecute("BEGIN"):                                 failure.Unavailable,
		`{"type":"describe","sql":"SELECT * FROM items"}`:     failure.Unavailable,
		buildExecute("INSERT INTO items VALUES (1, 'first')"): failure.OutcomeUnknown,
	} {
		require.EqualValues(t, expected, s.postPipeline("", request).Code, request)
	}
	require.Equal(t, http.StatusServiceUnavailable, s.postBody(`{"batch":`+conditionalBatch+`}`, true).Code)
	require.Zero(t, s.Database.SessionCount())
}

func TestRefusalFailsTheWholeRequestOnlyIfNothingCommitted(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		if s.Store.Position().Txid >= 2 {
			return failure.Errorf(failure.BacklogFull, "full")
		}
		return nil
	}})
	insert := buildExecute("INSERT INTO items(value) VALUES (1)")
	s.postPipeline("", insert, insert).requireCodes(t, "", "backlog_full")
	require.Equal(t, pipelineResponse{Status: http.StatusInsufficientStorage, Code: "backlog_full"}, s.postPipeline("", insert))
}

func TestResponseSizeIsBounded(t *testing.T) {
	s := startServer(t, Options{MaxResponseBytes: 2000}, engine.Limits{})
	s.postPipeline("", buildExecute("SELECT value FROM generate_series(1)"),
		buildExecute("INSERT INTO items VALUES (1, zeroblob(3000)) RETURNING value"), buildExecute("SELECT 1"),
	).requireCodes(t, codeResponseTooLarge, codeResponseTooLarge, "")
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

func TestMalformedBodyRunsNothing(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	buildStep := func(condition string) string {
		return `{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT 1"},"condition":` + condition + `}]}}`
	}
	for _, request := range []string{
		`{`, `null`, `{}`, `{"type":"unknown"}`, `{"type":"execute"}`, `{"type":"batch","batch":{}}`, `{"type":"store_sql","sql":""}`,
		`{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"integer","value":"9223372036854775808"}]}}`,
		`{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"text","value":1}]}}`,
		`{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"blob","base64":"*"}]}}`,
		`{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"text","value":"a\ud83d"}]}}`,
		`{"type":"execute","stmt":{"sql":"SELECT '\uDE00'"}}`,
		buildStep(`{"type":"ok","step":0}`), buildStep(`{"type":"not"}`), buildStep(`{"type":"and"}`),
		`{"type":"batch","batch":{"steps":[{"stmt":{"sql":"SELECT 1"}},{"stmt":{"sql":"SELECT 1"},"condition":{"type":"ok"}}]}}`,
		buildStep(strings.Repeat(`{"type":"not","cond":`, 100) + `{"type":"is_autocommit"}` + strings.Repeat("}", 100)),
	} {
		response := s.postPipeline("", buildExecute("DROP TABLE items"), request)
		require.Equal(t, pipelineResponse{Status: http.StatusBadRequest, Code: codeProtocolError}, response, request)
	}
	require.EqualValues(t, 1, s.Store.Position().Txid)
	require.JSONEq(t, `{"code":"PROTOCOL_ERROR","message":"the request body is empty","error":"the request body is empty"}`,
		s.postBody("", false).Body.String())
}

// FuzzDecodeBody checks that every accepted condition can be evaluated.
func FuzzDecodeBody(f *testing.F) {
	f.Add([]byte(`{"batch":`+conditionalBatch+`}`), true)
	f.Add([]byte(readBenchmarkBody), false)
	f.Add([]byte(writeBenchmarkBody), false)
	f.Fuzz(func(t *testing.T, data []byte, isCursor bool) {
		body, err := decodeBody(data, Format{IsCursor: isCursor}, new(resource.Allowance), new(timeslice.Task))
		if err != nil {
			require.Equal(t, codeProtocolError, getErrorCode(err))
		}
		for _, request := range append(body.requests, streamRequest{steps: body.steps}) {
			for index, step := range request.steps {
				if step.condition != nil {
					require.NotPanics(t, func() { step.condition.evaluate(make([]stepOutcome, index), &engine.Session{}) })
				}
			}
		}
	})
}
