package console_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestUnknownDiscardedCommitCountIsShownWithItsReason(t *testing.T) {
	t.Parallel()
	operation := newStubResponse(parameters{
		"id": "1", "kind": "restore", "tenant": "shop", "state": adminapi.OperationSucceeded, "started_at": time.Now(), "finished_at": time.Now(),
		"result": adminapi.RestoreResult{UndoTxid: 9, DiscardedCommits: adminapi.DiscardedCommits{UnknownCountReason: "no record"}},
	})
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/restore", operation)
	api.Handle("/v1/operations/1", operation)
	b := openStubTenant(t, api)
	b.clickElement("#restore")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "an unknown number of later commits (no record)")
}
