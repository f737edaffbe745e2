package backup

import (
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func (n *node) requireExactTime(d *database, at chain.Time) {
	n.t.Helper()
	states := d.getStates()
	expected := states[sort.Search(len(states), func(index int) bool { return states[index].position.Time > at })-1]
	txid, err := n.restorePoint(d, chain.AtTime(at))
	require.NoError(n.t, err)
	require.Equal(n.t, expected.position.Txid, txid)
}

// cycleHours is the period of a busy tenant's generations, and so of its storage.
const cycleHours = 30 * 24 / 4

type storageUsage struct {
	meanBytes, meanObjectCount float64
	maxManifestBytes           int
	// meanManifestBytes has an element for each of node.databases.
	meanManifestBytes [3]float64
}

func (u *storageUsage) addHourlySample(n *node) {
	for info, err := range n.store.List(n.ctx, "", "") {
		require.NoError(n.t, err)
		u.meanBytes += float64(info.Size) / cycleHours
		u.meanObjectCount += 1.0 / cycleHours
	}
	for index, d := range n.databases {
		manifestBytes := len(d.tenant.committer.Current().Data)
		u.maxManifestBytes = max(u.maxManifestBytes, manifestBytes)
		u.meanManifestBytes[index] += float64(manifestBytes) / cycleHours
	}
}

// computeManifestGrowth divides a manifest's mean size in days 60 to 90 by that in days 30 to 60.
// Shorter windows are not comparable: a busy tenant's manifest grows for 30 days between archives.
func computeManifestGrowth(cycles [12]storageUsage, databaseIndex int) float64 {
	var earlier, later float64
	for index := 4; index < 8; index++ {
		earlier += cycles[index].meanManifestBytes[databaseIndex]
		later += cycles[index+4].meanManifestBytes[databaseIndex]
	}
	return later / earlier
}

// The test checks restores on days 45 and 60, and runs on to day 90 to compare storage.
func TestThirtyDaysStayRestorableAndStorageLevelsOff(t *testing.T) {
	t.Parallel()
	runNode(t, Options{}, func(t *testing.T, n *node) {
		busy, intermittent, dormant := n.createDatabase(), n.createDatabase(), n.createDatabase()
		n.commitTransactions(dormant, 5)
		var cycles [12]storageUsage
		for dayIndex := range 90 {
			for hour := range 24 {
				n.commitTransactions(busy, 10)
				if dayIndex%3 == 0 && hour < 3 {
					n.commitTransactions(intermittent, 5)
					require.NoError(t, intermittent.tenant.Snapshot(n.ctx))
				}
				advanceClock(time.Hour)
				cycles[(24*dayIndex+hour)/cycleHours].addHourlySample(n)
			}
			if dayIndex == 44 || dayIndex == 59 {
				n.requireRetentionWindow()
			}
		}
		t.Logf("usage in each 7.5 days: %.6v", cycles)
		require.NotEmpty(t, intermittent.tenant.Manifest().Archives)
		require.Len(t, n.listKeys(dormant.id.KeyPrefix()), 3, "a dormant tenant keeps its manifest and one snapshot")
		require.InEpsilon(t, cycles[5].meanBytes, cycles[7].meanBytes, 0.05)
		require.InEpsilon(t, cycles[5].meanObjectCount, cycles[7].meanObjectCount, 0.05)
		// Random transactions grow and shrink the databases, and so their snapshots.
		require.InEpsilon(t, cycles[7].meanBytes, cycles[11].meanBytes, 0.1)
		require.InEpsilon(t, cycles[7].meanObjectCount, cycles[11].meanObjectCount, 0.05)
		// The intermittent tenant's archive period does not divide 30 days, so its mean varies more.
		for index, maxGrowth := range []float64{1.02, 1.12, 1.02} {
			require.Less(t, computeManifestGrowth(cycles, index), maxGrowth, "manifest of database %d", index)
		}
		for _, cycle := range cycles {
			require.Less(t, cycle.maxManifestBytes, 16<<10)
		}
		require.Zero(t, n.service.Stats().DamagedObjectCount)
	})
}

func (n *node) requireRetentionWindow() {
	oldest := chain.Now().Add(-30 * day)
	for _, d := range n.databases {
		n.requireExactTime(d, oldest)
		_, err := n.restorePoint(d, chain.AtTime(oldest.Add(-day-time.Minute)))
		require.Equal(n.t, failure.PointExpired, failure.CodeOf(err))
		restorable := d.tenant.GetStatus().Restorable
		require.Len(n.t, restorable, 1)
		n.requireExactTime(d, restorable[0].FromTime)
		n.requireExactRange(d, restorable[0].FromTxid, restorable[0].FromTxid)
		_, err = n.restorePoint(d, chain.AtTxid(restorable[0].FromTxid-1))
		require.Equal(n.t, failure.PointExpired, failure.CodeOf(err))
		for range 20 {
			n.requireExactTime(d, oldest.Add(time.Duration(n.random.IntN(29*86400))*time.Second))
		}
	}
}

func TestShortSettingsTakeEffectPromptly(t *testing.T) {
	runNode(t, Options{Retention: 20 * time.Second, GCGrace: 2 * time.Second, VerifyInterval: 3 * time.Second}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		firstSnapshot := n.listKeys("/snapshots/")[0]
		for range 25 {
			n.commitTransactions(d, 5)
		}
		require.NotZero(t, d.tenant.GetStatus().VerifiedAt)
		_, err := n.restorePoint(d, chain.AtTxid(1))
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))
		n.requireExactTime(d, chain.Now().Add(-20*time.Second))
		advanceClock(10 * time.Second)
		require.NotContains(t, n.store.Keys(), firstSnapshot)
		err = d.tenant.Pin(n.ctx, manifest.Pin{Fork: chain.NewTenantID(), Txid: 1})
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))

		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		advanceClock(19 * time.Second)
		n.requireExactRange(d, 125, 125)
		advanceClock(5 * time.Second)
		require.True(t, d.isExpired.Load())
		require.Zero(t, n.service.Stats().DamagedObjectCount)
	})
}

func TestRetentionNeverOutrunsStalledCompaction(t *testing.T) {
	runNode(t, Options{Retention: 20 * time.Second, GCGrace: 2 * time.Second}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.failRequests("PUT", "/segments/")
		for range 3 {
			n.commitTransactions(d, 3)
			require.NoError(t, d.tenant.Snapshot(n.ctx))
			advanceClock(time.Minute)
		}
		n.store.SetHook(nil)
		advanceClock(time.Minute)
		n.commitTransactions(d, 3)
		require.Equal(t, chain.Txid(9), d.tenant.Manifest().Compacted.Txid)
		require.Len(t, d.tenant.Manifest().Generations, 1)
		n.requireExactRange(d, 9, 12)
	})
}

func TestRetentionKeepsTheParentOfADamagedSnapshot(t *testing.T) {
	runNode(t, Options{Retention: 20 * time.Second, GCGrace: 2 * time.Second}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		require.NoError(t, d.tenant.Snapshot(n.ctx))
		require.NoError(t, n.store.Damage(d.tenant.Manifest().Generations[1].Snapshot.Chunks[0].Key, "flip"))
		advanceClock(18 * time.Second)
		n.commitTransactions(d, 3)
		advanceClock(15 * time.Second)
		require.Empty(t, d.tenant.GetStatus().Lost)
		n.requireExactRange(d, 3, 6)
	})
}
