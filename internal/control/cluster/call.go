package cluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

// callAbandonTimeout is how long a node must leave probes unanswered for Call to fail.
const callAbandonTimeout = 5 * time.Second

// Caller is the part of a Membership that sends calls.
type Caller interface {
	GetRecord(ctx context.Context, node string) (Record, error)
	GetClient() *peer.Client
	watchNode(ctx context.Context, address peer.Address, timeout time.Duration) (context.Context, func())
}

// GetClient returns the client for calls that have a timeout of their own.
func (m *Membership) GetClient() *peer.Client { return m.client }

// Call invokes method, which is safe to repeat, on node. It may take any time, but fails once node stops answering probes.
func Call[Request, Response any](
	ctx context.Context, membership Caller, node string, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	record, err := membership.GetRecord(ctx, node)
	if err != nil {
		return response, err
	}
	return CallAddress(ctx, membership, record.Address, method, request)
}

// CallAddress is Call for a known address, so it needs no record from the store.
func CallAddress[Request, Response any](
	ctx context.Context, membership Caller, address peer.Address, method peer.Method[Request, Response], request Request,
) (Response, error) {
	ctx, stopWatching := membership.watchNode(ctx, address, callAbandonTimeout)
	defer stopWatching()
	return method.Call(ctx, membership.GetClient(), address, request)
}

// Dial opens a replication connection to node.
func (m *Membership) Dial(ctx context.Context, node string) (net.Conn, error) {
	record, err := m.GetRecord(ctx, node)
	if err != nil {
		return nil, err
	}
	var connection net.Conn
	if err = m.checkFormat(record); err == nil {
		connection, err = m.client.Dial(ctx, record.Address)
	}
	m.updateMember(node, func(known *Member) {
		if err == nil && known.ProbeErr != nil {
			known.ProbedAt = time.Time{} // The failed probe left no status to reuse.
		}
		known.ProbeErr = err
	})
	if err != nil {
		return nil, err
	}
	return memberConnection{Conn: connection, membership: m, address: record.Address}, nil
}

// Forwarder sends the requests of clients to other nodes. Such a request must not be repeated, and its
// outcome is unknown if it is abandoned, so none is sent to a node that has stopped answering probes.
type Forwarder struct {
	Membership *Membership
	// SuspectTimeout is how recently a node must have answered a probe to receive a new request.
	SuspectTimeout time.Duration
	// AbandonTimeout is how long it must leave probes unanswered for the requests that wait for it to fail.
	AbandonTimeout time.Duration
}

// CallOnce invokes method, which must not be repeated, with the errors of peer.Method.CallOnce.
func CallOnce[Request, Response any](
	ctx context.Context, forwarder Forwarder, address peer.Address, method peer.Method[Request, Response], request Request,
) (response Response, err error) {
	ctx, stopWatching, err := forwarder.beginRequest(ctx, address)
	if err != nil {
		return response, err
	}
	defer stopWatching()
	return method.CallOnce(ctx, forwarder.Membership.client, address, request)
}

func (f Forwarder) beginRequest(ctx context.Context, address peer.Address) (context.Context, func(), error) {
	if err := f.confirmAlive(ctx, address.Node); err != nil {
		return nil, nil, failure.Errorf(failure.Unavailable, "%w: %w", delivery.ErrNotSent, err)
	}
	// Probes follow the node's record, so their answers say nothing about a former address in a cached route.
	if current := f.Membership.GetMember(address.Node).Record.Address; current.URL != address.URL {
		return nil, nil, fmt.Errorf("%w: %w", delivery.ErrNotSent, newAddressError(current, address.URL))
	}
	ctx, stopWatching := f.Membership.watchNode(ctx, address, f.AbandonTimeout)
	return ctx, stopWatching, nil
}

// confirmAlive returns nil if node has answered within SuspectTimeout. That is shorter than a failover, so
// a route that was cached before one never sends a request into an open connection to a powered-off machine.
func (f Forwarder) confirmAlive(ctx context.Context, node string) error {
	getSilence := func() time.Duration { return time.Since(f.Membership.GetMember(node).answeredAt) }
	if getSilence() <= f.SuspectTimeout/2 {
		return nil
	}
	// The probe starts early, so that a steady flow of requests never waits for one.
	probe := f.Membership.StartSharedProbe(node)
	if getSilence() <= f.SuspectTimeout {
		return nil
	}
	select {
	case <-probe:
	case <-time.After(max(f.SuspectTimeout-f.Membership.GetUnansweredDuration(node), WatchInterval)):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if getSilence() <= f.SuspectTimeout {
		return nil
	}
	return fmt.Errorf("node %s has not answered a probe for %s", node,
		f.Membership.GetUnansweredDuration(node).Round(time.Millisecond))
}

// NewTransport returns a transport to the public API of the node at address. It adds headers to the request itself.
func (f Forwarder) NewTransport(address peer.Address) http.RoundTripper {
	return watchedTransport{f, address}
}

type watchedTransport struct {
	forwarder Forwarder
	address   peer.Address
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, stopWatching, err := t.forwarder.beginRequest(request.Context(), t.address)
	if err != nil {
		return nil, err
	}
	response, err := t.forwarder.Membership.client.NewTransport(t.address).RoundTrip(request.WithContext(ctx))
	if err != nil {
		stopWatching()
		return nil, err
	}
	response.Body = watchedBody{response.Body, stopWatching}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	stopWatching func()
}

func (b watchedBody) Close() error {
	defer b.stopWatching()
	return b.ReadCloser.Close()
}
