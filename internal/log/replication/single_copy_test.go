package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamageToTheLastFrameOfAnOnlyCopyIsNotATornWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	owner := c.nodes[0]
	c.commitEntries(3)
	image := owner.saveDiskImage() // The process is killed right after the acknowledgement.
	owner.stopService()
	owner.replaceDisk(image)
	owner.damageEntry(2) // The frame ends with a zero, as a torn one does.
	owner.startService()
	_, err := owner.service.Recover(t.Context(), c.id, false)
	require.ErrorIs(t, err, ErrNoQuorum)
}
