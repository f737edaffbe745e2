package listing

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
)

const (
	// MaxLimit is the largest page. Each page costs a call to every node.
	MaxLimit = 10_000
	// maxNodeLimit keeps a response with the longest names under the 1 MiB of a peer call.
	maxNodeLimit = 1500
	// nodeLimitMargin covers the variation of a node's share of a page, so that one round usually suffices.
	nodeLimitMargin = 16
	nodeTimeout     = 2 * time.Second
	// readsPerTenant is what the store's listing reads for one tenant.
	readsPerTenant = 5
	// minDescribedCount is the number of names below which Describe leaves them to the store in any cluster.
	minDescribedCount = 16
)

// Members is what a Service needs of cluster.Membership.
type Members interface {
	GetClient() *peer.Client
	ListActiveNodes() []string
	IsKnownAbsent(node string) bool
	MayOwnTenants(ctx context.Context, node string) bool
	GetContactRecord(ctx context.Context, node string) (cluster.Record, error)
}

// Service asks every node for its part of a page, and merges the parts.
type Service struct {
	Members Members
	// ListLocal returns the tenants that this node certainly owns, in a slice of their own. missingNodes has this
	// node while it has not loaded all of them, and the nodes whose tenants it is reassigning.
	ListLocal func(context.Context) (tenants []Tenant, missingNodes []string, err error)
}

// FindTenants returns the page of up to limit tenants that follows cursor.
func (s *Service) FindTenants(
	ctx context.Context, raw adminapi.TenantQuery, cursor string, limit int,
) (adminapi.TenantList, error) {
	q, err := newQuery(raw)
	if err != nil {
		return adminapi.TenantList{}, err
	}
	after, err := q.parseCursor(cursor)
	if err != nil {
		return adminapi.TenantList{}, err
	}
	nodes := s.Members.ListActiveNodes()
	switch {
	case q.Node == "":
	case !slices.Contains(nodes, q.Node):
		return adminapi.TenantList{}, failure.Errorf(failure.NotFound, "node %.64q is not registered, or is removed", q.Node)
	case s.Members.IsKnownAbsent(q.Node):
		return s.readAbsentNodePage(ctx, q.Node), ctx.Err()
	default:
		nodes = []string{q.Node}
	}
	return s.readPage(ctx, q, nodes, after, limit), ctx.Err()
}

// readAbsentNodePage reports node as missing until the store shows that its tenants have other owners.
// A query of one node does not ask the node that reassigns them.
func (s *Service) readAbsentNodePage(ctx context.Context, node string) (page adminapi.TenantList) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	if s.Members.MayOwnTenants(ctx, node) {
		page.MissingNodes = []string{node}
	}
	return page
}

// Describe returns the entries, without TenantMeasures, of those of names that a node serves.
// It returns none if reading their objects takes fewer requests.
func (s *Service) Describe(ctx context.Context, names []string) map[string]adminapi.TenantEntry {
	nodes := s.Members.ListActiveNodes()
	if len(names) < minDescribedCount || len(names)*readsPerTenant < len(nodes) {
		return nil
	}
	q := query{TenantQuery: adminapi.TenantQuery{Sort: "name"}, LastName: slices.Max(names)}
	// The position is exclusive. "~" follows every character of a name.
	first := slices.Min(names)
	after := position{Name: first[:len(first)-1] + string(first[len(first)-1]-1) + "~"}
	entries := map[string]adminapi.TenantEntry{}
	for _, entry := range s.readPage(ctx, q, nodes, after, 2*len(names)).Tenants {
		entry.TenantMeasures = nil
		entries[entry.Name] = entry
	}
	return entries
}

// nodeCursor is the progress of one page on one node.
type nodeCursor struct {
	node  string
	after position
	last  nodeResponse
}

// readPage first asks each node for a little more than its share of the page.
// It asks again only those whose next tenant may still belong to the page.
func (s *Service) readPage(
	ctx context.Context, q query, nodes []string, after position, limit int,
) (page adminapi.TenantList) {
	var cursors []*nodeCursor
	for _, node := range nodes {
		if !s.Members.IsKnownAbsent(node) {
			cursors = append(cursors, &nodeCursor{node: node, after: after})
		}
	}
	var entries []adminapi.TenantEntry
	hasMore, nextOwners := false, map[string]string{}
	for len(cursors) > 0 {
		nodeLimit := min(limit, maxNodeLimit, limit*5/4/len(cursors)+nodeLimitMargin)
		var calls sync.WaitGroup
		for _, cursor := range cursors {
			calls.Go(func() { cursor.last = s.askNode(ctx, cursor.node, nodeRequest{q, cursor.after, nodeLimit}) })
		}
		calls.Wait()
		for _, cursor := range cursors {
			entries = append(entries, cursor.last.Entries...)
			maps.Copy(nextOwners, cursor.last.NextOwners)
			page.MissingNodes = append(page.MissingNodes, cursor.last.MissingNodes...)
		}
		q.sortEntries(entries)
		entries = removeDuplicates(entries)
		hasMore = hasMore || len(entries) > limit
		entries = entries[:min(len(entries), limit)]
		cursors = slices.DeleteFunc(cursors, func(cursor *nodeCursor) bool {
			if !cursor.last.HasMore {
				return true
			}
			cursor.after = q.getPosition(cursor.last.Entries[len(cursor.last.Entries)-1])
			isPastPage := len(entries) == limit && cursor.after.compare(q.getPosition(entries[limit-1])) >= 0
			hasMore = hasMore || isPastPage
			return isPastPage
		})
	}
	if hasMore {
		page.NextCursor = q.formatCursor(q.getPosition(entries[len(entries)-1]))
	}
	for _, entry := range entries {
		if entry.Owner != "" {
			page.Tenants = append(page.Tenants, entry)
		} else { // Only its former owner has listed it, which cannot tell whether it is still live.
			page.MissingNodes = append(page.MissingNodes, nextOwners[entry.Name])
		}
	}
	slices.Sort(page.MissingNodes)
	page.MissingNodes = slices.Compact(page.MissingNodes)
	return page
}

// removeDuplicates keeps the first entry of a name that has moved, or changed its position, between two calls.
// It prefers that of an owner to that of a former owner.
func removeDuplicates(entries []adminapi.TenantEntry) []adminapi.TenantEntry {
	isSeen, isServed := make(map[string]bool, len(entries)), make(map[string]bool, len(entries))
	for _, entry := range entries {
		isServed[entry.Name] = isServed[entry.Name] || entry.Owner != ""
	}
	return slices.DeleteFunc(entries, func(entry adminapi.TenantEntry) bool {
		if entry.Owner == "" && isServed[entry.Name] {
			return true
		}
		defer func() { isSeen[entry.Name] = true }()
		return isSeen[entry.Name]
	})
}

// askNode reports a node that gives no answer as missing. That ends once it is absent, well after its failover began.
func (s *Service) askNode(ctx context.Context, node string, request nodeRequest) (response nodeResponse) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	record, err := s.Members.GetContactRecord(ctx, node)
	if err == nil {
		response, err = listMethod.Call(ctx, s.Members.GetClient(), record.Address, request)
	}
	if err != nil {
		return nodeResponse{MissingNodes: []string{node}}
	}
	return response
}
