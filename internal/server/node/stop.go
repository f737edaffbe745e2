package node

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/server/api"
)

const (
	// requestDrainTimeout is how long the requests that began after a shutdown signal may continue once the listener is closed.
	requestDrainTimeout = 3 * time.Second
	// quietInterval without a request shows that no client is still working through its pool of connections.
	quietInterval       = 40 * time.Millisecond
	maxQuietWaitTimeout = 250 * time.Millisecond
)

// connectionCloser ends connections with a response. http.Server.Shutdown closes them between
// requests, and a client that is sending one just then cannot know whether it took effect.
type connectionCloser struct {
	http.Handler
	isClosing, hasRequest atomic.Bool
}

func (c *connectionCloser) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if c.isClosing.Load() {
		c.hasRequest.Store(true)
		writer.Header().Set("Connection", "close")
	}
	c.Handler.ServeHTTP(writer, request)
}

// closeActiveConnections returns once only idle connections remain. The listener must be closed.
func (c *connectionCloser) closeActiveConnections(ctx context.Context) {
	c.isClosing.Store(true)
	ctx, cancel := context.WithTimeout(ctx, maxQuietWaitTimeout)
	defer cancel()
	for isActive := true; isActive; {
		isActive = contextutil.Sleep(ctx, quietInterval) && c.hasRequest.Swap(false)
	}
}

// stopRequests returns once the requests of server have ended, or are to be interrupted.
// Until those that were running have ended, the node serves new ones too, so that its tenants stay reachable.
func (n *node) stopRequests(ctx context.Context, server *http.Server, listener net.Listener, closer *connectionCloser, public *api.Handler) {
	public.WaitForRunningCalls(ctx)
	if n.storeGate.IsOpen() {
		n.replication.LeaveMemberSets(ctx)
	}
	public.PrepareListenerClose()
	n.hasClosedListener.Store(true)
	_ = listener.Close() // Clients now connect to other nodes.
	ctx, cancel := context.WithTimeout(ctx, requestDrainTimeout)
	defer cancel()
	var drains sync.WaitGroup
	drains.Go(func() { public.Shutdown(ctx) })
	closer.closeActiveConnections(ctx)
	_ = server.Shutdown(ctx) // Stopping the epoch interrupts the remaining requests.
	drains.Wait()
}
