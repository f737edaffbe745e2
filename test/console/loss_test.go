package console_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func buildIntactVerification() parameters {
	return parameters{
		"kind": "verify", "state": "succeeded", "finished_at": time.Now(), "result": adminapi.VerifyResult{OK: true, Protected: true},
	}
}

// buildStatus returns a status whose txids 0 to 8 end an hour ago. With isLatestLost, txids 6 to 8 are lost.
func buildStatus(isLatestLost bool) adminapi.TenantStatus {
	endTime := time.Now().Add(-time.Hour)
	status := adminapi.TenantStatus{
		Name: "shop", Protected: !isLatestLost, CommitTxid: 8, BackupTxid: 8, BackupTime: endTime,
		Restorable: []adminapi.Range{{ToTxid: 8, FromTime: endTime.Add(-time.Hour), ToTime: endTime}},
	}
	if isLatestLost {
		status.Restorable[0].ToTxid, status.Restorable[0].ToTime = 5, endTime.Add(-time.Minute)
		status.Lost = []adminapi.Range{{FromTxid: 6, ToTxid: 8, FromTime: endTime.Add(-time.Minute), ToTime: endTime}}
	}
	return status
}

// openStubStatus opens the page of a tenant all of whose points resolve to txid 8.
func openStubStatus(t *testing.T, status *stubResponse) *browser {
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop", status)
	api.Handle("/v1/tenants/shop/generations", newStubResponse(adminapi.GenerationList{}))
	api.Handle("/v1/tenants/shop/point", newStubResponse(adminapi.Receipt{Txid: 8, Timestamp: time.Now().Add(-time.Hour)}))
	api.Handle("/v1/tenants/shop/verify", newStubResponse(buildIntactVerification()))
	return openStubConsole(t, api, "#tenant=shop")
}

func TestLostLatestPointIsShownAndNoLaterTimeSelectsIt(t *testing.T) {
	t.Parallel()
	b := openStubStatus(t, newStubResponse(buildStatus(true)))
	b.typeText("#point", "now")
	b.waitForText(".preview", "This point is lost")
	b.requireElementCount(".actions button:enabled", 0)
	b.waitForText(".statistics", "restorable up to transaction 5 of 8")
	require.NotContains(t, b.readText("main"), "Up to date")
}

func TestOpenPreviewAndVerificationFollowALaterLoss(t *testing.T) {
	t.Parallel()
	status := newStubResponse(buildStatus(false))
	b := openStubStatus(t, status)
	b.typeText("#point", "txid 8")
	b.waitForText(".preview", "Selected commit")
	b.clickElement("#verify")
	b.waitForText("#outcome", "No history is lost")

	status.setBody(buildStatus(true))
	b.waitForText(".preview", "This point is lost")
	b.requireElementCount(".actions button:enabled", 0)
	require.NotContains(t, b.readText("#outcome"), "No history is lost")

	status.setBody(buildStatus(false))
	b.waitForText(".preview", "Selected commit")
}

func TestFleetTotalsAreIncompleteWhileANodeIsNotReady(t *testing.T) {
	t.Parallel()
	nodes := buildLargeFleet().Nodes[:2]
	nodes[0].Health.Ready = false
	b := openStubConsole(t, newStubResponse(adminapi.Fleet{TenantCount: 15, Nodes: nodes}), "")
	b.waitForText(".statistics .value", "At least 15")
	b.waitForText(".notice", "1 node not ready")
	require.NotContains(t, b.readText("main"), "No backup is under repair")
	require.NotContains(t, b.readText("main"), "No tenant has a commit waiting")
}

func TestFleetNamesEachTenantWithoutAnOwnerOnce(t *testing.T) {
	t.Parallel()
	nodes := buildLargeFleet().Nodes[:2]
	nodes[0].Health.WaitingTenants, nodes[1].Health.WaitingTenants = []string{"shop"}, []string{"shop"}
	b := openStubConsole(t, newStubResponse(adminapi.Fleet{TenantCount: 1, UnprotectedCount: 1, Nodes: nodes}), "")
	b.waitForText("[role=alert]", "1 tenant without an owner")
	b.waitForText("[role=alert]", "unprotected: shop.")
	require.NotContains(t, b.readText("main"), "No backup is under repair")
}
