package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

// statusRecorder is an http.ResponseWriter that allocates nothing.
type statusRecorder struct {
	header     http.Header
	statusCode int
}

func (r *statusRecorder) Header() http.Header            { return r.header }
func (r *statusRecorder) WriteHeader(statusCode int)     { r.statusCode = statusCode }
func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }
func (*statusRecorder) SetReadDeadline(time.Time) error  { return nil }
func (*statusRecorder) SetWriteDeadline(time.Time) error { return nil }

// BenchmarkRequest measures both nodes of a request, without the client and the entry node's HTTP server.
func BenchmarkRequest(b *testing.B) {
	const body = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}},{"type":"close"}]}`
	nodes := apitest.StartCluster(b, 3).Nodes
	nodes[0].CreateTenant("shop")
	token := nodes[0].CreateToken("shop", adminapi.AccessReadWrite).Token
	nodes[2].Handler.Gateway.Resources.Memory.SetCapacity(0)
	for index, name := range []string{"direct", "forwarded", "refused"} {
		expected := []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests}[index]
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(32)
			b.RunParallel(func(pb *testing.PB) {
				reader, recorder := strings.NewReader(body), &statusRecorder{header: http.Header{}}
				request := httptest.NewRequest(http.MethodPost, "/db/shop/v3/pipeline", reader)
				request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
				for pb.Next() {
					reader.Reset(body)
					clear(recorder.header)
					if nodes[index].ServeHTTP(recorder, request); recorder.statusCode != expected {
						b.Errorf("the status is %d, expected %d", recorder.statusCode, expected)
						return
					}
				}
			})
		})
	}
}
