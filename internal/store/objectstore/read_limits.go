package objectstore

import (
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// readHedgeAfter is above S3's 99th percentile GET latency.
	readHedgeAfter = 150 * time.Millisecond
	// hedgeLatencyFactor times the mean latency replaces readHedgeAfter if it is longer, so that
	// hedges do not multiply the load on a store that is slow for every request.
	hedgeLatencyFactor = 3
	// latencySmoothing is the inverse weight of one read in that mean.
	latencySmoothing = 8

	// maxRangeReadCount bounds a client's concurrent range reads. A failover makes about a thousand for each tenant.
	maxRangeReadCount         = 128
	minEndpointRangeReadCount = 4
)

func newRangeReadLimit(endpointCount int) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(minEndpointRangeReadCount, maxRangeReadCount/max(1, endpointCount))))
}

func (e *endpoint) recordReadLatency(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.meanReadLatency += (min(latency, bulkStallAfter) - e.meanReadLatency) / latencySmoothing
}

func (e *endpoint) newReadOptions(method, key string) callOptions {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hedgeAfter := max(readHedgeAfter, hedgeLatencyFactor*e.meanReadLatency)
	return callOptions{method: method, key: key, class: classRead, hedgeAfter: hedgeAfter, stallAfter: max(urgentStallAfter, hedgeAfter)}
}
