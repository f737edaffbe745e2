package admin

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/tokenlist"
)

// renewTokensMethod makes a node read the list, so that it has the latest change if the store fails or loses it.
const renewTokensMethod peer.Method[struct{}, struct{}] = "renew-token-list"

// announcementTimeout is how long the creation of a token waits for the nodes to read the list.
const announcementTimeout = time.Second

func (h *Handler) readTokenList(ctx context.Context) ([]tokenlist.Entry, error) {
	store, err := h.backend.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	return h.tokenRegistry.Read(ctx, store)
}

func (h *Handler) readValidTokens(ctx context.Context) ([]tokenlist.Entry, error) {
	tokens, err := h.readTokenList(ctx)
	return omitExpiredTokens(tokens, h.gateway.Clock.Now()), err
}

func (h *Handler) newTokenCache() *tokenlist.Cache {
	return &tokenlist.Cache{HasList: h.tokenRegistry.HasList, ReadList: func(timeout time.Duration) ([]tokenlist.Entry, error) {
		ctx, cancel := context.WithTimeout(h.gateway.Lifetime, timeout)
		defer cancel()
		return h.readTokenList(ctx)
	}}
}

func (h *Handler) renewTokenCache(ctx context.Context, _ struct{}) (struct{}, error) {
	return struct{}{}, h.tokenCache.Renew(ctx)
}

// announceTokenList asks every node to read the list. One that fails to do so reads it within tokenlist.IdleInterval.
func (h *Handler) announceTokenList(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = h.tokenCache.Renew(ctx)
	cluster.NotifyOtherNodes(ctx, h.gateway.Membership, renewTokensMethod, struct{}{})
}

func omitExpiredTokens(tokens []tokenlist.Entry, now chain.Time) []tokenlist.Entry {
	return slices.DeleteFunc(tokens, func(token tokenlist.Entry) bool {
		return token.ExpiresAt != nil && !token.ExpiresAt.After(now.AsTime())
	})
}

func (h *Handler) updateTokenList(c *gateway.Call, details gateway.AuditDetails, change func([]tokenlist.Entry) ([]tokenlist.Entry, error)) error {
	store, err := h.backend.OpenStore(c.GetContext())
	if err != nil {
		return err
	}
	if !h.backend.IsUpgraded() {
		return failure.Errorf(failure.Conflict, "agent and staff tokens exist only once every node is upgraded")
	}
	if !h.tokenRegistry.HasList() {
		h.announceTokenList(c.GetContext(), announcementTimeout) // This node could not tell a loss or rollback, which the others undo.
	}
	return h.gateway.AuditLog.RunAudited(c, details, func() error {
		var refusal error
		err := h.tokenRegistry.Update(c.GetContext(), store, func(tokens []tokenlist.Entry) ([]tokenlist.Entry, error) {
			tokens, refusal = change(omitExpiredTokens(tokens, h.expiryClock.Now()))
			return tokens, refusal
		})
		if refusal != nil {
			return refusal
		}
		return action.MarkOutcomeUnknown(err)
	})
}

// addListedToken makes a token valid. description is its form in the audit log.
func (h *Handler) addListedToken(c *gateway.Call, listed tokenlist.Entry, description any) error {
	err := h.updateTokenList(c, gateway.AuditDetails{"token": description}, func(tokens []tokenlist.Entry) ([]tokenlist.Entry, error) {
		tokens = slices.DeleteFunc(tokens, func(other tokenlist.Entry) bool { return other.ID == listed.ID })
		if len(tokens) >= tokenlist.MaxTokenCount {
			return nil, failure.Errorf(failure.Conflict, "the cluster has %d agent and staff tokens, which is the limit; revoke one", len(tokens))
		}
		return append(tokens, listed), nil
	})
	if err == nil {
		h.announceTokenList(c.GetContext(), announcementTimeout)
	}
	return err
}

// revokeListedTokens answers once no node that reaches the store accepts a selected token. It refuses a token of the other kind.
func (h *Handler) revokeListedTokens(c *gateway.Call, isStaff bool, selector string, isSelected func(tokenlist.Entry) bool) error {
	err := h.updateTokenList(c, gateway.AuditDetails{"token_id": selector}, func(tokens []tokenlist.Entry) ([]tokenlist.Entry, error) {
		if slices.ContainsFunc(tokens, func(listed tokenlist.Entry) bool { return isSelected(listed) && listed.IsStaff() != isStaff }) {
			return nil, failure.Errorf(failure.InvalidRequest,
				"token %s is of the other kind, so nothing was revoked; staff and agent tokens each have their own call", selector)
		}
		return slices.DeleteFunc(tokens, isSelected), nil
	})
	if err != nil {
		return err
	}
	leaseEnd := time.Now().Add(tokenlist.LeaseDuration)
	h.announceTokenList(context.WithoutCancel(c.GetContext()), tokenlist.LeaseDuration)
	if !contextutil.Sleep(c.GetContext(), time.Until(leaseEnd)) {
		return failure.Errorf(failure.OutcomeUnknown, "the token is revoked, but a node may accept it for %s", tokenlist.LeaseDuration)
	}
	return c.WriteResult(adminapi.RevokeResult{Revoked: selector}, nil)
}
