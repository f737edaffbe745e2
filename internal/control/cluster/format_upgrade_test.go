package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/register"
)

func registerMaxFormat(t *testing.T, membership *Membership, format int) {
	_, err := membership.Register(t.Context(), func(record *Record) { record.MaxFormat = format })
	require.NoError(t, err)
}

func checkUpgrade(t *testing.T, membership *Membership) *FormatUpgrade {
	upgrade := &FormatUpgrade{Membership: membership}
	require.NoError(t, upgrade.Check(t.Context()))
	return upgrade
}

func TestFormatGateWaitsForTheLastNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		outdated := fleet.addNode(t, "")
		registerMaxFormat(t, outdated, 0)
		upgraded := fleet.addNode(t, "")
		upgrade := checkUpgrade(t, upgraded)
		require.False(t, upgraded.FormatGate.IsOpen())
		require.Equal(t, outdated.nodeID, upgrade.GetAwaitedNode(formatgate.LayerFormat))

		fleet.isPoweredOff.Store(true)
		time.Sleep(time.Minute)
		require.NoError(t, upgrade.Check(t.Context()))
		require.False(t, upgraded.FormatGate.IsOpen(), "a stopped node may return with its release")

		fleet.isPoweredOff.Store(false)
		registerMaxFormat(t, outdated, formatgate.CurrentFormat)
		upgrade.Run(t.Context())
		require.True(t, upgraded.FormatGate.IsOpen())
		require.Empty(t, upgrade.GetAwaitedNode(formatgate.LayerFormat))
		stored, err := upgraded.ReadOwnRecord(t.Context())
		require.NoError(t, err)
		require.Equal(t, upgradedRecordVersion, stored.Version)
	})
}

func TestRolledBackNodeKeepsTheFormatGateClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		rolledBack := fleet.addNode(t, "")
		rolledBack.updateMember(rolledBack.nodeID, func(self *member) { self.record.MaxFormat = 0 })
		require.Equal(t, rolledBack.nodeID, checkUpgrade(t, fleet.addNode(t, "")).GetAwaitedNode(formatgate.LayerFormat))
	})
}

func TestStoppedNodeKeepsTheFormatGateClosedWhateverItsRecordStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		stopped, upgraded := fleet.addNode(t, ""), fleet.addNode(t, "")
		fleet.isPoweredOff.Store(true)
		time.Sleep(time.Minute)
		upgrade := checkUpgrade(t, upgraded)
		require.False(t, upgraded.FormatGate.IsOpen())
		require.Equal(t, stopped.nodeID, upgrade.GetAwaitedNode(formatgate.SafeguardFormat))

		require.NoError(t, upgraded.RemoveNode(t.Context(), stopped.nodeID))
		require.NoError(t, upgrade.Check(t.Context()))
		require.True(t, upgraded.FormatGate.Allows(formatgate.SafeguardFormat))
	})
}

func TestDrainingNodeThatMissesAProbeKeepsTheFormatGateClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		draining, err := fleet.addNode(t, "").Register(t.Context(), func(record *Record) { record.MaxFormat, record.Draining = 0, true })
		require.NoError(t, err)
		_, err = stream.OpenEpoch(t.Context(), fleet.store, draining.Stream(), 1, nil)
		require.NoError(t, err)
		upgraded := fleet.addNode(t, "")
		fleet.isPoweredOff.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, draining.Node, checkUpgrade(t, upgraded).GetAwaitedNode(formatgate.LayerFormat))
	})
}

