package inbound

import (
	"context"
	"sync"
	"time"
)

const (
	// maxSequentialGap allows for a round trip to the client and for its own work.
	maxSequentialGap = 3 * time.Millisecond
	// A request adds 1 to the score, or subtracts scorePenalty. The requests of a connection pool
	// also follow a response by chance, but over a tenth of them do not. See journal/sequential-clients.md.
	sequentialScore = 10
	scorePenalty    = 12
	maxScore        = 64
)

// Cadence recognizes a sequential client: one that sends each request as soon as it has the previous response.
// Any delay lowers the rate of such a client. The zero Cadence is ready, and is safe for concurrent use.
type Cadence struct {
	mutex       sync.Mutex
	activeCount int
	lastEndTime time.Time
	score       int
}

// BeginRequest reports whether a request that arrived at now is of a sequential client. EndRequest must follow.
func (c *Cadence) BeginRequest(now time.Time) (isSequential bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.activeCount == 0 && now.Sub(c.lastEndTime) <= maxSequentialGap {
		c.score = min(c.score+1, maxScore)
	} else {
		c.score = max(c.score-scorePenalty, 0)
	}
	c.activeCount++
	return c.score >= sequentialScore
}

// EndRequest records that a response was ready at now.
func (c *Cadence) EndRequest(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeCount--
	c.lastEndTime = now
}

// GetCadence returns the Cadence of the connection of the request with ctx. It is nil for a server without Attach.
func GetCadence(ctx context.Context) *Cadence {
	if e, found := ctx.Value(entryKey{}).(*entry); found {
		return &e.cadence
	}
	return nil
}
