package lifecycle_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const markRetention = 20 * time.Second

var releasePoint = chain.Point{Mark: "release"}

func (f *fixture) createMark(tenant, markName, expiresIn string) adminapi.Mark {
	f.t.Helper()
	mark, err := f.admin.CreateMark(f.ctx, tenant, adminapi.MarkRequest{Name: markName, ExpiresIn: expiresIn})
	require.NoError(f.t, err)
	return mark
}

func (f *fixture) listMarks(tenant string) []adminapi.Mark {
	f.t.Helper()
	list, err := f.admin.ListMarks(f.ctx, tenant)
	require.NoError(f.t, err)
	return list.Marks
}

// expireHistoryOf returns once the tenant id has only a new generation, and has collected its garbage.
func (f *fixture) expireHistoryOf(tenant string, id chain.TenantID) {
	f.t.Helper()
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (randomblob(100))"))
	f.requireSuccess(f.admin.SyncTenant(f.ctx, tenant))
	f.requireSuccess(f.admin.CompactTenant(f.ctx, tenant))
	status, err := f.admin.SnapshotTenant(f.ctx, tenant)
	require.NoError(f.t, err)
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, tenant, adminapi.TenantSettings{Retention: markRetention.String()}))
	f.waitUntil(func() error {
		stored, err := catalog.ReadManifest(f.ctx, f.CloneStore(), id)
		if err == nil && (stored.Manifest.OldestBase().Txid < status.CommitTxid || len(stored.Manifest.Garbage) > 0) {
			err = fmt.Errorf("the history before txid %d is not collected", status.CommitTxid)
		}
		return err
	})
}

// runWithHeldMark starts once only the mark "release" keeps its txid, at which items has 2 rows.
// It passes the snapshot of a later generation, which has expired.
func runWithHeldMark(t *testing.T, expiresIn string, runSteps func(f *fixture, mark adminapi.Mark, laterSnapshotKey string)) {
	settings := newDormancySettings()
	settings.RewindSwitchBytes = 1 << 20
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 400)")
		f.insertRows(1)
		mark := f.createMark(name, releasePoint.Mark, expiresIn)
		require.Equal(f.t, f.checksums[mark.Receipt.Txid], mark.Receipt.Checksum)
		f.insertRows(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.commit("UPDATE bulk SET content = randomblob(3000)")
		status, err := f.admin.SnapshotTenant(f.ctx, name)
		require.NoError(f.t, err)
		laterSnapshotKey := f.findSnapshotKey(status.CommitTxid)
		require.NotEmpty(f.t, laterSnapshotKey)
		f.expireHistoryOf(name, f.id)
		require.True(f.t, f.readManifest().IsHeldForMark(mark.Receipt.Txid))
		runSteps(f, mark, laterSnapshotKey)
	})
}

// requireMarkRestores reads the mark from the store alone, as a download, and with SQL.
func (f *fixture) requireMarkRestores(mark adminapi.Mark) {
	f.t.Helper()
	point := chain.Point{Mark: mark.Name}
	result, err := f.restorePoint(point)
	require.NoError(f.t, err)
	require.Equal(f.t, mark.Receipt, adminapi.NewReceipt(result.Position))
	f.waitUntil(func() error {
		receipt, err := f.admin.DownloadPoint(f.ctx, name, point, io.Discard)
		require.True(f.t, err != nil || receipt == mark.Receipt)
		return err
	})
	rows, err := f.admin.ExecuteSQL(f.ctx, client.FormatDatabaseName(name, point), "SELECT 1 FROM items")
	require.NoError(f.t, err)
	require.Len(f.t, rows.Rows, 2)
}

func (f *fixture) requireExport(tenant string, expected chain.Checksum) {
	f.t.Helper()
	receipt, err := f.admin.ExportTenant(f.ctx, tenant, io.Discard)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, receipt.Checksum)
}

// waitUntilCollected waits for the deletion of the snapshot of held.
func (f *fixture) waitUntilCollected(held manifest.Generation) {
	f.t.Helper()
	f.waitUntil(func() error {
		if key := held.Snapshot.Chunks[0].Key; slices.Contains(f.CloneStore().Keys(), key) {
			return fmt.Errorf("%s is not deleted", key)
		}
		return nil
	})
}

func TestMarkOutlastsRetentionMovesAndFailoverWithoutTheHistoryAfterIt(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, laterSnapshotKey string) {
		require.NotContains(f.t, f.CloneStore().Keys(), laterSnapshotKey)
		f.requireCode(failure.PointExpired, f.checkTxids(mark.Receipt.Txid-1))
		f.requireCode(failure.PointExpired, f.checkTxids(mark.Receipt.Txid+1))
		require.NoError(f.t, f.checkTxids(mark.Receipt.Txid))
		f.requireMarkRestores(mark)

		f.moveTenant(f.Machines[1])
		f.requireMarkRestores(mark)
		f.useOtherNode(f.Machines[1])
		f.killNode(f.Machines[1])
		f.waitForFailover(f.Machines[1])
		f.expireHistoryOf(name, f.id)
		time.Sleep(scrubPeriod)
		verified, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, verified.OK)
		f.requireMarkRestores(mark)
		require.Equal(f.t, []adminapi.Mark{mark}, f.listMarks(name))
	})
}

