//go:build linux

package overload_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// TestSlowReaders has 400 clients read large responses at 1 MB/s.
func TestSlowReaders(t *testing.T) {
	const clientCount, bytesPerSecond, duration = 400, 1e6, 45 * time.Second
	const largeQuery = "SELECT body FROM items LIMIT 72000"
	for _, scenario := range []struct {
		name, route   string
		body          []byte
		tenantCount   int
		isForwarded   bool
		responseBytes float64
	}{
		{name: "pipeline", route: "pipeline", body: encodePipeline(largeQuery), tenantCount: 1, responseBytes: 30e6},
		{name: "cursor", route: "cursor", body: encodeCursor("SELECT body FROM items LIMIT 65000"), tenantCount: 1, responseBytes: 28e6},
		{name: "forwarded", route: "pipeline", body: encodePipeline(largeQuery), tenantCount: 1, isForwarded: true, responseBytes: 30e6},
		{name: "one_value", route: "pipeline", body: encodePipeline("SELECT zeroblob(23000000)"), tenantCount: 1, responseBytes: 30e6},
		{
			name: "many_tenants", route: "pipeline", tenantCount: 40, responseBytes: 11e6,
			body: encodePipeline("SELECT body FROM items, (VALUES (1), (2), (3), (4)) LIMIT 28000"),
		},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			offenders := f.importOffenders(scenario.tenantCount, max(4e6, 36e6/int64(scenario.tenantCount)), adminapi.AccessReadOnly)
			if scenario.isForwarded {
				offenders[0].nodeURL = f.Cluster.Nodes[1].URL
			}
			f.measureNeighbors(func() {
				tally := f.runClients(clientCount, duration, func(ctx context.Context, index int) outcome {
					tenant := offenders[index%len(offenders)]
					return tenant.sendRequest(ctx, http.MethodPost, tenant.getSQLPath(scenario.route), scenario.body, bytesPerSecond)
				})
				f.checkOutcomes(tally)
				f.checkAtLeast("largest complete response in MB",
					float64(tally.groups[outcomeSuccess].maxBytes)/1e6, scenario.responseBytes/1e6)
			})
			f.checkStatement(offenders[0], 5*time.Second, "SELECT body FROM items")
		})
	}
}

// TestLargeBatches has eight clients send requests of 33 MB that consist of tiny elements.
func TestLargeBatches(t *testing.T) {
	const clientCount, bodyBytes = 8, 33_000_000
	const batchPrefix, batchSuffix = `{"requests":[{"type":"batch","batch":{"steps":[`, `]}},{"type":"close"}]}`
	for _, scenario := range []struct{ name, route, prefix, element, suffix string }{
		{"select", "pipeline", batchPrefix, `{"stmt":{"sql":"SELECT 1"}}`, batchSuffix},
		// The padding leaves few enough steps for the batch to be executed.
		{"accepted", "pipeline", batchPrefix, `{"stmt":{"sql":"SELECT 1"}}` + strings.Repeat(" ", 110), batchSuffix},
		{"empty_steps", "pipeline", batchPrefix, `{"stmt":{}}`, batchSuffix},
		{"malformed", "pipeline", batchPrefix, `{}`, batchSuffix},
		{"cursor", "cursor", `{"batch":{"steps":[`, `{"stmt":{}}`, `]}}`},
		{"requests", "pipeline", `{"requests":[`, `{"type":"get_autocommit"}`, `,{"type":"close"}]}`},
		{"arguments", "pipeline", batchPrefix + `{"stmt":{"sql":"SELECT ?","args":[`, `{"type":"null"}`, `]}}` + batchSuffix},
		{
			"conditions", "pipeline", batchPrefix + `{"stmt":{"sql":"SELECT 1"},"condition":{"type":"and","conds":[`,
			`{"type":"is_autocommit"}`, `]}}` + batchSuffix,
		},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			offenders := f.importOffenders(2, 1e6, adminapi.AccessReadOnly)
			elements := strings.Repeat(scenario.element+",", bodyBytes/(len(scenario.element)+1))
			body := []byte(scenario.prefix + elements + scenario.element + scenario.suffix)
			f.measureNeighbors(func() {
				tally := f.runClients(clientCount, loadDuration, func(ctx context.Context, index int) outcome {
					tenant := offenders[index%len(offenders)]
					return tenant.sendRequest(ctx, http.MethodPost, tenant.getSQLPath(scenario.route), body, 0)
				})
				f.checkOutcomes(tally, "PROTOCOL_ERROR", "SQL_NO_STATEMENT", "RESPONSE_TOO_LARGE", "ARGS_INVALID")
				f.checkAtLeast("answered requests",
					tally.countOutcomes()-tally.countOutcomes(outcomeCanceled, outcomeConnectionError), clientCount)
			})
			f.checkStatement(offenders[0], time.Second, "SELECT 1")
		})
	}
}
