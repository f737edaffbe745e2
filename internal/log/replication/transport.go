package replication

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const (
	// maxQueuedBytes bounds a connection's unsent messages. Further ones are dropped.
	maxQueuedBytes  = 2 * windowBytes
	readBufferBytes = 64 << 10
)

// sendFunc queues messages without blocking. Delivery is not guaranteed.
type sendFunc func(messages ...protocol.Message)

// transport keeps one connection to each node that it recently sent a request
// to. Replies return on the connection of their request.
type transport struct {
	ctx     context.Context
	options Options
	receive func(protocol.Message, sendFunc)
	// onRefused runs after a dial that failed without a timeout. A node that is only busy refuses none.
	onRefused func(node string)

	mutex  sync.Mutex
	queues map[string]*sendQueue
}

func newTransport(
	ctx context.Context, options Options, receive func(protocol.Message, sendFunc), onRefused func(node string),
) *transport {
	return &transport{ctx: ctx, options: options, receive: receive, onRefused: onRefused, queues: map[string]*sendQueue{}}
}

// sendMessages is a sendFunc. A message to this node is handled before it returns.
func (t *transport) sendMessages(messages ...protocol.Message) {
	for _, message := range messages {
		if message.To == t.options.NodeID {
			t.receive(message, t.sendMessages)
		} else {
			t.getQueue(message.To).addMessages(message)
		}
	}
}

func (t *transport) getQueue(node string) *sendQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues[node] == nil {
		t.queues[node] = newSendQueue()
		go t.runConnection(node, t.queues[node])
	}
	return t.queues[node]
}

func (t *transport) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.queues)
}

func (t *transport) runConnection(node string, queue *sendQueue) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	// The context outlives the dial, because an upgraded HTTP connection may be bound to it.
	dialTimeout := time.AfterFunc(t.options.SuspectTimeout, cancel)
	conn, err := t.options.Dial(ctx, node)
	dialTimeout.Stop()
	if err == nil {
		t.serveConn(conn, queue)
	} else {
		slog.Debug("replication dial failed", "peer", node, "error", err)
		if ctx.Err() == nil && !isTimeout(err) {
			t.onRefused(node)
		}
		contextutil.Sleep(t.ctx, t.options.SuspectTimeout/16)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.queues, node)
}

func isTimeout(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && networkError.Timeout() || errors.Is(err, context.DeadlineExceeded)
}

// serveConn closes conn after two suspect timeouts without a message, whether it is broken or unused.
func (t *transport) serveConn(conn net.Conn, queue *sendQueue) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	idleTimeout := time.AfterFunc(2*t.options.SuspectTimeout, cancel)
	defer idleTimeout.Stop()
	go func() {
		queue.writeMessages(ctx, conn)
		cancel()
	}()
	reader, reply := bufio.NewReaderSize(conn, readBufferBytes), queue.addMessages
	for {
		message, err := protocol.ReadMessage(reader)
		if errors.Is(err, chain.ErrMalformed) || err == nil && message.To != t.options.NodeID {
			slog.Warn("closing a replication connection after a malformed or misaddressed message", "to", message.To, "error", err)
			return
		}
		if err != nil || ctx.Err() != nil {
			return
		}
		idleTimeout.Reset(2 * t.options.SuspectTimeout)
		t.receive(message, reply)
	}
}

// sendQueue holds encoded messages, so that one write carries all that have accumulated.
type sendQueue struct {
	mutex   sync.Mutex
	encoded []byte
	ready   contextutil.Signal
}

func newSendQueue() *sendQueue { return &sendQueue{ready: contextutil.NewSignal()} }

func (q *sendQueue) addMessages(messages ...protocol.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, message := range messages {
		if len(q.encoded) < maxQueuedBytes {
			q.encoded = protocol.AppendMessage(q.encoded, message)
			q.ready.Notify()
		}
	}
}

func (q *sendQueue) writeMessages(ctx context.Context, conn net.Conn) {
	var batch []byte
	for contextutil.WaitForEvent(ctx, q.ready) {
		q.mutex.Lock()
		batch, q.encoded = q.encoded, batch[:0]
		q.mutex.Unlock()
		if _, err := conn.Write(batch); err != nil {
			return
		}
	}
}