func TestRestoreToAHeldMarkOutlastsTheMarkAndCanBeUndone(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, _ string) {
		f.applyRetention(time.Hour)
		f.insertRows(1)
		held := f.readManifest().Held[0]
		restored, err := f.admin.RestoreTenant(f.ctx, name, releasePoint)
		require.NoError(f.t, err)
		require.Equal(f.t, mark.Receipt, restored.Receipt)
		require.EqualValues(f.t, 5, *restored.DiscardedCommitCount)
		f.requireExport(name, mark.Receipt.Checksum)

		f.requireSuccess(f.admin.DeleteMark(f.ctx, name, mark.Name, false))
		f.waitUntilCollected(held)
		f.checksums[restored.CommitTxid] = mark.Receipt.Checksum
		require.NoError(f.t, f.checkTxids(restored.UndoTxid, restored.CommitTxid))
		f.rewindToTxid(restored.UndoTxid)
		f.requireLiveState(restored.UndoTxid)
	})
}

func TestMarksOnBothSidesOfASwitchOutlastRetention(t *testing.T) {
	runWithMistake(t, newSwitchSettings(), func(f *fixture) {
		discarded := f.createMark(name, "discarded", "")
		f.switchToTarget()
		atSwitch := f.createMark(name, "at-switch", "")
		f.insertRows(1)
		after := f.createMark(name, "after", "")
		f.expireHistoryOf(name, f.id)
		require.NoError(f.t, f.checkTxids(discarded.Receipt.Txid, atSwitch.Receipt.Txid, after.Receipt.Txid))
		f.requireSuccess(f.admin.DeleteMark(f.ctx, name, discarded.Name, false))
		f.expireHistoryOf(name, f.id)
		require.NoError(f.t, f.checkTxids(atSwitch.Receipt.Txid, after.Receipt.Txid))
	})
}

func TestForksAndResetsOfAHeldMarkOutlastIt(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, _ string) {
		var forks []adminapi.ForkResult
		for _, expiresIn := range []string{"", "24h"} {
			fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy"+expiresIn, releasePoint, expiresIn)
			require.NoError(f.t, err)
			require.Equal(f.t, mark.Receipt, fork.Receipt)
			require.Empty(f.t, f.listMarks(fork.Name))
			forks = append(forks, fork)
		}
		staging := f.createFork(name, "staging", "24h")
		f.requireSuccess(f.admin.ResetFork(f.ctx, staging.Name, releasePoint))

		f.requireSuccess(f.admin.DeleteMark(f.ctx, name, mark.Name, false))
		f.expireHistoryOf(name, f.id)
		for _, fork := range forks {
			require.NoError(f.t, f.restoreForkTxid(fork, mark.Receipt.Txid))
			f.requireExport(fork.Name, mark.Receipt.Checksum)
		}
		f.requireExport(staging.Name, mark.Receipt.Checksum)
	})
}

func TestMarkOnTheBaseOfASharedForkOutlastsBothRetentionsAndTheSource(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		fork := f.createFork(name, "copy", "24h")
		request := adminapi.MarkRequest{Name: releasePoint.Mark, Point: adminapi.Point{Txid: new(fork.Receipt.Txid - 1)}}
		_, err := f.admin.CreateMark(f.ctx, fork.Name, request)
		f.requireCode(failure.PointExpired, err)
		request.Txid = &fork.Receipt.Txid
		f.requireSuccess(f.admin.CreateMark(f.ctx, fork.Name, request))
		f.expireHistoryOf(fork.Name, fork.ID)
		f.expireHistoryOf(name, f.id)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(5 * markRetention)
		require.True(f.t, f.readManifest().IsTombstone())

		reader, err := restore.Open(f.ctx, f.CloneStore(), fork.ID)
		require.NoError(f.t, err)
		require.True(f.t, reader.Manifest().IsHeldForMark(fork.Receipt.Txid))
		result, err := reader.Verify(f.ctx, releasePoint, restore.Options{})
		require.NoError(f.t, err)
		require.Equal(f.t, fork.Receipt.Checksum, result.Position.Checksum)
	})
}

