package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
)

func TestNodeRefusesToRunBesideANodeBelowTheFloor(t *testing.T) {
	for maxFormat := range formatgate.MinPeerFormat {
		synctest.Test(t, func(t *testing.T) {
			fleet := newMemoryFleet()
			outdated := fleet.addNode(t, "")
			registerMaxFormat(t, outdated, maxFormat)
			upgraded := fleet.addNode(t, "")
			upgrade := &FormatUpgrade{Membership: upgraded}
			require.ErrorContains(t, upgrade.Check(t.Context()), "node node-0 at http://node-0 runs a release before 0.4")
			requireStoredVersion(t, outdated, recordVersion)
			requireStoredVersion(t, upgraded, recordVersion)

			fleet.IsPoweredOff.Store(true)
			time.Sleep(time.Minute)
			require.NoError(t, upgrade.Check(t.Context()))
			requireStoredVersion(t, outdated, formatgate.MinPeerFormat)
			requireStoredVersion(t, upgraded, formatgate.MinPeerFormat)
			require.Equal(t, outdated.nodeID, upgrade.GetAwaitedNode())
			_, err := readRecord(t.Context(), fleet.Store, aliasPrefix+upgraded.nodeID)
			require.NoError(t, err, "an earlier release must not start under a new id")
		})
	}
}

func TestNodeRefusesToRunBesideARolledBackNodeThatKeptItsMaxFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		rolledBack := fleet.addNode(t, "")
		rolledBack.updateMember(rolledBack.nodeID, func(self *Member) { self.Record.MaxFormat = 0 })
		upgrade := &FormatUpgrade{Membership: fleet.addNode(t, "")}
		require.ErrorContains(t, upgrade.Check(t.Context()), "runs a release before 0.4")
	})
}

func requireStoredVersion(t *testing.T, membership *Membership, expected int) {
	t.Helper()
	stored, err := membership.ReadOwnRecord(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, stored.Version)
}
