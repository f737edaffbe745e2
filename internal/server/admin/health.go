package admin

import (
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

// healthResponse adds a one-word summary: ok, degraded or not_ready.
type healthResponse struct {
	Status string `json:"status"`
	adminapi.Health
}

func (h *Handler) getHealth(c *gateway.Call) healthResponse {
	health := h.backend.Health(c.GetContext())
	if len(health.WaitingTenants) > 0 && (h.gateway.AuthenticateCall(c) != nil || !c.Identity.Admin) {
		health.WaitingTenants = nil
	}
	if h.gateway.Running.IsStopping() {
		health.Ready, health.Problems = false, append(health.Problems, "the node is stopping")
	}
	switch {
	case !health.Ready:
		return healthResponse{"not_ready", health}
	case !health.StoreAvailable || len(health.Problems) > 0:
		return healthResponse{"degraded", health}
	}
	return healthResponse{"ok", health}
}

// serveHealth is the liveness check. A store outage shows in the body only: a node
// serves requests without the store, but cannot start without it.
func (h *Handler) serveHealth(c *gateway.Call) error {
	return c.WriteJSON(http.StatusOK, h.getHealth(c))
}

func (h *Handler) serveReadiness(c *gateway.Call) error {
	health := h.getHealth(c)
	if !health.Ready {
		return c.WriteJSON(http.StatusServiceUnavailable, health)
	}
	return c.WriteJSON(http.StatusOK, health)
}
