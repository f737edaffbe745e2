// Package cluster runs real nodes and the emulator in one testing/synctest bubble, on simulated
// disks, clocks and network. It offers the means of faults, and decides none.
package cluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

const (
	// AdminToken grants every call on every node.
	AdminToken = "simulation-admin-token"
	// DataDirectory is the data_dir of every node.
	DataDirectory = "/data"
	// KeyPrefix precedes every key in the bucket.
	KeyPrefix = "prefix/"

	bucketAndPrefix = "bucket/prefix"
	clientHost      = "client"
	storeCredential = "simulation"
)

// Options configures a Cluster.
type Options struct {
	Seed      uint64
	NodeCount int
	// Settings are those of every node, except for its identity, its secrets and the store.
	Settings config.Config
	Trace    *trace.Trace
	// Clock may be nil if no machine is ever suspended.
	Clock *TrueClock
	// Descriptors is the descriptor limit of each node. The default is 65,536.
	Descriptors int64
	// MaxWastedLogBytes is WastedLogBytes of resource.Capacities.
	MaxWastedLogBytes int64
	// StoreProfile is emulator.InProcessOptions.Profile.
	StoreProfile string
	// StoreHooks see keys that start with KeyPrefix.
	StoreHooks emulator.Hooks
	// BeforeFileCall precedes each file call of a node and must not wait. An error fails the call.
	BeforeFileCall func(*Machine, memfs.Call) error
	// AfterStoreRequest follows each store request of a node, before the node gets the response.
	AfterStoreRequest func(machine *Machine, method, path string)
	// OnProcessChange, if not nil, follows the start and the end of each process.
	OnProcessChange func(machine *Machine, isRunning bool)
	// AfterStoreResponse, if not nil, follows AfterStoreRequest for a request that has a response.
	AfterStoreResponse func(machine *Machine, method, path string, status int)
}

// Cluster is a set of machines, each of which starts its node again whenever that may run.
type Cluster struct {
	Machines []*Machine
	Network  *network.Network
	Store    *emulator.InProcessServer

	options          Options
	clientTransport  *http.Transport
	startSupervisor  func(*Machine)
	stopSupervisors  context.CancelFunc
	storeClockOffset atomic.Int64
	peerCallObserver atomic.Pointer[func(method string)]
	// goroutines are the supervisors and the nodes, killed ones included.
	goroutines sync.WaitGroup
}

// Start starts the store and the machines. It does not wait for the nodes.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.Clock = cmp.Or(options.Clock, &TrueClock{})
	c := &Cluster{Network: network.New(options.Seed), options: options, clientTransport: client.NewTransport(nil)}
	var err error
	c.Store, err = emulator.NewInProcess(emulator.InProcessOptions{
		Seed: options.Seed, Profile: options.StoreProfile, Hooks: options.StoreHooks, Clock: c.ReadStoreClock,
	})
	if err != nil {
		return nil, err
	}
	dial := c.Network.NewEndpoint(clientHost).Dial
	c.clientTransport.DialContext = withDialTimeout(dial)
	ctx, c.stopSupervisors = context.WithCancel(ctx)
	c.startSupervisor = func(machine *Machine) { c.goroutines.Go(func() { machine.superviseNode(ctx) }) }
	for range options.NodeCount {
		c.appendMachine()
	}
	for _, machine := range c.Machines {
		c.startSupervisor(machine)
	}
	return c, nil
}

func (c *Cluster) appendMachine() *Machine {
	machine := c.newMachine(fmt.Sprintf("node-%d", len(c.Machines)+1))
	c.Machines = append(c.Machines, machine)
	return machine
}

// AddMachine starts a machine with an empty disk. No other goroutine may read Machines meanwhile.
func (c *Cluster) AddMachine() *Machine {
	machine := c.appendMachine()
	c.startSupervisor(machine)
	return machine
}

// Close kills the nodes and closes the store. It reports whether the nodes' Run calls returned within timeout.
func (c *Cluster) Close(timeout time.Duration) bool {
	c.stopSupervisors()
	for _, machine := range c.Machines {
		machine.KeepDown()
		machine.Kill()
	}
	c.clientTransport.CloseIdleConnections()
	defer c.Store.Close()
	ended := make(chan struct{})
	go func() {
		c.goroutines.Wait()
		close(ended)
	}()
	select {
	case <-ended:
		return true
	case <-time.After(timeout):
		return false
	}
}

// FindMachine returns the machine of the node id, or nil.
func (c *Cluster) FindMachine(id string) *Machine {
	for _, machine := range c.Machines {
		if machine.ID == id {
			return machine
		}
	}
	return nil
}

// NewClient returns a client of the node on machine.
func (c *Cluster) NewClient(machine *Machine, token string) *client.Client {
	return client.New(machine.getURL(), token, client.Options{Transport: c.clientTransport})
}

// NewPollingClient is NewClient for the admin token, with asynchronous calls as in the CLI.
func (c *Cluster) NewPollingClient(machine *Machine) *client.Client {
	return client.New(machine.getURL(), AdminToken, client.Options{Transport: c.clientTransport, PollOperations: true})
}

// ReadMetrics returns the metrics of the node on machine as text.
func (c *Cluster) ReadMetrics(machine *Machine) (string, error) {
	response, err := (&http.Client{Transport: c.clientTransport}).Get(machine.getURL() + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// ReplaceObject sets the content of the object at key, a key of CloneStore, as a fault of the store would.
func (c *Cluster) ReplaceObject(key string, content []byte) error {
	return c.Store.ReplaceObject(bucketAndPrefix+"/"+key, content)
}

// CloneStore returns the readable objects as they are now. Reading the result takes no simulated time.
func (c *Cluster) CloneStore() *memstore.Store { return c.Store.CloneContents(bucketAndPrefix) }

// OpenStore returns a client with which an operator can write to the store.
func (c *Cluster) OpenStore(ctx context.Context) (*objectstore.Client, error) {
	return objectstore.Open(ctx, c.getStoreURL(), objectstore.Options{
		AccessKeyID: storeCredential, SecretAccessKey: storeCredential, Transport: c.Store.NewTransport("operator"),
	})
}

func (c *Cluster) getStoreURL() string {
	return emulator.FormatStoreURL(bucketAndPrefix, c.Store.Endpoint())
}

// ListLinks returns both directions between machine and every other host, the client included.
func (c *Cluster) ListLinks(machine *Machine) []network.Link {
	links := []network.Link{{From: machine.ID, To: clientHost}, {From: clientHost, To: machine.ID}}
	for _, other := range c.Machines {
		if other != machine {
			links = append(links, network.Link{From: machine.ID, To: other.ID},
				network.Link{From: other.ID, To: machine.ID})
		}
	}
	return links
}
