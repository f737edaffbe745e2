package cluster

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// memoryFleet delivers the peer calls of its nodes without sockets.
type memoryFleet struct {
	store      *memstore.Store
	servers    map[string]*peer.Server
	copyCounts map[string]int
	// callCount excludes handshakes, of which a pair of nodes makes one.
	callCount  atomic.Int64
	isStarting bool
	// isPoweredOff leaves every request without a response.
	isPoweredOff atomic.Bool
}

func newMemoryFleet() *memoryFleet {
	return &memoryFleet{store: memstore.New(), servers: map[string]*peer.Server{}, copyCounts: map[string]int{}}
}

func (f *memoryFleet) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/handshake") {
		f.callCount.Add(1)
	}
	if f.isPoweredOff.Load() {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	recorder := httptest.NewRecorder()
	f.servers[request.URL.Host].ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (f *memoryFleet) addNode(t *testing.T, domain string) *Membership {
	node := fmt.Sprint("node-", len(f.servers))
	record := Record{Address: peer.Address{Node: node, URL: "http://" + node}, FailureDomain: domain}
	location := peer.NewLocation(f.store)
	membership := NewMembership(f.store, peer.NewClient(t.Context(), location, peer.ClientOptions{Transport: f, Secret: "secret"}), record)
	f.servers[node] = peer.NewServer(node, "secret", location, http.NotFoundHandler())
	membership.HandleProbes(f.servers[node], func() Status { return Status{Ready: !f.isStarting, CopyCount: f.copyCounts[node]} })
	_, err := membership.Register(t.Context(), func(*Record) {})
	require.NoError(t, err)
	require.NoError(t, membership.Join(t.Context()))
	return membership
}

func TestNodesThatJoinInSequenceSpreadTheirReplicas(t *testing.T) {
	const nodeCount = 400
	fleet, maxCopyCount := newMemoryFleet(), 0
	for index := range nodeCount {
		if membership := fleet.addNode(t, ""); index >= minFleetSize-1 {
			for _, replica := range membership.ListReplicaCandidates(t.Context())[:2] {
				fleet.copyCounts[replica]++
				maxCopyCount = max(maxCopyCount, fleet.copyCounts[replica])
			}
		}
	}
	assert.LessOrEqual(t, maxCopyCount, 5, "ring order alone gives 16")
	assert.LessOrEqual(t, int(fleet.callCount.Load()), nodeCount*2*neighborCount)
}

func TestReplicasAreInBothOtherFailureDomains(t *testing.T) {
	fleet := newMemoryFleet()
	var memberships []*Membership
	for index := range 120 {
		memberships = append(memberships, fleet.addNode(t, fmt.Sprint("zone-", index%3)))
	}
	for _, membership := range memberships {
		restarted := NewMembership(fleet.store, membership.client, membership.Self())
		require.NoError(t, restarted.Join(t.Context()))
		domains := []string{restarted.Self().FailureDomain}
		for _, replica := range restarted.ListReplicaCandidates(t.Context())[:2] {
			record, err := restarted.GetRecord(t.Context(), replica)
			require.NoError(t, err)
			domains = append(domains, record.FailureDomain)
		}
		assert.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, domains, restarted.nodeID)
	}
}

func TestReplicaInOwnDomainIsMisplacedOnlyIfItCanBeReplaced(t *testing.T) {
	fleet := newMemoryFleet()
	owner := fleet.addNode(t, "a")
	replicas := []string{fleet.addNode(t, "a").nodeID, fleet.addNode(t, "a").nodeID}
	assert.Empty(t, owner.FindMisplacedReplica(replicas))
	spare := fleet.addNode(t, "b").nodeID
	assert.Equal(t, replicas[0], owner.FindMisplacedReplica(replicas))
	assert.Empty(t, owner.FindMisplacedReplica([]string{spare, replicas[1]}))
}

func TestPlacementDoesNotWaitForAListing(t *testing.T) {
	fleet := newMemoryFleet()
	membership := fleet.addNode(t, "")
	membership.listedAt = membership.listedAt.Add(-listingLifetime)
	placed, listingResult := make(chan struct{}), make(chan error, 1)
	fleet.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		if request.Method == objectstore.MethodList {
			select {
			case <-placed:
			case <-ctx.Done():
			}
			listingResult <- ctx.Err()
		}
		return apply()
	})
	_, err := membership.PlaceTenant(t.Context())
	close(placed)
	require.NoError(t, err)
	assert.NoError(t, <-listingResult)
}
