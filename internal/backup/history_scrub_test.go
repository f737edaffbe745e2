package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// requestLog records the requests to the store, and blocks those that isBlocked selects.
type requestLog struct {
	mutex     sync.Mutex
	requests  []memstore.Request
	unblocked chan struct{}
}

func (n *node) logRequests(isBlocked func(memstore.Request) bool) *requestLog {
	log := &requestLog{unblocked: make(chan struct{})}
	n.keepsHook = true
	n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		if isBlocked != nil && isBlocked(request) {
			select {
			case <-log.unblocked:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		log.mutex.Lock()
		log.requests = append(log.requests, request)
		log.mutex.Unlock()
		return apply()
	})
	return log
}

// listReadKeys returns the distinct keys with substring that were read.
func (l *requestLog) listReadKeys(substring string) (keys []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, request := range l.requests {
		if request.Method == objectstore.MethodGet && strings.Contains(request.Key, substring) {
			keys = append(keys, request.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func selectReadsOf(keys ...string) func(memstore.Request) bool {
	return func(request memstore.Request) bool {
		return request.Method == objectstore.MethodGet && slices.Contains(keys, request.Key)
	}
}

// createHistory returns a tenant whose generation at each index has a snapshot of txid 2*index and two further
// transactions, which have no other copy. Archives hold all but the last few, at most 20 each.
func (n *node) createHistory(generationCount int) (*database, []manifest.Generation) {
	d := n.createDatabase()
	for index := range generationCount {
		if index > 0 {
			require.NoError(n.t, d.tenant.Snapshot(n.ctx))
		}
		n.commitTransactions(d, 2)
		require.NoError(n.t, d.tenant.Compact(n.ctx))
	}
	n.deleteCompactedPacks()
	advanceClock(3 * time.Hour)
	generations, err := d.tenant.ListGenerations(n.ctx)
	require.NoError(n.t, err)
	var archives []manifest.Archive
	for part := range slices.Chunk(generations[:generationCount-len(d.tenant.Manifest().Generations)], 20) {
		archive, err := catalog.WriteArchive(n.ctx, n.store, d.id, part)
		require.NoError(n.t, err)
		archives = append(archives, archive)
	}
	require.NoError(n.t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
		m.Archives = archives
		return nil
	}))
	return d, generations
}

func getSegmentKey(generation manifest.Generation) string {
	return generation.Segments[0].Objects[0].Key
}
func getSnapshotKey(generation manifest.Generation) string { return generation.Snapshot.Chunks[0].Key }

func listTxidRanges(ranges []chain.Range) (txids [][2]chain.Txid) {
	for _, listed := range ranges {
		txids = append(txids, [2]chain.Txid{listed.FromTxid, listed.ToTxid})
	}
	return txids
}

func (n *node) requireAdvancingPosition(d *database) {
	n.t.Helper()
	n.commitTransactions(d, 1)
	require.True(n.t, d.tenant.GetStatus().Protected)
	isRestorable, err := d.tenant.IsRestorable(d.getHead().position.Txid)
	require.NoError(n.t, err)
	require.True(n.t, isRestorable)
}

func TestDamageToTheHistoryDoesNotHoldThePosition(t *testing.T) {
	interruptions := map[string]func(*node){"none": func(*node) {}, "restart": (*node).restartProcess, "failover": (*node).failOver}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, generations := n.createHistory(30)
				key := getSegmentKey(generations[5])
				n.damageKeys([]string{key}, memstore.DamageDelete)
				log := n.logRequests(selectReadsOf(getSnapshotKey(generations[6])))

				d.tenant.ReportRestoreDamage(failure.NewMissing(key))
				require.True(t, d.tenant.GetStatus().Protected)
				n.requireAdvancingPosition(d)
				interrupt(n)
				require.Equal(t, d.getHead().position.Txid, d.tenant.BackupTxid())
				n.requireAdvancingPosition(d)
				require.Equal(t, [][2]chain.Txid{{0, 10}, {12, 62}}, listTxidRanges(d.tenant.GetStatus().Restorable))
				require.Empty(t, d.tenant.GetStatus().Lost, "a repair may still succeed")

				close(log.unblocked)
				advanceClock(time.Minute)
				require.Equal(t, [][2]chain.Txid{{11, 11}}, listTxidRanges(d.tenant.GetStatus().Lost))
				require.Nil(t, d.tenant.Manifest().PendingDamage)
				require.Equal(t, generations[29].ID, d.tenant.GetStatus().Generation)
				_, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				n.requireAccurateStatus(d)
			})
		})
	}
}

