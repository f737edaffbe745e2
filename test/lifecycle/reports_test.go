package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func (f *fixture) getUsage(tenant string) adminapi.TenantUsageReport {
	f.t.Helper()
	report, err := f.admin.GetUsage(f.ctx, tenant, new(time.Unix(0, 0)), nil)
	require.NoError(f.t, err)
	return report
}

func TestUsageSurvivesMovesRestartsFailoversAndDeletion(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		expected := f.getUsage(name).UsageCounts
		runRequests := func() {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(5000)), (2), (3)"))
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "SELECT 1"))
			f.requireSQLCode("SQLITE_ERROR", name, "INSERT INTO items VALUES (1), (abs(-9223372036854775808))")
			expected.Add(adminapi.UsageCounts{Requests: 3, Commits: 1, RowsWritten: 3})
		}
		runRequests()
		f.moveTenant(f.Machines[(slices.Index(f.Machines, f.owner)+1)%len(f.Machines)])
		runRequests()
		moved := f.getUsage(name)
		require.Equal(f.t, []any{expected, f.waitForStatus().SizeBytes}, []any{moved.UsageCounts, moved.DatabaseBytes})

		runRequests()
		f.useOtherNode(f.owner)
		require.True(f.t, f.owner.Stop(time.Minute))
		f.waitUntilReady(f.owner)
		f.waitForStatus()
		runRequests()
		time.Sleep(usage.CheckpointInterval + time.Second)
		former := f.owner
		f.killNode(former)
		f.waitForFailover(former)
		runRequests()
		for _, isDryRun := range []bool{true, false, false} {
			f.requireSuccess(f.admin.RequestRestore(f.ctx, name, adminapi.RestoreRequest{
				Point: adminapi.Point{Txid: new(chain.Txid(2))}, DryRun: isDryRun, IdempotencyKey: "once",
			}))
		}
		expected.Commits++
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		live := f.getUsage(name)
		require.Equal(f.t, expected, live.UsageCounts)
		require.Equal(f.t, f.waitForStatus().SizeBytes, live.DatabaseBytes)
		require.Greater(f.t, live.BackupBytes, int64(5*5000))

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		reused, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(f.t, err)
		report, err := f.admin.ListUsage(f.ctx, adminapi.UsageQuery{Name: name, FromTime: new(time.Unix(0, 0))}, "", 10)
		require.NoError(f.t, err)
		require.Len(f.t, report.Tenants, 2)
		deleted := f.getUsage("id:" + f.id.String()).TenantUsage
		require.Contains(f.t, report.Tenants, deleted)
		require.Equal(f.t, []any{expected, true, int64(0)}, []any{deleted.UsageCounts, deleted.Deleted, deleted.DatabaseBytes})
		require.Equal(f.t, []any{reused.ID, adminapi.UsageCounts{}}, []any{f.getUsage(name).ID, f.getUsage(name).UsageCounts})
	})
}

func TestVerificationsListScheduledRequestedAndFailedChecks(t *testing.T) {
	settings := config.Default()
	settings.VerifyInterval = time.Minute
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		latest, err := f.admin.ResolvePoint(f.ctx, name, chain.Point{})
		require.NoError(f.t, err)
		listSince := func(start time.Time) (summaries [][]any) {
			page, err := f.admin.ListVerifications(f.ctx, adminapi.VerificationQuery{Name: name, FromTime: &start}, "", 1000)
			require.NoError(f.t, err)
			for _, check := range page.Verifications {
				require.Equal(f.t, f.id, check.TenantID)
				if check.Result == adminapi.VerificationPassed {
					receipt, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTxid(*check.Txid))
					require.NoError(f.t, err)
					require.Equal(f.t, receipt.Checksum, check.Checksum)
				}
				summaries = append(summaries, []any{check.Check, check.Requested, check.Result, check.Checksum == latest.Checksum})
			}
			return summaries
		}
		start := time.Now()
		time.Sleep(2 * settings.VerifyInterval)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		former := f.owner
		f.useOtherNode(former)
		f.killNode(former)
		f.waitForFailover(former)
		require.Subset(f.t, listSince(start), [][]any{
			{adminapi.CheckRestore, false, "ok", true}, {adminapi.CheckRestore, true, "ok", true}, {adminapi.CheckVerifyCall, true, "ok", true},
		})

		start = time.Now()
		f.damageObjects("delete", f.listKeys(manifest.KindSegment)...)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		page, err := f.admin.ListVerifications(f.ctx, adminapi.VerificationQuery{FromTime: &start}, "", 1000)
		require.NoError(f.t, err)
		for _, expected := range []adminapi.VerificationCheck{adminapi.CheckObjects, adminapi.CheckVerifyCall} {
			require.True(f.t, slices.ContainsFunc(page.Verifications, func(check adminapi.Verification) bool {
				return check.Check == expected && check.Result == string(failure.ObjectMissing) && check.Checksum == chain.Checksum{}
			}), "%s in %+v", expected, page.Verifications)
		}
	})
}

func TestVerificationOfAVerifyCallStatesItsRangeAndTheLostTxids(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		getLastCheck := func() adminapi.Verification {
			page, err := f.admin.ListVerifications(f.ctx, adminapi.VerificationQuery{Name: name}, "", 1000)
			require.NoError(f.t, err)
			return page.Verifications[len(page.Verifications)-1]
		}
		f.requireSuccess(f.admin.VerifySelection(f.ctx, name, adminapi.VerifyRequest{FromTxid: new(chain.Txid(1)), ToTxid: new(chain.Txid(2))}))
		check := getLastCheck()
		require.Equal(f.t, []any{adminapi.CheckVerifyRange, "only for txids 1 to 2 and the latest"}, []any{check.Check, check.Message})

		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(3 * time.Minute) // No log or pack can then replace the segments.
		f.damageObjects("delete", f.listKeys(manifest.KindSegment)...)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		result, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, result.OK)
		require.NotEmpty(f.t, result.Lost)
		check = getLastCheck()
		require.Equal(f.t, adminapi.CheckVerifyCall, check.Check)
		require.Contains(f.t, check.Message, fmt.Sprintf("txids %d to %d are lost", result.Lost[0].FromTxid, result.Lost[0].ToTxid))

		idAsName := "id:" + f.id.String()
		_, err = f.admin.ListVerifications(f.ctx, adminapi.VerificationQuery{Name: idAsName}, "", 10)
		f.requireCode(failure.InvalidRequest, err)
		_, err = f.admin.ListUsage(f.ctx, adminapi.UsageQuery{Name: idAsName}, "", 10)
		f.requireCode(failure.InvalidRequest, err)
	})
}
