package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/server/gateway"
)

const (
	fleetConcurrency      = 64
	fleetNodeTimeout      = 3 * time.Second
	maxWorstTenants       = 20
	maxUnprotectedTenants = 100
	maxListedNames        = 100
)

// lagBounds holds the upper bounds, in seconds, of all lag buckets but the last.
var lagBounds = []float64{0, 0.25, 0.5, 1, 2, 5, 30, 300}

func (h *Handler) serveFleet(c *gateway.Call) error {
	local, err := c.GetBoolParameter("local")
	if local || err != nil {
		return c.WriteResult(h.summarizeNode(c.GetContext()), err)
	}
	nodes, err := h.listSortedNodes(c.GetContext())
	if err != nil {
		return err
	}
	summaries := make([]adminapi.Fleet, len(nodes))
	var mirrors []adminapi.FleetMirror
	var group errgroup.Group
	group.SetLimit(fleetConcurrency)
	group.Go(func() error {
		mirrors = h.fetchMirrors(c.GetContext())
		return nil
	})
	for index, node := range nodes {
		group.Go(func() error {
			summaries[index] = h.fetchSummary(c.GetContext(), node)
			return nil
		})
	}
	err = group.Wait()
	fleet := addWaitingTenants(mergeSummaries(summaries))
	fleet.Mirrors = mirrors
	return c.WriteResult(fleet, err)
}

func (h *Handler) fetchSummary(ctx context.Context, node adminapi.Node) adminapi.Fleet {
	if node.ID == h.gateway.Config.NodeID {
		return h.summarizeNode(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, fleetNodeTimeout)
	defer cancel()
	// The store is read beside the call, which may take the whole timeout.
	mayOwnTenants := make(chan bool, 1)
	go func() { mayOwnTenants <- node.Draining && h.gateway.Membership.MayOwnTenants(ctx, node.ID) }()
	summary, err := client.Call[adminapi.Fleet](ctx, h.gateway.NewPeerClient(gateway.GetAddress(node)), http.MethodGet, "/v1/fleet?local=true", nil)
	if err == nil && (len(summary.Nodes) != 1 || summary.Nodes[0].ID != node.ID) {
		err = fmt.Errorf("another node answers at %s", node.URL)
	}
	if err != nil {
		unreachable := adminapi.FleetNode{NodeStatus: adminapi.NodeStatus{Node: node}, Error: err.Error(), MayOwnTenants: <-mayOwnTenants}
		return adminapi.Fleet{Nodes: []adminapi.FleetNode{unreachable}}
	}
	return summary
}

// summarizeNode returns a summary whose size does not depend on the number of tenants.
func (h *Handler) summarizeNode(ctx context.Context) adminapi.Fleet {
	summary, node := newSummary(), h.backend.NodeStatus()
	node.Health = h.backend.Health(ctx)
	for _, status := range h.backend.LocalStatuses() {
		if status.DeletedAt != nil {
			continue
		}
		summary.TenantCount++
		summary.SizeBytes += status.SizeBytes
		summary.Lag[findLagBucket(&status.LagSeconds)].TenantCount++
		if status.LagSeconds > 0 {
			summary.Worst = append(summary.Worst, status)
		}
		if !status.Protected {
			summary.UnprotectedCount++
			summary.Unprotected = append(summary.Unprotected, status)
		}
		// A txid whose repair is pending is in neither list, and divides Restorable.
		if len(status.Lost) > 0 || len(status.Restorable) > 1 {
			summary.IncompleteCount++
			summary.Incomplete = append(summary.Incomplete, status.Name)
		}
		if node.Health.LacksReplica {
			summary.DownCount++
			summary.Down = append(summary.Down, status.Name)
		}
	}
	summary.Nodes = []adminapi.FleetNode{{NodeStatus: node, Time: time.Now().UTC()}}
	return truncateSummary(summary)
}

func mergeSummaries(summaries []adminapi.Fleet) adminapi.Fleet {
	merged := newSummary()
	for _, summary := range summaries {
		merged.TenantCount += summary.TenantCount
		merged.UnprotectedCount += summary.UnprotectedCount
		merged.IncompleteCount += summary.IncompleteCount
		merged.DownCount += summary.DownCount
		merged.SizeBytes += summary.SizeBytes
		merged.Nodes = append(merged.Nodes, summary.Nodes...)
		merged.Worst = append(merged.Worst, summary.Worst...)
		merged.Unprotected = append(merged.Unprotected, summary.Unprotected...)
		merged.Incomplete = append(merged.Incomplete, summary.Incomplete...)
		merged.Down = append(merged.Down, summary.Down...)
		for _, bucket := range summary.Lag {
			merged.Lag[findLagBucket(bucket.MaxSeconds)].TenantCount += bucket.TenantCount
		}
	}
	return truncateSummary(merged)
}

// addWaitingTenants counts the tenants that no node has loaded as unprotected. Several nodes may report each.
func addWaitingTenants(fleet adminapi.Fleet) adminapi.Fleet {
	count := len(fleet.ListWaitingTenants())
	fleet.TenantCount += count
	fleet.UnprotectedCount += count
	return fleet
}

func newSummary() adminapi.Fleet {
	summary := adminapi.Fleet{Lag: make([]adminapi.LagBucket, len(lagBounds)+1)}
	for index, bound := range lagBounds {
		summary.Lag[index].MaxSeconds = &bound
	}
	return summary
}

// findLagBucket returns the index of the bucket of lagSeconds, where nil is infinite.
func findLagBucket(lagSeconds *float64) int {
	if lagSeconds == nil {
		return len(lagBounds)
	}
	index, _ := slices.BinarySearch(lagBounds, *lagSeconds)
	return index
}

func truncateSummary(summary adminapi.Fleet) adminapi.Fleet {
	summary.Worst = selectHighestLag(summary.Worst, maxWorstTenants)
	summary.Unprotected = selectHighestLag(summary.Unprotected, maxUnprotectedTenants)
	summary.Incomplete, summary.Down = selectFirstNames(summary.Incomplete), selectFirstNames(summary.Down)
	return summary
}

func selectFirstNames(names []string) []string {
	slices.Sort(names)
	return names[:min(len(names), maxListedNames)]
}

func selectHighestLag(statuses []adminapi.TenantStatus, limit int) []adminapi.TenantStatus {
	slices.SortFunc(statuses, func(first, second adminapi.TenantStatus) int {
		return cmp.Or(cmp.Compare(second.LagSeconds, first.LagSeconds), cmp.Compare(first.Name, second.Name))
	})
	return statuses[:min(len(statuses), limit)]
}
