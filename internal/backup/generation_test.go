package backup

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func markDeleted(m *manifest.Manifest) error {
	m.DeletedAt = chain.Now()
	return nil
}

func TestRestartUploadsNoSnapshotAndRewritesNoManifest(t *testing.T) {
	runNode(t, Options{VerifyInterval: 10_000 * day}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		n.commitResize(d, 5)
		n.restartProcess()
		advanceClock(time.Minute)
		require.Equal(t, Stats{}, n.service.Stats())
		require.Equal(t, chain.Txid(5), d.tenant.BackupTxid())
		n.requireExactHistory(d)
	})
}

func TestPendingSnapshotResumesAfterRestartAndIsSupersededAfterFailover(t *testing.T) {
	for name, replaceNode := range map[string]func(*node){"restart": (*node).restartProcess, "failover": (*node).failOver} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.commitTransactions(d, 3)
				n.failRequests("PUT", "/snapshots/")
				require.NoError(t, d.tenant.StartGeneration(n.ctx, manifest.ReasonRestore))
				n.commitTransactions(d, 3)
				replaceNode(n)
				advanceClock(10 * time.Minute)

				m := d.tenant.Manifest()
				require.Equal(t, name == "failover", m.Generations[1].Superseded)
				require.NotNil(t, m.CurrentGeneration().Snapshot)
				require.Equal(t, chain.Txid(6), d.getReleasedTxid())
				n.requireExactHistory(d)
			})
		})
	}
}

func TestGenerationIsNotCommittedBeforeItsBaseIsPublished(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.failRequests("PUT", "/packs/")
		n.commitTransactions(d, 1)
		ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
		defer cancel()
		require.ErrorIs(t, d.tenant.Snapshot(ctx), context.DeadlineExceeded)
		require.Len(t, d.tenant.Manifest().Generations, 1)
		require.Zero(t, d.countViews())
	})
}

func TestDamagedLocalFileNeverBecomesASnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		d.swapDamaged(true)
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		require.True(t, d.tenant.Manifest().Generations[1].Superseded)
		require.NotNil(t, d.tenant.Manifest().Generations[2].Snapshot)
		n.requireExactHistory(d)

		require.False(t, d.swapDamaged(true))
		advanceClock(day)
		require.False(t, d.swapDamaged(false), "scheduled verification covers the local file")
	})
}

func TestForkOfForkSurvivesDeletionAndExpiryOfItsSources(t *testing.T) {
	runNode(t, Options{Retention: 20 * time.Second, GCGrace: 2 * time.Second}, func(t *testing.T, n *node) {
		root := n.createDatabase()
		n.commitTransactions(root, 6)
		require.NoError(t, root.tenant.Snapshot(n.ctx))
		n.failRequests("PUT", "/snapshots/")
		middle, err := n.forkDatabase(root, 3)
		require.NoError(t, err)
		n.commitTransactions(middle, 4)
		leaf, err := n.forkDatabase(middle, 5)
		require.NoError(t, err)
		require.NoError(t, root.tenant.Update(n.ctx, markDeleted))
		require.NoError(t, middle.tenant.Update(n.ctx, markDeleted))

		advanceClock(5 * time.Minute)
		require.False(t, root.isExpired.Load() || middle.isExpired.Load(), "pins outlive retention")
		n.requireExactHistory(leaf)

		// The new owner has no view, so it rebuilds each fork's base from the backup.
		n.failOver()
		advanceClock(20 * time.Minute)
		for _, source := range []*database{root, middle} {
			require.True(t, source.isExpired.Load())
			require.Len(t, n.listKeys(source.id.KeyPrefix()), 2, "only the tombstone remains")
			_, err = n.restorePoint(source, chain.Point{})
			require.Equal(t, failure.PointExpired, failure.CodeOf(err))
		}
		require.Len(t, leaf.tenant.Manifest().Generations, 1)
		n.requireExactHistory(leaf)
	})
}

func TestPinOfAbsentForkIsReleasedOnlyAfterFencingIt(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		source, forkID := n.createDatabase(), chain.NewTenantID()
		parent, err := n.pinState(source, manifest.Pin{Fork: forkID, Txid: source.getHead().position.Txid})
		require.NoError(t, err)
		advanceClock(5 * time.Hour)
		require.Len(t, source.tenant.Manifest().Pins, 1)
		advanceClock(3 * time.Hour)
		require.Empty(t, source.tenant.Manifest().Pins)
		_, err = n.addDatabase(forkID, source.getHead(), &parent)
		require.ErrorIs(t, err, register.ErrConflict)
	})
}

func TestPinHasALongTailCompacted(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		for range longTailPieceCount {
			n.commitTransactions(d, 1)
		}
		head, writeCount := d.getHead().position, n.service.Stats().ManifestWriteCount
		require.NoError(t, d.tenant.Pin(n.ctx, manifest.Pin{Fork: chain.NewTenantID(), Txid: head.Txid}))
		advanceClock(time.Millisecond)
		require.Equal(t, head, d.tenant.Manifest().Compacted)
		require.Equal(t, writeCount+2, n.service.Stats().ManifestWriteCount, "one pin and one compaction")
	})
}

func TestDiscardRemovesTheUploadsOfAFailedCreate(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		n.failRequests("PUT", "/manifest")
		_, err := n.addDatabase(chain.NewTenantID(), newDatabaseState(0, [][]byte{make([]byte, testPageSize)}), nil)
		require.ErrorIs(t, err, errUnavailable)
		require.NotEmpty(t, n.listKeys("/snapshots/"))
		n.restartProcess()
		require.Empty(t, n.listKeys("/snapshots/"))
	})
}

func TestStalledSnapshotsDelayNeitherCompactionNorExplicitRequests(t *testing.T) {
	runNode(t, Options{Workers: 1}, func(t *testing.T, n *node) {
		for range 2 * scheduler.MaxDataConcurrency {
			n.createDatabase()
		}
		d := n.createDatabase()
		n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodPut && strings.Contains(request.Key, "/snapshots/") && !strings.HasPrefix(request.Key, d.id.KeyPrefix()) {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		for _, stalled := range n.databases[:len(n.databases)-1] {
			require.NoError(t, stalled.tenant.StartGeneration(n.ctx, manifest.ReasonRestore))
		}
		n.writeSegments(d, 8, 1)
		require.Equal(t, []int{2}, listLevels(d))
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		require.NotZero(t, n.service.Stats().WaitingJobCount)
	})
}
