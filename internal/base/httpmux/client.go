package httpmux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// silenceTimeout retires a connection that has received nothing. It is idle or may be broken,
// and a request that is lost on a broken connection has an unknown outcome.
const silenceTimeout = 2 * time.Second

// ErrRetired reports that a request reached no handler, and that the Client takes no more.
var ErrRetired = errors.New("the multiplexed connection is retired")

// ErrRefused is the ErrRetired of a request that a stopping server has refused.
var ErrRefused = fmt.Errorf("%w: the server is stopping", ErrRetired)

// Client sends requests over one connection. It is safe for concurrent use.
type Client struct {
	connection framedConn
	// emptyChannels holds those of the responses that have ended.
	emptyChannels sync.Pool

	mutex      sync.Mutex
	lastID     uint64
	pending    map[uint64]chan frame
	receivedAt time.Time
	// A retired Client closes its connection once no request is pending.
	isRetired bool
}

// NewClient takes over connection, whose other end is passed to ServeConn.
func NewClient(connection net.Conn) *Client {
	c := &Client{connection: newFramedConn(connection), pending: map[uint64]chan frame{}, receivedAt: time.Now()}
	// One more than the window, for the frame that ends the response.
	c.emptyChannels.New = func() any { return make(chan frame, windowFrameCount+1) }
	go c.readResponses()
	time.AfterFunc(silenceTimeout, c.retireIfSilent)
	return c
}

// RoundTrip implements http.RoundTripper for a request with a ContentLength from 1 to MaxBodyBytes.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	if err := body.receiveFrame(); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	decoder := chain.NewDecoder(body.unread)
	response := &http.Response{StatusCode: int(decoder.ReadUvarint()), Request: request, Body: body, ContentLength: -1}
	response.Header, body.unread, err = cutHeader(decoder.ReadBytes(decoder.Len()))
	if err = cmp.Or(decoder.Err(), err); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	if length, err := strconv.ParseInt(response.Header.Get("Content-Length"), 10, 64); err == nil {
		response.ContentLength = length
	}
	return response, nil
}

func (c *Client) sendRequest(request *http.Request) (*responseBody, error) {
	defer request.Body.Close()
	memory := frameMemories.Get().(*frameMemory)
	defer frameMemories.Put(memory)
	buffer := appendString(memory.beginFrame(), request.Method)
	buffer = appendHeader(appendString(buffer, request.URL.RequestURI()), request.Header)
	buffer = append(buffer, make([]byte, request.ContentLength)...)
	if _, err := io.ReadFull(request.Body, buffer[len(buffer)-int(request.ContentLength):]); err != nil {
		return nil, err
	}
	body := &responseBody{client: c, ctx: request.Context(), frames: c.emptyChannels.Get().(chan frame)}
	body.id = c.addRequest(body.frames)
	if body.id == 0 || c.connection.sendBuffer(frameRequest, body.id, buffer) != nil {
		return nil, ErrRetired
	}
	return body, nil
}

// addRequest returns zero if the Client is retired.
func (c *Client) addRequest(frames chan frame) (id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRetired {
		return 0
	}
	c.lastID++
	c.pending[c.lastID] = frames
	return c.lastID
}

func (c *Client) cancelRequest(id uint64) {
	c.connection.sendSignal(frameCancel, id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pending, id)
	c.closeIfFinishedLocked()
}

func (c *Client) retireIfSilent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if remaining := silenceTimeout - time.Since(c.receivedAt); remaining > 0 && !c.isRetired {
		time.AfterFunc(remaining, c.retireIfSilent)
		return
	}
	c.isRetired = true
	c.closeIfFinishedLocked()
}

func (c *Client) closeIfFinishedLocked() {
	if c.isRetired && len(c.pending) == 0 {
		go c.connection.Close() // The closing alert of TLS can wait for the network.
	}
}

func (c *Client) readResponses() {
	for next, err := c.connection.readFrame(); err == nil && c.deliverFrame(next); {
		next, err = c.connection.readFrame()
	}
	_ = c.connection.Close() // It may be closed already.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, frames := range c.pending {
		close(frames)
	}
	c.pending, c.isRetired = nil, true
}

// deliverFrame returns false if the server has exceeded the window.
func (c *Client) deliverFrame(next frame) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.closeIfFinishedLocked()
	c.receivedAt, c.isRetired = time.Now(), c.isRetired || next.kind == frameRefusal
	frames := c.pending[next.id]
	if frames == nil || len(frames) == cap(frames) {
		return frames == nil
	}
	if frames <- next; next.kind != frameData {
		delete(c.pending, next.id)
	}
	return true
}

type responseBody struct {
	client *Client
	ctx    context.Context
	id     uint64
	frames chan frame
	unread []byte
	// hasEnded is set once no frame is expected.
	hasEnded bool
}

func (b *responseBody) receiveFrame() error {
	select {
	case <-b.ctx.Done():
		return context.Cause(b.ctx)
	case next := <-b.frames:
		b.unread = next.payload
		switch next.kind {
		case frameData:
			b.client.connection.sendSignal(frameCredit, b.id)
		case frameEnd:
			b.hasEnded = true
			b.client.emptyChannels.Put(b.frames)
		case frameRefusal:
			return ErrRefused
		default:
			return fmt.Errorf("the connection was closed or the response was aborted: %w", io.ErrUnexpectedEOF)
		}
		return nil
	}
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	for len(b.unread) == 0 {
		if b.hasEnded {
			return 0, io.EOF
		}
		if err := b.receiveFrame(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, b.unread)
	b.unread = b.unread[byteCount:]
	return byteCount, nil
}

func (b *responseBody) Close() error {
	if !b.hasEnded {
		b.client.cancelRequest(b.id)
	}
	return nil
}
