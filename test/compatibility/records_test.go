package compatibility_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/tokenlist"
)

const (
	recordsFileName = "records.json"
	purgedName      = "purged"
	staffName       = "ada"
	pageLimit       = 1000
)

// expectedRecords is what a cluster keeps apart from the backups of its tenants.
type expectedRecords struct {
	// StaffToken is valid until it expires, and RevokedToken is not. Both are signed with the key in tokenKeyVariable.
	StaffToken   adminapi.StaffToken `json:"staff_token"`
	RevokedToken string              `json:"revoked_token"`
	// AuditRecords are those of staffName in the store. The spools of two nodes have one more, of unshippedStaffSQL.
	AuditRecords []adminapi.AuditRecord `json:"audit_records"`
	PurgedID     chain.TenantID         `json:"purged_id"`
	// PurgedCounts is the usage of purgedName. A summary has a part of it, and only checkpoints have the rest.
	PurgedCounts adminapi.UsageCounts `json:"purged_counts"`
	// Usage is the report of all tenants for a period that has ended.
	Usage         adminapi.UsageReport    `json:"usage"`
	Verifications []adminapi.Verification `json:"verifications"`
}

const unshippedStaffSQL = "SELECT count(*) AS unshipped FROM items"

func (g *generator) commitBilledSQL(sql string, rowCount int64) {
	g.requireSuccess(g.admin.ExecuteSQL(g.t.Context(), purgedName, sql))
	g.records.PurgedCounts.Add(adminapi.UsageCounts{Requests: 1, Commits: 1, RowsWritten: rowCount})
}

// writeSummarizedUsage precedes a clean stop, which writes a summary.
func (g *generator) writeSummarizedUsage() {
	status, err := g.admin.CreateTenant(g.t.Context(), purgedName, adminapi.CreateRequest{})
	require.NoError(g.t, err)
	g.records.PurgedID = status.ID
	g.commitBilledSQL("CREATE TABLE items(id INTEGER PRIMARY KEY, payload)", 0)
	g.commitBilledSQL("INSERT INTO items(payload) VALUES (1), (2), (3)", 3)
}

// purgeAsStaff issues the staff tokens. It precedes the packs that a fixture must keep, since a purge removes packs.
func (g *generator) purgeAsStaff() {
	t, ctx, records := g.t, g.t.Context(), &g.records
	revoked, err := g.admin.CreateStaffToken(ctx, adminapi.StaffTokenRequest{Name: "revoked", Role: adminapi.RoleViewer, ExpiresIn: "8784h"})
	require.NoError(t, err)
	records.StaffToken, err = g.admin.CreateStaffToken(ctx, adminapi.StaffTokenRequest{Name: staffName, Role: adminapi.RoleAdmin, ExpiresIn: "8784h"})
	require.NoError(t, err)
	g.requireSuccess(g.admin.RevokeStaffTokens(ctx, adminapi.StaffRevokeRequest{Name: revoked.Name}))
	records.RevokedToken = revoked.Token

	staff := g.connectWithToken(records.StaffToken.Token)
	g.commitBilledSQL("DELETE FROM items WHERE id > 1", 2)
	g.requireSuccess(staff.DeleteTenant(ctx, purgedName))
	receipt, err := staff.PurgeTenant(ctx, purgedName, adminapi.PurgeRequest{Confirm: purgedName})
	require.NoError(t, err)
	require.True(t, receipt.IsComplete)
	g.requireSuccess(g.admin.ListUsage(ctx, adminapi.UsageQuery{}, "", pageLimit)) // Writes a checkpoint.
}

// recordReports has every node upload its audit records, usage and verifications.
func (g *generator) recordReports() {
	t, ctx, records := g.t, g.t.Context(), &g.records
	page, err := g.admin.ReadAuditLog(ctx, adminapi.AuditQuery{Holder: staffName}, "", pageLimit)
	require.NoError(t, err)
	require.Len(t, page.Records, 5, "two records each of the deletion and the purge, and one of the SQL in the first outage")
	records.AuditRecords = page.Records
	now := time.Now()
	records.Usage, err = g.admin.ListUsage(ctx, adminapi.UsageQuery{FromTime: new(now.Add(-48 * time.Hour)), ToTime: &now}, "", pageLimit)
	require.NoError(t, err)
	require.Empty(t, records.Usage.UnconfirmedNodes)
	verifications, err := g.admin.ListVerifications(ctx, adminapi.VerificationQuery{Name: "levels"}, "", pageLimit)
	require.NoError(t, err)
	require.NotEmpty(t, verifications.Verifications)
	records.Verifications = verifications.Verifications
}

