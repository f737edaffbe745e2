package hrana

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	insertItem = "INSERT INTO items(value) VALUES (1)"
	// selectLarge exceeds the share of a server from startLimitedServer, which is 4 MiB.
	selectLarge = "SELECT zeroblob(5000000)"
)

func startLimitedServer(t *testing.T) (*testServer, *resource.Pool) {
	memory := resource.NewPool(resource.Memory, 8<<20)
	return startServer(t, Options{Memory: memory}, engine.Limits{}), memory
}

func buildUnconditionalBatch(statements ...string) string {
	var steps []string
	for _, sql := range statements {
		steps = append(steps, fmt.Sprintf(`{"stmt":{"sql":%q}}`, sql))
	}
	return `{"type":"batch","batch":{"steps":[` + strings.Join(steps, ",") + `]}}`
}

func getStepCodes(t *testing.T, response pipelineResponse) (codes []string) {
	var result struct {
		StepErrors []struct{ Code string } `json:"step_errors"`
	}
	require.NoError(t, json.Unmarshal([]byte(response.getResult(0)), &result))
	for _, stepError := range result.StepErrors {
		codes = append(codes, stepError.Code)
	}
	return codes
}

// observingWriter calls onWrite before each write.
type observingWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w observingWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseWriter.Write(data)
}

func TestUnreadResponseHoldsItsShare(t *testing.T) {
	s, memory := startLimitedServer(t)
	request := buildExecute("SELECT zeroblob(2000000)")
	target, writeCount := s.target, 0
	target.Memory = new(memory.NewAllowance(target.Owner, math.MaxInt64))
	target.Decoding = new(timeslice.Task)
	writer := observingWriter{httptest.NewRecorder(), func() {
		writeCount++
		require.Equal(t, http.StatusTooManyRequests, s.postPipeline("", request, closeRequest).Status)
	}}
	require.NoError(t, s.server.ServeBody(t.Context(), writer, []byte(`{"requests":[`+request+","+closeRequest+"]}"), Format{}, target))
	require.Positive(t, writeCount)
	target.Memory.Release()
	s.postPipeline("", request, closeRequest).requireCodes(t, "", "")
	require.Zero(t, memory.GetUsage().Reserved)
}

func TestRefusedMemoryNeverInvitesARetryOfACommit(t *testing.T) {
	s, _ := startLimitedServer(t)
	for _, statements := range [][]string{
		{selectLarge, insertItem},
		{"BEGIN", insertItem, selectLarge, "COMMIT"},
		{insertItem + " RETURNING zeroblob(5000000)"},
		{"SELECT replace(hex(zeroblob(400000)), '0', char(1))"}, // Escapes make it six times as long.
	} {
		require.Equal(t, "rate_limited", s.postPipeline("", buildUnconditionalBatch(statements...), closeRequest).Code)
	}
	response := s.postPipeline(s.postPipeline("", buildExecute("BEGIN")).Baton,
		buildUnconditionalBatch(insertItem, selectLarge, "COMMIT", "ROLLBACK"), closeRequest)
	require.Equal(t, []string{"", "rate_limited", "rate_limited", ""}, getStepCodes(t, response))
	require.EqualValues(t, 1, s.Store.Position().Txid)

	s.postPipeline("", buildExecute(insertItem), buildExecute(selectLarge), buildExecute(insertItem), closeRequest).
		requireCodes(t, "", "outcome_unknown", "outcome_unknown", "")
	response = s.postPipeline("", buildUnconditionalBatch(insertItem, selectLarge, insertItem), closeRequest)
	require.Equal(t, []string{"", "outcome_unknown", "outcome_unknown"}, getStepCodes(t, response))
	require.EqualValues(t, 3, s.Store.Position().Txid)
}

