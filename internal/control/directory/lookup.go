package directory

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// hedgeDelay is how long a lookup waits for a replica before it asks the next one too.
	hedgeDelay    = 100 * time.Millisecond
	lookupTimeout = time.Second
	// failureLifetime is how long after a failed call a replica is asked last, and only briefly awaited.
	failureLifetime = 10 * time.Second
	// settleDuration is how long after a change of the members owners may still be registering again.
	settleDuration = 5 * time.Second
)

const lookupMethod peer.Method[lookupRequest, lookupResponse] = "directory_lookup"

type lookupRequest struct {
	Key string `json:"key"`
	// MustCollect makes the replica collect the entries of its shards from every node, unless it has just done so.
	MustCollect bool `json:"collect,omitempty"`
}

type lookupResponse struct {
	Entries []Entry `json:"entries,omitempty"`
	// MayBeIncomplete is set while owners may be registering again, or if a collection lacks MissingNode.
	MayBeIncomplete bool   `json:"incomplete,omitempty"`
	MissingNode     string `json:"missing_node,omitempty"`
	// Age is how long the replica has run, or zero if it has not answered.
	Age time.Duration `json:"age,omitempty"`
}

// lookupResult combines the responses of several replicas.
type lookupResult struct {
	entries []Entry
	// missingNode is set if too few responses were complete. It is a replica, or a node that one lacks.
	missingNode string
	// A replica is new for settleDuration after its start, and established afterwards.
	hasNewReplica, hasEstablishedReplica bool
}

func (r lookupResult) finish(missingNode string) lookupResult {
	r.entries, r.missingNode = sortEntries(r.entries), missingNode
	return r
}

// FindFirst returns the entries of key that one replica has, most recent first. It normally makes one call.
func (d *Directory) FindFirst(ctx context.Context, key string) []Entry {
	return d.askReplicas(ctx, lookupRequest{Key: key}, 1, lookupTimeout).entries
}

// Find returns the entries of key that a quorum of its replicas has, or that the reachable ones have.
func (d *Directory) Find(ctx context.Context, key string) []Entry {
	return d.askReplicas(ctx, lookupRequest{Key: key}, quorumSize, lookupTimeout).entries
}

// FindAll is Find with proof: if missingNode is empty, no node serves or loads a tenant of key that entries lack.
// The proof costs each replica a call to every node, once in collectionLifetime.
func (d *Directory) FindAll(ctx context.Context, key string) (entries []Entry, missingNode string) {
	result := d.askReplicas(ctx, lookupRequest{Key: key, MustCollect: true}, quorumSize, callTimeout+lookupTimeout)
	return result.entries, result.missingNode
}

// askReplicas waits for answerCount complete answers, or for any entry if answerCount is 1.
func (d *Directory) askReplicas(
	ctx context.Context, request lookupRequest, answerCount int, timeout time.Duration,
) (result lookupResult) {
	type answer struct {
		lookupResponse
		replica string
	}
	unasked, acceptsFirstMatch := d.rankReplicas(request.Key), answerCount == 1
	answers, pending := make(chan answer, len(unasked)), []string{}
	askNextReplica := func() {
		address := unasked[0].Address
		unasked, pending = unasked[1:], append(pending, address.Node)
		// The call outlasts the lookup, since its cancellation would close the connection.
		go func() {
			answers <- answer{d.askReplica(context.WithoutCancel(ctx), address, request, timeout), address.Node}
		}()
	}
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	for answerCount = min(answerCount, len(unasked)); answerCount > 0; {
		for len(pending) < answerCount && len(unasked) > 0 {
			askNextReplica()
		}
		if len(pending) == 0 {
			return result.finish(result.missingNode)
		}
		select {
		case received := <-answers:
			pending = slices.DeleteFunc(pending, func(node string) bool { return node == received.replica })
			result.entries = append(result.entries, received.Entries...)
			result.hasNewReplica = result.hasNewReplica || received.Age > 0 && received.Age < settleDuration
			result.hasEstablishedReplica = result.hasEstablishedReplica || received.Age >= settleDuration
			if !received.MayBeIncomplete || acceptsFirstMatch && len(result.entries) > 0 {
				answerCount--
			} else if result.missingNode == "" || received.MissingNode != "" {
				result.missingNode = cmp.Or(received.MissingNode, received.replica)
			}
		case <-hedge.C:
			if len(unasked) > 0 {
				askNextReplica()
			} else if !request.MustCollect && !slices.ContainsFunc(pending, d.isResponsive) {
				return result.finish(pending[0])
			}
		case <-ctx.Done():
			return result.finish(pending[0])
		}
	}
	return result.finish("")
}

// rankReplicas returns the replicas of key: this node first, and those with a recent failure last.
func (d *Directory) rankReplicas(key string) (ranked []member) {
	var unresponsive []member
	for _, replica := range d.view.Load().getReplicas(getKeyShard(key)) {
		switch {
		case replica.Node == d.node:
			ranked = slices.Insert(ranked, 0, replica)
		case d.isResponsive(replica.Node):
			ranked = append(ranked, replica)
		default:
			unresponsive = append(unresponsive, replica)
		}
	}
	return append(ranked, unresponsive...)
}

func (d *Directory) isResponsive(node string) bool {
	value, _ := d.failedAt.Load(node)
	failedAt, hasFailed := value.(time.Time)
	return !hasFailed || time.Since(failedAt) > failureLifetime
}

// askReplica returns an incomplete response if the call fails.
func (d *Directory) askReplica(ctx context.Context, address peer.Address, request lookupRequest, timeout time.Duration) lookupResponse {
	var response lookupResponse
	var err error
	if address.Node == d.node {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err = d.answerLookup(ctx, request)
	} else {
		response, err = callReplica(ctx, d, address, lookupMethod, request, timeout)
	}
	response.MayBeIncomplete = response.MayBeIncomplete || err != nil
	return response
}

// callReplica records whether the node at address has answered.
func callReplica[Request, Response any](
	ctx context.Context, d *Directory, address peer.Address, method peer.Method[Request, Response], request Request, timeout time.Duration,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := method.Call(ctx, d.client, address, request)
	if err == nil {
		d.failedAt.Delete(address.Node)
	} else {
		d.failedAt.Store(address.Node, time.Now())
	}
	return response, err
}

func (d *Directory) answerLookup(ctx context.Context, request lookupRequest) (response lookupResponse, err error) {
	switch current := d.view.Load(); {
	case !d.isRunning():
		response.MayBeIncomplete = true
	case request.MustCollect:
		response.Entries, response.MissingNode, err = d.collectEntries(ctx, request.Key)
		response.MayBeIncomplete = response.MissingNode != ""
	default:
		response.MayBeIncomplete = time.Since(current.createdAt) < settleDuration || !current.isReplica(d.node, getKeyShard(request.Key))
	}
	response.Entries = append(response.Entries, d.table.findEntries(request.Key)...)
	response.Age = d.getAge()
	return response, err
}

func (d *Directory) getAge() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.startedAt.IsZero() {
		return 0
	}
	return max(1, time.Since(d.startedAt))
}
