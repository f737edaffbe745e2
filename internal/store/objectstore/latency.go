package objectstore

import (
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// readHedgeAfter is above S3's 99th percentile GET latency.
	readHedgeAfter = 150 * time.Millisecond
	// These multiples of the mean latency replace shorter delays, so that duplicates do not multiply the load on
	// a store that is slow for every request. The first keeps the default delay of a pack's hedge on S3.
	hedgeLatencyFactor = 1.5
	stallLatencyFactor = 3
	// maxLatencySample keeps the delay of a stalled attempt's replacement below the progress timeout.
	maxLatencySample = 4 * time.Second
	// latencySmoothing is the inverse weight of one request in that mean.
	latencySmoothing = 8

	// maxRangeReadCount bounds a client's concurrent range reads. A failover makes about a thousand for each tenant.
	maxRangeReadCount         = 128
	minEndpointRangeReadCount = 4
)

func newRangeReadLimit(endpointCount int) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(minEndpointRangeReadCount, maxRangeReadCount/max(1, endpointCount))))
}

// recordLatency adds a small request that succeeded to the mean of its class.
func (e *endpoint) recordLatency(class requestClass, latency time.Duration) {
	e.retryBudget.recordLatency(latency)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.classes[class].meanLatency = updateMeanLatency(e.classes[class].meanLatency, latency)
}

// updateMeanLatency falls quickly after a slow period, because the backoff leaves few samples.
func updateMeanLatency(mean, sample time.Duration) time.Duration {
	if mean > urgentStallAfter && sample < mean/2 {
		return (mean + sample) / 2
	}
	return mean + (min(sample, maxLatencySample)-mean)/latencySmoothing
}

func (e *endpoint) getMeanLatency(class requestClass) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.classes[class].meanLatency
}

func (e *endpoint) newReadOptions(method, key string) callOptions {
	hedgeAfter := max(readHedgeAfter, stallLatencyFactor*e.getMeanLatency(classRead))
	return callOptions{method: method, key: key, class: classRead, hedgeAfter: hedgeAfter, stallAfter: urgentStallAfter}
}

// adaptToLatency returns options with delays that an attempt of usual duration does not reach.
func (o callOptions) adaptToLatency(meanLatency time.Duration) callOptions {
	if o.hedgeAfter > 0 {
		o.hedgeAfter = max(o.hedgeAfter, time.Duration(hedgeLatencyFactor*float64(meanLatency)))
	}
	o.stallAfter = max(o.stallAfter, stallLatencyFactor*meanLatency)
	return o
}
