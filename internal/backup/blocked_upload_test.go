package backup

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestCopyOfAForksBaseYieldsToARepairAndKeepsItsFile(t *testing.T) {
	for name, interrupt := range map[string]func(*node){"same process": func(*node) {}, "restart": (*node).restartProcess} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				source := n.createDatabase()
				n.writeSegments(source, 1, 2)
				n.keepsHook = true
				n.failRequests(objectstore.MethodPut, "/snapshots/")
				fork, err := n.forkDatabase(source, 2)
				require.NoError(t, err)
				require.NoError(t, fork.RemoveSnapshotView(fork.tenant.Manifest().Generations[0].ID))
				n.restartProcess() // The upload now has to restore the base.
				n.failRequests(objectstore.MethodPut, "/snapshots/"+fork.tenant.Manifest().Generations[0].ID)
				n.commitTransactions(fork, 2)

				sourceKeys := n.listKeys(source.id.KeyPrefix() + "snapshots/")
				n.damageKeys(sourceKeys, memstore.DamageDelete)
				fork.tenant.ReportRestoreDamage(failure.NewMissing(sourceKeys[0]))
				advanceClock(5 * time.Minute)
				require.True(t, fork.tenant.GetStatus().Protected)
				n.requireExactRange(fork, 4, 4)

				interrupt(n)
				n.store.SetHook(nil)
				advanceClock(5 * time.Minute)
				require.Empty(t, fork.tenant.GetStatus().Lost)
				n.requireExactHistory(fork)
				require.NoDirExists(t, filepath.Join(fork.directory, "backup", "fork-base"))
			})
		})
	}
}
