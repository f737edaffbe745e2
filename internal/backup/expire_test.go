package backup

import (
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/failure"
)

func (n *node) requireExactTime(d *database, at chain.Time) {
	n.t.Helper()
	states := d.getStates()
	expected := states[sort.Search(len(states), func(index int) bool { return states[index].position.Time > at })-1]
	txid, err := n.restorePoint(d, chain.AtTime(at))
	require.NoError(n.t, err)
	require.Equal(n.t, expected.position.Txid, txid)
}

type storageUsage struct{ storedBytes, objectCount, manifestBytes int64 }

func (u *storageUsage) raiseToCurrent(n *node) {
	var current storageUsage
	for info, err := range n.store.List(n.ctx, "", "") {
		require.NoError(n.t, err)
		current.storedBytes += info.Size
		current.objectCount++
	}
	for _, d := range n.databases {
		u.manifestBytes = max(u.manifestBytes, int64(len(d.tenant.current.Load().Data)))
	}
	u.storedBytes, u.objectCount = max(u.storedBytes, current.storedBytes), max(u.objectCount, current.objectCount)
}

// The test runs on to day 60, so that two full generation cycles after retention starts can be compared.
func TestThirtyDaysStayRestorableAndStorageLevelsOff(t *testing.T) {
	t.Parallel()
	runNode(t, Options{}, func(t *testing.T, n *node) {
		busy, intermittent, dormant := n.createDatabase(), n.createDatabase(), n.createDatabase()
		n.commitTransactions(dormant, 5)
		var peaks [4]storageUsage
		for dayIndex := range 60 {
			for hour := range 24 {
				n.commitTransactions(busy, 10)
				if dayIndex%3 == 0 && hour < 3 {
					n.commitTransactions(intermittent, 5)
					require.NoError(t, intermittent.tenant.Snapshot(n.ctx))
				}
				advanceClock(time.Hour)
				peaks[dayIndex/15].raiseToCurrent(n)
			}
			if dayIndex == 44 || dayIndex == 59 {
				n.requireRetentionWindow()
			}
		}
		t.Logf("peak usage in each 15 days: %+v", peaks)
		require.NotEmpty(t, intermittent.tenant.Manifest().Archives)
		require.Len(t, n.listKeys(dormant.id.KeyPrefix()), 3, "a dormant tenant keeps its manifest and one snapshot")
		require.Less(t, peaks[3].storedBytes, peaks[2].storedBytes*110/100)
		require.Less(t, peaks[3].objectCount, peaks[2].objectCount*110/100)
		require.Less(t, peaks[3].manifestBytes, peaks[2].manifestBytes*125/100)
		require.Zero(t, n.service.Stats().DamagedObjectCount)
	})
}

func (n *node) requireRetentionWindow() {
	oldest := chain.Now().Add(-30 * day)
	for _, d := range n.databases {
		n.requireExactTime(d, oldest)
		_, err := n.restorePoint(d, chain.AtTime(oldest.Add(-day-time.Minute)))
		require.Equal(n.t, failure.PointExpired, failure.CodeOf(err))
		restorable := d.tenant.Status().Restorable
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
		require.NotZero(t, d.tenant.Status().VerifiedAt)
		_, err := n.restorePoint(d, chain.AtTxid(1))
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))
		n.requireExactTime(d, chain.Now().Add(-20*time.Second))
		advanceClock(10 * time.Second)
		require.NotContains(t, n.store.Keys(), firstSnapshot)
		_, err = d.tenant.Pin(n.ctx, chain.NewTenantID(), d.getState(1).position)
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
		require.Empty(t, d.tenant.Status().Lost)
		n.requireExactRange(d, 3, 6)
	})
}
