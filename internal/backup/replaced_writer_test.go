package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func TestReplacedSweeperLeavesTheUploadsOfItsSuccessor(t *testing.T) {
	runNode(t, Options{VerifyInterval: 10_000 * day}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		replaced := d.tenant
		n.restartProcess()
		mergeOutput := segment.NewKey(d.id, 1)
		_, err := n.store.Put(n.ctx, mergeOutput, []byte("content"), objectstore.PutOptions{})
		require.NoError(t, err)

		require.Equal(t, failure.NotOwner, failure.CodeOf(replaced.sweeper.SweepOrphans(n.ctx)))
		for _, garbage := range replaced.Manifest().Garbage {
			require.NotContains(t, garbage.Keys, mergeOutput)
		}
	})
}
