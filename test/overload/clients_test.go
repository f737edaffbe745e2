//go:build linux

package overload_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

const (
	// maxRefusalSeconds bounds the p99 of the time from a request to its refusal.
	maxRefusalSeconds = 5
	retryDelay        = 100 * time.Millisecond
	readChunkBytes    = 64 << 10

	outcomeSuccess = "success"
	// outcomeCanceled is that of a request that was in progress when the load ended.
	outcomeCanceled        = "canceled"
	outcomeConnectionError = "connection_error"
)

// outcome is the result of one request. code is an error code of the service or one of the outcome constants.
type outcome struct {
	code, message string
	byteCount     int64
}

func convertError(err error) outcome {
	if err == nil {
		return outcome{code: outcomeSuccess}
	}
	return outcome{code: string(failure.CodeOf(err)), message: err.Error()}
}

type outcomeGroup struct {
	durations           []measure.Number
	message             string
	byteCount, maxBytes int64
}

// outcomeTally groups outcomes by code. It is safe for concurrent use.
type outcomeTally struct {
	mutex  sync.Mutex
	groups map[string]outcomeGroup
}

func newOutcomeTally() *outcomeTally { return &outcomeTally{groups: map[string]outcomeGroup{}} }

func (t *outcomeTally) recordRequest(send func() outcome) outcome {
	startTime := time.Now()
	result := send()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[result.code]
	t.groups[result.code] = outcomeGroup{
		durations: append(group.durations, measure.Number(time.Since(startTime).Seconds())),
		message:   cmp.Or(group.message, result.message),
		byteCount: group.byteCount + result.byteCount, maxBytes: max(group.maxBytes, result.byteCount),
	}
	return result
}

// countOutcomes returns the number of outcomes with one of codes, or of all if there are no codes.
func (t *outcomeTally) countOutcomes(codes ...string) (count float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for code, group := range t.groups {
		if len(codes) == 0 || slices.Contains(codes, code) {
			count += float64(len(group.durations))
		}
	}
	return count
}

// checkOutcomes accepts successes, prompt refusals, and statements that ended with one of statementCodes.
func (f *fixture) checkOutcomes(tally *outcomeTally, statementCodes ...string) {
	for _, code := range slices.Sorted(maps.Keys(tally.groups)) {
		group := tally.groups[code]
		seconds := measure.ComputePercentile(group.durations, 99)
		isRefusal := measure.IsRefusal(code) || code == string(failure.TooLarge) || code == "quota_exceeded"
		isExpected := code == outcomeSuccess || code == outcomeCanceled || slices.Contains(statementCodes, code) ||
			isRefusal && group.message != "" && seconds < maxRefusalSeconds
		f.checkFigure(isExpected, "offender %s: %d requests, p99 %.2f s, %.0f MB received %.200s",
			code, len(group.durations), seconds, float64(group.byteCount)/1e6, group.message)
	}
}

// runClients repeats send in clientCount closed loops for duration.
func (f *fixture) runClients(clientCount int, duration time.Duration, send func(context.Context, int) outcome) *outcomeTally {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	tally := newOutcomeTally()
	f.runConcurrently(clientCount, clientCount, func(index int) {
		for ctx.Err() == nil {
			result := tally.recordRequest(func() outcome {
				result := send(ctx, index)
				if ctx.Err() != nil {
					return outcome{code: outcomeCanceled, byteCount: result.byteCount}
				}
				return result
			})
			if result.code != outcomeSuccess {
				contextutil.Sleep(ctx, retryDelay)
			}
		}
	})
	f.checkAtLeast("offender requests", tally.countOutcomes(), float64(clientCount))
	return tally
}

// offender is a tenant whose clients cause the overload.
type offender struct {
	name, token, nodeURL string
	transport            *http.Transport
	// queryTimeout is the header Bilberry-Query-Timeout, unless it is empty.
	queryTimeout string
}

func (f *fixture) newOffender(tenant string, access adminapi.Access) offender {
	transport := &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}
	f.t.Cleanup(transport.CloseIdleConnections)
	return offender{name: tenant, token: f.createToken(tenant, access), nodeURL: f.node.URL, transport: transport}
}

