package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
)

func (n *node) removeOrigin(fork *database) {
	require.NoError(n.t, fork.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
		m.Origin = nil
		return nil
	}))
}

// createForkWithoutOrigin returns a permanent fork whose manifest is as before format 2, and its origin.
func (n *node) createForkWithoutOrigin() (*database, manifest.Origin) {
	root := n.createDatabase()
	n.commitTransactions(root, 2)
	fork := n.requireFork(root, 1)
	n.removeOrigin(fork)
	origin, isFork := fork.tenant.Manifest().FindOrigin()
	require.True(n.t, isFork)
	return fork, origin
}

func TestForkOfFormat1KeepsItsOriginAfterItsFirstGenerationIsArchived(t *testing.T) {
	for _, isUpgradedFirst := range []bool{true, false} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			fork, origin := n.createForkWithoutOrigin()
			for len(fork.tenant.Manifest().Archives) == 0 {
				n.commitTransactions(fork, 1)
				require.NoError(t, fork.tenant.Snapshot(n.ctx))
				require.NoError(t, fork.tenant.Compact(n.ctx))
			}
			if !isUpgradedFirst {
				n.removeOrigin(fork)
				advanceClock(time.Minute)
			}
			require.Equal(t, &origin, fork.tenant.Manifest().Origin)
		})
	}
}

func TestForkOfFormat1KeepsItsOriginAfterItsFirstGenerationExpires(t *testing.T) {
	runNode(t, Options{Retention: time.Minute}, func(t *testing.T, n *node) {
		fork, origin := n.createForkWithoutOrigin()
		n.commitTransactions(fork, 1)
		require.NoError(t, fork.tenant.Snapshot(n.ctx))
		n.advanceClockUntil(func() bool { return !fork.tenant.Manifest().Generations[0].IsForkBase(fork.id) })
		require.Equal(t, &origin, fork.tenant.Manifest().Origin)
	})
}

func TestForkWhoseFirstGenerationExpiredBeforeTheUpgradeIsAnOrdinaryTenant(t *testing.T) {
	runNode(t, Options{Retention: time.Minute}, func(t *testing.T, n *node) {
		fork, _ := n.createForkWithoutOrigin()
		n.commitTransactions(fork, 1)
		require.NoError(t, fork.tenant.Snapshot(n.ctx))
		n.advanceClockUntil(func() bool { return !fork.tenant.Manifest().Generations[0].IsForkBase(fork.id) })
		n.removeOrigin(fork)
		advanceClock(time.Minute)
		_, isFork := fork.tenant.Manifest().FindOrigin()
		require.False(t, isFork)
		n.commitTransactions(fork, 1)
		head := fork.getHead().position.Txid
		n.requireExactRange(fork, head, head)
	})
}
