package devcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEphemeralPortsAreTheLastCandidates(t *testing.T) {
	for content, expected := range map[string]struct{ firstPort, lastPort int }{
		"16384\t32767\n": {16384, 32767},
		"1024\t65000\n":  {minRandomPort, 65000},
		"1024\t65535\n":  {minRandomPort, 65535},
		"":               {32768, 60999},
	} {
		rangePath := filepath.Join(t.TempDir(), "ip_local_port_range")
		require.NoError(t, os.WriteFile(rangePath, []byte(content), 0o600))
		candidates := listCandidatePorts(rangePath)
		lastCandidates := candidates[len(candidates)-(expected.lastPort-expected.firstPort+1):]
		assert.Equal(t, expected.firstPort, slices.Min(lastCandidates), content)
		assert.Equal(t, expected.lastPort, slices.Max(lastCandidates), content)
	}
}

func TestRandomAssignmentSkipsReservedPorts(t *testing.T) {
	var first, second portReservations
	t.Cleanup(func() {
		assert.NoError(t, first.releasePorts())
		assert.NoError(t, second.releasePorts())
	})
	reserved, assigned := make([]int, 3), make([]int, 1)
	require.NoError(t, first.assignPorts(0, reserved, nil))
	require.ErrorContains(t, second.assignRandomPorts(assigned, reserved), "no free loopback port")
	require.NoError(t, second.assignRandomPorts(assigned, slices.Concat(reserved, listCandidatePorts(ephemeralRangePath))))
	assert.NotContains(t, reserved, assigned[0])
}
