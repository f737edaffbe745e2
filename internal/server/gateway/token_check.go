package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Only a tenant's current owner knows whether a token is revoked, or its tenant deleted. A reply that does not come
// from that owner, and a request that holds resources on its way there, are authorized by AuthorizeAtOwner.

const (
	// authorizeOnlyHeader marks the empty message of AuthorizeAtOwner.
	authorizeOnlyHeader = "Bilberry-Authorize-Only"
	// slowUploadDelay is how long an upload may take before its token is checked.
	slowUploadDelay = 250 * time.Millisecond
	// tokenCheckInterval is how long the owner's acceptance lets a token hold resources. It authorizes no reply.
	tokenCheckInterval = 2 * time.Second
	// BriefCheckTimeout bounds a check after which the caller proceeds even without the owner's answer.
	BriefCheckTimeout = time.Second
	maxTokenVerdicts  = 16384
)

// tokenVerdict is the owner's latest answer about a token.
type tokenVerdict struct {
	isRefused bool
	checkedAt time.Time
}

// tokenChecks holds the verdicts and the running checks, by token id.
type tokenChecks struct {
	verdicts *lru.Cache[string, tokenVerdict]
	running  singleflight.Group
}

func newTokenChecks() *tokenChecks {
	verdicts, _ := lru.New[string, tokenVerdict](maxTokenVerdicts) // Fails only for a size below 1.
	return &tokenChecks{verdicts: verdicts}
}

// IsTokenRefusal reports whether err, a result of AuthorizeAtOwner, is the owner's answer rather than its absence.
func IsTokenRefusal(err error) bool {
	return err != nil &&
		slices.Contains([]failure.Code{failure.Unauthorized, failure.Forbidden, failure.TenantNotFound}, failure.CodeOf(err))
}

// AuthorizeAtOwner returns nil if the confirmed owner of database now accepts SQL from the token of caller.
func (g *Gateway) AuthorizeAtOwner(ctx context.Context, caller Credentials, database string) error {
	return hrana.SendEmptyMessage(ctx, func(ctx context.Context, writer http.ResponseWriter, message *hrana.Message) error {
		c := newCall(writer, newMessageRequest(ctx, database, caller.Token, caller.ClientAddress), &g.messageEndpoint)
		c.Message, c.OnlyAuthorizes = message, true
		return c.HideUnknownName(g.serveCall(c))
	})
}

// checkHolder returns nil if the token of caller may keep holding resources. Concurrent calls share one check.
func (g *Gateway) checkHolder(ctx context.Context, caller Credentials) error {
	id, checks := caller.Identity.TokenID, g.tokenChecks
	if verdict, _ := checks.verdicts.Get(id); caller.Identity.Admin || !verdict.isRefused && time.Since(verdict.checkedAt) < tokenCheckInterval {
		return nil
	}
	var err error
	// The first check may have begun before an undeletion that preceded this call.
	for range 2 {
		finished := checks.running.DoChan(id, func() (any, error) {
			err := g.AuthorizeAtOwner(g.Lifetime, caller, caller.Identity.TenantName)
			if err == nil || IsTokenRefusal(err) {
				checks.verdicts.Add(id, tokenVerdict{isRefused: err != nil, checkedAt: time.Now()})
			}
			return nil, err
		})
		select {
		case <-ctx.Done():
			return failure.Errorf(failure.Unavailable, "ask the owner about token %s: %w", id, ctx.Err())
		case result := <-finished:
			if err = result.Err; !result.Shared || !IsTokenRefusal(err) {
				return err
			}
		}
	}
	return err
}

// recheckRefusedToken keeps a token that the owner has refused from taking resources until the owner accepts it.
func (g *Gateway) recheckRefusedToken(ctx context.Context, caller Credentials) error {
	if verdict, _ := g.tokenChecks.verdicts.Peek(caller.Identity.TokenID); !verdict.isRefused {
		return nil
	}
	return g.checkHolder(ctx, caller)
}

// checkHello refuses a revoked token. Any other refusal can end while the socket is open, as by an undeletion.
func (g *Gateway) checkHello(ctx context.Context, caller Credentials) error {
	err := g.recheckRefusedToken(ctx, caller)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, BriefCheckTimeout)
		defer cancel()
		err = g.checkHolder(ctx, caller)
	}
	if failure.CodeOf(err) != failure.Unauthorized {
		return nil
	}
	return err
}

// watchUpload interrupts the slow upload of c if the owner refuses its token. stop returns that refusal, or nil.
func (g *Gateway) watchUpload(c *Call) (stop func() error) {
	var mutex sync.Mutex
	var timer *time.Timer
	var refusal error
	caller, ctx, isStopped := c.Credentials, c.GetContext(), false
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(slowUploadDelay, func() {
		err := g.checkHolder(ctx, caller)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isStopped:
		case IsTokenRefusal(err):
			refusal = err
			c.interruptUpload()
		default:
			timer.Reset(tokenCheckInterval)
		}
	})
	return func() error {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
		return refusal
	}
}
