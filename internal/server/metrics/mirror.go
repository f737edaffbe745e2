package metrics

import (
	"encoding/json"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// NewMirrorHandler serves /metrics and the status of a `store mirror` process. It calls getStatus once per request.
func NewMirrorHandler(getStatus func() adminapi.MirrorStatus) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		collectMirrorMetrics(getStatus(), output)
	}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET "+adminapi.MirrorStatusPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getStatus()) // Only the connection can fail.
	})
	return routes
}

func collectMirrorMetrics(status adminapi.MirrorStatus, output chan<- prometheus.Metric) {
	addMetric := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		description := prometheus.NewDesc("bilberry_mirror_"+name, help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	addMetric(gauge, "lag_seconds", "Age of the oldest published commit or manifest change that the mirror may lack.",
		status.LagSeconds, nil)
	for state, count := range map[string]int{
		"waiting": status.WaitingCount, "failed": status.FailedCount, "source_behind": status.SourceBehindCount,
	} {
		addMetric(gauge, "outdated_tenants", "Tenants whose last attempt ended in the state.",
			float64(count), prometheus.Labels{"state": state})
	}
	addMetric(gauge, "branches", "Former manifests that are kept because the source has lost their points.",
		float64(status.BranchCount), nil)
	addMetric(gauge, "damaged_objects", "Objects of which the last scrub found no intact copy in either store.",
		float64(status.DamagedObjectCount), nil)
	addMetric(gauge, "scrub_delay_seconds", "Time for which the most overdue scrub has been due.",
		status.ScrubDelaySeconds, nil)
	addMetric(counter, "copied_bytes_total", "Bytes of the objects that this process has uploaded.",
		float64(status.CopiedBytes), nil)
	addMetric(counter, "repaired_objects_total", "Damaged objects of the mirror that this process has replaced.",
		float64(status.RepairedObjectCount), nil)
}
