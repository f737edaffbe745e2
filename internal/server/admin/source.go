package admin

import (
	"context"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// SourceBackend is the part of a Backend that concerns followed files.
type SourceBackend interface {
	// OpenStore returns the object store, once the node has accepted it.
	OpenStore(ctx context.Context) (objectstore.Store, error)
	// IsUpgraded reports whether every node reads format 5.
	IsUpgraded() bool
	// StartCopy and FindCopy are those of follow.Service.
	StartCopy(ctx context.Context, request follow.CopyRequest) (sourceapi.State, error)
	FindCopy(name string) (Copy, error)
}

// Receiver takes the pages of a file. follow.Feed and follow.Copy describe its methods.
type Receiver interface {
	ReadPageHashes(context.Context, sourceapi.HashRequest) ([]chain.Checksum, error)
	StagePages(context.Context, sourceapi.StagedPages) error
	CommitBatch(context.Context, sourceapi.Batch) (sourceapi.State, error)
}

// Copy is a follow.Copy.
type Copy interface {
	Receiver
	GetStatus() (adminapi.TenantStatus, error)
}

// Feed is a follow.Feed.
type Feed interface {
	Receiver
	Register(ctx context.Context, registration sourceapi.Registration, mayChangeHost bool) (sourceapi.State, error)
	AcceptReport(sourceapi.FileReport) follow.Acceptance
	RecordStoredWatermark(manifest.Watermark)
	ReportCutover(context.Context, sourceapi.CutoverReport) (sourceapi.State, error)
	CutOver(context.Context, adminapi.CutoverRequest) (adminapi.CutoverResult, error)
}

func (h *Handler) listSourceEndpoints() []gateway.Endpoint {
	const source, agent = "/v1/tenants/{name}/source", adminapi.AccessAgent
	return []gateway.Endpoint{
		{Pattern: "PUT " + source, Name: "register_source", Role: root, Access: agent, Body: gateway.JSONBody, Serve: h.serveRegistration},
		{Pattern: "POST " + source + "/page-hashes", Name: "read_page_hashes", Role: root, Access: agent, Body: gateway.SourceBody,
			Serve: h.routeToReceiver(servePageHashes)},
		{Pattern: "POST " + source + "/pages", Name: "stage_pages", Role: root, Access: agent, Body: gateway.SourceBody,
			Serve: h.routeToReceiver(serveStagedPages)},
		{Pattern: "POST " + source + "/transactions", Name: "commit_transactions", Role: root, Access: agent, Body: gateway.SourceBody,
			Serve: h.routeToReceiver(serveBatch)},
		{Pattern: "POST " + source + "/cutover-report", Name: "report_cutover", Role: root, Access: agent, Body: gateway.JSONBody,
			Serve: h.routeToOwner(h.serveCutoverReport)},
		{Pattern: "POST /v1/sources/heartbeat", Name: "send_heartbeat", Role: root, Access: agent, Body: gateway.SourceBody, Serve: h.serveHeartbeat},
		{Pattern: "POST /v1/tenants/{name}/cutover", Name: "cutover", Role: admin, Body: gateway.JSONBody, Serve: h.routeToOwner(h.serveCutover)},
		{Pattern: "POST /v1/agent-tokens", Name: "create_agent_token", Role: root, Body: gateway.JSONBody, Serve: h.serveCreateAgentToken},
		{Pattern: "GET /v1/agent-tokens", Name: "list_agent_tokens", Role: admin, Serve: h.serveAgentTokenList},
		{Pattern: "POST /v1/agent-tokens/revoke", Name: "revoke_agent_tokens", Role: admin, Body: gateway.JSONBody, Serve: h.serveRevokeAgentTokens},
	}
}

func (h *Handler) serveRegistration(c *gateway.Call) error {
	var registration sourceapi.Registration
	if err := c.DecodeBody(&registration); err != nil {
		return err
	}
	if err := follow.ValidateRegistration(registration); err != nil {
		return err
	}
	hasTenant := registration.Tenant != chain.TenantID{}
	registerOnOwner := h.routeToOwner(func(c *gateway.Call, tenant Tenant) error {
		feed := tenant.GetFeed()
		if feed == nil {
			return follow.NewNotFollowedError(c.TenantName, hasTenant)
		}
		var state sourceapi.State
		register := func() (err error) {
			state, err = feed.Register(c.GetContext(), registration, c.Identity.Admin)
			return err
		}
		var err error
		if registration.Epoch == 0 {
			err = h.gateway.AuditLog.RunAudited(c, gateway.AuditDetails{"request": registration, "tenant_id": tenant.ID()}, register)
		} else {
			err = register()
		}
		return c.WriteResult(state, err)
	})
	err := registerOnOwner(c)
	if failure.CodeOf(err) != failure.TenantNotFound || hasTenant {
		return err
	}
	var state sourceapi.State
	details := gateway.AuditDetails{"request": registration}
	copyErr := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
		state, err = h.startCopy(c.GetContext(), follow.CopyRequest{Name: c.TenantName, Registration: registration, IsAdmin: c.Identity.Admin})
		details["copy_node"] = state.Session.Node
		return err
	})
	if failure.CodeOf(copyErr) == failure.TenantExists {
		// An earlier copy may have been finished meanwhile.
		if err := registerOnOwner(c); failure.CodeOf(err) != failure.TenantNotFound {
			return err
		}
	}
	return c.WriteResult(state, copyErr)
}

