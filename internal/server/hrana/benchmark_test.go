package hrana

import (
	"bytes"
	"net/http/httptest"
	"testing"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const (
	readBenchmarkBody = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT * FROM items WHERE id = ?",` +
		`"args":[{"type":"integer","value":"7"}],"named_args":[],"want_rows":true}},{"type":"close"}]}`
	writeBenchmarkBody = `{"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}},` +
		`{"condition":{"type":"ok","step":0},"stmt":{"sql":"UPDATE items SET value = value + 1 WHERE id = ?","args":[{"type":"integer","value":"7"}]}},` +
		`{"condition":{"type":"ok","step":1},"stmt":{"sql":"INSERT INTO items(value) VALUES (?)","args":[{"type":"text","value":"{\"kind\":\"deposit\"}"}]}},` +
		`{"condition":{"type":"ok","step":2},"stmt":{"sql":"COMMIT"}},` +
		`{"condition":{"type":"not","cond":{"type":"ok","step":3}},"stmt":{"sql":"ROLLBACK"}}]}},{"type":"close"}]}`
)

// BenchmarkPipeline measures a request from its body to its response, without a socket or a node log.
func BenchmarkPipeline(b *testing.B) {
	for name, body := range map[string]string{"read": readBenchmarkBody, "write": writeBenchmarkBody} {
		b.Run(name, func(b *testing.B) {
			s := startServer(b, Options{}, engine.Limits{})
			s.postPipeline("", buildExecute("INSERT INTO items VALUES (7, 0)"), closeRequest)
			pool := resource.NewPool(resource.Memory, 1<<30)
			s.target.Memory = new(pool.NewAllowance(s.target.Owner, 1<<20))
			s.target.Decoding = new(timeslice.Task)
			recorder := httptest.NewRecorder()
			b.ReportAllocs()
			for b.Loop() {
				s.target.Memory.Release()
				recorder.Body.Reset()
				if err := s.server.ServeBody(b.Context(), recorder, []byte(body), Format{}, s.target); err != nil || bytes.Contains(recorder.Body.Bytes(), []byte("message")) {
					b.Fatal(err, recorder.Body)
				}
			}
		})
	}
}
