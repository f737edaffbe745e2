package sqlapi

import (
	"time"

	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
)

const RefusedTokenDelay = refusedTokenDelay

func (h *Handler) GetFailureLog() *hrana.FailureLog { return h.sqlServer.Failures }

func (h *Handler) SetFailureReportRate(perSecond, burst int) {
	h.failureReports = gateway.NewRateTable[gateway.Scope](perSecond, burst)
}

func init() { streamTimeout = time.Hour }
