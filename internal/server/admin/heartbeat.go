package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/watermark"
)

// A heartbeat takes one call to each owner of its tenants, one write of the
// watermarks that those have accepted, and a second call that tells them of the write.
const (
	reportsMethod    peer.Method[[]sourceapi.FileReport, []follow.Acceptance] = "source-reports"
	watermarksMethod peer.Method[[]storedWatermark, struct{}]                 = "source-watermarks"

	// maxReportsPerCall keeps a call below the size limit of a peer's request.
	maxReportsPerCall = 1500
	// routeConcurrency is the number of concurrent calls, and routeTimeout keeps a silent owner from delaying other owners' tenants.
	routeConcurrency      = 64
	routeTimeout          = time.Second
	watermarkWriteTimeout = 30 * time.Second
)

type storedWatermark struct {
	Name      string
	Tenant    chain.TenantID
	Watermark manifest.Watermark
}

// deliveredReport is one file of a heartbeat on its way to node, which owns its tenant.
type deliveredReport struct {
	sourceapi.FileReport
	node     string
	accepted follow.Acceptance
}

func (r *deliveredReport) setError(err error) {
	r.node, r.accepted = "", follow.Acceptance{FileReply: sourceapi.FileReply{Name: r.Session.Name, Error: failure.From(err)}}
}

func (r *deliveredReport) isMisrouted() bool {
	return r.accepted.Error != nil && (r.accepted.Error.Code == failure.NotOwner || r.accepted.Error.Code == failure.Unavailable)
}

func (h *Handler) serveHeartbeat(c *gateway.Call) error {
	heartbeat, err := sourceapi.DecodeHeartbeat(c.Body)
	if err != nil {
		return err
	}
	reports := make([]*deliveredReport, len(heartbeat.Files))
	for index, file := range heartbeat.Files {
		reports[index] = &deliveredReport{FileReport: file}
		if err := c.Identity.CheckAccess(file.Session.Name, adminapi.AccessAgent); err != nil {
			return err
		} else if err := catalog.ValidateName(file.Session.Name); err != nil {
			return err
		}
	}
	h.deliverReports(c.GetContext(), reports, false)
	h.startWatermarkWrites(reports)
	misrouted := slices.DeleteFunc(slices.Clone(reports), func(report *deliveredReport) bool { return !report.isMisrouted() })
	// This refreshes the routes. The next heartbeat has the watermarks again.
	h.deliverReports(c.GetContext(), misrouted, true)
	reply := sourceapi.HeartbeatReply{Time: h.gateway.Clock.Now()}
	for _, report := range reports {
		file := report.accepted.FileReply
		if report.isMisrouted() {
			file.Error.Code = failure.Unavailable
		}
		if file.Error != nil || file.Cutover != (sourceapi.Cutover{}) || file.BackupTxid != report.BackupTxid {
			reply.Files = append(reply.Files, file)
		}
	}
	return c.WriteResult(reply, nil)
}

// splitByNode returns the reports that have a node, in groups of one node that fit one call.
func splitByNode(reports []*deliveredReport) (groups [][]*deliveredReport) {
	byNode := map[string][]*deliveredReport{}
	for _, report := range reports {
		if report.node != "" {
			byNode[report.node] = append(byNode[report.node], report)
		}
	}
	for _, group := range byNode {
		groups = slices.AppendSeq(groups, slices.Chunk(group, maxReportsPerCall))
	}
	return groups
}

// deliverReports gives each of reports its owner's answer, or an error.
func (h *Handler) deliverReports(ctx context.Context, reports []*deliveredReport, refresh bool) {
	routeCtx, cancelRoutes := context.WithTimeout(ctx, routeTimeout)
	defer cancelRoutes()
	_ = parallel.ForEach(context.WithoutCancel(ctx), reports, routeConcurrency, func(_ context.Context, report *deliveredReport) error {
		switch route, err := h.gateway.Router.Route(routeCtx, report.Session.Name, refresh); {
		case err != nil:
			report.setError(markTimeout(routeCtx, err))
		case route.Local != nil:
			report.node = h.gateway.Config.NodeID
		default:
			report.node = route.Owner.Node
		}
		return nil
	})
	_ = parallel.ForEach(context.WithoutCancel(ctx), splitByNode(reports), routeConcurrency, func(_ context.Context, group []*deliveredReport) error {
		ctx, cancel := context.WithTimeout(ctx, routeTimeout)
		defer cancel()
		files := make([]sourceapi.FileReport, len(group))
		for index, report := range group {
			files[index] = report.FileReport
		}
		answers, err := callNode(ctx, h, group[0].node, reportsMethod, files, h.acceptReports)
		for index, report := range group {
			if err != nil {
				report.setError(failure.Errorf(failure.Unavailable, "node %s did not take the heartbeat: %s", report.node, err.Error()))
			} else {
				report.accepted = answers[index]
			}
		}
		return nil
	})
}