func TestRepeatedBatchDoesNotJoinTheTransactionWhoseCommitWasRefused(t *testing.T) {
	s, _ := startLimitedServer(t)
	response := s.postPipeline(s.postPipeline("", buildExecute("SELECT 1")).Baton,
		buildUnconditionalBatch("BEGIN", insertItem, selectLarge, "COMMIT"))
	require.Equal(t, []string{"", "", "rate_limited", "rate_limited"}, getStepCodes(t, response))
	response = s.postPipeline(response.Baton, buildUnconditionalBatch("BEGIN", insertItem, "SELECT 1", "COMMIT"))
	require.EqualValues(t, 1, s.Store.Position().Txid)
	require.Equal(t, slices.Repeat([]string{codeAborted}, 4), getStepCodes(t, response))
}

func TestDecodedFormIsChargedBeforeAnythingRuns(t *testing.T) {
	s, _ := startLimitedServer(t)
	repeat := func(element string) string { return strings.Repeat(element+",", 20_000) + element }
	for _, request := range []string{
		repeat(closeRequest),
		`{"type":"batch","batch":{"steps":[` + repeat(`{"stmt":{}}`) + `]}}`,
		`{"type":"execute","stmt":{"sql":"SELECT ?","args":[` + repeat(`{"type":"null"}`) + `]}}`,
		`{"type":"batch","batch":{"steps":[{"stmt":{},"condition":{"type":"or","conds":[` + repeat(`{"type":"is_autocommit"}`) + `]}}]}}`,
	} {
		require.Equal(t, "rate_limited", s.postPipeline("", buildExecute(insertItem), request).Code)
	}
	require.EqualValues(t, 1, s.Store.Position().Txid)
}

func TestStepCountIsBounded(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	batch := `{"type":"batch","batch":{"steps":[` + strings.Repeat(`{"stmt":{}},`, maxElementCount/2) + `{"stmt":{}}]}}`
	require.Equal(t, "too_large", s.postPipeline("", batch, batch).Code)
}

func TestErrorsCountTowardsTheResponseLimit(t *testing.T) {
	s := startServer(t, Options{MaxResponseBytes: 10_000}, engine.Limits{})
	for _, sql := range []string{"SELECT " + strings.Repeat("x", 1000), "ROLLBACK " + strings.Repeat("x", 1000)} {
		codes := getStepCodes(t, s.postPipeline("", buildUnconditionalBatch(slices.Repeat([]string{sql}, 100)...), closeRequest))
		require.Equal(t, slices.Repeat([]string{codeResponseTooLarge}, 88), codes[12:])
	}
}

func TestIdleStreamHoldsItsStoredSQL(t *testing.T) {
	s, memory := startLimitedServer(t)
	baton := s.postPipeline("", `{"type":"store_sql","sql_id":1,"sql":"`+strings.Repeat(" ", 500_000)+`"}`).Baton
	require.InDelta(t, 505_000, memory.GetUsage().Reserved, 5000)
	s.postPipeline(baton, closeRequest).requireCodes(t, "")
	require.Zero(t, memory.GetUsage().Reserved)
}

func TestValuesAreEncodedInPiecesWithoutChange(t *testing.T) {
	random, fragments := rand.New(rand.NewPCG(1, 2)), []string{"a", `"`, "\x01", "é", "€", "😀", "\xf0\x9f", "\x80"}
	for range 200 {
		var text []byte
		for length := random.IntN(3 * chunkBytes); len(text) < length; {
			text = append(text, fragments[random.IntN(len(fragments))]...)
		}
		e := newEncoder(math.MaxInt32, false, new(resource.Allowance), 0)
		require.NoError(t, writeText(jsonEncoder{e}, text))
		require.NoError(t, jsonEncoder{e}.writeBlob(text))
		expected := base64.RawStdEncoding.AppendEncode(appendQuoted(nil, text), text)
		end := random.IntN(len(expected) + 1)
		start := random.IntN(end + 1)
		e.replaceRange(start, end, []byte("new"))
		expected = slices.Replace(expected, start, end, []byte("new")...)
		expected = expected[:len(expected)-random.IntN(len(expected))/2]
		e.truncate(len(expected))
		var actual strings.Builder
		require.NoError(t, e.writeTo(&actual))
		require.Equal(t, string(expected), actual.String())
		require.Equal(t, expected[len(expected)-1], e.getLastByte())
	}
}
