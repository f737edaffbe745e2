package network

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// packet is the data of one write. A packet without data ends the stream.
type packet struct {
	data        []byte
	arrivalTime time.Time
}

// connection is one end of a TCP connection. Its send buffer is unlimited, so a write never waits.
type connection struct {
	endpoint *Endpoint
	peer     *connection
	// link is the direction in which this end receives.
	link Link
	// dialLink leads from the host that has dialed to the one that has accepted.
	dialLink     Link
	changed      *sync.Cond
	incoming     []packet
	readDeadline time.Time
	// err fails every later read and write.
	err error
}

func (e *Endpoint) newConnection(remoteHost string) *connection {
	c := &connection{endpoint: e, link: Link{From: remoteHost, To: e.host}, changed: sync.NewCond(&e.network.mutex)}
	e.network.connections[c] = struct{}{}
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		now, wakeTime := time.Now(), c.readDeadline
		switch {
		case c.err != nil:
			return 0, newError("read", c.err)
		case !wakeTime.IsZero() && !now.Before(wakeTime):
			return 0, newError("read", os.ErrDeadlineExceeded)
		case len(c.incoming) == 0 || c.isBlocked():
		case !now.Before(c.incoming[0].arrivalTime):
			return c.consumePacket(buffer)
		case wakeTime.IsZero() || c.incoming[0].arrivalTime.Before(wakeTime):
			wakeTime = c.incoming[0].arrivalTime
		}
		c.waitForChange(wakeTime)
	}
}

func (c *connection) isBlocked() bool {
	network := c.endpoint.network
	return network.blockCounts[c.link]+network.dialBlockCounts[c.dialLink] > 0
}

func (c *connection) consumePacket(buffer []byte) (int, error) {
	first := &c.incoming[0]
	if len(first.data) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		c.incoming = c.incoming[1:]
	}
	return count, nil
}

// waitForChange returns at wakeTime at the latest, unless that is zero.
func (c *connection) waitForChange(wakeTime time.Time) {
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() {
			c.changed.L.Lock()
			defer c.changed.L.Unlock()
			c.changed.Broadcast()
		}).Stop()
	}
	c.changed.Wait()
}

func (c *connection) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	switch {
	case c.err != nil:
		return 0, newError("write", c.err)
	case c.peer.err != nil && !c.isBlocked() && len(c.incoming) > 0 &&
		time.Now().After(c.incoming[len(c.incoming)-1].arrivalTime):
		return 0, newError("write", syscall.EPIPE)
	case len(data) > 0:
		c.sendPacket(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *connection) sendPacket(data []byte) {
	if c.peer.err == nil {
		c.peer.incoming = append(c.peer.incoming, packet{data, time.Now().Add(c.endpoint.network.drawLatency())})
		c.peer.changed.Broadcast()
	}
}

func (c *connection) Close() error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if c.err == nil {
		c.sendPacket(nil)
	}
	c.incoming, c.err = nil, net.ErrClosed
	delete(c.endpoint.network.connections, c)
	c.changed.Broadcast()
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	c.readDeadline = deadline
	c.changed.Broadcast()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *connection) SetWriteDeadline(time.Time) error     { return nil }
func (c *connection) LocalAddr() net.Addr                  { return address(c.link.To) }
func (c *connection) RemoteAddr() net.Addr                 { return address(c.link.From) }