func TestFormat4ManifestHasNoCursorAndHoldsForAnyDamage(t *testing.T) {
	options := withoutVerification
	options.FormatGate = new(formatgate.Gate)
	options.FormatGate.OpenFor(formatgate.RecordFormat - 1)
	runNode(t, options, func(t *testing.T, n *node) {
		d, generations := n.createHistory(30)
		key := getSegmentKey(generations[5])
		n.damageKeys([]string{key}, memstore.DamageDelete)
		log := n.logRequests(selectReadsOf(getSnapshotKey(generations[6])))
		d.tenant.ReportRestoreDamage(failure.NewMissing(key))
		advanceClock(time.Second)
		n.commitTransactions(d, 1)
		m := d.tenant.Manifest()
		require.Zero(t, m.Verification.ScrubCursor)
		require.False(t, m.PendingDamage.IsHistoryOnly)
		require.Equal(t, m.PendingDamage.Txid, d.tenant.BackupTxid(), "a node of format 4 would resume at this position")

		close(log.unblocked)
		advanceClock(time.Minute)
		n.requireAdvancingPosition(d)
	})
}

func TestRepairOfTheLatestPathNeedsNoReadOfTheHistory(t *testing.T) {
	starts := map[string]func(*node, *database){
		"during a scrub": func(_ *node, d *database) { d.tenant.RequestVerification() },
		"during a verify": func(n *node, d *database) {
			n.running.Go(func() { _, _ = d.tenant.Verify(n.ctx) })
		},
	}
	for name, start := range starts {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, generations := n.createHistory(50)
				// A sample restore reads only the first copy of an archive, and a scrub reads both.
				var secondCopies []string
				for _, archive := range d.tenant.Manifest().Archives {
					secondCopies = append(secondCopies, archive.Copies[1].Key)
				}
				n.logRequests(selectReadsOf(secondCopies...))
				start(n, d)
				advanceClock(time.Minute)

				log := n.logRequests(selectReadsOf(secondCopies...))
				key := getSegmentKey(generations[49])
				n.damageKeys([]string{key}, memstore.DamageDelete)
				d.tenant.ReportRestoreDamage(failure.NewMissing(key))
				require.False(t, d.tenant.GetStatus().Protected)
				advanceClock(time.Second)
				require.Equal(t, manifest.ReasonRepair, d.tenant.Manifest().CurrentGeneration().Reason)
				n.requireAdvancingPosition(d)
				if name == "during a verify" {
					// No background scrub runs beside it. A second check may have restored a random sample.
					require.LessOrEqual(t, len(log.listReadKeys("/manifest-archives/")), 3)
					require.LessOrEqual(t, len(log.listReadKeys("/segments/")), 2)
				}
			})
		})
	}
}

