package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/mergedtest"
)

// requireAccurateStatus checks that every listed restorable txid restores, and that every lost one gives an object error.
func (n *node) requireAccurateStatus(d *database) {
	n.t.Helper()
	status, listedCount := d.tenant.GetStatus(), 0
	require.True(n.t, status.Protected)
	require.Equal(n.t, d.getHead().position.Txid, status.Restorable[len(status.Restorable)-1].ToTxid)
	for _, restorable := range status.Restorable {
		n.requireExactRange(d, restorable.FromTxid, restorable.ToTxid)
		listedCount += int(restorable.ToTxid - restorable.FromTxid + 1)
	}
	for _, lost := range status.Lost {
		for txid := lost.FromTxid; txid <= lost.ToTxid; txid++ {
			_, err := n.restorePoint(d, chain.AtTxid(txid))
			require.True(n.t, failure.IsDamage(err), "txid %d: %v", txid, err)
			listedCount++
		}
	}
	require.Len(n.t, d.getStates(), listedCount)
	report, err := d.tenant.Verify(n.ctx)
	require.NoError(n.t, err)
	require.True(n.t, report.OK, "%v", report.Damaged)
}

func TestDamageToEachObjectKindIsRepairedOnADormantTenant(t *testing.T) {
	selectors := map[string]func(*manifest.Manifest) []string{
		"snapshot":     func(m *manifest.Manifest) []string { return []string{m.CurrentGeneration().Snapshot.Chunks[0].Key} },
		"segment":      func(m *manifest.Manifest) []string { return []string{m.CurrentGeneration().Segments[0].Objects[0].Key} },
		"archive copy": func(m *manifest.Manifest) []string { return []string{m.Archives[0].Copies[0].Key} },
		"whole archive": func(m *manifest.Manifest) []string {
			return []string{m.Archives[0].Copies[0].Key, m.Archives[0].Copies[1].Key}
		},
		"manifest copy 0":   func(m *manifest.Manifest) []string { return []string{catalog.ManifestKey(m.Tenant) + ".0"} },
		"manifest copy 1":   func(m *manifest.Manifest) []string { return []string{catalog.ManifestKey(m.Tenant) + ".1"} },
		"whole manifest":    func(m *manifest.Manifest) []string { return register.CopyKeys(catalog.ManifestKey(m.Tenant)) },
		"name copy":         func(m *manifest.Manifest) []string { return []string{catalog.NameKey(m.Name) + ".1"} },
		"whole name":        func(m *manifest.Manifest) []string { return register.CopyKeys(catalog.NameKey(m.Name)) },
		"stream index copy": func(m *manifest.Manifest) []string { return []string{m.Owner.Stream.KeyPrefix() + "index.0"} },
	}
	for kind, selectKeys := range selectors {
		for action, detectionTime := range map[string]time.Duration{memstore.DamageDelete: time.Hour, memstore.DamageTruncate: time.Hour, memstore.DamageFlip: 7 * day} {
			t.Run(kind+"/"+action, func(t *testing.T) {
				t.Parallel()
				runNode(t, Options{Retention: 300 * day}, func(t *testing.T, n *node) {
					d := n.createArchivedDatabase()
					keys := selectKeys(d.tenant.Manifest())
					for _, key := range keys {
						require.NoError(t, n.store.Damage(key, action))
					}
					advanceClock(detectionTime + time.Minute)
					isOnLatestPath := kind == "snapshot" || kind == "segment"
					require.Equal(t, isOnLatestPath, d.tenant.Manifest().CurrentGeneration().Reason == manifest.ReasonRepair)
					if strings.Contains(kind, "archive") {
						require.Equal(t, kind == "whole archive", d.tenant.Manifest().Archives[0].Copies[0].Key == keys[0], "not replaced")
						require.Equal(t, kind == "whole archive", d.tenant.Manifest().IsKeyDamaged(keys[0]), "marked")
					}
					if kind != "segment" && kind != "whole archive" {
						require.Empty(t, d.tenant.GetStatus().Lost)
					}
					n.requireAccurateStatus(d)
				})
			})
		}
	}
}