// routeToReceiver returns a handler that runs serve where the session in the call's body is served.
func (h *Handler) routeToReceiver(serve func(*gateway.Call, Receiver) error) func(*gateway.Call) error {
	serveOnOwner := h.routeToOwner(func(c *gateway.Call, tenant Tenant) error {
		if feed := tenant.GetFeed(); feed != nil {
			return serve(c, feed)
		}
		return follow.NewNotFollowedError(c.TenantName, true)
	})
	return func(c *gateway.Call) error {
		session, err := sourceapi.PeekSession(c.TenantName, c.Body)
		if err != nil {
			return err
		} else if session.IsCopying() {
			return h.routeToCopy(c, session.Node, serve)
		}
		return serveOnOwner(c)
	}
}

func servePageHashes(c *gateway.Call, receiver Receiver) error {
	request, err := sourceapi.DecodeHashRequest(c.TenantName, c.Body)
	if err != nil {
		return err
	}
	hashes, err := receiver.ReadPageHashes(c.GetContext(), request)
	if err == nil {
		c.Writer.Header().Set("Content-Type", sourceapi.MediaType)
		_, err = c.Writer.Write(sourceapi.EncodeHashes(hashes))
	}
	return err
}

func serveStagedPages(c *gateway.Call, receiver Receiver) error {
	request, err := sourceapi.DecodeStagedPages(c.TenantName, c.Body)
	if err == nil {
		err = receiver.StagePages(c.GetContext(), request)
	}
	return c.WriteResult(struct{}{}, err)
}

func serveBatch(c *gateway.Call, receiver Receiver) error {
	batch, err := sourceapi.DecodeBatch(c.TenantName, c.Body)
	if err != nil {
		return err
	}
	return c.WriteResult(receiver.CommitBatch(c.GetContext(), batch))
}

func (h *Handler) serveCutoverReport(c *gateway.Call, tenant Tenant) error {
	var report sourceapi.CutoverReport
	if err := c.DecodeBody(&report); err != nil {
		return err
	}
	feed := tenant.GetFeed()
	if feed == nil {
		return follow.NewNotFollowedError(c.TenantName, true)
	}
	return c.WriteResult(feed.ReportCutover(c.GetContext(), report))
}

func (h *Handler) serveCutover(c *gateway.Call, tenant Tenant) error {
	var body adminapi.CutoverRequest
	if err := c.DecodeBody(&body); err != nil {
		return err
	}
	feed := tenant.GetFeed()
	switch {
	case body.DryRun && body.Abort:
		return failure.Errorf(failure.InvalidRequest, "dry_run and abort are mutually exclusive")
	case feed == nil:
		return failure.Errorf(failure.Conflict, "tenant %q follows no file", c.TenantName)
	}
	return h.operations.Run(c, func(ctx context.Context) (any, error) {
		var result adminapi.CutoverResult
		details := gateway.AuditDetails{"request": body}
		err := h.gateway.AuditLog.RunAudited(c, details, func() (err error) {
			if result, err = feed.CutOver(ctx, body); err == nil {
				details["txid"], details["checksum"] = result.Txid, result.Checksum
			}
			return err
		})
		if err == nil {
			result.TenantStatus, err = h.getStatusAfterChange(ctx, c.TenantName, tenant)
		}
		return result, err
	})
}

// serveStatusOrCopy is the status call. For an administrator, a name without a live tenant may have an initial copy.
func (h *Handler) serveStatusOrCopy(c *gateway.Call) error {
	err := h.routeToOwner(serveStatus)(c)
	if failure.CodeOf(err) == failure.TenantNotFound && c.Identity.Admin && !gateway.IsTenantID(c.TenantName) {
		if status, isFound := h.findCopyStatus(c.GetContext(), c.TenantName); isFound {
			return c.WriteJSON(http.StatusOK, status)
		}
	}
	return err
}
