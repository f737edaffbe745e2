package backup

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// copyLog returns the log that d's owner holds now, as a former owner would keep it.
func (d *database) copyLog() *database {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &database{records: maps.Clone(d.records)}
}

func (d *database) supplyRecords(after, through chain.Txid) chain.Records {
	records, _ := d.ReadRecords(after, through)
	return records
}

func TestCoverLogWritesSegmentsAndRepairsThoseThatTheLogStillCovers(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabaseWithUnreleasedSegment()
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageFlip))
		n.commitTransactions(d, 2)
		n.store.SetHook(nil)
		require.NoError(t, d.tenant.CoverLog(n.ctx, 4))

		require.NoError(t, n.store.Delete(n.ctx, n.listKeys("/packs/")...))
		n.requireExactHistory(d)
	})
}

func TestProveRestorableRepairsUndetectedDamageOrFails(t *testing.T) {
	for _, hasDatabase := range []bool{true, false} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			n.writeSegments(d, 1, 2)
			require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
			key := n.listKeys("/snapshots/")[0]
			require.NoError(t, n.store.Damage(key, memstore.DamageFlip))
			if !hasDatabase {
				d.viewErr = failure.NewCorrupt(key, chain.ErrMalformed)
			}
			err := d.tenant.ProveRestorable(n.ctx, d.getHead().position)
			if !hasDatabase {
				require.Equal(t, key, failure.From(err).Key)
				return
			}
			require.NoError(t, err)
			n.requireExactRange(d, 2, 2)
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.Equal(t, key, report.Damaged[0].Key, "the proof leaves its findings to a client")
		})
	}
}

func TestProveRedundantNeedsThePositionAndTheLogInTheStore(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		log, position := d.copyLog(), d.getHead().position
		prove := func() failure.Code {
			return failure.CodeOf(cmp.Or(n.service.ProveLogRedundant(n.ctx, d.id, log, position.Txid),
				n.service.ProveRedundant(n.ctx, d.id, position)))
		}
		require.Equal(t, failure.NotBackedUp, prove(), "packs do not cover a log")
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.Empty(t, prove())

		diverged := position
		diverged.Checksum.Lo++
		require.Equal(t, failure.Conflict, failure.CodeOf(n.service.ProveRedundant(n.ctx, d.id, diverged)))

		d.tenant.Close()
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageFlip))
		require.NoError(t, n.service.ProveRedundant(n.ctx, d.id, position), "the position has a snapshot")
		require.Equal(t, failure.ObjectCorrupt, prove(), "the log is the last copy of txids 1 and 2")

		require.NoError(t, n.store.Delete(n.ctx, register.CopyKeys(catalog.ManifestKey(d.id))...))
		_, err := catalog.FenceManifest(n.ctx, n.store, d.id, chain.Now())
		require.NoError(t, err)
		require.Equal(t, failure.ObjectMissing, prove(), "a fence is no expiry")
	})
}

func TestLogWithHolesNeedsTheSegmentsAroundItsRecords(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		log := d.copyLog()
		require.NoError(t, d.tenant.Compact(n.ctx))
		key := n.listKeys("/segments/")[0]
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		n.commitTransactions(d, 1)
		log.records[4] = d.copyLog().records[4]
		require.NoError(t, d.tenant.Compact(n.ctx))
		d.tenant.Close()
		delete(log.records, 1)
		delete(log.records, 3)
		require.NoError(t, n.service.ProveLogRedundant(n.ctx, d.id, log, 4))

		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		require.ErrorContains(t, n.service.ProveLogRedundant(n.ctx, d.id, log, 4), key, "the log has txid 2")
		delete(log.records, 2)
		require.NoError(t, n.service.ProveLogRedundant(n.ctx, d.id, log, 4))
	})
}

