package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// Only a tenant's current owner knows whether a token is revoked, or its tenant deleted. A reply that does not come
// from that owner, and a request that holds resources on its way there, are authorized by authorizeAtOwner.

const (
	// authorizeOnlyHeader marks the empty message of authorizeAtOwner.
	authorizeOnlyHeader = "Bilberry-Authorize-Only"
	// slowUploadDelay is how long an upload may take before its token is checked.
	slowUploadDelay = 250 * time.Millisecond
	// tokenCheckInterval is how long the owner's acceptance lets a token hold resources. It authorizes no reply.
	tokenCheckInterval = 2 * time.Second
	// briefCheckTimeout bounds a check after which the caller proceeds even without the owner's answer.
	briefCheckTimeout = time.Second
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

// isTokenRefusal reports whether err, a result of authorizeAtOwner, is the owner's answer rather than its absence.
func isTokenRefusal(err error) bool {
	return err != nil &&
		slices.Contains([]failure.Code{failure.Unauthorized, failure.Forbidden, failure.TenantNotFound}, failure.CodeOf(err))
}

// newMessageRequest returns the request that carries the messages of a client with token to /db/database/.
func newMessageRequest(ctx context.Context, database, token, clientAddress string) *http.Request {
	target := &url.URL{Path: "/db/" + database + "/" + messageRoute, RawPath: "/db/" + url.PathEscape(database) + "/" + messageRoute}
	request := &http.Request{
		Method: http.MethodPost, URL: target, Body: http.NoBody,
		Header: http.Header{"Authorization": {"Bearer " + token}}, RemoteAddr: clientAddress,
	}
	request.SetPathValue("name", database)
	return request.WithContext(ctx)
}

// authorizeAtOwner returns nil if the confirmed owner of database now accepts SQL from the token of caller.
func (h *Handler) authorizeAtOwner(ctx context.Context, caller credentials, database string) error {
	return hrana.SendEmptyMessage(ctx, func(ctx context.Context, writer http.ResponseWriter, message *hrana.Message) error {
		route := h.newMessageEndpoint()
		c := newCall(writer, newMessageRequest(ctx, database, caller.token, caller.clientAddress), &route)
		c.message, c.onlyAuthorizes = message, true
		return c.hideUnknownName(h.serveCall(c))
	})
}

// answerAuthorization serves authorizeAtOwner, after admitToTenant.
func (h *Handler) answerAuthorization(c *call, tenant Tenant) error {
	if err := c.confirmOwnership(tenant); err != nil {
		return err
	}
	if c.pointText != nil {
		point, err := parsePathPoint(*c.pointText)
		if err == nil {
			err = h.auditPastAccess(c, tenant, point)
		}
		if err != nil {
			return err
		}
	}
	c.writer.WriteHeader(http.StatusOK)
	return nil
}

// checkHolder returns nil if the token of caller may keep holding resources. Concurrent calls share one check.
func (h *Handler) checkHolder(ctx context.Context, caller credentials) error {
	id, checks := caller.identity.TokenID, h.tokenChecks
	if verdict, _ := checks.verdicts.Get(id); caller.identity.Admin || !verdict.isRefused && time.Since(verdict.checkedAt) < tokenCheckInterval {
		return nil
	}
	var err error
	// The first check may have begun before an undeletion that preceded this call.
	for range 2 {
		finished := checks.running.DoChan(id, func() (any, error) {
			err := h.authorizeAtOwner(h.lifetime, caller, caller.identity.TenantName)
			if err == nil || isTokenRefusal(err) {
				checks.verdicts.Add(id, tokenVerdict{isRefused: err != nil, checkedAt: time.Now()})
			}
			return nil, err
		})
		select {
		case <-ctx.Done():
			return failure.Errorf(failure.Unavailable, "ask the owner about token %s: %w", id, ctx.Err())
		case result := <-finished:
			if err = result.Err; !result.Shared || !isTokenRefusal(err) {
				return err
			}
		}
	}
	return err
}

// recheckRefusedToken keeps a token that the owner has refused from taking resources until the owner accepts it.
func (h *Handler) recheckRefusedToken(ctx context.Context, caller credentials) error {
	if verdict, _ := h.tokenChecks.verdicts.Peek(caller.identity.TokenID); !verdict.isRefused {
		return nil
	}
	return h.checkHolder(ctx, caller)
}

// checkHello refuses a revoked token. Any other refusal can end while the socket is open, as by an undeletion.
func (h *Handler) checkHello(ctx context.Context, caller credentials) error {
	err := h.recheckRefusedToken(ctx, caller)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, briefCheckTimeout)
		defer cancel()
		err = h.checkHolder(ctx, caller)
	}
	if failure.CodeOf(err) != failure.Unauthorized {
		return nil
	}
	return err
}

// watchUpload interrupts the slow upload of c if the owner refuses its token. stop returns that refusal, or nil.
func (h *Handler) watchUpload(c *call) (stop func() error) {
	var mutex sync.Mutex
	var timer *time.Timer
	var refusal error
	caller, ctx, isStopped := c.credentials, c.getContext(), false
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(slowUploadDelay, func() {
		err := h.checkHolder(ctx, caller)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isStopped:
		case isTokenRefusal(err):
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
