package cluster

import (
	"bytes"
	"context"
	"net"

	"bilberry.dev/bilberry/internal/control/peer"
)

// ObservePeerCalls makes the nodes call observe with the method of each peer call that they send.
// Forwarded requests and log records use connections of their own protocols, and are not reported.
func (c *Cluster) ObservePeerCalls(observe func(method string)) { c.peerCallObserver.Store(&observe) }

func (c *Cluster) withPeerCallObserver(dial peer.DialFunc) peer.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return observedConnection{connection, c}, nil
	}
}

type observedConnection struct {
	net.Conn
	cluster *Cluster
}

// Write relies on net/http starting each request with a write of its own.
func (c observedConnection) Write(data []byte) (int, error) {
	if observe := c.cluster.peerCallObserver.Load(); observe != nil {
		if rest, isCall := bytes.CutPrefix(data, []byte("POST "+peer.PathPrefix)); isCall {
			method, _, _ := bytes.Cut(rest, []byte(" "))
			(*observe)(string(method))
		}
	}
	return c.Conn.Write(data)
}