func (f *fixture) importOffenders(count int, sizeBytes int64, access adminapi.Access) (offenders []offender) {
	for _, tenant := range f.importTenants("offender", count, sizeBytes, 0) {
		offenders = append(offenders, f.newOffender(tenant.Name, access))
	}
	return offenders
}

func (o offender) getSQLPath(route string) string { return "/db/" + o.name + "/v3/" + route }

// sendRequest reads the response at bytesPerSecond, or at full speed if that is zero.
func (o offender) sendRequest(ctx context.Context, method, path string, body []byte, bytesPerSecond float64) outcome {
	request, err := http.NewRequestWithContext(ctx, method, o.nodeURL+path, bytes.NewReader(body))
	if err != nil {
		return convertError(err)
	}
	request.Header.Set("Authorization", "Bearer "+o.token)
	request.Header.Set("Content-Type", "application/json")
	if o.queryTimeout != "" {
		request.Header.Set("Bilberry-Query-Timeout", o.queryTimeout)
	}
	response, err := o.transport.RoundTrip(request)
	if err != nil {
		return outcome{code: outcomeConnectionError, message: err.Error()}
	}
	defer response.Body.Close()
	result := readResponse(ctx, response.Body, bytesPerSecond)
	if response.StatusCode >= http.StatusBadRequest && result.code == outcomeSuccess {
		result.code = response.Status
	}
	return result
}

var (
	codePattern    = regexp.MustCompile(`"code": ?"([^"]+)"`)
	messagePattern = regexp.MustCompile(`"message": ?"((?:[^"\\]|\\.)*)"`)
)

// readResponse finds the first error in body without holding all of it in memory.
func readResponse(ctx context.Context, body io.Reader, bytesPerSecond float64) outcome {
	const overlapBytes = 1024
	result, startTime := outcome{code: outcomeSuccess}, time.Now()
	var window bytes.Buffer
	for {
		window.Next(max(0, window.Len()-overlapBytes))
		count, err := io.CopyN(&window, body, readChunkBytes)
		result.byteCount += count
		if result.code == outcomeSuccess && bytes.Contains(window.Bytes(), []byte(`"code"`)) {
			code, message := codePattern.FindSubmatch(window.Bytes()), messagePattern.FindSubmatch(window.Bytes())
			if code != nil && message != nil {
				result.code, result.message = string(code[1]), string(message[1])
			}
		}
		if errors.Is(err, io.EOF) {
			return result
		}
		if err != nil {
			return outcome{outcomeConnectionError, err.Error(), result.byteCount}
		}
		if bytesPerSecond > 0 {
			contextutil.Sleep(ctx, time.Duration(float64(result.byteCount)/bytesPerSecond*float64(time.Second))-time.Since(startTime))
		}
	}
}

func (o offender) executeSQL(ctx context.Context, sql string) outcome {
	return o.sendRequest(ctx, http.MethodPost, o.getSQLPath("pipeline"), encodePipeline(sql), 0)
}

// checkStatement runs sql, which must succeed within timeout.
func (f *fixture) checkStatement(tenant offender, timeout time.Duration, sql string) {
	f.checkCall(sql, timeout, func(ctx context.Context) error {
		if result := tenant.executeSQL(ctx, sql); result.code != outcomeSuccess {
			return fmt.Errorf("%s: %s", result.code, result.message)
		}
		return nil
	})
}

func encodeStatement(sql string) []byte {
	body, _ := json.Marshal(map[string]string{"sql": sql}) // A map of strings always encodes.
	return body
}

func encodePipeline(sql string) []byte {
	return fmt.Appendf(nil, `{"requests":[{"type":"execute","stmt":%s},{"type":"close"}]}`, encodeStatement(sql))
}

func encodeCursor(sql string) []byte {
	return fmt.Appendf(nil, `{"batch":{"steps":[{"stmt":%s}]}}`, encodeStatement(sql))
}

// generateSeries returns a WITH clause that defines series(value), from 1 to count.
func generateSeries(count int64) string {
	return fmt.Sprintf("WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series WHERE value < %d) ", count)
}
