// Package service drives a Bilberry cluster for a benchmark, through its public interfaces only.
package service

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	maxFallbackCount = 3
	maxRedrawCount   = 8
)

// Node is a client of one node.
type Node struct {
	*client.Client
	ID   string
	pool connectionPool
	// lastPollFailed makes the watcher look for new owners without waiting for the next poll.
	lastPollFailed atomic.Bool
	// IsInOtherShard is set if another load generator polls the node at the full rate.
	IsInOtherShard bool

	lastCheckFailed, isBeingChecked atomic.Bool
}

// Service is a cluster under test. It is safe for concurrent use.
type Service struct {
	Nodes []*Node
	// Cluster is nil unless Start created the cluster.
	Cluster *devcluster.Cluster
	// SpreadsTenants leaves the placement to the cluster. Otherwise AddTenant moves each tenant to the first node.
	SpreadsTenants bool
	// PollInterval replaces load.PollInterval if it is longer.
	PollInterval time.Duration
	// Transport and Entry select how SQL is sent, and to which node.
	Transport, Entry string

	binary    string
	info      devcluster.Info
	store     *emulator.Client
	transport *http.Transport
	nodesByID map[string]*Node
	// owners maps a tenant name to its *Node.
	owners sync.Map

	socketMutex sync.Mutex
	sockets     map[socketKey]*socket
}

// Connect returns a Service for the running cluster that info describes. binary runs the restores.
func Connect(binary string, info devcluster.Info) (*Service, error) {
	if len(info.Nodes) == 0 {
		return nil, errors.New("the cluster file lists no node")
	}
	store, err := emulator.NewClient(info.Store.URL, info.Store.SecretAccessKey)
	if err != nil {
		return nil, err
	}
	s := &Service{binary: binary, info: info, store: store, transport: client.NewTransport(nil), nodesByID: map[string]*Node{}}
	s.sockets = map[socketKey]*socket{}
	for _, entry := range info.Nodes {
		address, err := url.Parse(entry.URL)
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", entry.ID, err)
		}
		node := &Node{Client: client.New(entry.URL, info.AdminToken, client.Options{Transport: s.transport}), ID: entry.ID, pool: connectionPool{address: address}}
		s.Nodes, s.nodesByID[entry.ID] = append(s.Nodes, node), node
	}
	return s, nil
}

// Start creates a local cluster. Unless coreCount is zero, the first node runs on that many cores.
func Start(ctx context.Context, options devcluster.Options, coreCount int) (*Service, error) {
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	s, err := Connect(options.Binary, cluster.Info)
	if owner := cluster.Nodes[0]; err == nil && coreCount > 0 {
		owner.Command = process.RestrictToCores(coreCount, owner.Command...)
		err = owner.Restart(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	s.Cluster = cluster
	return s, nil
}

// Close stops the cluster if Start created it.
func (s *Service) Close() (err error) {
	s.transport.CloseIdleConnections()
	s.closeSockets()
	for _, node := range s.Nodes {
		node.pool.closeIdleConnections()
	}
	if s.Cluster == nil {
		return nil
	}
	for _, node := range s.Cluster.Nodes {
		err = errors.Join(err, node.Kill())
	}
	return errors.Join(err, s.Cluster.Stop())
}

// SetStoreFaults replaces the emulator's fault rules.
func (s *Service) SetStoreFaults(ctx context.Context, rules ...emulator.Rule) error {
	return s.store.SetFaults(ctx, 0, rules...)
}

// ReadStoreStats returns the emulator's statistics.
func (s *Service) ReadStoreStats(ctx context.Context) (emulator.Stats, error) {
	return s.store.ReadStats(ctx)
}

// ChooseNode returns a random node. Like a load balancer, it avoids those whose last poll or health check failed.
func (s *Service) ChooseNode() *Node {
	first := rand.IntN(len(s.Nodes))
	// Without new draws, the successor of several unreachable nodes would get the requests of all of them.
	for count := 0; count < maxRedrawCount && s.Nodes[first].isUnreachable(); count++ {
		first = rand.IntN(len(s.Nodes))
	}
	for offset := range s.Nodes {
		if node := s.Nodes[(first+offset)%len(s.Nodes)]; !node.isUnreachable() {
			return node
		}
	}
	return s.Nodes[first]
}

// CallReachableNode runs call on preferred and, for as long as no connection can be established,
// on up to maxFallbackCount other nodes, as a load balancer would.
func (s *Service) CallReachableNode(preferred *Node, call func(*Node) error) error {
	err := call(preferred)
	if !isDialError(err) {
		return err
	}
	for _, index := range rand.Perm(len(s.Nodes))[:min(len(s.Nodes), maxFallbackCount)] {
		if node := s.Nodes[index]; node != preferred && isDialError(err) {
			err = call(node)
		}
	}
	return err
}

func isDialError(err error) bool {
	networkErr, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkErr.Op == "dial"
}

// FindOwner returns the last known owner of tenant, or else the first node.
func (s *Service) FindOwner(tenant string) *Node {
	if owner, isKnown := s.owners.Load(tenant); isKnown {
		return owner.(*Node)
	}
	return s.Nodes[0]
}

// GetOwner implements load.Target.
func (s *Service) GetOwner(tenant string) string { return s.FindOwner(tenant).ID }

// SetOwner directs the requests for tenant to nodeID, if the cluster file lists that node.
func (s *Service) SetOwner(tenant, nodeID string) {
	if node := s.nodesByID[nodeID]; node != nil {
		s.owners.Store(tenant, node)
	}
}

// Kill ends the first node of a local cluster with SIGKILL.
func (s *Service) Kill() error { return s.Cluster.Nodes[0].Kill() }

// Restart starts the first node of a local cluster again and waits until it is ready.
func (s *Service) Restart(ctx context.Context) error {
	s.Nodes[0].pool.closeIdleConnections()
	return s.Cluster.Nodes[0].Restart(ctx)
}
