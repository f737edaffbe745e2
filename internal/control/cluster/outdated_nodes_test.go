package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
)

func TestProbeOfAnAliasRaisesTheRecordOfAnOutdatedNode(t *testing.T) {
	for maxFormat := range formatgate.CurrentFormat {
		checkAliasProbe(t, maxFormat)
	}
}

func checkAliasProbe(t *testing.T, maxFormat int) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		upgraded := fleet.addNode(t, "")
		upgraded.HandleAliasProbes(fleet.Servers[upgraded.nodeID])
		(&FormatUpgrade{Membership: upgraded}).Run(t.Context())
		alias, err := readRecord(t.Context(), fleet.Store, aliasPrefix+upgraded.nodeID)
		require.NoError(t, err)
		require.Equal(t, recordVersion, alias.Version, "every release reads it")
		require.NotRegexp(t, "^[_-]", alias.Node, "a release of format 3 or 4 lists it")
		retained := alias
		retained.Node = "_" + upgraded.nodeID
		_, err = writeRecord(t.Context(), fleet.Store, retained, nil)
		require.NoError(t, err)

		outdated := fleet.addNode(t, "")
		require.Equal(t, []string{outdated.nodeID, upgraded.nodeID}, outdated.ListKnownNodes(), "this release lists no alias")
		registerMaxFormat(t, outdated, maxFormat)
		_, err = outdated.Probe(t.Context(), alias.Node, 0)
		require.ErrorContains(t, err, "upgrade node "+outdated.nodeID)
		stored, err := outdated.ReadOwnRecord(t.Context())
		require.NoError(t, err)
		require.Equal(t, formatgate.CurrentFormat, stored.Version)
	})
}

func TestRequestsAreForwardedToARunningOutdatedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		upgraded := fleet.addNode(t, "")
		checkUpgrade(t, upgraded)
		outdated := fleet.addNode(t, "")
		registerMaxFormat(t, outdated, 0)
		time.Sleep(time.Hour)
		forwarder := Forwarder{Membership: upgraded, SuspectTimeout: 2 * time.Second}
		require.NoError(t, forwarder.confirmAlive(t.Context(), outdated.nodeID))
		require.Equal(t, []string{outdated.nodeID}, upgraded.ListOutdatedNodes())
	})
}
