package failover

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/log/stream"
)

// awaitClaimsMethod tells a log replica of a failed node which tenants have waiting requests, and asks for their claimers.
// Every node may wait for them, and polling their manifests would overload the store.
const awaitClaimsMethod peer.Method[awaitRequest, awaitResponse] = "await_claims"

type awaitRequest struct {
	Node    string           `json:"node"`
	Tenants []chain.TenantID `json:"tenants,omitempty"`
}

type awaitResponse struct {
	Claimers claimers `json:"claimers,omitempty"`
	// RemainingCount is the number of claims that the replica has queued or is running.
	RemainingCount int `json:"remaining,omitempty"`
}

// listClaimersMethod is the awaitClaimsMethod of format 4. It returns every recent claimer of the named node.
const listClaimersMethod peer.Method[string, claimers] = "list_claimers"

const (
	claimerLifetime     = 10 * time.Second
	claimerPollInterval = 100 * time.Millisecond
	// With many failed nodes, each adds claimerPollSpacing to the interval. Every survivor of a zone may
	// wait for every node of it, so its calls must not grow with their number. See journal/lost-zone-at-peak.md.
	claimerPollSpacing     = 15 * time.Millisecond
	maxClaimerPollInterval = 2 * time.Second
	// claimerPollTimeout is long, because a cancelled call closes its connection and the next one dials.
	claimerPollTimeout = 3 * time.Second
	// maxPollHoldTime is how long a replica that has not begun a failover keeps a poll. Polls would compete with its seal.
	maxPollHoldTime = 1500 * time.Millisecond
	// outdatedReplicaTimeout is how long a node may be silent before its last known replicas should be failing it over.
	outdatedReplicaTimeout = 5 * time.Second
)

// claimers maps tenants to the nodes that have claimed them.
type claimers = map[chain.TenantID]peer.Address

// claimerTable holds the recent claimers of failed nodes' tenants, as hints for routes.
type claimerTable struct {
	mutex  sync.Mutex
	byNode map[string]*failedNode
	// runningPolls holds the pollKey of each call in progress. It outlasts the entries of byNode.
	runningPolls sync.Map
}

type pollKey struct{ node, replica string }

type failedNode struct {
	claimers claimers
	expiry   *time.Timer
	// queueAdded is notified when this node begins to claim the tenants of a stream of the node.
	queueAdded contextutil.Broadcast
	polledAt   time.Time
	// hasPollResult is set once a poll has ended. workingReplica is the one whose last answer showed claims.
	hasPollResult  bool
	workingReplica string
	// awaited holds the tenants that have been looked for since polledAt.
	awaited map[chain.TenantID]bool
	// hasCurrentReplicas is set once a replica has stated that it fails the node over, or the index is being read.
	hasCurrentReplicas bool
	indexedReplicas    []string
}

// updateNode calls update, under the mutex, with the entry of node. An entry lasts for claimerLifetime,
// from its creation or from the last claim that this node has arranged.
func (t *claimerTable) updateNode(node string, update func(*failedNode)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNode[node] == nil {
		t.byNode[node] = &failedNode{claimers: claimers{}, awaited: map[chain.TenantID]bool{}}
		t.byNode[node].expiry = time.AfterFunc(claimerLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.byNode, node)
		})
	}
	update(t.byNode[node])
}

func (t *claimerTable) addClaimers(node string, added claimers) {
	t.updateNode(node, func(failed *failedNode) {
		maps.Copy(failed.claimers, added)
		if failed.expiry.Stop() {
			failed.expiry.Reset(claimerLifetime)
		}
	})
}

func (t *claimerTable) getPollIntervalLocked() time.Duration {
	return min(max(claimerPollInterval, time.Duration(len(t.byNode))*claimerPollSpacing), maxClaimerPollInterval)
}

func (t *claimerTable) listClaimers(_ context.Context, node string) (result claimers, _ error) {
	t.updateNode(node, func(failed *failedNode) { result = maps.Clone(failed.claimers) })
	return result, nil
}

// addQueue lets waiting requests promote the tenants of queue, until the result is called.
func (r *Reassigner) addQueue(id chain.StreamID, queue *claimQueue) (remove func()) {
	r.queues.Store(id, queue)
	r.claimers.updateNode(id.Node, func(failed *failedNode) { failed.queueAdded.NotifyAll() })
	return func() { r.queues.Delete(id) }
}

func (r *Reassigner) answerWaitingNode(ctx context.Context, request awaitRequest) (awaitResponse, error) {
	var queueAdded <-chan struct{}
	var hasClaimers bool
	r.claimers.updateNode(request.Node, func(failed *failedNode) {
		queueAdded, hasClaimers = failed.queueAdded.GetChannel(), len(failed.claimers) > 0
	})
	response := r.promoteAndListClaimers(request)
	if hasClaimers || response.RemainingCount > 0 || len(request.Tenants) == 0 {
		return response, nil
	}
	select {
	case <-queueAdded:
	case <-time.After(maxPollHoldTime):
	case <-r.closed:
	case <-ctx.Done():
	}
	return r.promoteAndListClaimers(request), nil
}

