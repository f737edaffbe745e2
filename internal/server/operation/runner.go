// Package operation runs the long admin calls, which may continue after their requests, and lets clients poll them.
package operation

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/attempt"
)

const (
	operationsPath   = "/v1/operations/"
	maxOperationWait = 30 * time.Second
)

// Store holds the records that outlive a node.
type Store interface {
	// ReadManifest reads the manifest of the tenant id from the store.
	ReadManifest(ctx context.Context, id chain.TenantID) (*manifest.Manifest, error)
	// ClaimAttempt is attempt.ClaimOperation, and ReadAttempt is attempt.ReadOperation, on the node's store.
	ClaimAttempt(ctx context.Context, digest attempt.Digest, proposed adminapi.Operation) (adminapi.Operation, error)
	ReadAttempt(ctx context.Context, digest attempt.Digest) (adminapi.Operation, error)
}

// Runner runs the operations of a node.
type Runner struct {
	gateway    *gateway.Gateway
	store      Store
	operations *operationTable
	attempts   *attemptTable
}

// NewRunner returns a Runner whose operations are canceled when entry is closed.
func NewRunner(entry *gateway.Gateway, store Store) *Runner {
	return &Runner{
		gateway: entry, store: store, operations: newOperationTable(entry.Config.NodeID), attempts: newAttemptTable(),
	}
}

// ListEndpoints returns the route by which a client polls an operation.
func (r *Runner) ListEndpoints() []gateway.Endpoint {
	return []gateway.Endpoint{{
		Pattern: "GET " + operationsPath + "{id}", Name: "get_operation", Role: adminapi.RoleViewer, Access: adminapi.AccessOwner,
		Query: []string{"wait"}, Serve: r.serveOperation,
	}}
}

// AwaitOperations returns once the operations that are now running have finished.
func (r *Runner) AwaitOperations() { r.operations.awaitOperations() }

// EraseOperations discards the outcomes of the operations on the purged tenant of tombstone, also of the running ones.
func (r *Runner) EraseOperations(tombstone *manifest.Manifest) {
	r.operations.eraseOperations(tombstone)
}

// Func does the work of a long call and returns its response body.
type Func func(ctx context.Context) (any, error)

// Run answers with the result of work, or at once with an operation if the client prefers that.
func (r *Runner) Run(c *gateway.Call, work Func) error {
	if c.PrefersAsync() {
		started, err := r.startOperation(c, work)
		if err != nil {
			return err
		}
		return writeAccepted(c, started.getState())
	}
	reserved, err := r.gateway.Limits.Operations.Reserve(c.GetScope(), 1)
	if err != nil {
		return err
	}
	defer reserved.Release()
	return c.WriteResult(work(c.GetContext()))
}

// RunWithUpload is Run for work that reads the request's body, until uploadEnded is closed.
func (r *Runner) RunWithUpload(c *gateway.Call, uploadEnded <-chan struct{}, work Func) error {
	if !c.PrefersAsync() {
		return r.Run(c, work)
	}
	started, err := r.startOperation(c, work)
	if err != nil {
		return err
	}
	// The body is readable only until the call's handler returns.
	select {
	case <-uploadEnded:
	case <-started.done:
	}
	return writeAccepted(c, started.getState())
}

func (r *Runner) startOperation(c *gateway.Call, work Func) (*operation, error) {
	reserved, err := r.gateway.Limits.Operations.Reserve(c.GetScope(), 1)
	if err != nil {
		return nil, err
	}
	started := r.operations.addOperation(c)
	end := r.gateway.Running.AddOperation()
	go func() {
		defer end()
		result, publicError := r.encodeOutcome(runRecovering(progress.WithFunc(r.gateway.Lifetime, started.setProgress), work))
		reserved.Release()
		r.operations.finishOperation(started, result, publicError)
	}()
	return started, nil
}

func runRecovering(ctx context.Context, work Func) (_ any, err error) {
	defer parallel.RecoverPanic(&err)
	return work(ctx)
}

func (r *Runner) encodeOutcome(result any, err error) (encoded json.RawMessage, _ *failure.Error) {
	if err == nil {
		encoded, err = json.Marshal(result)
	}
	switch {
	case err == nil:
		return encoded, nil
	case failure.CodeOf(err) == failure.NotOwner:
		return nil, failure.Errorf(failure.Unavailable, "the tenant changed its owner; the operation had no effect: %w", err)
	}
	return nil, r.gateway.ToPublicError(err)
}

func writeAccepted(c *gateway.Call, state adminapi.Operation) error {
	c.Writer.Header().Set("Location", operationsPath+state.ID)
	c.Writer.Header().Set("Preference-Applied", "respond-async")
	return c.WriteJSON(http.StatusAccepted, state)
}