// skipDamagedPack returns a tenant whose new owner lacks txids 3 and 4 of a former one, and has committed 7 and 8.
func (n *node) skipDamagedPack(action string) (d, formerLog *database, key string) {
	d = n.createDatabase()
	for range 3 {
		n.commitTransactions(d, 2)
	}
	formerLog, key = d.copyLog(), n.writer.Tail(d.id).Pieces[1].Key
	require.NoError(n.t, n.writer.FlushIndex(n.ctx))
	n.keepsHook = true
	n.failRequests("PUT", "/segments/")
	n.failOver()
	n.commitTransactions(d, 2)
	require.NoError(n.t, n.store.Damage(key, action))
	n.store.SetHook(nil)
	advanceClock(3 * time.Hour)
	lost := d.tenant.GetStatus().Lost
	require.Equal(n.t, []chain.Txid{3, 7}, []chain.Txid{lost[0].FromTxid, lost[0].ToTxid})
	require.Equal(n.t, chain.Txid(8), d.getReleasedTxid())
	return d, formerLog, key
}

func TestFormerOwnersLogFillsASkippedRange(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, formerLog, _ := n.skipDamagedPack(memstore.DamageDelete)
		require.True(t, failure.IsDamage(n.service.ProveLogRedundant(n.ctx, d.id, formerLog, 6)))
		for range 2 {
			require.NoError(t, d.tenant.RepairHistory(n.ctx, 0, 6, formerLog.supplyRecords))
			require.Empty(t, d.tenant.GetStatus().Lost)
		}
		require.NoError(t, n.service.ProveLogRedundant(n.ctx, d.id, formerLog, 6))
		require.Zero(t, d.tenant.Manifest().SkippedData)
		n.requireAccurateStatus(d)
	})
}

func TestSkippedRangeIsFilledWhenItsPackBecomesReadable(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, _, key := n.skipDamagedPack(memstore.DamageUnreadable)
		advanceClock(15 * day)
		releaseTxid, err := catalog.ReadCompactedTxid(n.ctx, n.store, d.id)
		require.NoError(t, err)
		require.Equal(t, chain.Txid(2), releaseTxid, "the former stream keeps the packs")

		require.NoError(t, n.store.Damage(key, memstore.DamageMakeReadable))
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Empty(t, report.Lost)
		n.requireAccurateStatus(d)
	})
}

func TestFormerOwnersLogReplacesAMarkedSegment(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 4)
		formerLog := d.copyLog()
		advanceClock(7 * time.Minute)
		n.deleteCompactedPacks()
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageDelete))
		advanceClock(3 * time.Hour)
		require.NotEmpty(t, d.tenant.GetStatus().Lost)

		require.True(t, failure.IsDamage(d.tenant.RepairHistory(n.ctx, 2, 4, formerLog.supplyRecords)))
		require.NoError(t, d.tenant.RepairHistory(n.ctx, 0, 4, formerLog.supplyRecords))
		require.Empty(t, d.tenant.GetStatus().Lost)
		n.requireAccurateStatus(d)
	})
}

func TestPathThroughAnUnpinnedSourceIsNoProof(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		source := n.createDatabase()
		fork, err := n.forkDatabase(source, 0)
		require.NoError(t, err)
		n.writeSegments(fork, 1, 2)
		require.Empty(t, source.tenant.Manifest().Pins)
		key, head := fork.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key, fork.getHead().position
		require.NoError(t, n.store.Damage(key, memstore.DamageFlip))
		require.Equal(t, key, failure.From(n.service.ProveRedundant(n.ctx, fork.id, head)).Key)

		require.NoError(t, fork.tenant.ProveRestorable(n.ctx, head))
		require.NoError(t, n.store.Delete(n.ctx, n.listKeys(source.id.KeyPrefix())...))
		n.requireExactHistory(fork)
	})
}

func TestProveRedundantAcceptsAPositionThatExpiresMeanwhile(t *testing.T) {
	options := withoutVerification
	options.Retention, options.GCGrace = time.Hour, time.Minute
	runNode(t, options, func(t *testing.T, n *node) {
		d := n.createDatabase()
		position, snapshotKey := d.getHead().position, n.listKeys("/snapshots/")[0]
		n.writeSegments(d, 1, 2)
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		var delayOnce sync.Once
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == http.MethodGet && request.Key == snapshotKey {
				delayOnce.Do(func() { time.Sleep(2 * options.Retention) })
			}
			return apply()
		})
		require.NoError(t, n.service.ProveRedundant(n.ctx, d.id, position))
		require.NotContains(t, n.store.Keys(), snapshotKey, "the proof met the expiry")
	})
}