func (r *Reassigner) promoteAndListClaimers(request awaitRequest) (response awaitResponse) {
	for id, queue := range r.queues.Range {
		if id.(chain.StreamID).Node == request.Node {
			response.RemainingCount += queue.(*claimQueue).promoteTenants(request.Tenants)
		}
	}
	response.Claimers = claimers{}
	r.claimers.updateNode(request.Node, func(failed *failedNode) {
		for _, tenant := range request.Tenants {
			if claimer, found := failed.claimers[tenant]; found {
				response.Claimers[tenant] = claimer
			}
		}
	})
	return response
}

// FindClaimer returns the node that is known to have claimed tenant from node. It does not block.
// If there is none, it asks the log replicas of node to claim tenant first, and to name the claimer for a later call.
func (r *Reassigner) FindClaimer(node string, tenant chain.TenantID) (claimer peer.Address, found bool) {
	r.claimers.updateNode(node, func(failed *failedNode) {
		if claimer, found = failed.claimers[tenant]; found {
			return
		}
		if failed.awaited[tenant] = true; time.Since(failed.polledAt) < r.claimers.getPollIntervalLocked() {
			return
		}
		request := awaitRequest{Node: node, Tenants: slices.Collect(maps.Keys(failed.awaited))}
		failed.polledAt = time.Now()
		clear(failed.awaited)
		for _, replica := range r.listReplicasLocked(node, failed) {
			if _, isRunning := r.claimers.runningPolls.LoadOrStore(pollKey{node, replica}, true); !isRunning {
				go r.pollReplica(replica, request)
			}
		}
	})
	return claimer, found
}

// listReplicasLocked starts a read of the stream index if no probe has shown the replicas, or those do nothing.
func (r *Reassigner) listReplicasLocked(node string, failed *failedNode) []string {
	if failed.workingReplica != "" {
		return []string{failed.workingReplica}
	}
	known := r.members.GetMember(node)
	timeout, hasAskedReplicas := outdatedReplicaTimeout, failed.hasPollResult
	if len(known.LastReady.Replicas) == 0 {
		timeout, hasAskedReplicas = cluster.ProbeTimeout, true
	}
	isOverdue := !known.UnansweredSince.IsZero() && time.Since(known.UnansweredSince) >= timeout
	if hasAskedReplicas && !failed.hasCurrentReplicas && isOverdue && r.indexReads.Allow(len(r.members.ListKnownNodes())) {
		failed.hasCurrentReplicas = true
		go r.readReplicas(node)
	}
	if failed.indexedReplicas != nil {
		return failed.indexedReplicas
	}
	return known.LastReady.Replicas
}

func (r *Reassigner) readReplicas(node string) {
	ctx, cancel := context.WithTimeout(context.Background(), claimerLifetime)
	defer cancel()
	// After an error the waiting requests still read their manifests.
	if record, err := r.members.GetRecord(ctx, node); err == nil {
		index, _ := stream.ReadIndex(ctx, r.store, record.Stream())
		r.claimers.updateNode(node, func(failed *failedNode) { failed.indexedReplicas = index.Replicas })
	}
}

func (r *Reassigner) pollReplica(replica string, request awaitRequest) {
	defer r.claimers.runningPolls.Delete(pollKey{request.Node, replica})
	ctx, cancel := context.WithTimeout(context.Background(), claimerPollTimeout)
	defer cancel()
	// After an error the waiting requests still read their manifests.
	var response awaitResponse
	if record := r.members.GetMember(replica).Record; record.MaxFormat == formatgate.MinPeerFormat {
		response.Claimers, _ = cluster.Call(ctx, r.members, replica, listClaimersMethod, request.Node)
	} else if record, err := r.members.GetContactRecord(ctx, replica); err == nil {
		// cluster.Call would probe a replica that holds the poll.
		if response, err = awaitClaimsMethod.Call(ctx, r.members.GetClient(), record.Address, request); err != nil {
			r.members.StartSharedProbe(replica) // It shows the replica's release, and has its address read again.
		}
	}
	r.claimers.updateNode(request.Node, func(failed *failedNode) {
		maps.Copy(failed.claimers, response.Claimers)
		failed.hasPollResult = true
		if response.RemainingCount > 0 {
			failed.hasCurrentReplicas, failed.workingReplica = true, replica
		} else if failed.workingReplica == replica {
			failed.workingReplica = ""
		}
	})
}

// waitForReplica returns once replica ends no further claim of the tenants of node. Two nodes would repeat each other's.
func (r *Reassigner) waitForReplica(ctx context.Context, replica, node string) {
	for previousCount := 0; ; contextutil.Sleep(ctx, secondaryClaimDelay) {
		callCtx, cancel := context.WithTimeout(ctx, cluster.ProbeTimeout)
		response, _ := cluster.Call(callCtx, r.members, replica, awaitClaimsMethod, awaitRequest{Node: node})
		cancel()
		if response.RemainingCount == 0 || response.RemainingCount == previousCount {
			return
		}
		previousCount = response.RemainingCount
	}
}
