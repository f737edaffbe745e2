package placement

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestPlacementDoesNotWaitForAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		membership := fleet.JoinNode(t)
		time.Sleep(cluster.ListingLifetime)
		placed, listingResult := make(chan struct{}), make(chan error, 1)
		fleet.Store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodList {
				select {
				case <-placed:
				case <-ctx.Done():
				}
				listingResult <- ctx.Err()
			}
			return apply()
		})
		_, err := NewPolicy(membership).PlaceTenant(t.Context())
		close(placed)
		require.NoError(t, err)
		assert.NoError(t, <-listingResult)
	})
}

func TestPlacementPrefersAHealthyNodeAndThenALowerLoad(t *testing.T) {
	fleet := clustertest.NewFleet()
	suspect, loaded, idle := fleet.JoinNode(t), fleet.JoinNode(t), fleet.JoinNode(t)
	fleet.SetStatus(suspect, cluster.Status{Ready: true, Suspect: true})
	fleet.SetStatus(loaded, cluster.Status{Ready: true, Load: 100})
	policy := NewPolicy(idle)
	var excluded []string
	for _, expected := range []*cluster.Membership{idle, loaded, suspect} {
		record, err := policy.PlaceTenant(t.Context(), excluded...)
		require.NoError(t, err)
		require.Equal(t, expected.Self().Node, record.Node)
		excluded = append(excluded, record.Node)
	}
	_, err := policy.PlaceTenant(t.Context(), excluded...)
	require.Equal(t, failure.Unavailable, failure.CodeOf(err))
}

func TestPlacementAcceptsItsOwnNodeAfterALateAnswerToAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		membership := fleet.JoinNode(t)
		_, err := NewPolicy(membership).PlaceTenant(t.Context()) // It completes the handshake.
		require.NoError(t, err)
		fleet.Latency.Store(int64(3 * cluster.ProbeTimeout))
		record, err := NewPolicy(membership).PlaceTenant(t.Context())
		require.NoError(t, err)
		require.Equal(t, membership.Self().Node, record.Node)
	})
}
