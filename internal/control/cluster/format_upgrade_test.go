package cluster

import (
	"context"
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
		registerMaxFormat(t, outdated, formatgate.MinPeerFormat)
		upgraded := fleet.addNode(t, "")
		upgrade := checkUpgrade(t, upgraded)
		require.False(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
		require.Equal(t, outdated.nodeID, upgrade.GetAwaitedNode())

		fleet.IsPoweredOff.Store(true)
		time.Sleep(time.Minute)
		require.NoError(t, upgrade.Check(t.Context()))
		require.False(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat), "a stopped node may return with its release")

		fleet.IsPoweredOff.Store(false)
		registerMaxFormat(t, outdated, formatgate.CurrentFormat)
		upgrade.Run(t.Context())
		require.True(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
		require.Empty(t, upgrade.GetAwaitedNode())
		stored, err := upgraded.ReadOwnRecord(t.Context())
		require.NoError(t, err)
		require.Equal(t, upgradedRecordVersion, stored.Version)
	})
}

func TestRolledBackNodeKeepsTheFormatGateClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		rolledBack := fleet.addNode(t, "")
		rolledBack.updateMember(rolledBack.nodeID, func(self *Member) { self.Record.MaxFormat = formatgate.MinPeerFormat })
		require.Equal(t, rolledBack.nodeID, checkUpgrade(t, fleet.addNode(t, "")).GetAwaitedNode())
	})
}

func TestStoppedNodeKeepsTheFormatGateClosedWhateverItsRecordStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		stopped, upgraded := fleet.addNode(t, ""), fleet.addNode(t, "")
		fleet.IsPoweredOff.Store(true)
		time.Sleep(time.Minute)
		upgrade := checkUpgrade(t, upgraded)
		require.False(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
		require.Equal(t, stopped.nodeID, upgrade.GetAwaitedNode())

		require.NoError(t, upgraded.RemoveNode(t.Context(), stopped.nodeID))
		require.NoError(t, upgrade.Check(t.Context()))
		require.True(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
	})
}

func TestDrainingNodeThatMissesAProbeKeepsTheFormatGateClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		draining, err := fleet.addNode(t, "").Register(t.Context(), func(record *Record) { record.MaxFormat, record.Draining = formatgate.MinPeerFormat, true })
		require.NoError(t, err)
		_, err = stream.OpenEpoch(t.Context(), fleet.Store, draining.Stream(), 1, nil)
		require.NoError(t, err)
		upgraded := fleet.addNode(t, "")
		fleet.IsPoweredOff.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, draining.Node, checkUpgrade(t, upgraded).GetAwaitedNode())
	})
}

func TestNodeThatDiedBeforeItsDrainEndedKeepsTheFormatGateClosed(t *testing.T) {
	for _, state := range []string{"claimed by another node", "detached without a handoff", "index lost", "drained"} {
		t.Run(state, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fleet := newMemoryFleet()
				draining, err := fleet.addNode(t, "").Register(t.Context(), func(record *Record) {
					record.MaxFormat, record.Draining, record.CreatedStreamNumber = formatgate.MinPeerFormat, true, 1
				})
				require.NoError(t, err)
				upgraded := fleet.addNode(t, "")
				owner := upgraded.Self().Stream()
				if state == "detached without a handoff" {
					owner = draining.Stream()
				}
				index := pack.Index{State: pack.StateAbandoned, Epoch: 1, Tenants: map[chain.TenantID]pack.Tenant{
					fleet.CreateTenant(t, "orders", owner).Manifest.Tenant: {Attachment: pack.Attachment{Attached: state == "claimed by another node"}},
				}}
				if state != "index lost" {
					_, err = register.Swap(t.Context(), fleet.Store, pack.IndexKey(draining.Stream()), register.Value{}, index.Encode())
					require.NoError(t, err)
				}
				fleet.IsPoweredOff.Store(true)
				time.Sleep(time.Minute)
				checkUpgrade(t, upgraded)
				require.False(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
			})
		})
	}
}

func TestDrainedAndStoppedNodeKeepsTheFormatGateClosedUntilItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		drained := fleet.addNode(t, "")
		_, err := drained.Register(t.Context(), func(record *Record) { record.MaxFormat, record.Draining = formatgate.MinPeerFormat, true })
		require.NoError(t, err)
		upgraded := fleet.addNode(t, "")
		require.NotEmpty(t, checkUpgrade(t, upgraded).GetAwaitedNode())
		fleet.IsPoweredOff.Store(true)
		time.Sleep(time.Minute)
		checkUpgrade(t, upgraded)
		require.False(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
		_, err = drained.Register(t.Context(), func(record *Record) { record.Removed = true })
		require.NoError(t, err)
		checkUpgrade(t, upgraded)
		require.True(t, upgraded.FormatGate.Allows(formatgate.CurrentFormat))
	})
}

func TestOutdatedNodeIsRefusedOnceTheFormatGateIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		first := fleet.addNode(t, "")
		checkUpgrade(t, first)
		outdated := fleet.addNode(t, "")
		registerMaxFormat(t, outdated, formatgate.MinPeerFormat)
		_, err := first.Probe(t.Context(), outdated.nodeID, 0)
		require.ErrorContains(t, err, "cannot read format 6")
		_, err = first.Dial(t.Context(), outdated.nodeID)
		require.ErrorContains(t, err, "cannot read format 6")

		later := fleet.addNode(t, "")
		checkUpgrade(t, later)
		require.True(t, later.FormatGate.Allows(formatgate.CurrentFormat))
	})
}

func TestFormatGateOpensForTheLowestFormatThatEveryNodeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		first, second, upgraded := fleet.addNode(t, ""), fleet.addNode(t, ""), fleet.addNode(t, "")
		var raisedFormats []int
		upgrade := &FormatUpgrade{Membership: upgraded, RaiseMinFormat: func(_ context.Context, format int) error {
			require.False(t, format > formatgate.MinPeerFormat && upgraded.FormatGate.Allows(format), "the gate opened first")
			raisedFormats = append(raisedFormats, format)
			return nil
		}}
		for _, formats := range [][2]int{{4, 5}, {6, 5}, {6, 6}} {
			registerMaxFormat(t, first, formats[0])
			registerMaxFormat(t, second, formats[1])
			time.Sleep(time.Minute)
			require.NoError(t, upgrade.Check(t.Context()))
			require.Equal(t, min(formats[0], formats[1]), upgraded.FormatGate.GetFormat())
		}
		require.Equal(t, []int{4, 5, 6}, raisedFormats)
	})
}
