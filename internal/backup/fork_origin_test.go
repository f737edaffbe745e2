package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// createForkWithoutOrigin returns a permanent fork whose manifest is as before format 2, and its origin.
func (n *node) createForkWithoutOrigin() (*database, manifest.Origin) {
	root := n.createDatabase()
	n.commitTransactions(root, 2)
	fork := n.requireFork(root, 1)
	require.NoError(n.t, fork.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
		m.Origin = nil
		return nil
	}))
	origin, isFork := fork.tenant.Manifest().FindOrigin()
	require.True(n.t, isFork)
	return fork, origin
}

func TestForkOfFormat1KeepsItsOriginAfterItsFirstGenerationIsArchived(t *testing.T) {
	for _, isUpgradedFirst := range []bool{true, false} {
		gate := new(formatgate.Gate)
		runNode(t, Options{FormatGate: gate}, func(t *testing.T, n *node) {
			fork, origin := n.createForkWithoutOrigin()
			if isUpgradedFirst {
				gate.Open()
			}
			for len(fork.tenant.Manifest().Archives) == 0 {
				n.commitTransactions(fork, 1)
				require.NoError(t, fork.tenant.Snapshot(n.ctx))
				require.NoError(t, fork.tenant.Compact(n.ctx))
			}
			if !isUpgradedFirst {
				require.Nil(t, fork.tenant.Manifest().Origin, "a node of format 1 would not rewrite the manifest")
				gate.Open()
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

func TestForkKeepsItsOriginIfItsFirstGenerationExpiresBeforeTheUpgrade(t *testing.T) {
	gate := new(formatgate.Gate)
	runNode(t, Options{Retention: time.Minute, FormatGate: gate}, func(t *testing.T, n *node) {
		fork, _ := n.createForkWithoutOrigin()
		n.commitTransactions(fork, 1)
		require.NoError(t, fork.tenant.Snapshot(n.ctx))
		n.advanceClockUntil(func() bool { return !fork.tenant.Manifest().Generations[0].IsForkBase(fork.id) })
		gate.Open()
		advanceClock(time.Minute)
		var violation error
		if _, isFork := fork.tenant.Manifest().FindOrigin(); !isFork {
			violation = errors.New("the fork has no origin")
		}
		knownbug.ExpectFailure(t, "e401", "has no origin", violation)
	})
}
