package objectstore

// The request methods by which stores count and select requests.
const (
	MethodPut    = "PUT"
	MethodGet    = "GET"
	MethodHead   = "HEAD"
	MethodList   = "LIST"
	MethodDelete = "DELETE"
)

// Stats holds a store client's cumulative counters.
type Stats struct {
	// Requests counts the requests sent by method, retries and hedges included.
	Requests map[string]int64
	// Errors counts by method the requests that failed, except by an absent key or a condition.
	Errors        map[string]int64
	Retries       int64
	Hedges        int64
	ReadBacks     int64
	BytesSent     int64
	BytesReceived int64
}
