package sqlapi

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// This file connects the hrana.FailureLog of a node to its requests, its connections and the other nodes.

const (
	// deliveryHeader has the hrana.Delivery of a forwarded request, as JSON.
	deliveryHeader = "Bilberry-Delivery"

	queryFailuresMethod peer.Method[hrana.FailureQuery, hrana.Failure] = "query-failures"
	reportFailureMethod peer.Method[hrana.Failure, struct{}]           = "report-failure"
	failureCallTimeout                                                 = 3 * time.Second
	// refusedTokenDelay replaces the wait for a report, whose duration would tell whether a tenant exists.
	refusedTokenDelay = 250 * time.Millisecond
	// failureReportRate is per second and hrana.Delivery.Sender, and separately for its refused tokens.
	failureReportRate = 50
)

// PrepareListenerClose must precede the closing of the listener of h.
func (h *Handler) PrepareListenerClose() { h.sqlServer.Failures.Close() }

// beginDelivery returns the Delivery of a SQL request over HTTP.
func (h *Handler) beginDelivery(c *gateway.Call) (delivery hrana.Delivery) {
	if c.FromPeer {
		return hrana.ParseDelivery(c.Request.Header.Get(deliveryHeader))
	}
	sender := h.digestSender(c)
	connection := inbound.WatchConnection(c.GetContext(), func(id uint64) { h.recordInterruption(id, sender) })
	delivery = h.sqlServer.Failures.BeginDelivery(connection, xxh3.HashStringSeed(c.Token, xxh3.HashString(c.TenantName)))
	delivery.Node, delivery.URL, delivery.Sender = h.gateway.Config.NodeID, h.gateway.Membership.Self().URL, sender
	return delivery
}

func (h *Handler) addDeliveryHeader(c *gateway.Call, header http.Header) {
	header[deliveryHeader] = []string{h.beginDelivery(c).Encode()}
}

// digestSender returns the hrana.Delivery.Sender of c. An expired token keeps its sender.
func (h *Handler) digestSender(c *gateway.Call) uint64 {
	identity := c.Identity
	if !identity.Admin && identity.TokenID == "" {
		var err error
		if identity, err = h.gateway.Authenticator.ParseToken(c.Token); err != nil {
			return 0
		}
	}
	sender := gateway.SelectScope(identity, c.TenantName)
	return xxh3.HashStringSeed(strconv.FormatBool(sender.IsReadOnly), xxh3.HashString(sender.Name))
}

func (h *Handler) recordInterruption(connection, sender uint64) {
	failed := hrana.NewFailure(hrana.FailureKey{Connection: connection})
	failed.Sender = sender
	h.sqlServer.Failures.Record(failed)
}

func (h *Handler) queryEntryNode(ctx context.Context, query hrana.FailureQuery) (hrana.Failure, error) {
	ctx, cancel := context.WithTimeout(ctx, failureCallTimeout)
	defer cancel()
	address := peer.Address{Node: query.Delivery.Node, URL: query.Delivery.URL}
	return cluster.CallAddress(ctx, h.gateway.Membership, address, queryFailuresMethod, query)
}

func (h *Handler) handleFailureCalls(server *peer.Server) {
	queryFailuresMethod.Handle(server, func(_ context.Context, query hrana.FailureQuery) (hrana.Failure, error) {
		return h.sqlServer.Failures.AnswerQuery(query), nil
	})
	reportFailureMethod.Handle(server, func(_ context.Context, failed hrana.Failure) (struct{}, error) {
		h.sqlServer.Failures.Record(failed)
		return struct{}{}, nil
	})
}

// reportFailure copies failed to the log of the owner, which asks only the node that delivered the baton.
// It precedes the refusal of c, and so the client's next request.
func (h *Handler) reportFailure(c *gateway.Call, failed hrana.Failure, refusal error) {
	name, sender := c.TenantName, gateway.Scope{Name: strconv.FormatUint(failed.Sender, 16)}
	if gateway.IsTokenRefusal(refusal) {
		sender.Name += "/refused"
	} else if failed.Sender == 0 {
		sender = c.GetScope() // The refusal preceded the check of what may be the admin token.
	}
	if failed.Key.Connection != 0 || catalog.ValidateName(name) != nil {
		return
	}
	if !h.failureReports.AllowRequest(sender) {
		// No signature shows whether a request without a baton belongs to a transaction.
		if failed.Key.Baton == 0 && (c.Identity.Admin || h.hasTokenForTenant(c)) {
			h.sendFailureReport(name, failed, false)
		}
		return
	}
	sendReport := func() { h.sendFailureReport(name, failed, true) }
	if !gateway.IsTokenRefusal(refusal) {
		sendReport()
		return
	}
	var report sync.WaitGroup
	report.Go(sendReport)
	contextutil.Sleep(c.GetContext(), refusedTokenDelay)
	if h.hasTokenForTenant(c) {
		report.Wait()
	}
}

// hasTokenForTenant reports whether the token of c was issued for its tenant's name, and so shows that the tenant has existed.
func (h *Handler) hasTokenForTenant(c *gateway.Call) bool {
	identity, err := h.gateway.Authenticator.ParseToken(c.Token)
	return err == nil && identity.TenantName == c.TenantName
}

// reportSignedFailure is reportFailure for a signed baton, which shows that the tenant has existed.
// The rate limits only the refreshing of its route.
func (h *Handler) reportSignedFailure(tenantName string, failed hrana.Failure) (isReported bool) {
	return h.sendFailureReport(tenantName, failed, h.failureReports.AllowRequest(gateway.Scope{Name: tenantName + "/signed"}))
}

// sendFailureReport returns whether the owner has received the report. A cached route may name a former owner.
func (h *Handler) sendFailureReport(tenantName string, failed hrana.Failure, mayRefresh bool) (isReported bool) {
	ctx, cancel := context.WithTimeout(h.gateway.Lifetime, failureCallTimeout)
	defer cancel()
	var reportedOwner peer.Address
	reportToOwner := func(refresh bool) bool {
		route, err := h.gateway.Router.Route(ctx, tenantName, refresh)
		if err == nil && route.Local == nil && route.Owner != reportedOwner {
			if _, err = cluster.CallAddress(ctx, h.gateway.Membership, route.Owner, reportFailureMethod, failed); err == nil {
				reportedOwner = route.Owner
			}
		}
		return err == nil
	}
	if isReported = reportToOwner(false); mayRefresh {
		return reportToOwner(true)
	}
	return isReported
}
