package clock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadBootReturnsOneIDAndAnIncreasingUptime(t *testing.T) {
	first, second := ReadBoot(), ReadBoot()
	require.Len(t, first.ID, 36)
	require.Equal(t, first.ID, second.ID)
	require.Positive(t, first.Uptime)
	require.GreaterOrEqual(t, second.Uptime, first.Uptime)
}
