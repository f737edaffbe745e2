//go:build linux

package overload_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
)

// holdConnections keeps count connections to the node open for loadDuration. Each sends one of prefixes and
// nothing else, and is opened again a second after the node closes it.
func (f *fixture) holdConnections(count int, prefixes ...[]byte) {
	ctx, cancel := context.WithTimeout(f.t.Context(), loadDuration)
	defer cancel()
	var connectedCount, closedCount, sentBytes atomic.Int64
	f.runConcurrently(count, count, func(index int) {
		for delay := time.Duration(index) * time.Millisecond / 2; contextutil.Sleep(ctx, delay); delay = time.Second {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(f.node.URL, "http://"))
			if err != nil {
				continue
			}
			stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
			connectedCount.Add(1)
			count, err := connection.Write(prefixes[index%len(prefixes)])
			sentBytes.Add(int64(count))
			for buffer := make([]byte, 512); err == nil; {
				_, err = connection.Read(buffer)
			}
			if stopClosing() {
				closedCount.Add(1)
				connection.Close()
			}
		}
	})
	f.checkAtLeast("connections opened", float64(connectedCount.Load()), float64(count))
	f.logFigure("connections closed by the node: %d; %.1f MB sent", closedCount.Load(), float64(sentBytes.Load())/1e6)
}

// formatRequestHeader returns the header of a pipeline request. framing is a Content-Length or Transfer-Encoding line.
func (o offender) formatRequestHeader(framing string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n%s\r\n\r\n",
		o.getSQLPath("pipeline"), o.token, framing)
}

// TestIdleConnections opens more connections than the node has descriptors.
func TestIdleConnections(t *testing.T) {
	const descriptorLimit, connectionCount = 4096, 5000
	body := string(encodePipeline("SELECT 1"))
	lengthHeader := fmt.Sprintf("Content-Length: %d", len(body))
	for _, scenario := range []struct {
		name      string
		getPrefix func(offender) string
	}{
		{"silent", func(offender) string { return "" }},
		{"keep_alive", func(tenant offender) string { return tenant.formatRequestHeader(lengthHeader) + body }},
		{"partial_header", func(tenant offender) string { return tenant.formatRequestHeader(lengthHeader)[:60] }},
		{"partial_body", func(tenant offender) string { return tenant.formatRequestHeader(lengthHeader) + body[:10] }},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{descriptorLimit: descriptorLimit})
			tenant := f.importOffenders(1, 1e6, adminapi.AccessReadOnly)[0]
			f.measureNeighbors(func() {
				f.holdConnections(connectionCount, []byte(scenario.getPrefix(tenant)))
			})
			f.checkStatement(tenant, time.Second, "SELECT 1")
		})
	}
}

// TestStalledUploads sends the first 68 KB of request bodies.
func TestStalledUploads(t *testing.T) {
	prefix := `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1 -- ` + strings.Repeat("x", 68_000)
	for _, scenario := range []struct {
		name, framing, body          string
		tenantCount, connectionCount int
	}{
		{"chunked", "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n", len(prefix), prefix), 2, 16},
		{"declared_length", "Content-Length: 33000000", prefix, 2, 16},
		{"many_tenants", "Content-Length: 33000000", prefix + strings.Repeat("x", 8e6), 16, 512},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			var prefixes [][]byte
			for _, tenant := range f.importOffenders(scenario.tenantCount, 1e6, adminapi.AccessReadOnly) {
				prefixes = append(prefixes, []byte(tenant.formatRequestHeader(scenario.framing)+scenario.body))
			}
			f.measureNeighbors(func() {
				f.holdConnections(scenario.connectionCount, prefixes...)
			})
		})
	}
}

// TestUnclosedStreams abandons streams that hold a SQLite connection, with a read-only token of a measured tenant.
func TestUnclosedStreams(t *testing.T) {
	const clientCount, streamInterval = 128, 5 * time.Second
	for _, scenario := range []struct {
		name       string
		statements []string
	}{
		{"pragma", []string{"PRAGMA cache_size = 100"}},
		{"read_transaction", []string{"BEGIN", "SELECT count(*) FROM items"}},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			var requests []string
			for _, sql := range scenario.statements {
				requests = append(requests, fmt.Sprintf(`{"type":"execute","stmt":%s}`, encodeStatement(sql)))
			}
			body := fmt.Appendf(nil, `{"requests":[%s]}`, strings.Join(requests, ","))
			f.measureNeighbors(func() {
				tenant := f.newOffender(pooledNeighbor, adminapi.AccessReadOnly)
				tally := f.runClients(clientCount, loadDuration, func(ctx context.Context, _ int) outcome {
					result := tenant.sendRequest(ctx, http.MethodPost, tenant.getSQLPath("pipeline"), body, 0)
					if result.code == outcomeSuccess {
						contextutil.Sleep(ctx, streamInterval)
					}
					return result
				})
				f.checkOutcomes(tally)
				f.checkAtLeast("streams opened", tally.countOutcomes(outcomeSuccess), clientCount/2)
			})
		})
	}
}
