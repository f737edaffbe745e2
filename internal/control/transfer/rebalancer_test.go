package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestTenantIsRebalancedOnlyAfterItsCreationIsComplete(t *testing.T) {
	current := &manifest.Manifest{Generations: []manifest.Generation{{ID: "first", Snapshot: &manifest.Snapshot{}}}}
	require.True(t, isMovable(current, true, 1))
	current.PendingName = &manifest.PendingName{}
	require.False(t, isMovable(current, true, 1))
}