func TestMarkExpiresOnTimeUnlessItIsExtended(t *testing.T) {
	runWithHeldMark(t, "5m", func(f *fixture, mark adminapi.Mark, _ string) {
		held := f.readManifest().Held[0]
		request := adminapi.MarkRequest{Name: mark.Name, Point: adminapi.NewPoint(releasePoint), ExpiresIn: "1s"}
		unchanged, err := f.admin.CreateMark(f.ctx, name, request)
		require.NoError(f.t, err)
		require.Equal(f.t, mark, unchanged)
		request.ExpiresIn = "8m"
		extended, err := f.admin.CreateMark(f.ctx, name, request)
		require.NoError(f.t, err)

		f.moveTenant(f.Machines[1])
		time.Sleep(time.Until(*extended.ExpiresAt) - 5*time.Second)
		f.requireMarkRestores(mark)
		time.Sleep(time.Minute)
		require.Empty(f.t, f.listMarks(name))
		_, err = f.restorePoint(releasePoint)
		f.requireCode(failure.NotFound, err)
		f.requireCode(failure.PointExpired, f.checkTxids(mark.Receipt.Txid))
		f.waitUntilCollected(held)
	})
}

func TestMarksEndWithTheBackupOfTheirDeletedTenant(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, _ string) {
		f.applyRetention(2 * time.Minute)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		dueTime := time.Now().Add(2 * time.Minute)
		time.Sleep(time.Minute)
		f.requireMarkRestores(mark)
		f.requireExpiryAt(dueTime, time.Minute)
	})
}

func TestDormantTenantKeepsItsMarks(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		mark := f.createMark(name, releasePoint.Mark, "")
		f.insertRows(1)
		f.deleteUntilDormant()
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, releasePoint))
		f.requireExport(name, mark.Receipt.Checksum)
		require.Equal(f.t, []adminapi.Mark{mark}, f.listMarks(name))

		f.applyRetention(time.Minute)
		dueTime := time.Now().Add(time.Minute)
		f.deleteUntilDormant()
		f.requireExpiryAt(dueTime, time.Minute)
	})
}

func TestDamageToAHeldMarkIsReportedAndSparesTheTenant(t *testing.T) {
	runWithHeldMark(t, "", func(f *fixture, mark adminapi.Mark, _ string) {
		key := f.readManifest().Held[0].Snapshot.Chunks[0].Key
		f.damageObjects(emulator.DamageDelete, key)
		_, err := f.admin.RestoreTenant(f.ctx, name, releasePoint)
		f.requireCode(failure.ObjectMissing, err)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		require.False(f.t, f.listMarks(name)[0].Restorable)
		f.requireRowCount(f.admin, 5)
		require.True(f.t, f.waitForStatus().Protected)
		f.requireSuccess(f.admin.DeleteMark(f.ctx, name, mark.Name, false))
	})
}

func TestMarkCallsRefuseBadInputAndTheLimit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		mark := f.createMark(name, releasePoint.Mark, "")
		f.insertRows(1)
		for body, expected := range map[*map[string]any]failure.Code{
			{"name": "release"}:                         failure.Conflict,
			{"name": "a/b"}:                             failure.InvalidRequest,
			{"name": "a", "mark": ""}:                   failure.InvalidRequest,
			{"name": "a", "mark": "absent"}:             failure.NotFound,
			{"name": "a", "mark": "release", "txid": 1}: failure.InvalidRequest,
			{"name": "a", "expires_in": "0s"}:           failure.InvalidRequest,
			{"name": "a", "txid": 99}:                   failure.NotBackedUp,
		} {
			_, err := client.Call[adminapi.Mark](f.ctx, f.admin, http.MethodPost, "/v1/tenants/shop/marks", body)
			require.Equal(f.t, expected, failure.CodeOf(err), "%v: %v", *body, err)
		}
		_, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{Mark: "absent"})
		f.requireCode(failure.NotFound, err)
		_, err = client.Call[any](f.ctx, f.admin, http.MethodPost, "/db/shop/v2/pipeline?mark=release", map[string]any{"requests": []any{}})
		f.requireCode(failure.InvalidRequest, err)
		f.requireSuccess(f.admin.DeleteMark(f.ctx, name, mark.Name, true))

		for index := range manifest.MaxMarkCount - 1 {
			f.createMark(name, fmt.Sprint("build-", index), "1h")
		}
		// The limit is checked before the wait for a point that is not published.
		_, err = f.admin.CreateMark(f.ctx, name, adminapi.MarkRequest{Name: "excess", Point: adminapi.Point{Txid: new(chain.Txid(99))}})
		f.requireCode(failure.Conflict, err)
		require.Len(f.t, f.listMarks(name), manifest.MaxMarkCount)
	})
}

func TestOwnerTokenCannotDeleteTheMarkOfAnAdministrator(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		owner := f.NewClient(f.owner, token.Token)
		f.createMark(name, "audit", "")
		for markName, expected := range map[string]failure.Code{"audit": failure.Forbidden, "own": ""} {
			f.requireSuccess(owner.CreateMark(f.ctx, name, adminapi.MarkRequest{Name: markName}))
			_, err = owner.DeleteMark(f.ctx, name, markName, false)
			require.Equal(f.t, expected, failure.CodeOf(err))
		}
		require.Len(f.t, f.listMarks(name), 1)
	})
}
