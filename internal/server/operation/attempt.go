package operation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/attempt"
)

// A browser sends a POST again by itself if a reused connection closes before the response. So the console adds
// an attempt id to its Prefer header, which every release forwards. An operation has no effect before the store
// records it as the one of its attempt.

const attemptRecordTimeout = 10 * time.Second

var attemptPattern = regexp.MustCompile(`\battempt=[^\s,]+`)

// attemptTable holds the claims of this node's latest attempts, whose repetitions need no store.
type attemptTable struct {
	mutex  contextutil.Mutex
	claims *simplelru.LRU[attempt.Digest, *attemptClaim]
}

// attemptClaim is the result of Store.ClaimAttempt, once done is closed.
type attemptClaim struct {
	done      chan struct{}
	operation adminapi.Operation
	isWon     bool
	err       error
}

func newAttemptTable() *attemptTable {
	claims, _ := simplelru.NewLRU[attempt.Digest, *attemptClaim](maxFinishedOperations, nil) // Fails only for a size below 1.
	return &attemptTable{claims: claims}
}

func findAttempt(c *gateway.Call) (_ attempt.Digest, found bool) {
	id := attemptPattern.FindString(strings.Join(c.Request.Header.Values("Prefer"), ","))
	text := fmt.Appendf(nil, "%q %q %q %q %q %q", id, c.Identity.String(), c.Endpoint.Name, c.TenantName, c.Query.Encode(), c.Body)
	return sha256.Sum256(text), id != "" && c.PrefersAsync()
}

// MakeRepeatable adapts route, whose handler calls RunOnce, to the refusal of a repeated attempt.
func (r *Runner) MakeRepeatable(route gateway.Endpoint) gateway.Endpoint {
	route.Serve, route.ConvertRefusal = r.resolveRefusedAttempt(route.Serve), convertAttemptRefusal
	return route
}

// RunOnce is Run, but answers the repetition of an attempt with the operation that it started.
func (r *Runner) RunOnce(c *gateway.Call, work Func) error {
	digest, found := findAttempt(c)
	if !found {
		return r.Run(c, work)
	}
	attempts := r.attempts
	attempts.mutex.Lock()
	claim, isRepeated := attempts.claims.Get(digest)
	if !isRepeated {
		claim = &attemptClaim{done: make(chan struct{})}
		attempts.claims.Add(digest, claim)
	}
	attempts.mutex.Unlock()
	if !isRepeated {
		if claim.err = r.startAttempt(c, digest, claim, work); claim.err != nil {
			attempts.mutex.Lock()
			attempts.claims.Remove(digest)
			attempts.mutex.Unlock()
		}
		close(claim.done)
	}
	if <-claim.done; claim.err != nil {
		return claim.err
	}
	return writeAccepted(c, claim.operation)
}

// startAttempt starts the operation before it claims digest, because the record lets another node's client poll it.
func (r *Runner) startAttempt(c *gateway.Call, digest attempt.Digest, claim *attemptClaim, work Func) error {
	started, err := r.startOperation(c, func(ctx context.Context) (any, error) {
		if <-claim.done; !claim.isWon {
			return nil, cmp.Or[error](claim.err, failure.Errorf(failure.Conflict, "the attempt has operation %s", claim.operation.ID))
		}
		return work(ctx)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.gateway.Lifetime, attemptRecordTimeout)
	defer cancel()
	proposed := started.getState()
	if claim.operation, err = r.store.ClaimAttempt(ctx, digest, proposed); err != nil {
		return newUnknownAttemptError(err)
	}
	if claim.operation.Error != nil {
		return claim.operation.Error
	}
	claim.isWon = claim.operation.ID == proposed.ID
	return nil
}

// resolveRefusedAttempt replaces an error of serve with the operation that an earlier request of the attempt has
// started, since the console cannot tell which request was refused. A token's client repeats a call knowingly.
func (r *Runner) resolveRefusedAttempt(serve func(*gateway.Call) error) func(*gateway.Call) error {
	return func(c *gateway.Call) error {
		digest, found := findAttempt(c)
		refusal := serve(c)
		if refusal == nil || !found || !c.Identity.Admin || c.Writer.StatusCode != 0 ||
			gateway.IsMisrouted(refusal) || failure.CodeOf(refusal) == failure.OutcomeUnknown {
			return refusal
		}
		ctx, cancel := context.WithTimeout(c.GetContext(), attemptRecordTimeout)
		defer cancel()
		switch operation, err := r.findOrRefuseAttempt(ctx, c, digest, refusal); {
		case err == nil && operation.Error == nil:
			return writeAccepted(c, operation)
		case err == nil || failure.CodeOf(err) == failure.ObjectMissing:
			return refusal
		default:
			return newUnknownAttemptError(refusal)
		}
	}
}

// findOrRefuseAttempt returns the record of digest. If there is none and the client will not repeat the refused call,
// it stores one whose Error is refusal, so that a delayed request of the attempt cannot run afterwards.
func (r *Runner) findOrRefuseAttempt(ctx context.Context, c *gateway.Call, digest attempt.Digest, refusal error) (adminapi.Operation, error) {
	if !c.HasPreference("final-refusal") {
		return r.store.ReadAttempt(ctx, digest)
	}
	return r.store.ClaimAttempt(ctx, digest, adminapi.Operation{
		Kind: c.Endpoint.Name, Tenant: c.TenantName, State: adminapi.OperationFailed, Error: failure.From(refusal),
	})
}

// convertAttemptRefusal is resolveRefusedAttempt for a refusal before the body is read, without which no record is found.
func convertAttemptRefusal(c *gateway.Call, refusal error) error {
	if !c.Identity.Admin {
		return refusal
	}
	if _, found := findAttempt(c); found {
		return newUnknownAttemptError(refusal)
	}
	return refusal
}

func newUnknownAttemptError(cause error) error {
	return failure.Errorf(failure.OutcomeUnknown,
		"this request had no effect, but the store does not show whether an earlier one with its attempt id had: %s", cause.Error())
}
