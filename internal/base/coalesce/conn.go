// Package coalesce joins the small writes of many goroutines to one connection into few system calls.
package coalesce

import (
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// writeTimeout closes a connection whose other end does not read.
	writeTimeout = time.Minute
	// maxRetainedBytes bounds each of the two buffers of an idle connection.
	maxRetainedBytes = 32 << 10
)

// Conn is a connection whose writes are sent in the background. It is safe for concurrent use.
type Conn struct {
	net.Conn
	maxQueuedBytes int

	mutex sync.Mutex
	// changed follows each change of the other fields.
	changed   sync.Cond
	queued    []byte
	isSending bool
	err       error
}

// NewConn takes over connection. Write waits while over maxQueuedBytes are queued.
func NewConn(connection net.Conn, maxQueuedBytes int) *Conn {
	c := &Conn{Conn: connection, maxQueuedBytes: maxQueuedBytes}
	c.changed.L = &c.mutex
	go c.sendQueued()
	return c
}

// Write queues all of data, or returns the error that has closed the connection.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queued) > c.maxQueuedBytes && c.err == nil {
		c.changed.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	c.queued = append(c.queued, data...)
	c.changed.Broadcast()
	return len(data), nil
}

// SetWriteDeadline does nothing, because each system call has writeTimeout.
func (*Conn) SetWriteDeadline(time.Time) error { return nil }

// WaitUntilSent returns once the queue is empty or the connection is closed.
func (c *Conn) WaitUntilSent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for (len(c.queued) > 0 || c.isSending) && c.err == nil {
		c.changed.Wait()
	}
}

// Close discards what is queued.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.err = net.ErrClosed
	c.changed.Broadcast()
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *Conn) sendQueued() {
	defer c.Close()
	var batch []byte
	for c.waitForData() {
		runtime.Gosched() // One group commit wakes many writers, and the first one wakes this goroutine.
		c.mutex.Lock()
		batch, c.queued, c.isSending = c.queued, batch[:0], true
		c.changed.Broadcast()
		c.mutex.Unlock()
		_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed connection.
		if _, err := c.Conn.Write(batch); err != nil {
			return
		}
		if cap(batch) > maxRetainedBytes {
			batch = nil
		}
	}
}

func (c *Conn) waitForData() (isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSending = false
	c.changed.Broadcast()
	for len(c.queued) == 0 && c.err == nil {
		c.changed.Wait()
	}
	return c.err == nil
}
