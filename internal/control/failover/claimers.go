package failover

import (
	"context"
	"maps"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
)

// listClaimersMethod asks a log replica of the named node where it has sent that node's tenants.
// Every node may wait for them, and polling their manifests would overload the store.
const listClaimersMethod peer.Method[string, claimers] = "list_claimers"

const (
	claimerLifetime     = 10 * time.Second
	claimerPollInterval = 100 * time.Millisecond
)

// claimers maps tenants to the nodes that have claimed them.
type claimers = map[chain.TenantID]peer.Address

// claimerTable holds the recent claimers of failed nodes' tenants, as hints for routes.
type claimerTable struct {
	mutex  sync.Mutex
	byNode map[string]*failedNode
}

type failedNode struct {
	claimers claimers
	polledAt time.Time
}

// updateNode calls update, under the mutex, with the entry of node. An entry lasts for claimerLifetime.
func (t *claimerTable) updateNode(node string, update func(*failedNode)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNode[node] == nil {
		t.byNode[node] = &failedNode{claimers: claimers{}}
		time.AfterFunc(claimerLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.byNode, node)
		})
	}
	update(t.byNode[node])
}

func (t *claimerTable) addClaimers(node string, added claimers) {
	t.updateNode(node, func(failed *failedNode) { maps.Copy(failed.claimers, added) })
}

func (t *claimerTable) listClaimers(_ context.Context, node string) (result claimers, _ error) {
	t.updateNode(node, func(failed *failedNode) { result = maps.Clone(failed.claimers) })
	return result, nil
}

// FindClaimer returns the node that is known to have claimed tenant from node. It does not block.
// If there is none, it asks the log replicas of node for the next call.
func (r *Reassigner) FindClaimer(node string, tenant chain.TenantID) (claimer peer.Address, found bool) {
	r.claimers.updateNode(node, func(failed *failedNode) {
		if claimer, found = failed.claimers[tenant]; !found && time.Since(failed.polledAt) >= claimerPollInterval {
			failed.polledAt = time.Now()
			r.startClaimerPolls(node)
		}
	})
	return claimer, found
}

func (r *Reassigner) startClaimerPolls(node string) {
	for _, replica := range r.members.GetMember(node).LastReady.Replicas {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), cluster.ProbeTimeout)
			defer cancel()
			listed, _ := cluster.Call(ctx, r.members, replica, listClaimersMethod, node) // The manifests are read later.
			r.claimers.addClaimers(node, listed)
		}()
	}
}
