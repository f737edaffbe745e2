package metrics

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const maxConcurrentScrapes = 8

// Exporter serves /metrics and counts the requests of clients.
type Exporter struct {
	http.Handler
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// NewExporter returns an Exporter that calls getSnapshot once per scrape.
func NewExporter(getSnapshot func() Snapshot) *Exporter {
	registry := prometheus.NewRegistry()
	exporter := &Exporter{
		Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "bilberry_http_requests_total", Help: "Requests from clients, by route and status code.",
		}, []string{"route", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "bilberry_http_request_duration_seconds", Help: "Duration of requests from clients, by route.",
			Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.25, 1, 5, 30, 300},
		}, []string{"route"}),
	}
	registry.MustRegister(exporter.requests, exporter.durations, snapshotCollector(getSnapshot),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return exporter
}

// ObserveRequest counts one request. route must come from a fixed set.
func (e *Exporter) ObserveRequest(route string, statusCode int, duration time.Duration) {
	e.requests.WithLabelValues(route, strconv.Itoa(statusCode)).Inc()
	e.durations.WithLabelValues(route).Observe(duration.Seconds())
}
