package console_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestListsShowEveryColumnKeepTheirFilterAndStateWhatTheyLack(t *testing.T) {
	t.Parallel()
	name := strings.Repeat("W", 124)
	list := newStubResponse(adminapi.TenantList{Tenants: []adminapi.TenantEntry{{Name: name, Owner: "node-1", TenantMeasures: new(adminapi.TenantMeasures)}}})
	fleet := adminapi.Fleet{Nodes: buildLargeFleet().Nodes[:2], DownCount: 97, Worst: []adminapi.TenantStatus{{Name: name, Owner: "node-1"}}}
	fleet.Nodes[1].Error = "connection refused"
	api := http.NewServeMux()
	api.Handle("/v1/tenants", list)
	api.Handle("/v1/fleet", newStubResponse(fleet))
	b := openStubConsole(t, api, "#tenants")
	b.typeText("#list-node", "node-1")
	for _, width := range []int64{390, 1280} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		b.waitForText("#tenant-list:not([aria-busy])", name)
		b.requireVisibleWidth("#tenant-list .scroll")
		b.saveScreenshots("long-name-list")
		b.clickElement("nav a")
		b.waitForText("[role=alert]", "At least 97 tenants down")
		b.requireVisibleWidth(".columns .scroll")
		b.evaluateScript("history.back()")
		b.waitUntil(`document.getElementById("list-node")?.value === "node-1"`)
	}

	b.waitForText("#tenant-list", "Listed at")
	list.setBody(adminapi.TenantList{MissingNodes: []string{"node-1"}})
	b.clickElement("#list-refresh")
	b.waitForText("#tenant-list", "It may lack tenants of node-1")
	require.NotContains(t, b.readText("#tenant-list"), "No live tenant matches")
}
