package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// requireListedPointsRestore checks what the status vouches for, in whichever state the tenant is.
func (n *node) requireListedPointsRestore(d *database) {
	n.t.Helper()
	for _, restorable := range d.tenant.GetStatus().Restorable {
		n.requireExactRange(d, restorable.FromTxid, restorable.ToTxid)
	}
	txid := d.tenant.BackupTxid()
	if ok, _ := d.tenant.IsRestorable(txid); ok {
		n.requireExactRange(d, txid, txid)
	}
}

// markPartOfASegment returns a tenant with a marked segment whose first blocks are intact.
func (n *node) markPartOfASegment() (d *database, key string) {
	d, key = n.markSegmentOfResizes(func(index int) int { return 1200 * (index/2 + 1) })
	require.Greater(n.t, d.tenant.GetStatus().Lost[0].FromTxid, chain.Txid(1))
	return d, key
}

func (n *node) markSegmentOfResizes(choosePageCount func(index int) int) (d *database, key string) {
	d = n.createDatabase()
	for index := range 6 {
		n.commitResize(d, choosePageCount(2*index))
		n.commitResize(d, choosePageCount(2*index+1))
		advanceClock(time.Second)
	}
	require.NoError(n.t, d.tenant.Compact(n.ctx)) // Whether a merge would be due depends on how the transactions were batched.
	advanceClock(3 * time.Hour)
	ref := d.tenant.Manifest().Generations[0].Segments[0]
	n.flipByte(ref.Objects[0].Key, ref.StoredBytes()-10_000)
	report, err := d.tenant.Verify(n.ctx)
	require.NoError(n.t, err)
	require.NotEmpty(n.t, report.Lost)
	return d, ref.Objects[0].Key
}

func TestLostRangeStartsAtTheDamagedBlock(t *testing.T) {
	for _, omitsHashes := range []bool{false, true} {
		runNode(t, Options{VerifyInterval: withoutVerification.VerifyInterval}, func(_ *testing.T, n *node) {
			n.omitsHashes = omitsHashes
			d, _ := n.markPartOfASegment()
			n.requireAccurateStatus(d)
		})
	}
}

func TestLostRangeOfTruncatedPagesCoversEveryFailingTxid(t *testing.T) {
	alternateSizes := func(index int) int { return []int{1200, 4}[index%2] }
	options := withoutVerification
	runNode(t, options, func(_ *testing.T, n *node) {
		d, _ := n.markSegmentOfResizes(alternateSizes)
		n.requireListedPointsRestore(d) // With layers, a lost txid without the damaged pages still restores.
	})
	runNode(t, options, func(_ *testing.T, n *node) {
		n.omitsHashes = true
		d, _ := n.markSegmentOfResizes(alternateSizes)
		require.Greater(n.t, d.tenant.GetStatus().Lost[0].FromTxid, chain.Txid(1))
		n.requireAccurateStatus(d)
	})
}

func TestFurtherDamageToAMarkedSegmentIsFound(t *testing.T) {
	for _, isExplicit := range []bool{true, false} {
		runNode(t, Options{VerifyInterval: 10 * day, Retention: 300 * day}, func(t *testing.T, n *node) {
			d, key := n.markPartOfASegment()
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			if isExplicit {
				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.False(t, report.OK)
			} else {
				advanceClock(11 * time.Hour) // One existence audit.
			}
			require.Equal(t, chain.Txid(1), d.tenant.GetStatus().Lost[0].FromTxid)
			n.requireAccurateStatus(d)
		})
	}
}

func TestObjectThatBecomesReadableAgainEndsItsLoss(t *testing.T) {
	for kind, selectKeys := range map[string]func(*node) []string{
		"snapshot": func(n *node) []string { return n.listKeys("/snapshots/") },
		"segment":  func(n *node) []string { return n.listKeys("/segments/")[9:] },
		"archive":  func(n *node) []string { return n.listKeys("/manifest-archives/") },
	} {
		t.Run(kind, func(t *testing.T) {
			runNode(t, Options{Retention: 300 * day}, func(t *testing.T, n *node) {
				d := n.createArchivedDatabase()
				keys := selectKeys(n)
				for _, key := range keys {
					require.NoError(t, n.store.Damage(key, memstore.DamageUnreadable))
				}
				advanceClock(15 * day)
				require.NotEmpty(t, d.tenant.GetStatus().Lost)
				n.requireListedPointsRestore(d)

				for _, key := range keys {
					require.NoError(t, n.store.Damage(key, memstore.DamageMakeReadable))
				}
				advanceClock(7 * day)
				require.Empty(t, d.tenant.Manifest().Damaged)
				require.Empty(t, d.tenant.GetStatus().Lost)
				n.requireAccurateStatus(d)
			})
		})
	}
}

