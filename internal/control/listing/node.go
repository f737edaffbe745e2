package listing

import (
	"cmp"
	"context"
	"slices"
	"time"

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
	// NextOwners has the result of DepartedTenant.GetNextOwner for the name of each entry without an Owner.
	NextOwners map[string]string `json:"next_owners,omitempty"`
}

// DepartureTime is how long a node still lists a tenant that it has stopped serving. The nodes answer at different
// times, so the next owner may have answered before the tenant arrived. It exceeds several rounds of nodeTimeout.
const DepartureTime = 10 * time.Second

// Tenant is a live tenant of this node, or a DepartedTenant.
type Tenant interface {
	GetName() string
	// Describe returns an entry with TenantMeasures, without I/O.
	Describe() adminapi.TenantEntry
}

// DepartedTenant is one that this node stopped serving less than DepartureTime ago.
type DepartedTenant interface {
	Tenant
	// GetNextOwner returns the owner in the last manifest that this node knows.
	GetNextOwner() string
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
	nextOwners := map[string]string{}
	for _, tenant := range tenants {
		entry := tenant.Describe()
		if departed, hasDeparted := tenant.(DepartedTenant); hasDeparted {
			if q.Node != "" && q.Node != departed.GetNextOwner() {
				continue
			}
			entry.Owner, nextOwners[entry.Name] = "", departed.GetNextOwner()
		}
		if q.matchesState(entry) && q.getPosition(entry).compare(request.After) > 0 {
			if entries = append(entries, entry); isByName && len(entries) > request.Limit {
				break
			}
		}
	}
	q.sortEntries(entries)
	response = nodeResponse{
		Entries: entries[:min(len(entries), request.Limit)], HasMore: len(entries) > request.Limit,
		MissingNodes: missingNodes, NextOwners: map[string]string{},
	}
	for _, entry := range response.Entries {
		if entry.Owner == "" {
			response.NextOwners[entry.Name] = nextOwners[entry.Name]
		}
	}
	return response, nil
}
