package node

import (
	"context"
	"net"
	"net/http"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/peer"
)

// Environment is what a node uses of its machine. A simulation replaces it. A zero field is the real thing.
type Environment struct {
	// Clock is the machine's wall clock, which may be wrong.
	Clock clock.Clock
	// ReadBoot identifies the machine's boot, and returns its uptime.
	ReadBoot func() clock.Boot
	// FS holds the data directory.
	FS vfs.FS
	// Listen opens the node's address, and Dial connects to other nodes.
	Listen func(ctx context.Context, network, address string) (net.Listener, error)
	Dial   peer.DialFunc
	// StoreTransport carries the requests to the object store.
	StoreTransport http.RoundTripper
	// Capacities sizes the resource account. Disk space is measured through FS.
	Capacities resource.Capacities
	// RepeatedStop, if not nil, is closed when the node is told to stop a second time. See api.Options.
	RepeatedStop <-chan struct{}
}

func (e Environment) applyDefaults() Environment {
	e.FS = vfs.OrOS(e.FS)
	e.Capacities = e.Capacities.ApplyDefaults()
	if e.ReadBoot == nil {
		e.ReadBoot = clock.ReadBoot
	}
	if e.Listen == nil {
		e.Listen = inbound.Listen
	}
	if e.Dial == nil {
		e.Dial = new(net.Dialer).DialContext
	}
	return e
}