func requireEqualJSON(t *testing.T, expected, actual any) {
	t.Helper()
	expectedJSON, err := json.Marshal(expected)
	require.NoError(t, err)
	actualJSON, err := json.Marshal(actual)
	require.NoError(t, err)
	require.JSONEq(t, string(expectedJSON), string(actualJSON))
}

// requireStoredRecords needs no node, and does not depend on the current time.
func (f storedFixture) requireStoredRecords(t *testing.T, store objectstore.Store) {
	ctx, expected := t.Context(), f.records
	if expected == nil {
		return
	}
	tokens, err := tokenlist.Read(ctx, store)
	require.NoError(t, err)
	tokens = slices.DeleteFunc(tokens, func(entry tokenlist.Entry) bool { return !entry.IsStaff() })
	require.Len(t, tokens, 1)
	require.Equal(t, []any{expected.StaffToken.ID, staffName, adminapi.RoleAdmin}, []any{tokens[0].ID, tokens[0].Name, tokens[0].Role})

	page, err := auditstore.ReadPage(ctx, auditstore.Store{Store: store, Kind: layout.AuditObject}, adminapi.AuditQuery{Holder: staffName}, "", pageLimit)
	require.NoError(t, err)
	requireEqualJSON(t, expected.AuditRecords, page.Records)

	from, to := expected.Usage.FromTime, expected.Usage.ToTime
	later := to.Add(48 * time.Hour)
	report, err := usage.ReadReport(ctx, store, adminapi.UsageQuery{FromTime: &from, ToTime: &to}, later, "", pageLimit)
	require.NoError(t, err)
	requireEqualJSON(t, expected.Usage, report)
	report, err = usage.ReadReport(ctx, store, adminapi.UsageQuery{FromTime: &from, Name: purgedName}, later, "", pageLimit)
	require.NoError(t, err)
	require.Len(t, report.Tenants, 1)
	require.Equal(t, expected.PurgedCounts, report.Tenants[0].UsageCounts)

	purged, err := catalog.ReadManifest(ctx, store, expected.PurgedID)
	require.NoError(t, err)
	require.True(t, purged.Manifest.IsPurged())
	reader, err := restore.Open(ctx, store, expected.PurgedID)
	if err == nil {
		_, err = reader.Resolve(ctx, chain.AtTxid(1))
	}
	require.Equal(t, failure.PointExpired, failure.CodeOf(err), "%v", err)
}

// requireServedRecords checks the same through a node. hasSpools is set if the nodes have their former data directories.
func (f storedFixture) requireServedRecords(cluster testCluster, hasSpools bool) {
	t, ctx, expected := cluster.t, cluster.t.Context(), f.records
	if expected == nil {
		return
	}
	caller, err := cluster.connectWithToken(expected.StaffToken.Token).GetCaller(ctx)
	if time.Now().Before(expected.StaffToken.ExpiresAt) {
		require.NoError(t, err)
		require.Equal(t, []any{staffName, adminapi.RoleAdmin}, []any{caller.Name, caller.Role})
	} else {
		require.ErrorContains(t, err, "expired")
	}
	_, err = cluster.connectWithToken(expected.RevokedToken).GetCaller(ctx)
	require.Equal(t, failure.Unauthorized, failure.CodeOf(err), "%v", err)

	var page adminapi.AuditPage
	require.Eventually(t, func() bool {
		page, err = cluster.admin.ReadAuditLog(ctx, adminapi.AuditQuery{Holder: staffName}, "", pageLimit)
		return err == nil && (!hasSpools || len(page.Records) > len(expected.AuditRecords))
	}, 2*time.Minute, 100*time.Millisecond)
	if hasSpools {
		require.Contains(t, string(page.Records[len(page.Records)-1].Details), unshippedStaffSQL)
		page.Records = page.Records[:len(page.Records)-1]
	}
	requireEqualJSON(t, expected.AuditRecords, page.Records)

	report, err := cluster.admin.ListUsage(ctx, adminapi.UsageQuery{FromTime: &expected.Usage.FromTime, ToTime: &expected.Usage.ToTime}, "", pageLimit)
	require.NoError(t, err)
	requireEqualJSON(t, expected.Usage.Tenants, report.Tenants)
	last := expected.Verifications[len(expected.Verifications)-1].Time
	verifications, err := cluster.admin.ListVerifications(ctx, adminapi.VerificationQuery{Name: "levels", ToTime: &last}, "", pageLimit)
	require.NoError(t, err)
	requireEqualJSON(t, expected.Verifications, verifications.Verifications)

	_, err = cluster.admin.RestoreTenant(ctx, purgedName, chain.Point{})
	require.Contains(t, []failure.Code{failure.TenantNotFound, failure.PointExpired}, failure.CodeOf(err), "%v", err)
}
