package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestStoreOutageIsOneSentenceAndThePageRecovers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expected := f.writeSegment(20)
	require.NoError(t, f.Emulator.SetFaults(t.Context(), 0, emulator.Rule{Fault: emulator.FaultUnavailable}))
	b := f.openPage("#tenant=shop")
	b.waitForText("#outage [role=alert]", "The object store is unavailable")
	b.typeText("#point", "txid 3")
	b.waitForText(".preview", "Cannot find the commit")
	require.NotContains(t, b.readText("main"), "S3")
	require.Contains(t, b.evaluateScript(`document.querySelector(".preview details").textContent`), "S3")
	b.saveScreenshots("outage")

	// A hidden tab does not poll, so only the button can end the notice.
	b.evaluateScript(`Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	b.clickElement("#retry")
	require.NoError(t, f.Emulator.ClearFaults(t.Context()))
	b.waitUntil(`(document.getElementById("retry").click(), document.getElementById("outage").hidden)`)
	b.waitForText(".preview dd", "3")
	b.waitForText(".timeline", "21 commits")
	b.typeText("#point", "now")
	b.waitForText(".preview", expected.Checksum.String())
	b.waitUntil(`!document.querySelector("[role=alert]")`)
}

func TestTenantsAreNamedAsDownAndStaleFiguresAreMarked(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	status, err := f.admin.GetStatus(t.Context(), "shop")
	require.NoError(t, err)
	survivor := f.FindNode(status.Owner)
	f.consoleURL = survivor.URL
	fleetPage, tenantPage := f.openPage(""), f.openPage("#tenant=shop")
	fleetPage.waitForText("#nodes", "Healthy")
	tenantPage.waitForText(".badge", "Protected")
	for _, node := range f.Nodes {
		if node != survivor {
			require.NoError(t, node.Kill())
		}
	}
	fleetPage.waitForText("[role=alert]", "1 tenant down")
	fleetPage.waitForText("[role=alert] a", "shop")
	fleetPage.waitForText("#nodes", "Down: no log replica")
	fleetPage.requireElementCount(".stale", 0)
	fleetPage.saveScreenshots("down")
	tenantPage.waitForText("#freshness", "The tenant is down")
	tenantPage.waitForText(".stale .badge", "Protected")
	tenantPage.saveScreenshots("stale")

	// A paused node refuses no connection, so the request stays open.
	require.NoError(t, survivor.Pause())
	fleetPage.waitForText("#freshness", "The figures below are stale")
	require.NoError(t, survivor.Kill())
	fleetPage.waitForText("#freshness", "The node did not answer")
	fleetPage.requireElementCount(".stale .statistics, .stale #nodes", 2)

	for _, node := range f.Nodes {
		require.NoError(t, node.Start())
	}
	tenantPage.waitUntil(`!document.querySelector(".stale, #freshness *")`)
	fleetPage.waitUntil(`!document.querySelector(".stale, [role=alert]")`)
}

func TestFleetNamesTheNodesWhoseTenantsAreDown(t *testing.T) {
	t.Parallel()
	nodes := buildLargeFleet().Nodes[:3]
	nodes[0].Error, nodes[1].Error, nodes[1].Draining = "connection refused", "connection refused", true
	b := openStubConsole(t, newStubResponse(adminapi.Fleet{Nodes: nodes}), "")
	b.waitForText(".notice", "Any tenant still on node-1 is down")
}
