// Package driver sends a cluster requests through its public interfaces and records
// them. It judges no reply: it reads replies only to choose further requests.
package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// Options configures a Driver.
type Options struct {
	Cluster  devcluster.Info
	Recorder *history.Recorder
	// Binary is the executable that runs `restore`.
	Binary string
	// ScratchDirectory is an absolute path for database files.
	ScratchDirectory string
	// NamePrefix starts the name of every tenant.
	NamePrefix string
	Seed       uint64
	// LivenessTimeout is how long a condition that must become true may stay false.
	LivenessTimeout time.Duration
}

// Driver is the set of clients of one cluster. It is safe for concurrent use.
type Driver struct {
	Options
	client     *http.Client
	sequence   atomic.Int64
	auditSlots chan struct{}
	// expiring has a short retention. It is set by CreateTenants.
	expiring *tenant

	mutex          sync.Mutex
	nodes          []devcluster.NodeInfo
	tenants        []*tenant
	failedForks    []string
	initialCount   int
	damagedTargets []*Target
}

// New returns a Driver without tenants.
func New(options Options) *Driver {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     10 * time.Second,
	}
	return &Driver{Options: options, client: &http.Client{Transport: transport}, nodes: options.Cluster.Nodes, auditSlots: make(chan struct{}, auditConcurrency)}
}

// newOperationID returns a positive number that is unique in the run and depends on the seed.
func (d *Driver) newOperationID() int64 { return int64(d.Seed%1_000_000)*1e9 + d.sequence.Add(1) }

func (d *Driver) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(d.Seed, uint64(d.sequence.Add(1))))
}

func (d *Driver) newTenantName() string { return fmt.Sprintf("%s-%d", d.NamePrefix, d.sequence.Add(1)) }

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// failedNodeKey holds, in a context, the id of the node on which the previous attempt failed.
type failedNodeKey struct{}

// drawNode avoids the previous attempt's node, because a few draws of a paused one would use up LivenessTimeout.
func (d *Driver) drawNode(ctx context.Context) devcluster.NodeInfo {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(d.nodes), func(node devcluster.NodeInfo) bool { return node.ID == ctx.Value(failedNodeKey{}) })
	if len(others) == 0 {
		others = d.nodes
	}
	return drawElement(d.newRandom(), others)
}

// excludeUnreadyNodes spares later requests the timeouts of nodes that never return.
func (d *Driver) excludeUnreadyNodes(ctx context.Context) {
	ready := slices.DeleteFunc(slices.Clone(d.Cluster.Nodes), func(node devcluster.NodeInfo) bool {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, _, err := d.sendRequest(ctx, node, http.MethodGet, "/readyz", nil)
		return err != nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(ready) > 0 {
		d.nodes = ready
	}
}

func (d *Driver) addTenant(name string, baseTxid int64) *tenant {
	added := newTenant(name, baseTxid)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tenants = append(d.tenants, added)
	return added
}

// FindBusiestOwner returns the index of the node that was last seen to own the busiest tenant, or -1.
func (d *Driver) FindBusiestOwner() int { return d.findOwner(d.listTenants()[0]) }

func (d *Driver) findOwner(t *tenant) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.IndexFunc(d.Cluster.Nodes, func(node devcluster.NodeInfo) bool { return node.ID == t.owner })
}

func (d *Driver) listTenants() []*tenant {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.tenants)
}

func (d *Driver) listLiveTenants() []*tenant {
	return slices.DeleteFunc(d.listTenants(), func(t *tenant) bool { return t.isDeleted.Load() })
}
