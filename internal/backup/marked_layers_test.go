package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/block"
)

// The second damaged block stands in for a release without parity: both leave a mark on a layer that its parity can rebuild.
func TestMarkedLayerIsRebuiltFromItsParity(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, opened := n.writeLayerWithParity()
		n.deleteCompactedPacks()
		flipBlock := func(indexFromEnd int) {
			key, offset := opened.LocateBlock(len(opened.Index.Blocks) - indexFromEnd)
			n.flipByte(key, offset+block.Overhead)
		}
		flipBlock(6)
		flipBlock(4)
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.NotEmpty(t, report.Lost)

		flipBlock(4)
		report, err = d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Lost)
		n.requireExactHistory(d)
	})
}
