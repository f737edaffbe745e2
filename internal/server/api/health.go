package api

import (
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

// healthResponse adds a one-word summary: ok, degraded or not_ready.
type healthResponse struct {
	Status string `json:"status"`
	adminapi.Health
}

func (h *Handler) getHealth(c *call) healthResponse {
	health := h.backend.Health(c.getContext())
	if len(health.WaitingTenants) > 0 && (h.authenticateCall(c) != nil || !c.identity.Admin) {
		health.WaitingTenants = nil
	}
	if h.running.isStopping() {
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
func (h *Handler) serveHealth(c *call) error { return c.writeJSON(http.StatusOK, h.getHealth(c)) }

func (h *Handler) serveReadiness(c *call) error {
	health := h.getHealth(c)
	if !health.Ready {
		return c.writeJSON(http.StatusServiceUnavailable, health)
	}
	return c.writeJSON(http.StatusOK, health)
}

func (h *Handler) serveMetrics(c *call) error {
	if h.options.Metrics == nil {
		return failure.Errorf(failure.NotFound, "this node exposes no metrics")
	}
	return adaptHandler(h.options.Metrics)(c)
}

// serveHranaVersion tells a driver that the protocol version in the path is supported.
func serveHranaVersion(c *call) error {
	c.writer.WriteHeader(http.StatusOK)
	return nil
}
