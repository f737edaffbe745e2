package operation

import (
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
)

const (
	maxFinishedOperations = 4096
	// maxScopeOperations is how many results a scope may have before its new ones evict its own rather than the oldest.
	maxScopeOperations = 1024
)

// operation is a call that continues after its request has returned.
type operation struct {
	creator auth.Identity
	scope   gateway.Scope
	// tenant is zero if no owner has served the call, as for a creation.
	tenant chain.TenantID
	done   chan struct{}

	mutex sync.Mutex
	state adminapi.Operation
	// isErased is set once the tenant is purged. The outcome, which may have the keys of rows, is then errErased.
	isErased bool
}

var errErased = failure.Errorf(failure.TenantNotFound, "the outcome of the operation was erased by the purge of its tenant")

func (o *operation) getState() adminapi.Operation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state
}

func (o *operation) eraseOutcome() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isErased = true; o.state.FinishedAt != nil {
		o.state.State, o.state.Result, o.state.Error = adminapi.OperationFailed, nil, errErased
	}
}

func (o *operation) setProgress(phase string, completedBytes, totalBytes int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.state.Phase, o.state.CompletedBytes, o.state.TotalBytes = phase, completedBytes, totalBytes
}

func (o *operation) setOutcome(result json.RawMessage, err *failure.Error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isErased {
		result, err = nil, errErased
	}
	o.state.State, o.state.Result, o.state.Error, o.state.FinishedAt = adminapi.OperationSucceeded, result, err, new(time.Now().UTC())
	if err != nil {
		o.state.State = adminapi.OperationFailed
	}
	close(o.done)
}

// isVisibleTo admits the creating token, which may since have been revoked, and the admin token.
// No staff token reads another's result, which may have rows or a new token, and whose reading is not audited.
func (o *operation) isVisibleTo(identity auth.Identity) bool {
	return identity.GetRole() == adminapi.RoleRoot || identity.String() == o.creator.String()
}

// operationTable holds the running operations of a node and the most recently finished ones.
type operationTable struct {
	node string

	mutex      sync.Mutex
	operations map[string]*operation
	// finished is in order of completion, and finishedCounts has its entries by scope.
	finished       []*operation
	finishedCounts map[gateway.Scope]int
}

func newOperationTable(node string) *operationTable {
	return &operationTable{node: node, operations: map[string]*operation{}, finishedCounts: map[gateway.Scope]int{}}
}

// getOperationNode returns the id of the node that runs an operation, which is part of the operation's id.
func getOperationNode(operationID string) string {
	_, node, _ := strings.Cut(operationID, "-")
	return node
}

func (t *operationTable) addOperation(c *gateway.Call) *operation {
	added := &operation{creator: c.Identity, scope: c.GetScope(), tenant: c.TenantID, done: make(chan struct{}), state: adminapi.Operation{
		ID: rand.Text() + "-" + t.node, Kind: c.Endpoint.Name, Tenant: c.TenantName,
		State: adminapi.OperationRunning, StartedAt: time.Now().UTC(),
	}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.operations[added.state.ID] = added
	return added
}

func (t *operationTable) findOperation(id string) *operation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.operations[id]
}

func (t *operationTable) finishOperation(finished *operation, result json.RawMessage, err *failure.Error) {
	finished.setOutcome(result, err)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finished = append(t.finished, finished)
	if t.finishedCounts[finished.scope]++; len(t.finished) <= maxFinishedOperations {
		return
	}
	index := max(0, slices.IndexFunc(t.finished, func(o *operation) bool { return t.finishedCounts[o.scope] > maxScopeOperations }))
	evicted := t.finished[index]
	t.finished = slices.Delete(t.finished, index, index+1)
	delete(t.operations, evicted.getState().ID)
	if t.finishedCounts[evicted.scope]--; t.finishedCounts[evicted.scope] == 0 {
		delete(t.finishedCounts, evicted.scope)
	}
}

// eraseOperations keeps the receipt of a purge, which has no data.
func (t *operationTable) eraseOperations(tombstone *manifest.Manifest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range t.operations {
		state := candidate.getState()
		isCreation := state.Kind == "create" && state.Tenant == tombstone.Name && chain.TimeOf(state.StartedAt) <= tombstone.DeletedAt
		if candidate.tenant == tombstone.Tenant || isCreation {
			candidate.eraseOutcome()
		}
	}
}

// awaitOperations returns once the operations that are now running have finished.
func (t *operationTable) awaitOperations() {
	t.mutex.Lock()
	operations := slices.Collect(maps.Values(t.operations))
	t.mutex.Unlock()
	for _, awaited := range operations {
		<-awaited.done
	}
}
