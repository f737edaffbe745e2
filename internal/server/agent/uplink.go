package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Bodies above smallBodyBytes have their own lane, so that a copy or a backlog does not queue the commits of other files.
	smallBodyBytes = 256 << 10
	// laneBytes bounds the bodies that each lane sends at once.
	laneBytes = 16 << 20
	// maxUploadTimeout lets a full lane pass a link of about 0.3 Mbit/s.
	maxUploadTimeout = 8 * time.Minute
	// minUplinkBytesPerSecond is the slowest link that may explain a failed call. A longer one counts as a hang.
	minUplinkBytesPerSecond = 8 << 10
)

// lane shares a part of the agent's uplink among its files, in the order of their requests.
type lane struct {
	start    sync.Once
	inFlight *semaphore.Weighted

	mutex   sync.Mutex
	timeout time.Duration
}

// upload calls send, whose body has byteCount bytes, once its lane has room.
func (c *cluster) upload(ctx context.Context, byteCount int64, send func(timeout time.Duration) error) error {
	selected := &c.smallBodies
	if byteCount > smallBodyBytes {
		selected = &c.largeBodies
	}
	return selected.upload(ctx, min(byteCount, laneBytes), &c.inFlightBytes, send)
}

// upload makes the next timeout at least twice the duration of this call, so that a repetition gets further on a slow
// link. A failure raises it only as far as inFlightBytes, the bodies of both lanes, can explain. A success lowers it by an eighth.
func (l *lane) upload(ctx context.Context, byteCount int64, inFlightBytes *atomic.Int64, send func(timeout time.Duration) error) error {
	l.start.Do(func() { l.inFlight, l.timeout = semaphore.NewWeighted(laneBytes), callTimeout })
	if err := l.inFlight.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer l.inFlight.Release(byteCount)
	startBytes := inFlightBytes.Add(byteCount)
	defer inFlightBytes.Add(-byteCount)
	l.mutex.Lock()
	timeout, startTime := l.timeout, time.Now()
	l.mutex.Unlock()
	err := send(timeout)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nextTimeout := 2 * time.Since(startTime)
	if err == nil {
		l.timeout -= l.timeout / 8
	} else {
		nextTimeout = min(nextTimeout, callTimeout+time.Duration(max(startBytes, inFlightBytes.Load()))*time.Second/minUplinkBytesPerSecond)
	}
	l.timeout = min(max(l.timeout, nextTimeout, callTimeout), maxUploadTimeout)
	return err
}