// createArchivedDatabase returns an idle tenant with an archive, and a segment in its current generation.
func (n *node) createArchivedDatabase() *database {
	d := n.createDatabase()
	for range 9 {
		n.writeSegments(d, 1, 1)
		require.NoError(n.t, d.tenant.Snapshot(n.ctx))
	}
	n.writeSegments(d, 1, 3)
	advanceClock(3 * time.Hour)
	return d
}

func TestVerifyReportsDamageAndReturnsAfterTheNewSnapshot(t *testing.T) {
	for substring, expectedLost := range map[string][2]chain.Txid{"/snapshots/": {0, 5}, "/segments/00000000000000000003": {3, 5}} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			n.writeSegments(d, 3, 2)
			n.deleteCompactedPacks()
			key, parentID := n.listKeys(substring)[0], d.tenant.GetStatus().Generation
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))

			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.False(t, report.OK)
			require.Len(t, report.Damaged, 1)
			require.Equal(t, key, report.Damaged[0].Key)
			require.Equal(t, expectedLost, [2]chain.Txid{report.Lost[0].FromTxid, report.Lost[0].ToTxid})
			repaired := d.tenant.Manifest().FindGeneration(report.Generation)
			require.NotNil(t, repaired.Snapshot)
			require.Equal(t, parentID, repaired.Parent.Generation)
			n.commitTransactions(d, 2)
			n.requireAccurateStatus(d)

			advanceClock(32 * day)
			require.Empty(t, d.tenant.Manifest().Damaged, "marks expire with their generation")
			require.Empty(t, d.tenant.Manifest().Lost)
		})
	}
}

func TestDamagedPackIsUploadedAgainFromTheLogOrRecordedAsLost(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			for range 4 {
				n.commitTransactions(d, 2)
			}
			if !hasLog {
				d.eraseLocalState()
			}
			key := n.writer.Tail(d.id).Pieces[1].Key
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			advanceClock(7 * time.Minute)
			n.writeSegments(d, 1, 2)
			if lost := d.tenant.Manifest().Lost; hasLog {
				require.Empty(t, lost)
			} else {
				require.Equal(t, []any{chain.Txid(3), chain.Txid(7), key}, []any{lost[0].FromTxid, lost[0].ToTxid, lost[0].Key})
			}
			require.Equal(t, chain.Txid(10), d.getReleasedTxid())
			n.requireAccurateStatus(d)
		})
	}
}

// compactWithMergedSection gives d a first segment of an earlier release, with a merged section of the log of source.
func (n *node) compactWithMergedSection(d, source *database) segment.Ref {
	records, _ := source.ReadRecords(0, source.getHead().position.Txid)
	advanceClock(7 * time.Minute)
	ref := mergedtest.AddSection(n.t, n.store, d.id, d.tenant.Manifest().Generations[0].Segments[0], records, testPageSize)
	n.replaceFirstSegment(d, ref)
	return ref
}

func TestDamageToOneSectionLosesOnlyWhatTheOtherCannotSupply(t *testing.T) {
	for _, section := range []string{"history", "merged"} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			n.omitsHashes = true
			d := n.createDatabase()
			n.commitTransactions(d, 2000)
			ref := n.compactWithMergedSection(d, d)
			n.writeSegments(d, 1, 3)
			n.deleteCompactedPacks()
			object, err := n.store.Get(n.ctx, ref.Objects[0].Key)
			require.NoError(t, err)
			object.Data[map[string]int64{"history": ref.History.Size / 2, "merged": ref.StoredBytes() - ref.Merged.Size/2}[section]] ^= 1
			_, err = n.store.Put(n.ctx, ref.Objects[0].Key, object.Data, objectstore.PutOptions{IfMatch: object.ETag})
			require.NoError(t, err)

			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.False(t, report.OK)
			if section == "merged" {
				require.Empty(t, d.tenant.Manifest().Damaged)
			} else {
				require.Equal(t, chain.Txid(1999), report.Lost[0].ToTxid)
			}
			n.requireExactRange(d, 2000, 2003)
		})
	}
}

