package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func (n *node) damageKeys(keys []string, damage string) {
	for _, key := range keys {
		require.NoError(n.t, n.store.Damage(key, damage))
	}
}

func TestPinIsKeptWhileTheForksFirstArchiveIsUnreadable(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		source := n.createDatabase()
		n.writeSegments(source, 1, 2)
		fork, err := n.forkDatabase(source, 1)
		require.NoError(t, err)
		advanceClock(time.Millisecond)
		require.NoError(t, n.store.Damage(fork.tenant.Manifest().Generations[0].Snapshot.Chunks[0].Key, memstore.DamageFlip))
		for len(fork.tenant.Manifest().Archives) == 0 {
			n.writeSegments(fork, 1, 1)
			require.NoError(t, fork.tenant.Snapshot(n.ctx))
			advanceClock(time.Second)
		}
		archiveKeys := n.listKeys("/manifest-archives/")
		n.damageKeys(archiveKeys, memstore.DamageUnreadable)
		_, err = fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.NoError(t, source.tenant.SetRetention(n.ctx, time.Hour))
		require.NoError(t, source.tenant.Update(n.ctx, markDeleted))
		advanceClock(day)

		n.damageKeys(archiveKeys, memstore.DamageMakeReadable)
		_, err = fork.tenant.Verify(n.ctx)
		require.NoError(t, err)
		advanceClock(day)
		n.requireExactHistory(fork)
		require.True(t, source.isExpired.Load())
	})
}

func TestMarksInALostArchiveExpireWithIt(t *testing.T) {
	runNode(t, Options{Retention: 2 * day}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		for _, keys := range [][]string{n.listKeys("/segments/00000000000000000002"), n.listKeys("/manifest-archives/")} {
			n.damageKeys(keys, memstore.DamageDelete)
			_, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
		}
		advanceClock(10 * day)
		require.Empty(t, d.tenant.Manifest().Archives)
		require.Empty(t, d.tenant.Manifest().Damaged)
		require.Empty(t, d.tenant.Manifest().Lost)
	})
}

// skipUnreadablePack returns a tenant whose compaction has skipped packs of its owner's stream, which its log lacks.
func (n *node) skipUnreadablePack() (d *database, packKeys []string) {
	d = n.createDatabase()
	n.writeSegments(d, 1, 2)
	for range 3 {
		n.commitTransactions(d, 2)
	}
	d.eraseLocalState()
	for _, piece := range n.writer.Tail(d.id).Pieces {
		packKeys = append(packKeys, piece.Key)
	}
	n.damageKeys(packKeys[:1], memstore.DamageUnreadable)
	advanceClock(time.Hour)
	n.writeSegments(d, 2, 2)
	require.NotEmpty(n.t, d.tenant.GetStatus().Lost)
	return d, packKeys
}

func TestSkippedPacksOfTheOwnersStreamRestoreOnceTheyAreReadable(t *testing.T) {
	for name, replaceNode := range map[string]func(*node){
		"same process": func(*node) {}, "restart": (*node).restartProcess, "failover": (*node).failOver,
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d, packKeys := n.skipUnreadablePack()
				replaceNode(n)
				advanceClock(day)
				n.damageKeys(packKeys[:1], memstore.DamageMakeReadable)
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.Empty(t, report.Lost)
				n.requireExactHistory(d)
			})
		})
	}
}

func TestOnlySkippedPacksAreKeptAndOnlyUntilTheyExpire(t *testing.T) {
	runNode(t, Options{Retention: 3 * day}, func(t *testing.T, n *node) {
		_, packKeys := n.skipUnreadablePack()
		advanceClock(day)
		require.Equal(t, packKeys, n.listPacksBeforeMark(t))
		advanceClock(4 * day)
		require.Empty(t, n.listPacksBeforeMark(t))
	})
}

// No object is ever destroyed here, so whatever the service deletes or marks meanwhile, every txid must return.
func TestWholeHistoryReturnsAfterRandomObjectsWereUnreadable(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runNode(t, Options{Retention: 300 * day}, func(t *testing.T, n *node) {
				random, d := rand.New(rand.NewPCG(seed, 0)), n.createDatabase()
				unreadable := map[string]bool{}
				for range 60 {
					n.runRandomStep(random, d, unreadable)
				}
				for _, key := range n.store.Keys() {
					if unreadable[key] {
						require.NoError(t, n.store.Damage(key, memstore.DamageMakeReadable))
					}
				}
				advanceClock(time.Hour)
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.Empty(t, report.Lost, "%+v", d.tenant.Manifest().Damaged)
				require.True(t, report.Protected)
				n.requireExactHistory(d)
			})
		})
	}
}

func (n *node) runRandomStep(random *rand.Rand, d *database, unreadable map[string]bool) {
	switch random.IntN(12) {
	case 0, 1:
		kinds := []string{"/packs/", "/segments/", "/snapshots/", "/manifest-archives/"}
		// The newest objects are the ones that a job is about to replace.
		if keys := n.listKeys(kinds[random.IntN(len(kinds))]); len(keys) > 0 {
			slices.Sort(keys)
			key := keys[len(keys)-1-random.IntN(min(len(keys), 3))]
			unreadable[key] = true
			require.NoError(n.t, n.store.Damage(key, memstore.DamageUnreadable))
		}
	case 2:
		d.eraseLocalState()
	case 3:
		// A request that meets an unreadable object fails, and starts a verification.
		_ = d.tenant.Compact(n.ctx)
	case 4:
		_ = d.tenant.Snapshot(n.ctx)
	case 5:
		advanceClock([]time.Duration{7 * time.Minute, 3 * time.Hour, 8 * day}[random.IntN(3)])
	case 6:
		// Recovery does not pass an unreadable pack above the stored index.
		require.NoError(n.t, n.writer.FlushIndex(n.ctx))
		[]func(){n.restartProcess, n.failOver}[random.IntN(2)]()
	default:
		n.commitTransactions(d, 1+random.IntN(2))
	}
}
