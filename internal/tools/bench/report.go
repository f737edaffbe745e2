package bench

import (
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

const minAcknowledgedPercent = 99.9

// Report is the outcome of a scenario.
type Report struct {
	Scenario     string            `json:"scenario"`
	Parameters   Parameters        `json:"parameters"`
	StoreProfile string            `json:"store_profile,omitempty"`
	Settings     map[string]string `json:"settings,omitempty"`
	// VoidReason is set if the run failed, by an inexact restore for example. Its figures then do not count.
	VoidReason string    `json:"void_reason,omitempty"`
	Results    []*Result `json:"results"`
}

// Result holds the figures of one system in one variant of a scenario.
type Result struct {
	System    string      `json:"system"`
	Variant   string      `json:"variant"`
	Metrics   Metrics     `json:"metrics"`
	Load      *LoadReport `json:"load,omitempty"`
	Transfers []Transfer  `json:"transfers,omitempty"`
}

// Metric is one figure. Its name ends with its unit.
type Metric struct {
	Name  string         `json:"name"`
	Value measure.Number `json:"value"`
}

// Metrics is a list in the order of display.
type Metrics []Metric

// Find returns the value of the metric with name.
func (m Metrics) Find(name string) (value float64, exists bool) {
	if index := slices.IndexFunc(m, func(metric Metric) bool { return metric.Name == name }); index >= 0 {
		return float64(m[index].Value), true
	}
	return 0, false
}

// add appends a metric unless one with name exists.
func (m *Metrics) add(name string, value float64) {
	if _, exists := m.Find(name); !exists {
		*m = append(*m, Metric{name, measure.Number(value)})
	}
}

// addDistribution adds the p50, p99 and maximum of seconds, unless it is empty.
func (m *Metrics) addDistribution(prefix string, seconds []measure.Number) {
	if len(seconds) > 0 {
		m.add(prefix+"_p50_s", float64(measure.ComputePercentile(seconds, 50)))
		m.add(prefix+"_p99_s", float64(measure.ComputePercentile(seconds, 99)))
		m.add(prefix+"_max_s", float64(slices.Max(seconds)))
	}
}

func (m *Metrics) addHistogram(prefix string, histogram *measure.Histogram) {
	m.add(prefix+"_p50_ms", histogram.GetMilliseconds(50))
	m.add(prefix+"_p99_ms", histogram.GetMilliseconds(99))
	m.add(prefix+"_p99.9_ms", histogram.GetMilliseconds(99.9))
	m.add(prefix+"_max_ms", histogram.GetMilliseconds(100))
}

// Generator is the CPU use of one load generator.
type Generator struct {
	Shard          Shard   `json:"shard"`
	UsedCores      float64 `json:"used_cores"`
	AvailableCores int     `json:"available_cores"`
}

// Operation is one fork or creation of a tenant. ErrorCode is empty if it succeeded.
type Operation struct {
	Kind            string  `json:"kind"`
	StartSeconds    float64 `json:"start_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
	ErrorCode       string  `json:"error_code,omitempty"`
}

// LoadReport is the mergeable record from which the metrics of a period of load derive.
type LoadReport struct {
	// Start is the beginning of the first window.
	Start time.Time `json:"start"`
	*measure.Summary
	Generators        []Generator `json:"generators"`
	Operations        []Operation `json:"operations,omitempty"`
	ExactRestoreCount int64       `json:"exact_restore_count"`
}

func computeAcknowledgedPercent(group measure.Group) float64 {
	if group.OfferedCount == 0 {
		return 100
	}
	return 100 * float64(group.AcknowledgedCount) / float64(group.OfferedCount)
}

// setLoadMetrics puts the metrics that derive from r.Load first, replacing earlier values.
func (r *Result) setLoadMetrics(duration time.Duration) {
	var metrics Metrics
	total := r.Load.ComputeTotal()
	metrics.add("headline_lag_s", float64(r.Load.ComputeHeadlineLag()))
	metrics.add("offered_per_s", float64(total.OfferedCount)/duration.Seconds())
	metrics.add("acknowledged_per_s", float64(total.AcknowledgedCount)/duration.Seconds())
	metrics.add("acknowledged_percent", computeAcknowledgedPercent(total))
	for _, code := range slices.Sorted(maps.Keys(total.ErrorCounts)) {
		metrics.add("error_"+code+"_count", float64(total.ErrorCounts[code]))
	}
	metrics.add("exact_restore_count", float64(r.Load.ExactRestoreCount))
	for _, group := range r.Load.GroupByClass() {
		metrics.addDistribution(string(group.Class)+"_lag", group.MaxLags)
		if group.AcknowledgedCount > 0 {
			metrics.addHistogram(string(group.Class)+"_latency", r.Load.Latencies[group.Class])
		}
	}
	metrics.addOperations(r.Load.Operations)
	metrics.addTransfers(r.Transfers)
	var usedCores, maxUtilization float64
	for _, generator := range r.Load.Generators {
		usedCores += generator.UsedCores
		maxUtilization = max(maxUtilization, generator.UsedCores/float64(generator.AvailableCores))
	}
	metrics.add("generator_cpu_cores", usedCores)
	metrics.add("generator_max_cpu_percent", 100*maxUtilization)
	metrics.addHistogram("generator_delay", r.Load.SchedulingDelays)
	for _, other := range r.Metrics {
		metrics.add(other.Name, float64(other.Value))
	}
	r.Metrics = metrics
}

func (m *Metrics) addOperations(operations []Operation) {
	durations, totalCounts := map[string][]measure.Number{}, map[string]int{}
	for _, operation := range operations {
		totalCounts[operation.Kind]++
		if operation.ErrorCode == "" {
			durations[operation.Kind] = append(durations[operation.Kind], measure.Number(operation.DurationSeconds))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(totalCounts)) {
		m.add(kind+"_count", float64(len(durations[kind])))
		m.add(kind+"_error_count", float64(totalCounts[kind]-len(durations[kind])))
		m.addDistribution(kind, durations[kind])
	}
}
