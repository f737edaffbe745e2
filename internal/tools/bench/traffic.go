package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// The prices are in dollars: those of S3 Standard, and $30 for a core-month.
const (
	secondsPerMonth   = 30 * 24 * 3600
	pricePerPut       = 5.00 / 1e6
	pricePerGet       = 0.40 / 1e6
	pricePerByteMonth = 0.023 / 1e9
	pricePerCPUSecond = 30.0 / secondsPerMonth
)

// storeTraffic is the emulator's statistics at the two ends of an interval.
type storeTraffic struct{ before, after emulator.Stats }

// measureTraffic returns the traffic of the store while work runs.
func (t *trial) measureTraffic(ctx context.Context, work func() error) (traffic storeTraffic, err error) {
	if traffic.before, err = t.system.ReadStoreStats(ctx); err != nil {
		return traffic, err
	}
	if err := work(); err != nil {
		return traffic, err
	}
	traffic.after, err = t.system.ReadStoreStats(ctx)
	return traffic, err
}

func (s storeTraffic) countRequests(methods ...string) (count float64) {
	for _, method := range methods {
		count += float64(s.after.Requests[method] - s.before.Requests[method])
	}
	return count
}

func (s storeTraffic) countUploadedBytes() float64 {
	return float64(s.after.BytesReceived - s.before.BytesReceived)
}

// computeRequestCost returns dollars. A LIST costs as much as a PUT, and a DELETE is free.
func (s storeTraffic) computeRequestCost() float64 {
	return pricePerPut*s.countRequests(objectstore.MethodPut, objectstore.MethodList) +
		pricePerGet*s.countRequests(objectstore.MethodGet, objectstore.MethodHead)
}

func (m *Metrics) addRequestRates(traffic storeTraffic, duration time.Duration) {
	m.add("write_requests_per_s", traffic.countRequests(objectstore.MethodPut, objectstore.MethodDelete)/duration.Seconds())
	m.add("read_requests_per_s", traffic.countRequests(objectstore.MethodGet, objectstore.MethodHead)/duration.Seconds())
	m.add("list_requests_per_s", traffic.countRequests(objectstore.MethodList)/duration.Seconds())
}

// addUploads adds the uploaded bytes divided by divisor, in total and by kind of object.
func (m *Metrics) addUploads(traffic storeTraffic, unit string, divisor float64) {
	m.add("uploaded_"+unit, traffic.countUploadedBytes()/divisor)
	for _, kind := range slices.Sorted(maps.Keys(traffic.after.Kinds)) {
		if byteCount := traffic.after.Kinds[kind].BytesReceived - traffic.before.Kinds[kind].BytesReceived; kind != "other" && byteCount > 0 {
			m.add("uploaded_"+kind+"_"+unit, float64(byteCount)/divisor)
		}
	}
}
