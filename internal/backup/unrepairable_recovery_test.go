package backup

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestLostArchiveDoesNotBlockTheRepairOfTheLatestPoint(t *testing.T) {
	runNode(t, Options{Retention: 300 * day}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		m := d.tenant.Manifest()
		for _, key := range []string{m.Archives[0].Copies[0].Key, m.Archives[0].Copies[1].Key, m.CurrentGeneration().Snapshot.Chunks[0].Key} {
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		}
		advanceClock(3 * time.Hour)
		require.True(t, d.tenant.GetStatus().Protected, "%d jobs failed", n.service.Stats().FailedJobCount)
		n.requireAccurateStatus(d)
	})
}

func TestLossIsListedAfterARestartThatFollowsACancelledSnapshot(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		require.NoError(t, d.tenant.StartGeneration(n.ctx, manifest.ReasonRestore))
		key := d.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key
		require.NoError(t, n.store.Damage(key, memstore.DamageFlip))
		d.viewErr, n.keepsHook = failure.NewCorrupt(key, chain.ErrMalformed), true
		n.failRequests(objectstore.MethodGet, "/segments/") // The scrub takes longer than the cancellation.
		n.failOver()
		d.tenant.ReportRebuildFailure(nil)
		advanceClock(time.Minute)
		require.Equal(t, manifest.Unrepairable, d.tenant.Manifest().Protection())

		n.keepsHook = false
		n.restartProcess()
		d.tenant.ReportRebuildFailure(nil)
		advanceClock(time.Minute)
		require.Empty(t, d.tenant.GetStatus().Restorable)
	})
}

func TestDormantTenantIsRepairedWhenARestartReturnsItsFiles(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		key := n.listKeys("/snapshots/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		d.tenant.ReportRebuildFailure(nil)
		advanceClock(time.Minute)
		require.Equal(t, manifest.Unrepairable, d.tenant.Manifest().Protection())

		d.viewErr = nil
		n.restartProcess()
		advanceClock(time.Minute)
		require.True(t, d.tenant.GetStatus().Protected)
		n.requireExactRange(d, 2, 2)
	})
}

func TestUnrepairableForkKeepsItsPin(t *testing.T) {
	runNode(t, Options{Retention: time.Hour}, func(t *testing.T, n *node) {
		source := n.createDatabase()
		n.writeSegments(source, 1, 2)
		key := n.listKeys("/snapshots/")[0]
		original, err := n.store.Get(n.ctx, key)
		require.NoError(t, err)
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		fork, err := n.forkDatabase(source, 1)
		require.NoError(t, err)
		n.commitTransactions(fork, 2)
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		fork.viewErr = failure.NewMissing(key)
		n.failOver()
		advanceClock(day)
		require.Equal(t, manifest.Unrepairable, fork.tenant.Manifest().Protection())

		_, err = n.store.Put(n.ctx, key, original.Data, objectstore.PutOptions{})
		require.NoError(t, err)
		n.requireExactHistory(fork)
		fork.viewErr = nil
		report, err := fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.Protected)
		advanceClock(2 * time.Hour)
		require.Empty(t, source.tenant.Manifest().Pins)
	})
}

// exhaustedSource fails failureCount reads of a log that keeps its records.
type exhaustedSource struct {
	*database
	failureCount atomic.Int64
}

func (s *exhaustedSource) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	records, ok := s.database.ReadRecords(after, through)
	return func(yield func(chain.Record, error) bool) {
		if s.failureCount.Add(-1) >= 0 {
			yield(chain.Record{}, syscall.EMFILE)
			return
		}
		records(yield)
	}, ok
}

func TestDescriptorShortageDuringARepairLosesNoTransaction(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		source := &exhaustedSource{database: d}
		d.tenant.Close()
		d.tenant = n.service.Adopt(d.tenant.committer.Current(), source)
		for range 3 {
			n.commitTransactions(d, 2)
		}
		require.NoError(t, n.store.Damage(n.writer.Tail(d.id).Pieces[0].Key, memstore.DamageDelete))
		source.failureCount.Store(1)
		d.tenant.RequestVerification()
		advanceClock(time.Minute)
		require.Empty(t, d.tenant.GetStatus().Lost)
		n.requireAccurateStatus(d)
	})
}