func TestNoPointIsVouchedForWhileItsRepairIsPending(t *testing.T) {
	for _, damaged := range []string{"/snapshots/", "/segments/", "/packs/"} {
		for _, refused := range []string{"/snapshots/", "/manifest."} {
			t.Run(damaged+refused, func(t *testing.T) {
				runNode(t, Options{}, func(t *testing.T, n *node) {
					d := n.createDatabase()
					n.writeSegments(d, 1, 2)
					n.commitTransactions(d, 2)
					key := n.listKeys(damaged)[0]
					if damaged == "/packs/" {
						key = n.writer.Tail(d.id).Pieces[0].Key
					}
					require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
					n.failRequests(objectstore.MethodPut, refused)
					d.tenant.RequestVerification()
					advanceClock(time.Minute)
					require.False(t, d.tenant.GetStatus().Protected)
					n.requireListedPointsRestore(d)
					for _, lost := range d.tenant.GetStatus().Lost {
						require.Less(t, lost.ToTxid, chain.Txid(4), "the repair's base is not lost for good")
					}

					n.store.SetHook(nil)
					advanceClock(2 * time.Minute)
					isRestorable, err := d.tenant.IsRestorable(4)
					require.NoError(t, err)
					require.True(t, isRestorable)
					n.requireAccurateStatus(d)
				})
			})
		}
	}
}

func TestUnrepairableTenantVouchesForNoLostPoint(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		n.deleteCompactedPacks()
		key := n.listKeys("/segments/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		// A claim without a database records this before any verification.
		require.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
			m.MarkUnrepairable(2, d.getHead().position.Time)
			return nil
		}))
		n.requireListedPointsRestore(d)

		d.tenant.RetryRepair()
		advanceClock(time.Minute)
		_, err := d.tenant.IsRestorable(2)
		require.Equal(t, key, failure.From(err).Key)
	})
}

func TestTxidsThatValidObjectsRestoreWronglyAreListedAsLost(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, other := n.createDatabase(), n.createDatabase()
		var records []chain.Record
		for txid := chain.Txid(1); txid <= 20; txid++ {
			n.commitResize(d, 4)
			n.commitResize(other, 4)
			record := d.copyLog().records[txid][0]
			if txid == 7 {
				record.Patches = other.copyLog().records[txid][0].Patches
			}
			records = append(records, record)
		}
		advanceClock(7 * time.Minute)
		wrong, err := segmentstore.Upload(n.ctx, n.store, d.id, parallel.FromSlice(records), segmentstore.UploadOptions{})
		require.NoError(t, err)
		require.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
			m.Generations[0].Segments[0] = wrong
			return nil
		}))

		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.False(t, report.OK)
		require.Len(t, report.Lost, 1)
		require.Equal(t, []chain.Txid{7, 19}, []chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
		n.requireAccurateStatus(d)
	})
}

// Until the stored index covers a pack, a restore reads its directory to find the later ones.
func TestVerifyLeavesNoLaterCommitBehindAnUnindexedDamagedPack(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		publishCommit := func() {
			n.commitResize(d, 4)
			require.NoError(t, n.writer.WaitPublished(n.ctx, d.id, d.getHead().position.Txid))
		}
		require.NoError(t, n.writer.FlushIndex(n.ctx))
		publishCommit()
		key := n.writer.Tail(d.id).Pieces[0].Key
		require.NoError(t, d.tenant.Compact(n.ctx))
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		_, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)

		publishCommit()
		require.Equal(t, chain.Txid(2), d.tenant.BackupTxid())
		n.requireListedPointsRestore(d)
	})
}