func TestScrubResumesAtItsCursor(t *testing.T) {
	for name, interrupt := range map[string]func(*node){"restart": (*node).restartProcess, "failover": (*node).failOver} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, generations := n.createHistory(300)
				n.damageKeys([]string{getSegmentKey(generations[2])}, memstore.DamageTruncate)
				log := n.logRequests(selectReadsOf(d.tenant.Manifest().Archives[0].Copies[1].Key))
				d.tenant.history.StartScrub()
				advanceClock(time.Minute)
				require.Contains(t, log.listReadKeys("/snapshots/"), getSnapshotKey(generations[43]))
				require.Zero(t, d.tenant.Manifest().Verification.ScrubbedAt)

				n.stopIncarnation()
				log = n.logRequests(nil)
				interrupt(n)
				advanceClock(time.Minute)
				require.Len(t, log.listReadKeys("/snapshots/"), 43, "the first batch has 256 of 299 generations")
				require.Equal(t, [][2]chain.Txid{{5, 5}}, listTxidRanges(d.tenant.GetStatus().Lost))
				require.NotZero(t, d.tenant.Manifest().Verification.ScrubbedAt)
				require.Zero(t, d.tenant.Manifest().Verification.ScrubCursor)
			})
		})
	}
}

func TestScrubThatBecomesDueDuringAnotherFollowsIt(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, generations := n.createHistory(300)
		log := n.logRequests(selectReadsOf(d.tenant.Manifest().Archives[0].Copies[1].Key))
		d.tenant.RequestVerification()
		advanceClock(time.Minute)
		cursor := d.tenant.Manifest().Verification.ScrubCursor
		key := d.tenant.Manifest().Archives[10].Copies[1].Key
		n.damageKeys([]string{key}, memstore.DamageFlip)
		d.tenant.RequestVerification()
		advanceClock(time.Minute)
		require.Equal(t, generations[43].ID, cursor.Generation)
		require.Equal(t, cursor.HistoryPosition, d.tenant.Manifest().Verification.ScrubCursor.HistoryPosition)

		close(log.unblocked)
		advanceClock(time.Minute)
		require.NotEqual(t, key, d.tenant.Manifest().Archives[10].Copies[1].Key)
		require.Zero(t, d.tenant.Manifest().Verification.ScrubCursor)
	})
}

func TestVerifyOfARangeChecksTheGenerationsThatItNeeds(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, generations := n.createHistory(90)
		log := n.logRequests(nil)
		report, err := d.tenant.VerifyRange(n.ctx, 51, 53)
		require.NoError(t, err)
		require.True(t, report.OK)
		readKeys := log.listReadKeys("/segments/")
		require.Subset(t, readKeys, []string{getSegmentKey(generations[25]), getSegmentKey(generations[26]), getSegmentKey(generations[89])})
		require.LessOrEqual(t, len(readKeys), 4, "one more for the random sample")
		require.Zero(t, d.tenant.Manifest().Verification.ScrubbedAt)

		// Without its snapshot, the range restores through the previous generation.
		keys := []string{getSegmentKey(generations[24]), getSnapshotKey(generations[25])}
		n.damageKeys(keys, memstore.DamageDelete)
		report, err = d.tenant.VerifyRange(n.ctx, 51, 53)
		require.NoError(t, err)
		require.Len(t, report.Damaged, 2)
		require.Equal(t, keys, []string{report.Damaged[0].Key, report.Damaged[1].Key})
		require.Equal(t, [][2]chain.Txid{{49, 51}}, listTxidRanges(report.Lost))
		n.requireAccurateStatus(d)
	})
}

func TestVerifyThatFindsDamageToTheHistoryStartsAGenerationWithoutAHold(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, generations := n.createHistory(30)
		n.damageKeys([]string{getSnapshotKey(generations[3])}, memstore.DamageFlip)
		log := n.logRequests(func(request memstore.Request) bool {
			return request.Method == objectstore.MethodPut && strings.Contains(request.Key, "/snapshots/")
		})
		var call sync.WaitGroup
		call.Go(func() {
			report, err := d.tenant.Verify(n.ctx)
			assert.NoError(t, err)
			assert.Len(t, report.Damaged, 1)
			assert.NotNil(t, d.tenant.Manifest().FindGeneration(report.Generation).Snapshot)
		})
		advanceClock(time.Minute)
		require.Equal(t, manifest.ReasonRepair, d.tenant.Manifest().CurrentGeneration().Reason)
		n.requireAdvancingPosition(d)
		close(log.unblocked)
		call.Wait()
	})
}

