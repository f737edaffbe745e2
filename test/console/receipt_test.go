package console_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func (b *browser) confirmRestore(button string) {
	b.t.Helper()
	b.clickElement(button)
	b.typeText("#answer", "shop"+kb.Enter)
}

func TestReloadBeforeTheReplyOfARestoreHidesTheEarlierReceipt(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	release := make(chan struct{})
	defer close(release)
	api := http.NewServeMux()
	api.HandleFunc("/v1/tenants/shop/restore", func(writer http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			newStubResponse(parameters{
				"kind": "restore", "state": "succeeded", "tenant": "shop", "finished_at": time.Now(),
				"result": adminapi.RestoreResult{UndoTxid: 9},
			}).ServeHTTP(writer, request)
		case 2:
			newStubResponse(failure.Errorf(failure.Conflict, "the tenant is moving")).ServeHTTP(writer, request)
		default:
			<-release
		}
	})
	b := openStubTenant(t, api)
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "restore txid 9")
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "The tenant is moving")
	b.requireElementCount("#undo", 1)

	b.confirmRestore("#restore")
	require.Eventually(t, func() bool { return requestCount.Load() == 3 }, waitTimeout, 20*time.Millisecond)
	b.runActions(chromedp.Reload())
	b.waitForText("#outcome", "Restore may or may not have completed")
	b.requireElementCount("#undo", 0)
}

func TestReceiptOfARestoreOutlastsOtherActionsUntilSignOut(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openLatestPoint(f.exportTenant("shop"))
	expected := f.executeSQL("DROP TABLE orders")
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restored in place")
	b.clickElement("#download")
	b.waitForText("#outcome", "Download started")
	b.requireElementCount("#undo", 1)
	b.clickElement("#verify")
	b.waitForText("#outcome", "Verification found")
	b.runActions(chromedp.Reload())
	b.waitForText("#outcome", "Verification found")
	b.confirmRestore("#undo")
	b.waitForText("#outcome", expected.Checksum.String())
	require.Equal(t, expected.content, f.exportTenant("shop").content)

	b.clickElement("#sign-out")
	b.waitForText("h1", "Sign in")
	require.Equal(t, "0", b.evaluateScript("sessionStorage.length"))
}

func TestSignOutRemovesReceipts(t *testing.T) {
	t.Parallel()
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/verify", newStubResponse(buildIntactVerification()))
	b := openStubTenant(t, api)
	b.clickElement("#verify")
	b.waitForText("#outcome", "Verification found")
	b.clickElement("#sign-out")
	b.waitForText("h1", "Sign in")
	require.Equal(t, "0", b.evaluateScript("sessionStorage.length"))
}

func TestUndeletionIsConfirmedAndReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openLatestPoint(f.exportTenant("shop"))
	expected := f.executeSQL("DROP TABLE orders")
	b.clickElement("#restore")
	b.waitForText("dialog", "Restore shop in place?")
	_, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("dialog", "Undelete and restore shop?")

	// The node enforces the same for a deletion after the page's last check.
	_, err = client.Call[any](t.Context(), f.admin, http.MethodPost, "/v1/tenants/shop/restore?keep_deleted=true", nil)
	require.Equal(t, failure.TenantNotFound, failure.CodeOf(err), err)
	status, err := f.admin.GetStatusIncludingDeleted(t.Context(), "shop")
	require.NoError(t, err)
	require.NotNil(t, status.DeletedAt)

	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "Undeleted and restored in place")
	b.runActions(chromedp.Reload())
	b.waitForText("#outcome", fmt.Sprintf("restore txid %d, then run bilberry tenant delete shop", expected.Txid))
	b.clickElement("#undo")
	b.waitForText("dialog", "The tenant stays live")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", expected.Checksum.String())
	require.Equal(t, expected.content, f.exportTenant("shop").content)
}

// delayRequestsScript makes the page's requests wait until window.resumeRequests is called.
const delayRequestsScript = `(() => {
	const originalFetch = fetch, resumed = new Promise((resolve) => (window.resumeRequests = resolve));
	window.fetch = (...parameters) => resumed.then(() => originalFetch(...parameters));
})()`

func TestConfirmedActionStartsAfterThePageIsLeft(t *testing.T) {
	t.Parallel()
	for kind, answer := range map[string]string{"restore": "shop", "fork": "copy"} {
		t.Run(kind, func(t *testing.T) {
			var requestCount atomic.Int32
			api := http.NewServeMux()
			api.Handle("/v1/tenants/copy", newStubResponse(failure.Errorf(failure.TenantNotFound, "no such tenant")))
			api.HandleFunc("/v1/tenants/shop/"+kind, func(writer http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				newStubResponse(adminapi.Operation{ID: "1", Kind: kind, State: adminapi.OperationRunning}).ServeHTTP(writer, request)
			})
			b := openStubTenant(t, api)
			b.clickElement("#" + kind)
			b.waitForText("dialog", "shop")
			b.evaluateScript(delayRequestsScript)
			b.typeText("#answer", answer+kb.Enter)
			b.waitForText("body:not(:has(dialog)) h1", "shop")
			b.clickElement("nav a")
			b.waitForText("h1", "Fleet")
			b.evaluateScript("resumeRequests()")
			require.Eventually(t, func() bool { return requestCount.Load() == 1 }, waitTimeout, 20*time.Millisecond)
		})
	}
}

func TestInternalErrorOfARestoreHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	response := newStubResponse(parameters{
		"kind": "restore", "state": "succeeded", "tenant": "shop", "finished_at": time.Now(),
		"result": adminapi.RestoreResult{UndoTxid: 9},
	})
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/restore", response)
	b := openStubTenant(t, api)
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "restore txid 9")
	response.setBody(failure.Errorf(failure.Internal, "input/output error"))
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restore may or may not have completed")
	b.requireElementCount("#undo", 0)
}
