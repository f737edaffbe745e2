package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	pingPath = "/v1/peer/ping"
	// checksPerTimeout is how often a waiting request checks its peer within suspect_timeout.
	checksPerTimeout = 8
)

// peerTransport carries requests to other nodes. A request has no fixed timeout, because a
// query or restore may run for long. Instead a peer is pinged while requests wait for it.
// If pings go unanswered for suspectTimeout, new requests are not sent to it, and
// after abandonTimeout the waiting ones are cancelled.
type peerTransport struct {
	lifetime       context.Context
	transport      http.RoundTripper
	clusterSecret  string
	suspectTimeout time.Duration
	abandonTimeout time.Duration
	checkInterval  time.Duration

	mutex  sync.Mutex
	probes map[peerAddress]*probe
}

type peerAddress struct{ scheme, host string }

// probe exists from the first ping of a peer until the peer answers.
type probe struct{ startTime, lastUseTime time.Time }

func newPeerTransport(lifetime context.Context, transport http.RoundTripper, settings config.Config) *peerTransport {
	return &peerTransport{
		lifetime:       lifetime,
		transport:      transport,
		clusterSecret:  settings.ClusterSecret,
		suspectTimeout: settings.SuspectTimeout,
		abandonTimeout: settings.SuspectTimeout + min(settings.FailoverTimeout, transferTimeout),
		checkInterval:  settings.SuspectTimeout / checksPerTimeout,
		probes:         map[peerAddress]*probe{},
	}
}

// RoundTrip implements http.RoundTripper. It adds a header to request, which this package built.
func (t *peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	peer := peerAddress{request.URL.Scheme, request.URL.Host}
	if duration := t.getUnansweredDuration(peer, false); duration > t.suspectTimeout {
		return nil, fmt.Errorf("%w: %w", client.ErrNotSent, newUnansweredError(duration))
	}
	request.Header.Set(peerSecretHeader, t.clusterSecret)
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(t.checkInterval, func() { t.watchRequest(ctx, cancel, peer) })
	stopWatching := func() {
		timer.Stop()
		cancel(nil)
	}
	response, err := t.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		stopWatching()
		return nil, err
	}
	response.Body = watchedBody{response.Body, stopWatching}
	return response, nil
}

func newUnansweredError(duration time.Duration) error {
	return fmt.Errorf("the node has not answered a ping for %s", duration.Round(time.Millisecond))
}

type watchedBody struct {
	io.ReadCloser
	stopWatching func()
}

func (b watchedBody) Close() error {
	defer b.stopWatching()
	return b.ReadCloser.Close()
}

func (t *peerTransport) watchRequest(ctx context.Context, cancel context.CancelCauseFunc, peer peerAddress) {
	for {
		if duration := t.getUnansweredDuration(peer, true); duration > t.abandonTimeout {
			cancel(newUnansweredError(duration))
		}
		if !contextutil.Sleep(ctx, t.checkInterval) {
			return
		}
	}
}

// getUnansweredDuration returns the age of the peer's probe, or zero if it has none.
func (t *peerTransport) getUnansweredDuration(peer peerAddress, startProbe bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.probes[peer]; current != nil {
		current.lastUseTime = time.Now()
		return time.Since(current.startTime)
	}
	if startProbe {
		t.probes[peer] = &probe{startTime: time.Now(), lastUseTime: time.Now()}
		go t.runProbe(peer)
	}
	return 0
}

// runProbe pings peer until it answers or no request needs it.
func (t *peerTransport) runProbe(peer peerAddress) {
	for {
		answered := t.sendPing(peer) == nil
		t.mutex.Lock()
		finished := answered || t.lifetime.Err() != nil || time.Since(t.probes[peer].lastUseTime) > transferTimeout
		if finished {
			delete(t.probes, peer)
		}
		t.mutex.Unlock()
		if finished {
			return
		}
		time.Sleep(t.checkInterval)
	}
}

func (t *peerTransport) sendPing(peer peerAddress) error {
	ctx, cancel := context.WithTimeout(t.lifetime, t.abandonTimeout/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peer.scheme+"://"+peer.host+pingPath, nil)
	if err != nil {
		return err
	}
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