func TestPositionHoldsAcrossRestartAndFailoverUntilTheChainIsWhole(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[1], memstore.DamageDelete))
		n.failRequests("PUT", "/snapshots/")
		d.tenant.RequestVerification()
		advanceClock(time.Second)
		n.keepsHook = true
		for _, replaceNode := range []func(){n.restartProcess, n.failOver} {
			n.commitTransactions(d, 2)
			replaceNode()
			advanceClock(10 * time.Minute)
			require.False(t, d.tenant.GetStatus().Protected)
			require.Equal(t, chain.Txid(4), d.tenant.BackupTxid())
			require.Equal(t, chain.Txid(4), d.getReleasedTxid())
		}
		n.store.SetHook(nil)
		advanceClock(time.Minute)
		require.Equal(t, chain.Txid(8), d.tenant.BackupTxid())
		n.requireAccurateStatus(d)
	})
}

func TestStoreTimeoutIsNotDamageAndTheScheduleSurvivesRestarts(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		n.failRequests("GET", "/snapshots/")
		_, err := d.tenant.Verify(n.ctx)
		require.Equal(t, failure.Unavailable, failure.CodeOf(err))
		require.True(t, d.tenant.GetStatus().Protected)

		for range 7 * 4 {
			n.restartProcess()
			advanceClock(6 * time.Hour)
		}
		m := d.tenant.Manifest()
		require.Len(t, m.Generations, 1)
		require.GreaterOrEqual(t, m.Verification.VerifiedAt, chain.Now().Add(-day))
		require.NotZero(t, m.Verification.ScrubbedAt)
	})
}

func TestRepairOfTheLatestChainDoesNotWaitForOlderHistory(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		oldestSnapshot := n.listKeys("/snapshots/")[0]
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		n.writeSegments(d, 1, 2)
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageDelete))
		n.failRequests("GET", oldestSnapshot)
		d.tenant.RequestVerification()
		advanceClock(time.Second)
		require.True(t, d.tenant.GetStatus().Protected)
		n.requireExactRange(d, 2, 2)
	})
}

func TestWrongMergedSectionWithValidChecksumsIsRewrittenFromHistory(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		n.omitsHashes = true
		d, other := n.createDatabase(), n.createDatabase()
		for range 2000 {
			n.commitResize(d, 4)
			n.commitResize(other, 4)
		}
		ref := n.compactWithMergedSection(d, other)

		for _, expectedOK := range []bool{false, true} {
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.Equal(t, expectedOK, report.OK)
		}
		require.Empty(t, d.tenant.Manifest().Damaged)
		require.NotEqual(t, ref.Objects, d.tenant.Manifest().Generations[0].Segments[0].Objects)
	})
}

func TestUnfinishedNameBindingIsHealedWithoutADamageReport(t *testing.T) {
	// Only a missing second copy can be an unfinished creation.
	for copyIndex, expectedOK := range []bool{false, true} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			d := n.createDatabase()
			key := register.CopyKeys(catalog.NameKey(d.name))[copyIndex]
			require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
			report, err := d.tenant.Verify(n.ctx)
			require.NoError(t, err)
			require.Equal(t, expectedOK, report.OK)
			require.Equal(t, expectedOK, len(d.tenant.Manifest().Generations) == 1)
			require.Contains(t, n.store.Keys(), key)
		})
	}
}

func TestDamagedSecondCopyOfANewRecordIsReported(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		for key, action := range map[string]string{catalog.ManifestKey(d.id): memstore.DamageDelete, catalog.NameKey(d.name): memstore.DamageFlip} {
			require.NoError(t, n.store.Damage(register.CopyKeys(key)[1], action))
		}
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.Len(t, report.Damaged, 2)
	})
}