func TestNodeThatDiedBeforeItsDrainEndedKeepsTheFormatGateClosed(t *testing.T) {
	for _, state := range []string{"claimed by another node", "detached without a handoff", "index lost", "drained"} {
		t.Run(state, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := newMemoryFleet()
				draining, err := fleet.addNode(t, "").Register(t.Context(), func(record *Record) {
					record.MaxFormat, record.Draining, record.CreatedStreamNumber = 0, true, 1
				})
				require.NoError(t, err)
				upgraded := fleet.addNode(t, "")
				owner := upgraded.Self().Stream()
				if state == "detached without a handoff" {
					owner = draining.Stream()
				}
				index := pack.Index{State: pack.StateAbandoned, Epoch: 1, Tenants: map[chain.TenantID]pack.Tenant{
					createTenant(t, fleet, "orders", owner).Manifest.Tenant: {Attachment: pack.Attachment{Attached: state == "claimed by another node"}},
				}}
				if state != "index lost" {
					_, err = register.Swap(t.Context(), fleet.store, pack.IndexKey(draining.Stream()), register.Value{}, index.Encode())
					require.NoError(t, err)
				}
				fleet.isPoweredOff.Store(true)
				time.Sleep(time.Minute)
				checkUpgrade(t, upgraded)
				require.Equal(t, state == "drained", upgraded.FormatGate.IsOpen())
			})
		})
	}
}

func TestDrainedAndStoppedNodeDoesNotKeepTheFormatGateClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		_, err := fleet.addNode(t, "").Register(t.Context(), func(record *Record) { record.MaxFormat, record.Draining = 0, true })
		require.NoError(t, err)
		upgraded := fleet.addNode(t, "")
		require.NotEmpty(t, checkUpgrade(t, upgraded).GetAwaitedNode(formatgate.LayerFormat))
		fleet.isPoweredOff.Store(true)
		time.Sleep(time.Minute)
		checkUpgrade(t, upgraded)
		require.True(t, upgraded.FormatGate.IsOpen())
	})
}

func TestOutdatedNodeIsRefusedOnceTheFormatGateIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		first := fleet.addNode(t, "")
		checkUpgrade(t, first)
		outdated := fleet.addNode(t, "")
		registerMaxFormat(t, outdated, 0)
		_, err := first.Probe(t.Context(), outdated.nodeID, 0)
		require.ErrorContains(t, err, "cannot read format 2")
		_, err = first.Dial(t.Context(), outdated.nodeID)
		require.ErrorContains(t, err, "cannot read format 2")

		later := fleet.addNode(t, "")
		checkUpgrade(t, later)
		require.True(t, later.FormatGate.IsOpen())
	})
}

func TestFormatGateOpensForTheHighestFormatThatEveryNodeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		outdated := fleet.addNode(t, "")
		registerMaxFormat(t, outdated, formatgate.LayerFormat)
		upgraded := fleet.addNode(t, "")
		upgrade := checkUpgrade(t, upgraded)
		require.True(t, upgraded.FormatGate.IsOpen())
		require.False(t, upgraded.FormatGate.Allows(formatgate.SafeguardFormat))
		require.Equal(t, formatgate.LayerFormat, upgraded.Self().Version, "the node can still be rolled back")
		require.Equal(t, outdated.nodeID, upgrade.GetAwaitedNode(formatgate.SafeguardFormat))
		_, err := upgraded.Probe(t.Context(), outdated.nodeID, 0)
		require.NoError(t, err)

		registerMaxFormat(t, outdated, formatgate.SafeguardFormat)
		time.Sleep(formatCheckInterval)
		require.NoError(t, upgrade.Check(t.Context()))
		require.True(t, upgraded.FormatGate.Allows(formatgate.SafeguardFormat))
		require.False(t, upgraded.FormatGate.Allows(formatgate.TimeCopyFormat))
		require.Equal(t, formatgate.SafeguardFormat, upgraded.Self().Version)

		registerMaxFormat(t, outdated, formatgate.CurrentFormat)
		upgrade.Run(t.Context())
		require.True(t, upgraded.FormatGate.Allows(formatgate.TimeCopyFormat))
		require.Equal(t, formatgate.CurrentFormat, upgraded.Self().Version, "a release of format 3 cannot start under this id")

		late := fleet.addNode(t, "")
		registerMaxFormat(t, late, formatgate.LayerFormat)
		_, err = upgraded.Probe(t.Context(), late.nodeID, 0)
		require.ErrorContains(t, err, "cannot read format 3")
	})
}
