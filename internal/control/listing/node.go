package listing

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/peer"
)

const listMethod peer.Method[nodeRequest, nodeResponse] = "list_tenants"

type nodeRequest struct {
	Query query    `json:"query"`
	After position `json:"after"`
	Limit int      `json:"limit"`
}

type nodeResponse struct {
	Entries []adminapi.TenantEntry `json:"entries,omitempty"`
	HasMore bool                   `json:"more,omitempty"`
	// MissingNodes lists the nodes that the receiver knows to have tenants that no node serves yet.
	MissingNodes []string `json:"missing_nodes,omitempty"`
}

// Tenant is a live tenant of this node.
type Tenant interface {
	GetName() string
	// Describe returns an entry with TenantMeasures, without I/O.
	Describe() adminapi.TenantEntry
}

// HandlePeers answers the listings of other nodes.
func (s *Service) HandlePeers(server *peer.Server) { listMethod.Handle(server, s.answerListing) }

func (s *Service) answerListing(ctx context.Context, request nodeRequest) (response nodeResponse, _ error) {
	tenants, missingNodes, err := s.ListLocal(ctx)
	if err != nil {
		return response, err
	}
	q, isByName := request.Query, request.Query.Sort == "name"
	tenants = slices.DeleteFunc(tenants, func(tenant Tenant) bool {
		return !q.matchesName(tenant.GetName()) || isByName && tenant.GetName() <= request.After.Name
	})
	if isByName { // Only the tenants of the page then need a description.
		slices.SortFunc(tenants, func(a, b Tenant) int { return cmp.Compare(a.GetName(), b.GetName()) })
	}
	var entries []adminapi.TenantEntry
	for _, tenant := range tenants {
		if entry := tenant.Describe(); q.matchesState(entry) && q.getPosition(entry).compare(request.After) > 0 {
			if entries = append(entries, entry); isByName && len(entries) > request.Limit {
				break
			}
		}
	}
	q.sortEntries(entries)
	return nodeResponse{entries[:min(len(entries), request.Limit)], len(entries) > request.Limit, missingNodes}, nil
}