func markTimeout(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return failure.Errorf(failure.Unavailable, "the owner was not found within %s: %s", routeTimeout, err.Error())
	}
	return err
}

// findLocalFeed returns the feed of the live tenant name, if this node serves it.
func (h *Handler) findLocalFeed(ctx context.Context, name string) (Feed, chain.TenantID, error) {
	route, err := h.gateway.Router.Route(ctx, name, false)
	tenant, isLocal := route.Local.(Tenant)
	switch {
	case err != nil:
		return nil, chain.TenantID{}, markTimeout(ctx, err)
	case !isLocal:
		return nil, chain.TenantID{}, failure.Errorf(failure.NotOwner, "node %s does not own tenant %q", h.gateway.Config.NodeID, name)
	case tenant.IsDeleted():
		return nil, chain.TenantID{}, gateway.NewDeletedError(name)
	case tenant.GetFeed() == nil:
		return nil, chain.TenantID{}, follow.NewNotFollowedError(name, true)
	}
	return tenant.GetFeed(), tenant.ID(), nil
}

func (h *Handler) acceptReports(ctx context.Context, files []sourceapi.FileReport) ([]follow.Acceptance, error) {
	// A tenant that is being loaded must leave the time to answer for the others.
	ctx, cancel := context.WithTimeout(ctx, routeTimeout/2)
	defer cancel()
	answers := make([]follow.Acceptance, len(files))
	for index, file := range files {
		if feed, _, err := h.findLocalFeed(ctx, file.Session.Name); err != nil {
			answers[index].FileReply = sourceapi.FileReply{Name: file.Session.Name, Error: failure.From(err)}
		} else {
			answers[index] = feed.AcceptReport(file)
		}
	}
	return answers, nil
}

func (h *Handler) recordStoredWatermarks(ctx context.Context, watermarks []storedWatermark) (struct{}, error) {
	for _, stored := range watermarks {
		if feed, id, err := h.findLocalFeed(ctx, stored.Name); err == nil && id == stored.Tenant {
			feed.RecordStoredWatermark(stored.Watermark)
		}
	}
	return struct{}{}, nil
}

// startWatermarkWrites stores the accepted watermarks of reports in the background, since the reply does not depend on that.
func (h *Handler) startWatermarkWrites(reports []*deliveredReport) {
	byAgent := map[string][]*deliveredReport{}
	for _, report := range reports {
		if agent := report.accepted.Agent; agent != "" {
			byAgent[agent] = append(byAgent[agent], report)
		}
	}
	for agent, accepted := range byAgent {
		if _, isRunning := h.watermarkWrites.LoadOrStore(agent, nil); isRunning {
			continue
		}
		go func() {
			defer h.watermarkWrites.Delete(agent)
			if err := h.writeWatermarks(agent, accepted); err != nil && h.gateway.Lifetime.Err() == nil {
				slog.Warn("the watermarks of an agent were not stored", "agent", agent, "error", err)
			}
		}()
	}
}

func (h *Handler) writeWatermarks(agent string, reports []*deliveredReport) error {
	ctx, cancel := context.WithTimeout(h.gateway.Lifetime, watermarkWriteTimeout)
	defer cancel()
	record := watermark.Record{}
	for _, report := range reports {
		record[report.Session.Tenant] = report.accepted.Watermark
	}
	store, err := h.backend.OpenStore(ctx)
	if err == nil {
		err = watermark.Merge(ctx, store, agent, record)
	}
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, splitByNode(reports), routeConcurrency, func(ctx context.Context, group []*deliveredReport) error {
		ctx, cancel := context.WithTimeout(ctx, routeTimeout)
		defer cancel()
		stored := make([]storedWatermark, len(group))
		for index, report := range group {
			stored[index] = storedWatermark{report.Session.Name, report.Session.Tenant, report.accepted.Watermark}
		}
		_, _ = callNode(ctx, h, group[0].node, watermarksMethod, stored, h.recordStoredWatermarks) // The next heartbeat replaces them.
		return nil
	})
}