func TestSnapshotOfATenantWithMarksReadsOnlyTheirArchives(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, generations := n.createHistory(90)
		n.damageKeys([]string{getSegmentKey(generations[45])}, memstore.DamageDelete)
		_, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		advanceClock(time.Minute)
		log, archives := n.logRequests(nil), d.tenant.Manifest().Archives
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		require.Equal(t, []string{archives[2].Copies[0].Key}, log.listReadKeys("/manifest-archives/"))
		require.Equal(t, [][2]chain.Txid{{91, 91}}, listTxidRanges(d.tenant.GetStatus().Lost))
	})
}

func TestConfirmationOfAReportReadsOneArchive(t *testing.T) {
	runNode(t, withoutVerification, func(t *testing.T, n *node) {
		d, generations := n.createHistory(90)
		for _, key := range []string{getSegmentKey(generations[45]), getSnapshotKey(generations[45])} {
			log := n.logRequests(nil)
			d.tenant.tracker.Report(failure.NewMissing(key))
			advanceClock(time.Second)
			require.Equal(t, []string{d.tenant.Manifest().Archives[2].Copies[0].Key, key}, log.listReadKeys(d.id.KeyPrefix()))
		}
	})
}

func TestAuditListsEveryLostPointOfAnEmptiedHistory(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, generations := n.createHistory(60)
		for _, generation := range generations[:59] {
			n.damageKeys([]string{getSegmentKey(generation), getSnapshotKey(generation)}, memstore.DamageDelete)
		}
		log := n.logRequests(func(request memstore.Request) bool {
			return request.Method == objectstore.MethodGet && strings.Contains(request.Key, "/snapshots/")
		})
		advanceClock(time.Hour)
		n.requireAdvancingPosition(d)
		require.Equal(t, [][2]chain.Txid{{118, 121}}, listTxidRanges(d.tenant.GetStatus().Restorable))
		close(log.unblocked)
		advanceClock(time.Minute)
		require.Equal(t, [][2]chain.Txid{{0, 117}}, listTxidRanges(d.tenant.GetStatus().Lost))
		n.requireAccurateStatus(d)
	})
}

// The tenant stays protected, so this counter is the operator's only alert.
func TestDamageToTheHistoryIsCountedOnceAndBeforeItsRepair(t *testing.T) {
	detections := map[string]func(*node, *database, string){
		"restore": func(_ *node, d *database, key string) { d.tenant.ReportRestoreDamage(failure.NewMissing(key)) },
		"audit":   func(_ *node, d *database, _ string) { d.tenant.planner.Request(jobAudit) },
		"verify": func(n *node, d *database, _ string) {
			n.running.Go(func() { _, _ = d.tenant.Verify(n.ctx) })
		},
	}
	for name, detect := range detections {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d, _ := n.createHistory(30)
				key, counters := d.tenant.Manifest().Archives[0].Copies[0].Key, &d.tenant.resources.Counters
				n.damageKeys([]string{key}, memstore.DamageDelete)
				log := n.logRequests(func(request memstore.Request) bool {
					return request.Method == objectstore.MethodPut && strings.Contains(request.Key, "/manifest-archives/")
				})
				detect(n, d, key)
				advanceClock(time.Second)
				require.NotNil(t, d.tenant.Manifest().PendingDamage)
				require.EqualValues(t, 1, counters.Repairs.Load())

				close(log.unblocked)
				advanceClock(time.Minute)
				require.Nil(t, d.tenant.Manifest().PendingDamage)
				require.Equal(t, []int64{1, 1}, []int64{counters.Repairs.Load(), counters.DamagedObjects.Load()})
			})
		})
	}
}
