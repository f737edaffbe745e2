package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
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

// attemptClaim is the result of Backend.ClaimAttempt, once done is closed.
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

func (c *call) findAttempt() (_ attempt.Digest, found bool) {
	id := attemptPattern.FindString(strings.Join(c.request.Header.Values("Prefer"), ","))
	text := fmt.Appendf(nil, "%q %q %q %q %q %q", id, c.identity.String(), c.endpoint.name, c.tenantName, c.query.Encode(), c.body)
	return sha256.Sum256(text), id != "" && c.prefersAsync()
}

// runOperationOnce is runOperation, but answers the repetition of an attempt with the operation that it started.
func (h *Handler) runOperationOnce(c *call, work operationFunc) error {
	digest, found := c.findAttempt()
	if !found {
		return h.runOperation(c, work)
	}
	attempts := h.operations.attempts
	attempts.mutex.Lock()
	claim, isRepeated := attempts.claims.Get(digest)
	if !isRepeated {
		claim = &attemptClaim{done: make(chan struct{})}
		attempts.claims.Add(digest, claim)
	}
	attempts.mutex.Unlock()
	if !isRepeated {
		if claim.err = h.startAttempt(c, digest, claim, work); claim.err != nil {
			attempts.mutex.Lock()
			attempts.claims.Remove(digest)
			attempts.mutex.Unlock()
		}
		close(claim.done)
	}
	if <-claim.done; claim.err != nil {
		return claim.err
	}
	return c.writeAccepted(claim.operation)
}

// startAttempt starts the operation before it claims digest, because the record lets another node's client poll it.
func (h *Handler) startAttempt(c *call, digest attempt.Digest, claim *attemptClaim, work operationFunc) error {
	started, err := h.startOperation(c, func(ctx context.Context) (any, error) {
		if <-claim.done; !claim.isWon {
			return nil, cmp.Or[error](claim.err, failure.Errorf(failure.Conflict, "the attempt has operation %s", claim.operation.ID))
		}
		return work(ctx)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(h.lifetime, attemptRecordTimeout)
	defer cancel()
	proposed := started.getState()
	if claim.operation, err = h.backend.ClaimAttempt(ctx, digest, proposed); err != nil {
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
func (h *Handler) resolveRefusedAttempt(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		digest, found := c.findAttempt()
		refusal := serve(c)
		if refusal == nil || !found || !c.identity.Admin || c.writer.statusCode != 0 ||
			isMisrouted(refusal) || failure.CodeOf(refusal) == failure.OutcomeUnknown {
			return refusal
		}
		ctx, cancel := context.WithTimeout(c.getContext(), attemptRecordTimeout)
		defer cancel()
		switch operation, err := h.findOrRefuseAttempt(ctx, c, digest, refusal); {
		case err == nil && operation.Error == nil:
			return c.writeAccepted(operation)
		case err == nil || failure.CodeOf(err) == failure.ObjectMissing:
			return refusal
		default:
			return newUnknownAttemptError(refusal)
		}
	}
}

// findOrRefuseAttempt returns the record of digest. If there is none and the client will not repeat the refused call,
// it stores one whose Error is refusal, so that a delayed request of the attempt cannot run afterwards.
func (h *Handler) findOrRefuseAttempt(ctx context.Context, c *call, digest attempt.Digest, refusal error) (adminapi.Operation, error) {
	if !c.hasPreference("final-refusal") {
		return h.backend.ReadAttempt(ctx, digest)
	}
	return h.backend.ClaimAttempt(ctx, digest, adminapi.Operation{
		Kind: c.endpoint.name, Tenant: c.tenantName, State: adminapi.OperationFailed, Error: failure.From(refusal),
	})
}

// convertAttemptRefusal is resolveRefusedAttempt for a refusal before the body is read, without which no record is found.
func (c *call) convertAttemptRefusal(refusal error) error {
	if !c.identity.Admin || !slices.Contains([]string{"fork", "restore", "reset"}, c.endpoint.name) {
		return refusal
	}
	if _, found := c.findAttempt(); found {
		return newUnknownAttemptError(refusal)
	}
	return refusal
}

func newUnknownAttemptError(cause error) error {
	return failure.Errorf(failure.OutcomeUnknown,
		"this request had no effect, but the store does not show whether an earlier one with its attempt id had: %s", cause.Error())
}
